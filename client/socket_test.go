package client

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestConnectionStallsOnlyWithoutProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		target, checked, socket, check := &node{}, &connection{}, &meteredSocket{}, &healthCheck{sentAt: time.Now()}
		checked.socket.Store(socket)
		checked.health.latest.Store(check)
		go checked.measureSilence(t.Context(), check)
		for range 100 {
			socket.receivedBytes.Add(1)
			if time.Sleep(minStallTimeout / 2); target.isStalled(checked) {
				t.Fatalf("a connection that receives bytes has stalled after %v", time.Since(check.sentAt))
			}
		}
		if time.Sleep(minStallTimeout); !target.isStalled(checked) {
			t.Errorf("the connection has not stalled after %v without progress", checked.getSilence())
		}
	})
}

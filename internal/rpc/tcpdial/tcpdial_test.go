package tcpdial

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestLookupOutlivesTheDialThatStartedIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const failoverDelay, dialTimeout = 5 * time.Second, 3 * time.Second
		var lookupCount atomic.Int64
		d := &dialer{lookUpHost: func(ctx context.Context, _ string) ([]string, error) {
			lookupCount.Add(1)
			time.Sleep(failoverDelay)
			return []string{"127.0.0.1"}, ctx.Err()
		}}
		resolveHost := func() error {
			ctx, cancel := context.WithTimeout(t.Context(), dialTimeout)
			defer cancel()
			_, err := d.resolveHost(ctx, "db1")
			return err
		}
		if err := resolveHost(); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("the first dial returned %v; expected a timeout", err)
		}
		time.Sleep(failoverDelay - dialTimeout + time.Second)
		if err := resolveHost(); err != nil || lookupCount.Load() != 1 {
			t.Fatalf("the second dial returned %v after %d lookups; expected the first lookup's answer",
				err, lookupCount.Load())
		}
		time.Sleep(answerLifetime)
		_ = resolveHost()
		time.Sleep(failoverDelay + answerLifetime)
		if lookupCount.Load() != 2 {
			t.Fatalf("there were %d lookups; expected 2, since the answer has expired", lookupCount.Load())
		}
	})
}

func TestDialRepeatsFailedLookupAndPassesOverRefusingAddress(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	lookupError := errors.New("no such host")
	d := &dialer{lookUpHost: func(context.Context, string) ([]string, error) {
		return []string{"::1", "127.0.0.1"}, lookupError
	}}
	if _, err := d.dial(t.Context(), "db1:"+port); !errors.Is(err, lookupError) {
		t.Fatalf("the dial returned %v; expected %v", err, lookupError)
	}
	lookupError = nil
	socket, err := d.dial(t.Context(), "db1:"+port)
	if err != nil {
		t.Fatal(err)
	}
	socket.Close()
}

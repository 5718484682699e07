package bulk

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestEachInstantCountsForOneActivityOfEachDirection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var clock activityClock
		time.Sleep(time.Hour)
		clock.beginActivity(ReceiveSender)
		clock.beginActivity(ReceiveSender)
		clock.beginActivity(SendReceiver)
		time.Sleep(time.Second)
		clock.beginActivity(ReceivePacing)
		time.Sleep(2 * time.Second)
		clock.endActivity(ReceivePacing)
		clock.endActivity(ReceiveSender)
		time.Sleep(4 * time.Second)
		clock.endActivity(ReceiveSender)
		time.Sleep(8 * time.Second)
		expected := ActivityTimes{ReceivePacing: 2 * time.Second, ReceiveSender: 5 * time.Second, SendReceiver: 15 * time.Second}
		if totals := clock.getTotals(); totals != expected {
			t.Errorf("the totals are %v; expected %v", totals, expected)
		}
	})
}

package replica

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

func TestFenceHoldsOfOnePartitionDoNotOverlap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var schedule fenceSchedule
		requireDelay := func(name string, hold, expected time.Duration) {
			t.Helper()
			if delay, err := schedule.reserveHold(name, hold); delay != expected || err != nil {
				t.Fatalf("a hold of %v for %q has delay %v and error %v; expected delay %v", hold, name, delay, err, expected)
			}
		}
		requireDelay("a", maxFenceWait, 0)
		requireDelay("a", maxFenceWait, maxFenceWait)
		if _, err := schedule.reserveHold("a", 1); !bulkmoverpb.GetRefusal(err).IsRetryable() {
			t.Fatalf("a hold past maxFenceWait has error %v; expected a retryable refusal", err)
		}
		requireDelay("a", 0, 0)
		requireDelay("b", 1, 0)
		time.Sleep(maxFenceWait)
		requireDelay("a", 1, maxFenceWait)
		if len(schedule.heldUntil) != 1 {
			t.Errorf("the schedule is %v; expected no expired hold", schedule.heldUntil)
		}
	})
}

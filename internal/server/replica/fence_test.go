package replica

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

func TestFenceHoldsAreGrantedInOrderOfArrival(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var schedule fenceSchedule
		var callers sync.WaitGroup
		startedAt := time.Now()
		startCaller := func(name string, expectedDelay time.Duration) {
			callers.Go(func() {
				release, err := schedule.acquireHold(t.Context(), name)
				if delay := time.Since(startedAt); delay != expectedDelay || err != nil {
					t.Errorf("a hold for %q has delay %v and error %v; expected delay %v", name, delay, err, expectedDelay)
				}
				if time.Sleep(time.Second); err == nil {
					release()
				}
			})
			synctest.Wait()
		}
		requireRefusal := func() {
			ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
			defer cancel()
			if _, err := schedule.acquireHold(ctx, "a"); !bulkmoverpb.GetRefusal(err).IsRetryable() {
				t.Errorf("the error is %v; expected a retryable refusal", err)
			}
		}
		startCaller("a", 0)
		startCaller("b", 0)
		requireRefusal()
		for index := range maxFenceCallCount - 2 {
			startCaller("a", time.Duration(index+1)*time.Second)
		}
		if requireRefusal(); time.Since(startedAt) != time.Millisecond {
			t.Error("a call past maxFenceCallCount has waited")
		}
		callers.Wait()
		if len(schedule.queues) != 0 || schedule.callCount != 0 {
			t.Errorf("%d queues and %d calls remain; expected none", len(schedule.queues), schedule.callCount)
		}
	})
}

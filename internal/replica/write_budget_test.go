package replica

import (
	"testing"
	"testing/synctest"
	"time"
)

// queueModel is a group that completes writes of 16 KiB in order.
type queueModel struct {
	budget   writeBudget
	releases []func() time.Duration
}

// runFor offers and completes writes at rates per 10 ms.
func (m *queueModel) runFor(duration time.Duration, offeredCount, capacity int) (longestDelay time.Duration, completedCount, refusedCount int) {
	for range duration / (10 * time.Millisecond) {
		for range offeredCount {
			if release, _ := m.budget.reserveBytes(16 << 10); release == nil {
				refusedCount++
			} else {
				admittedAt := time.Now()
				m.releases = append(m.releases, func() time.Duration { release(); return time.Since(admittedAt) })
			}
		}
		time.Sleep(10 * time.Millisecond)
		for range min(capacity, len(m.releases)) {
			longestDelay, completedCount, m.releases = max(longestDelay, m.releases[0]()), completedCount+1, m.releases[1:]
		}
	}
	return longestDelay, completedCount, refusedCount
}

func TestOverloadedGroupRefusesWritesInsteadOfDelayingThem(t *testing.T) {
	for _, offeredCount := range []int{13, 200} {
		synctest.Test(t, func(t *testing.T) {
			const capacity = 12
			var model queueModel
			model.runFor(10*time.Second, offeredCount, capacity)
			delay, completedCount, _ := model.runFor(time.Minute, offeredCount, capacity)
			if delay > 600*time.Millisecond || completedCount != 6000*capacity {
				t.Errorf("with %d offered, %d writes took up to %s; expected %d within 600 ms", offeredCount, completedCount, delay, 6000*capacity)
			}
			model.runFor(time.Second, offeredCount, 2*offeredCount)
			if _, _, refusedCount := model.runFor(time.Second, offeredCount, 2*offeredCount); refusedCount > 0 {
				t.Errorf("%d writes were refused after the overload", refusedCount)
			}
		})
	}
}

func TestWriteLimitExpiresAfterAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var budget writeBudget
		release, _ := budget.reserveBytes(1)
		time.Sleep(time.Second)
		release()
		countAdmitted := func() (count int) {
			for ; ; count++ {
				if release, _ := budget.reserveBytes(maxPendingWriteBytes / 4); release == nil {
					return count
				}
			}
		}
		afterStall := countAdmitted()
		time.Sleep(writeLimitLifetime)
		if later := countAdmitted(); afterStall != 1 || later != 3 {
			t.Errorf("%d large writes were admitted after the stall and %d later; expected 1 and 3", afterStall, later)
		}
	})
}

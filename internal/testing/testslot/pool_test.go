package testslot

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// Each worker has its own pool and descriptors, as a process has.
func TestHoldersNeverExceedTheSlotCount(t *testing.T) {
	const slotCount, exclusive = 3, 0
	directory := t.TempDir()
	var usedCount atomic.Int64
	var workers sync.WaitGroup
	for _, requestedCount := range []int{1, 1, 1, 1, 2, 2, slotCount + 1, exclusive, exclusive} {
		workers.Go(func() {
			p := &pool{directory: directory, slotCount: slotCount}
			acquire, heldCount := p.acquireExclusive, int64(slotCount)
			if requestedCount != exclusive {
				acquire = func() (func(), error) { return p.acquireSlots(requestedCount) }
				heldCount = int64(min(requestedCount, slotCount))
			}
			for range 5 {
				release, err := acquire()
				if err != nil {
					t.Error(err)
					return
				}
				if total := usedCount.Add(heldCount); total > slotCount {
					t.Errorf("%d slots are held; expected at most %d", total, slotCount)
				}
				time.Sleep(2 * time.Millisecond)
				usedCount.Add(-heldCount)
				release()
			}
		})
	}
	workers.Wait()
}

func TestSlotCoversOnlyItsTestAndSubtests(t *testing.T) {
	holders.Store("TestA/b", true)
	defer holders.Delete("TestA/b")
	for name, expected := range map[string]bool{"TestA/b": true, "TestA/b/c": true, "TestA": false, "TestA/bc": false} {
		if actual := isCovered(name); actual != expected {
			t.Errorf("isCovered(%q) is %t; expected %t", name, actual, expected)
		}
	}
}

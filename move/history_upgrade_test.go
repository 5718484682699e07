package move_test

import "testing"

func TestStoreWithoutTermIsComparedAfterItsLogWasDiscarded(t *testing.T) {
	for _, test := range []struct {
		storeTerm                   uint64
		isPeerSnapshot, needsRepair bool
	}{{0, true, true}, {0, false, false}, {1, true, false}} {
		replica := openWithHistory(t, newHistory(test.storeTerm, test.storeTerm), true)
		if test.isPeerSnapshot {
			replica.MarkRunning()
		}
		if restoreHistory(t, replica, newHistory(1, 1)); test.needsRepair {
			requireRepair(t, replica)
		} else {
			requireKeyCount(t, replica, historyPartition, 1)
		}
	}
}

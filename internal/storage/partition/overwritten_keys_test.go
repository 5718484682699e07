package partition

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
)

// newStoreWithHotKeys has the keys "a" to "e", of which "b" and "d" have many versions. "d" is deleted.
func newStoreWithHotKeys(t *testing.T) *testStore {
	store := newCachingSource(t)
	store.write(newPut("a", nil), newPut("b\x00", nil), newPut("c", nil), newPut("e", nil))
	for range minSkippedVersions {
		store.write(newPut("b", nil), newPut("d", nil))
	}
	store.write(newDelete("d"))
	return store
}

func requireGatedScan(t *testing.T, view *View, expectedKeys ...string) {
	t.Helper()
	var keys []string
	requireNoError(t, view.ScanGated(nil, nil, func([]byte) bool { return true }, func(key, _ []byte) bool {
		keys = append(keys, string(key))
		return true
	}))
	if !slices.Equal(keys, expectedKeys) {
		t.Errorf("the scan returned %q; expected %q", keys, expectedKeys)
	}
}

func TestScanSeeksPastKeysWithManyVersions(t *testing.T) {
	view := newStoreWithHotKeys(t).openView()
	defer view.Close()
	for start, expectedNextStart := range map[string]string{"a": "b\x00", "b\x00": "d\x00", "d\x00": ""} {
		nextStart, err := view.scanUntilOverwrittenKey([]byte(start), nil,
			func([]byte) bool { return true }, func(_, _ []byte) bool { return true })
		if err != nil || string(nextStart) != expectedNextStart {
			t.Errorf("a scan from %q continues at %q, with error %v; expected %q",
				start, nextStart, err, expectedNextStart)
		}
	}
	requireGatedScan(t, view, "a", "b", "b\x00", "c", "e")
}

func TestScanOfAnEarlierViewIgnoresTheRecordCache(t *testing.T) {
	store := newStoreWithHotKeys(t)
	earlier := store.openView()
	defer earlier.Close()
	store.write(newDelete("b"), newPut("d", nil))
	later := store.openView()
	defer later.Close()
	requireGatedScan(t, earlier, "a", "b", "b\x00", "c", "e")
	requireGatedScan(t, later, "a", "b\x00", "c", "d", "e")
}

func TestScanEndsAtAKeyWithManyVersionsThatItsVisitorRefuses(t *testing.T) {
	view := newStoreWithHotKeys(t).openView()
	defer view.Close()
	lastKey := ""
	requireNoError(t, view.ScanGated(nil, nil, func([]byte) bool { return true }, func(key, _ []byte) bool {
		lastKey = string(key)
		return lastKey != "b"
	}))
	if lastKey != "b" {
		t.Errorf("the scan ended at %q; expected %q", lastKey, "b")
	}
}

func TestGateClosesBeforeTheVersionsOfADeletedKey(t *testing.T) {
	store, bounds := newStoreWithHotKeys(t), newDataBounds([]byte("d"), nil)
	gate := newKeyGate(bounds, func([]byte) bool { return false })
	iterator, err := store.database.NewIter(bounds)
	requireNoError(t, err)
	defer iterator.Close()
	iterator.SeekGEWithLimit(nil, gate)
	if stepCount := iterator.Stats().ForwardStepCount[pebble.InternalIterCall]; stepCount > 1 {
		t.Errorf("the iterator passed %d versions of a refused key; expected at most 1", stepCount)
	}
}

func TestKeyThatIsNoLongerWrittenStopsBeingHot(t *testing.T) {
	estimates := &versionEstimates{}
	for range minSkippedVersions {
		estimates.countWrite(1)
	}
	wasHot := estimates.isHot(1)
	for range decayWriteCount {
		estimates.countWrite(2)
	}
	if !wasHot || estimates.isHot(1) || !estimates.isHot(2) {
		t.Errorf("stripe 1 was hot: %t, is hot: %t; stripe 2 is hot: %t",
			wasHot, estimates.isHot(1), estimates.isHot(2))
	}
}

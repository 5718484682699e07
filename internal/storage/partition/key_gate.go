package partition

import (
	"github.com/cockroachdb/pebble/v2"
)

// keyGate lets a scan stop in the middle of a run of deleted keys. Each remains as a tombstone until a compaction
// removes it, and one call of Next skips any number of them without returning to the caller.
//
// The gate combines two Pebble features. SkipPoint is called for every key, tombstones included. SeekGEWithLimit
// and NextWithLimit stop at the first key above a limit. A keyGate is such a limit: it starts above all stored
// keys, and SkipPoint closes it by overwriting it with a value below them.
type keyGate []byte

// newKeyGate makes an iterator with bounds call admit for each key, and closes the gate once that returns false.
func newKeyGate(bounds *pebble.IterOptions, admit func(storedKey []byte) bool) keyGate {
	gate := keyGate{0xff}
	bounds.SkipPoint = func(storedKey []byte) bool {
		if !admit(storedKey) {
			gate[0] = 0
		}
		// Skipping a refused key reaches the limit at once. Pebble would first pass every version of a deleted one.
		return !gate.isOpen()
	}
	return gate
}

// isOpen is always true for a nil gate.
func (g keyGate) isOpen() bool { return g == nil || g[0] != 0 }

// ScanGated is Scan, but first calls admit with each key, also with a deleted key that still takes time to pass.
// The scan ends before the first key for which admit returns false.
func (v *View) ScanGated(start, end []byte, admit func(key []byte) bool, visit func(key, value []byte) bool) error {
	for {
		nextStart, err := v.scanUntilOverwrittenKey(start, end, admit, visit)
		if err != nil || nextStart == nil {
			return err
		}
		start = nextStart
	}
}

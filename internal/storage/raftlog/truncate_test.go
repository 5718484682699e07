package raftlog

import (
	"math"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestAppendDuringTruncationOfWholeLogSurvivesNextTruncation(t *testing.T) {
	disk := vfs.NewMem()
	var duringManifestSync atomic.Pointer[func()]
	l := openTestLog(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSync && strings.HasSuffix(operation.Path, manifestName+nextSuffix) {
			if callback := duringManifestSync.Swap(nil); callback != nil {
				(*callback)()
			}
		}
		return nil
	})))
	// The last span starts in the first segment and ends in the second.
	appendSyncedEntry(t, l, make([]byte, smallLimits.minSegmentBytes-200))
	index := appendSyncedEntry(t, l, make([]byte, 400))
	duringManifestSync.Store(new(func() { appendSyncedEntry(t, l, nil) }))
	requireNoError(t, l.Truncate(newSnapshot(index, 1)))
	lastIndex := appendSyncedEntry(t, l, []byte("last"))
	if lastIndex != index+2 {
		t.Fatalf("last index is %d, expected %d", lastIndex, index+2)
	}
	requireNoError(t, l.Truncate(newSnapshot(index+1, 1)))
	requireNoError(t, l.Close())

	entries, err := openTestLog(t, disk).Entries(lastIndex, lastIndex+1, math.MaxUint64)
	if err != nil || string(entries[0].Data) != "last" {
		t.Fatalf("Entries returned %v, %v after a restart, expected the last entry", entries, err)
	}
}

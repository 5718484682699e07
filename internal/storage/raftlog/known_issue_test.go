package raftlog

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/porchester-graph/bulkmover/internal/testing/knownissue"
)

// See journal/bugs/old-disks.md#damaged-log-discarded-whole.
func TestKnownIssueDamagedLastSyncBeforeACrashIsNotRepaired(t *testing.T) {
	original := vfs.NewCrashableMem()
	peer := openTestLog(t, original)
	appendSyncedEntry(t, peer, []byte("first"))
	syncedIndex := appendSyncedEntry(t, peer, []byte("last"))
	disk := original.CrashClone(vfs.CrashCloneCfg{})
	damageStream(t, disk, peer.index.spans[len(peer.index.spans)-1].endOffset-1, 1)

	damaged, err := OpenDamaged(disk, testDirectory)
	requireNoError(t, err)
	var repairError error
	gapCount := len(damaged.ListGaps())
	if gapCount > 0 {
		repairError = repairFromPeer(damaged, peer)
	}
	requireNoError(t, damaged.Close())
	requireNoError(t, repairError)
	var violation error
	if _, lastIndex := getBounds(openTestLog(t, disk)); lastIndex < syncedIndex {
		violation = fmt.Errorf("the log listed %d gaps, and ends at index %d; expected %d", gapCount, lastIndex, syncedIndex)
	}
	knownissue.ExpectFailure(t, violation)
}

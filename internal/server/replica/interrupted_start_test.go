package replica

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/porchester-graph/bulkmover/internal/storage/syncmarker"
)

// Each start and stop appends records, and the process can end before the replica has stored its fence.
func TestOldLogStaysOldAlthoughItGrowsPastItsSyncMarker(t *testing.T) {
	dataDirectory := t.TempDir()
	marker, err := syncmarker.Open(dataDirectory, "cluster", 1)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, errors.Join(marker.Close(), syncmarker.Remove(dataDirectory))) })
	r, currentDisk := newTestReplica(t, newVoters(3))
	r.config.SyncMarker = marker
	requireNoError(t, r.markLogProven())
	oldDisk := currentDisk.CrashClone(vfs.CrashCloneCfg{})
	requireNoError(t, r.saveMetadata())

	for startCount := range 3 {
		r, oldDisk = reopenAfterCrash(t, r, oldDisk)
		if err := checkRunningLog(r); !isOldLog(err) {
			t.Fatalf("after %d starts, the check of the old log returns %v; expected an exclusion", startCount, err)
		}
		requireNoError(t, r.saveMetadata())
	}
	if r, _ = reopenAfterCrash(t, r, currentDisk); !r.isLogProven() {
		t.Error("the current log is unproven after the starts from the old one")
	}
}

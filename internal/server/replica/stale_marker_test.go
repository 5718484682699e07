package replica

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/porchester-graph/bulkmover/internal/storage/raftlog"
	"github.com/porchester-graph/bulkmover/internal/storage/syncmarker"
)

// openTestMarker opens the marker of dataDirectory again, as each start of a node does.
func openTestMarker(t *testing.T, dataDirectory string) *syncmarker.Marker {
	marker, err := syncmarker.Open(dataDirectory, "cluster", 1)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, errors.Join(marker.Close(), syncmarker.Remove(dataDirectory))) })
	return marker
}

// newMarkedReplica returns a replica that its marker has just proven, and an image of its disk.
func newMarkedReplica(t *testing.T, dataDirectory string) (r *Replica, image *vfs.MemFS) {
	r, fs := newTestReplica(t, newVoters(3))
	r.config.SyncMarker, r.config.LogOrigin = openTestMarker(t, dataDirectory), raftlog.GetOrigin(dataDirectory)
	markLogUnproven(r)
	requireNoError(t, r.markLogProven())
	if r, fs = reopenAfterCrash(t, r, fs); !r.isLogProven() {
		t.Fatal("the log is unproven after a restart")
	}
	requireNoError(t, r.saveMetadata())
	return r, fs.CrashClone(vfs.CrashCloneCfg{})
}

func TestMarkerProvesNoImageOnceItsLogHasRunWithoutIt(t *testing.T) {
	for name, otherMarker := range map[string]*syncmarker.Marker{"another marker": openTestMarker(t, t.TempDir()), "no marker": nil} {
		dataDirectory := t.TempDir()
		r, image := newMarkedReplica(t, dataDirectory)
		r.config.SyncMarker = otherMarker
		r, _ = reopenAfterCrash(t, r, image)
		requireNoError(t, r.markLogProven())

		r.config.SyncMarker = openTestMarker(t, dataDirectory)
		if r, _ = reopenAfterCrash(t, r, image); r.isLogProven() {
			t.Errorf("the first marker proves an image from before a run with %s", name)
		}
	}
}

func TestMarkerProvesNoFileCopy(t *testing.T) {
	dataDirectory := t.TempDir()
	r, disk := newMarkedReplica(t, dataDirectory)
	requireNoError(t, os.WriteFile(filepath.Join(dataDirectory, raftlog.OriginName), []byte("the ID of another file"), 0o600))
	for startCount := range 2 {
		if r, disk = reopenAfterCrash(t, r, disk); r.isLogProven() || !r.GetStatus().IsLogCopied {
			t.Fatalf("after %d starts, the log is proven or counts as the original", startCount)
		}
	}
}

// The log is on another host meanwhile, where it cannot delete the marker.
func TestOldImageThatGrowsWithoutItsMarkerStaysUnproven(t *testing.T) {
	dataDirectory := t.TempDir()
	r, image := newMarkedReplica(t, dataDirectory)
	requireNoError(t, r.saveMetadata())
	marker := r.config.SyncMarker
	position, err := marker.ReadPosition()
	requireNoError(t, errors.Join(err, marker.WritePosition(syncmarker.Position{})))
	r, image = reopenAfterCrash(t, r, image)
	for r.log.GetSyncedOffset() <= position.Offset {
		requireNoError(t, r.saveMetadata())
	}
	requireNoError(t, marker.WritePosition(position))
	if r, _ = reopenAfterCrash(t, r, image); r.isLogProven() {
		t.Error("the marker proves an image that lacks a synced record")
	}
}

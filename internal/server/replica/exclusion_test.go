package replica

import (
	"context"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/server/admission"
)

// reopenAfterCrash opens the synced part of fs, the disk of r, as another replica.
func reopenAfterCrash(t *testing.T, r *Replica, fs *vfs.MemFS) (*Replica, *vfs.MemFS) {
	t.Helper()
	fs = fs.CrashClone(vfs.CrashCloneCfg{})
	fs.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 40})
	config := r.config
	config.FS = fs
	reopened, err := Open(config)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, reopened.Close()) })
	return reopened, fs
}

func TestFenceSurvivesRestartUntilRestoreIsAccepted(t *testing.T) {
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	for _, cause := range []error{newDivergedError("details"), stopError{admission.ExcludeOldLog("details")}} {
		r, fs := newTestReplica(t, newVoters(1))
		// No leader is trusted, so the replica sends no request to join.
		r.peers.metadata.UncheckedStart = r.getLogState()
		r.peers.recordControlAnswer(&clusterpb.GroupProgress{}, 0)
		if err := r.handleStop(canceled, cause); !errors.Is(err, context.Canceled) {
			t.Fatalf("handleStop returned %v; expected a cancellation", err)
		}
		r, fs = reopenAfterCrash(t, r, fs)
		if _, err := r.tryAdmission(t.Context()); !proto.Equal(getExclusion(err), getExclusion(cause)) {
			t.Errorf("admission after a restart returned %v; expected %v", err, cause)
		}
		r.peers.observeRestoreCount(1, true)
		if err := r.handleStop(t.Context(), r.waitForAdmission(t.Context())); !errors.Is(err, ErrReopen) {
			t.Fatalf("handleStop returned %v after an accepted restore; expected %v", err, ErrReopen)
		}
		r, _ = reopenAfterCrash(t, r, fs)
		requireNoError(t, checkRunningLog(r))
	}
}

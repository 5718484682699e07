package replica

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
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
	for _, kind := range []error{errDiverged, errLostState} {
		r, fs := newTestReplica(t, newVoters(1))
		// No leader is trusted, so the replica sends no request to join.
		r.control.isChecked.Store(false)
		r.control.progress.Store(&clusterpb.GroupProgress{})
		cause := fmt.Errorf("%w: details", kind)
		if err := r.runExcluded(canceled, cause); !errors.Is(err, context.Canceled) {
			t.Fatalf("runExcluded returned %v; expected a cancellation", err)
		}
		r, fs = reopenAfterCrash(t, r, fs)
		if _, err := r.tryAdmission(t.Context()); !errors.Is(err, kind) || err.Error() != cause.Error() {
			t.Errorf("admission after a restart returned %v; expected %v", err, cause)
		}
		r.peers.observeRestoreCount(1, true)
		if err := r.runExcluded(t.Context(), r.waitForAdmission(t.Context())); !errors.Is(err, ErrReopen) {
			t.Fatalf("runExcluded returned %v after an accepted restore; expected %v", err, ErrReopen)
		}
		r, _ = reopenAfterCrash(t, r, fs)
		requireNoError(t, r.checkLostState())
	}
}

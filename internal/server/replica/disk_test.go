package replica

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/porchester-graph/bulkmover/internal/storage/durablefs"
	"github.com/porchester-graph/bulkmover/move/staging"
)

func TestFullDiskIsDetectedWhileMaintenanceBlocks(t *testing.T) {
	r, fs := newTestReplica(t, newVoters(3))
	requireNoError(t, fs.MkdirAll("/data/staging/1.removed", 0o755))
	area, err := staging.Open(durablefs.Adapt(errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if strings.HasSuffix(operation.Path, ".removed") {
			fs.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 40})
			<-t.Context().Done()
		}
		return nil
	}))), "/data/staging")
	requireNoError(t, err)
	r.config.Staging = area
	replaceMoves(t, r)
	var running sync.WaitGroup
	running.Go(func() { _ = r.runAdmitted(t.Context()) })
	t.Cleanup(running.Wait)
	for deadline := time.Now().Add(10 * time.Second); r.checkSpaceForWrites() == nil; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the replica accepts writes with no free disk space")
		}
	}
}

package scenario

import (
	"flag"
	"sync/atomic"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/internal/bench/workload"
	"github.com/porchester-graph/bulkmover/internal/testing/localcluster"
)

var (
	missedMegabytes = flag.Uint64("missed-megabytes", 0, "the size of the load that TestSpeedOfARepair's follower misses; 0 skips it")
	repairProfile   = flag.String("repair-profile", "native", "the profile of that test's nodes")
	repairShape     = flag.String("repair-shape", "blobs", "the shape of that test's records")
)

// TestSpeedOfARepair logs the rates at which a follower gets a load that it has missed: as changes, and on an empty disk.
func TestSpeedOfARepair(t *testing.T) {
	if *missedMegabytes == 0 {
		t.Skip("a measurement; set -missed-megabytes")
	}
	c := startClusterWithConfig(t, localcluster.Config{
		Binary: binaryPath, Directory: t.TempDir(), Profile: *repairProfile, NodeArguments: []string{"--chunk-size", "0", "--log-retention", "64MiB"},
	})
	c.createPartition("loaded", sourceGroup)
	c.waitUntilCurrent(sourceGroup)
	follower := c.getFollower(sourceGroup)
	c.applyToNodes(c.TerminateNode, follower)
	dataset, err := workload.NewDataset("loaded", workload.Shape(*repairShape), 1, *missedMegabytes*1e6)
	c.requireNoError(err)
	model := workload.NewModel(dataset)
	c.requireNoError(model.Load(t.Context(), c.client, new(atomic.Uint64)))
	measureRepair := func(name string) {
		time.Sleep(10 * time.Second) // Compactions follow the load.
		startedAt := time.Now()
		c.applyToNodes(c.StartNode, follower)
		c.waitUntilCurrent(sourceGroup)
		duration := time.Since(startedAt)
		t.Logf("%s: received %d MB in %v: %.0f MB/s", name, c.getReceivedBytes(follower)/1e6, duration.Round(time.Millisecond),
			float64(*missedMegabytes)/duration.Seconds())
	}
	measureRepair("changes")
	c.checkReplicas(model.Partition, sourceGroup)
	c.applyToNodes(c.destroyNode, follower)
	measureRepair("empty disk")
}

package scenario

import (
	"slices"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// The partition is one file, which no replica applies before the test ends.
func TestReplicasCountTheDownloadsThatTheTotalCounts(t *testing.T) {
	c := startCluster(t, "--log-retention", "64MiB")
	records := c.newRecordSet("moving", sourceGroup)
	records.putRecord("large", string(records.newRandomValue(4<<20)))
	id := c.startMove(records.partition, destinationGroup, &bulkmoverpb.MoveOptions{MaxRate: 100_000})
	c.waitForProgress(id, "a replica with part of the file", func(progress *bulkmoverpb.MoveProgress) bool {
		return slices.ContainsFunc(progress.Replicas, func(replica *bulkmoverpb.MoveProgress_Replica) bool {
			return replica.CopiedBytes > 0 && replica.CopiedBytes < progress.TotalBytes
		})
	})
	c.cancelMove(id)
}

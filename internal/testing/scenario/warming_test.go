package scenario

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/bench/workload"
)

// hotReadCount is the number of hot keys of each kind of read. No two of them share a block.
const hotReadCount = 40

// countMissesOfHotReads sends gets, multi-gets and scans, and returns the block cache misses of group's leader.
func (c *testCluster) countMissesOfHotReads(model *workload.Model, group uint64) uint64 {
	leader, ctx := c.getLeader(group), c.newContext()
	missCountBefore := c.getReplicaStatus(leader).Node.CacheMissCount
	stride := model.KeyCount / (3 * hotReadCount)
	// Three reads make a key hot.
	for sequence := range uint64(3 * hotReadCount) {
		index := sequence % hotReadCount * 3
		_, _, err := c.client.Get(ctx, model.Partition, model.GetKey(index*stride))
		c.requireNoError(err)
		_, err = c.client.MultiGet(ctx, model.Partition, [][]byte{model.GetKey((index + 1) * stride)})
		c.requireNoError(err)
		_, err = c.client.Scan(
			ctx,
			&bulkmoverpb.ScanRequest{
				Partition: model.Partition,
				StartKey:  model.GetKey((index + 2) * stride),
				Limit:     20,
			},
		)
		c.requireNoError(err)
	}
	return c.getReplicaStatus(leader).Node.CacheMissCount - missCountBefore
}

func TestTheNextLeaderOfAPartitionHasAWarmCache(t *testing.T) {
	for name, changeLeader := range map[string]func(c *testCluster, partition string) (group uint64){
		"cutover": func(c *testCluster, partition string) uint64 {
			c.runMove(partition, sourceGroup)
			// The read-back counts as misses of the node too. It caches no block, as coldMissCount shows.
			c.waitForCleanUp(destinationGroup, 0)
			return sourceGroup
		},
		"leader transfer": func(c *testCluster, _ string) uint64 {
			_, err := c.admin.TransferLeader(c.newContext(),
				&bulkmoverpb.TransferLeaderRequest{Group: destinationGroup})
			c.requireNoError(err)
			return destinationGroup
		},
		"shutdown": func(c *testCluster, _ string) uint64 {
			c.applyToNodes(c.TerminateNode, c.getLeader(destinationGroup))
			return destinationGroup
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, "--chunk-size", "1MiB")
			model := c.loadPartition("hot", sourceGroup, 8<<20)
			// After a move without reads, every record is in a table, and no block is cached.
			c.runMove(model.Partition, destinationGroup)
			c.waitForCleanUp(sourceGroup, 0)
			c.waitUntilCurrent(destinationGroup)
			coldMissCount := c.countMissesOfHotReads(model, destinationGroup)
			if coldMissCount < 3*hotReadCount {
				t.Fatalf(
					"the first reads missed the cache %d times; expected at least %d",
					coldMissCount,
					3*hotReadCount,
				)
			}
			// A kind of read that is not warmed would miss at least hotReadCount times.
			if missCount := c.countMissesOfHotReads(
				model,
				changeLeader(c, model.Partition),
			); missCount >= hotReadCount {
				t.Errorf("the new leader missed its cache %d times, and a cold one %d times", missCount, coldMissCount)
			}
		})
	}
}

package scenario

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/bench/workload"
)

// overwritesPerSecond is 2.5 MB/s, which makes each held change batch a staged file.
const overwritesPerSecond = 150

// A backlog of several change batches is caught up and cut over while the overwrites continue. A
// destination replica is killed while its staged batches are applied and may not be flushed.
func TestMoveCompletesUnderOverwrites(t *testing.T) {
	c := startCluster(t, "--fixed-bulk-rate", "200MB", "--chunk-size", "4MiB", "--log-retention", "64MiB")
	c.createPartition("p", sourceGroup)
	dataset, err := workload.NewDataset("p", workload.ShapeLarge, 1, 40<<20)
	c.requireNoError(err)
	id := c.startReadyMove("p", destinationGroup)
	c.updateMove(&bulkmoverpb.UpdateMoveRequest{Id: id, Paused: new(true)})
	c.waitForState(id, statePaused)
	model := workload.NewModel(dataset)
	c.requireNoError(model.Load(c.t.Context(), c.client, new(atomic.Uint64)))

	stopTraffic := c.startTraffic(model)
	ctx, stopOverwrites := context.WithCancel(t.Context())
	var writer sync.WaitGroup
	t.Cleanup(writer.Wait)
	writer.Go(func() {
		stream := workload.Stream{
			Store: c.client, Model: model, Seed: 2, IsWrite: true, IsUniform: true, Rate: overwritesPerSecond,
		}
		if _, err := stream.Run(ctx); err != nil {
			t.Error(err)
		}
	})
	c.updateMove(&bulkmoverpb.UpdateMoveRequest{Id: id, Paused: new(false)})
	c.waitForCopiedBytes(id, 30<<20)
	follower := c.getFollower(destinationGroup)
	c.applyToNodes(c.KillNode, follower)
	c.applyToNodes(c.StartNode, follower)
	c.finishMove(id)
	c.checkWriteGap("overwrites", stopTraffic())
	stopOverwrites()
	writer.Wait()
	c.checkModel(model, destinationGroup)
	c.checkReplicas("p", destinationGroup)
}

func TestMoveThroughTheLog(t *testing.T) {
	for _, chunkCount := range []string{"1", "8"} {
		t.Run("log-chunks="+chunkCount, func(t *testing.T) {
			c := startCluster(t, "--log-chunks", chunkCount, "--log-retention", "64MiB")
			model := c.loadPartition("p", sourceGroup, partitionBytes)
			stopTraffic := c.startTraffic(model)
			id := c.startReadyMove("p", destinationGroup)
			for _, nodeID := range listInitialMembers(destinationGroup) {
				if logBytes := c.getReplicaStatus(nodeID).Node.LogBytes; logBytes < partitionBytes*3/4 {
					t.Errorf("the log of node %d has %d bytes, expected the %d of the partition",
						nodeID, logBytes, partitionBytes)
				}
			}
			// The replica has flushed nothing, so it replays the chunks.
			follower := c.getFollower(destinationGroup)
			c.applyToNodes(c.KillNode, follower)
			c.applyToNodes(c.StartNode, follower)
			c.finishMove(id)
			stopTraffic()
			c.checkModel(model, destinationGroup)
			c.checkReplicas("p", destinationGroup)
		})
	}
}

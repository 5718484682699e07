package mover

import (
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

func TestReceiverLagCountsChunksAtAnyCompression(t *testing.T) {
	const chunkCount = 100
	for _, chunkBytes := range []uint64{transfer.ChunkBytes, 10 * transfer.ChunkBytes} {
		m := New(transfer.NewCalls(time.Unix(1e9, 0)), Config{}, &clusterpb.OutgoingMove{Spec: &clusterpb.MoveSpec{}})
		m.destination.state = &clusterpb.StoreState{Summary: &clusterpb.Summary{LogicalBytes: chunkCount * chunkBytes}}
		for range chunkCount {
			m.copy.lagLimit.recordChunks([]*clusterpb.Chunk{{Summary: &clusterpb.Summary{LogicalBytes: chunkBytes}}})
		}
		for lagChunks, expectedCount := range map[uint64]int{transfer.WindowChunks: 1, 3 * transfer.WindowChunks: 0} {
			report := &clusterpb.StoreReport{State: &clusterpb.StoreState{}, CopiedBytes: (chunkCount - lagChunks) * chunkBytes}
			m.destination.watcher.Replicas = []*transfer.WatchedReplica{{IsLive: true, Report: report}}
			if count := len(m.listReceivers()); count != expectedCount {
				t.Errorf("with a lag of %d chunks of %d logical bytes there are %d receivers; expected %d",
					lagChunks, chunkBytes, count, expectedCount)
			}
		}
	}
}

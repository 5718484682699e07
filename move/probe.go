package move

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

const probeTimeout = time.Second

// countReachableNodes returns how many nodes of the move's destination answer this replica within probeTimeout.
func (r *Replica) countReachableNodes(ctx context.Context, spec *clusterpb.MoveSpec) uint32 {
	var nodeCount atomic.Uint32
	var probes sync.WaitGroup
	for _, address := range spec.Destination.ListAddresses() {
		probes.Go(func() {
			request := &clusterpb.WatchStoreRequest{Partition: spec.Partition}
			_, err := transfer.CallOnce[*clusterpb.StoreReport](ctx, r.CallPeer, address, request, probeTimeout)
			if err == nil {
				nodeCount.Add(1)
			}
		})
	}
	probes.Wait()
	return nodeCount.Load()
}

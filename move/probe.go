package move

import (
	"context"
	"sync"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/mover"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

const probeTimeout = time.Second

// probeDestination reports whether a majority of the move's destination answers this replica within probeTimeout.
func (r *Replica) probeDestination(ctx context.Context, spec *clusterpb.MoveSpec) bool {
	var mutex sync.Mutex
	reports := map[uint64]*clusterpb.StoreReport{}
	var probes sync.WaitGroup
	for _, address := range spec.Destination.ListAddresses() {
		probes.Go(func() {
			request := &clusterpb.WatchStoreRequest{Partition: spec.Partition}
			report, err := transfer.CallOnce[*clusterpb.StoreReport](ctx, r.CallPeer, address, request, probeTimeout)
			if err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				reports[address.GetNodeID()] = report
			}
		})
	}
	probes.Wait()
	return mover.HasMajorityReported(reports)
}

package replica

import (
	"context"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// AdvanceFence gives partition name a new fence, and returns that fence or a later one.
func (r *Replica) AdvanceFence(ctx context.Context, name string) (fence []byte, err error) {
	if !r.GetLeadership().IsLeader {
		return nil, r.NewNotLeaderError()
	}
	// Unlike other catalog commands, this one comes from clients, so the limits of a write apply.
	if err := r.checkSpaceForWrites(); err != nil {
		return nil, err
	}
	release, err := r.reserveWrite(ctx, name, entryHeaderBytes+len(name))
	if err != nil {
		return nil, err
	}
	defer func() { release(err == nil) }()
	advance := &clusterpb.Command_AdvanceFence{AdvanceFence: &clusterpb.AdvanceFence{Partition: name}}
	if _, err := r.Propose(ctx, &clusterpb.Command{Kind: advance}); err != nil {
		return nil, err
	}
	r.InspectCatalog(func(current *catalog.Catalog, _ uint64) { fence, err = current.GetFence(name) })
	return fence, err
}

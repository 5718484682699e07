package replica

import (
	"context"
	"strconv"

	"google.golang.org/grpc/metadata"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// A move begins only between groups of one control group. A group that has formed under control nodes without their volumes
// has the addresses of the real destination, and a move needs no control group to complete. See journal/group-rebuild.md.

// controlIncarnationHeader accompanies a BeginIncoming, and has the control incarnation in its sender's registry. The previous
// release sends none.
const controlIncarnationHeader = "bulkmover-control-incarnation"

// addControlIncarnation returns ctx with a controlIncarnationHeader, unless the group has no registry.
func (r *Replica) addControlIncarnation(ctx context.Context) context.Context {
	r.InspectCatalog(func(current *catalog.Catalog, _ uint64) {
		if registry := current.GetRegistry(); registry != nil {
			ctx = metadata.AppendToOutgoingContext(ctx, controlIncarnationHeader, strconv.FormatUint(registry.ControlIncarnation, 10))
		}
	})
	return ctx
}

// checkMoveSource returns a retryable refusal if begin starts a move from a group that is not in the registry.
func (r *Replica) checkMoveSource(ctx context.Context, begin *clusterpb.BeginIncoming) (refusal error) {
	sourceID, incarnations := begin.Source.GetId(), metadata.ValueFromIncomingContext(ctx, controlIncarnationHeader)
	r.InspectCatalog(func(current *catalog.Catalog, _ uint64) {
		switch registry := current.GetRegistry(); {
		case registry != nil && len(incarnations) > 0 && incarnations[0] != strconv.FormatUint(registry.ControlIncarnation, 10):
			refusal = bulkmoverpb.NewUnavailable("groups %d and %d belong to different control groups", sourceID, r.config.Group)
		case begin.Source == nil: // The control group begins a restore.
		case current.GetPartition(begin.Partition).GetHighestId() < begin.MoveId && registry.GetDataGroups()[sourceID] == nil:
			refusal = bulkmoverpb.NewUnavailable("the control group has not told group %d of group %d", r.config.Group, sourceID)
		}
	})
	return refusal
}

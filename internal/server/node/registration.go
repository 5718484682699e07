package node

import (
	"context"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

const registrationInterval = 500 * time.Millisecond

// registerGroup makes the leader of a new data group call AddGroup until it succeeds. A group that
// holds a store never registers itself: its store and move IDs would collide with those of a control
// group that has lost its records.
func (n *node) registerGroup(ctx context.Context) {
	var previousFailure string
	for notify.Sleep(ctx, registrationInterval) == nil && !n.router.isPolled.Load() {
		if n.replica.ConfirmLeader(ctx) != nil {
			continue
		}
		var storeCount int
		n.replica.InspectCatalog(func(current *catalog.Catalog, _ uint64) {
			storeCount = len(current.GetLastIndexes())
		})
		if storeCount > 0 {
			return
		}
		request := &bulkmoverpb.AddGroupRequest{Id: n.config.Group, Nodes: n.replica.GetGroupAddress().Nodes}
		_, err := n.router.proxy.Admin().AddGroup(ctx, request)
		if err == nil || ctx.Err() != nil {
			return
		}
		if bulkmoverpb.GetRefusal(err).GetReason() == bulkmoverpb.Refusal_REASON_NOT_FOUND {
			n.logger.Warn("this node's group was removed; stop the node and delete its data directory")
			return
		}
		if err.Error() != previousFailure {
			previousFailure = err.Error()
			n.logger.Warn("cannot register the group with the control group", "error", err)
		}
	}
}

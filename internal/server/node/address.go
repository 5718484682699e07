package node

import (
	"context"
	"time"

	"github.com/porchester-graph/bulkmover/internal/base/notify"
)

const (
	addressCheckInterval = time.Second
	// addressWarningInterval spaces the warnings while the two addresses differ.
	addressWarningInterval = time.Minute
)

// warnOfChangedAddress logs that the address in --peers is not the one that the group has recorded for this node.
// The node keeps running, since the recorded address may still lead to it, through a DNS name or a proxy.
func (n *node) warnOfChangedAddress(ctx context.Context) {
	var warnedAt time.Time
	_ = notify.RunPeriodically(ctx, addressCheckInterval, func() error {
		for _, member := range n.replica.GetGroupAddress().Nodes {
			if member.Id == n.config.ID && member.Address != n.config.getAddress() &&
				time.Since(warnedAt) >= addressWarningInterval {
				warnedAt = time.Now()
				n.logger.Warn("other nodes and clients dial this node's recorded address, not the one in --peers; "+
					"restore the recorded address, or start a node with a new ID at the new address "+
					"and run `bulkmover node replace`",
					"recorded_address", member.Address, "configured_address", n.config.getAddress())
			}
		}
		return nil
	})
}

// warnOfReplacement tells a node that has returned during its replacement that it will still be removed.
func (n *node) warnOfReplacement(ctx context.Context) {
	var warnedID uint64
	_ = notify.RunPeriodically(ctx, addressCheckInterval, func() error {
		for _, member := range n.replica.GetMembers() {
			if member.ReplacesNodeId == n.config.ID && member.NodeId != warnedID {
				warnedID = member.NodeId
				n.logger.Warn("another node is replacing this one, which will then exit; to keep this one, remove the other "+
					"with `bulkmover node remove`", "replacement", member.NodeId)
			}
		}
		return nil
	})
}

package node

import (
	"context"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/rpc/transport"
)

const (
	// maxPollAge is the time without a poll after which a data group's leader announces itself. It is several polls.
	maxPollAge           = 3 * time.Second
	announcementInterval = 500 * time.Millisecond
	announcementTimeout  = 2 * time.Second
)

// getGroupProgress implements replica.Config.GetGroupProgress.
func (n *node) getGroupProgress(
	ctx context.Context, request *clusterpb.GetGroupProgressRequest,
) (*clusterpb.GroupProgress, error) {
	recorder, err := n.newRecorderClient(ctx)
	if err != nil {
		return nil, err
	}
	return recorder.GetGroupProgress(ctx, request)
}

func (n *node) newRecorderClient(ctx context.Context) (clustergrpc.ProgressRecorderClient, error) {
	leader, _, err := n.newControlCaller(ctx)
	return clustergrpc.NewProgressRecorderClient(leader), err
}

// newControlCaller fetches the control nodes' IDs, because a peer call names its node, and --control lists only addresses.
func (n *node) newControlCaller(ctx context.Context) (*transport.GroupCaller, *bulkmoverpb.Route, error) {
	route := &bulkmoverpb.Route{}
	err := n.router.proxy.Invoke(ctx, bulkmoverpb.Directory_GetControlRoute_FullMethodName, &bulkmoverpb.Empty{}, route)
	if err != nil {
		return nil, nil, err
	}
	return n.pool.NewGroupCaller(clusterpb.ListRouteAddresses(route)), route, nil
}

// runAnnouncements sends the group's status to the control group while this node leads and receives no polls. Records
// from old disks can lack the group, or all of its present nodes.
func (n *node) runAnnouncements(ctx context.Context) {
	for notify.WaitForNextPoll(ctx, nil, announcementInterval) == nil {
		polledAt := n.router.polledAt.Load()
		if n.replica.GetLeadership().IsLeader && (polledAt == nil || time.Since(*polledAt) > maxPollAge) {
			if err := n.announceGroup(ctx); err != nil {
				n.logger.Debug("cannot announce the group to the control group", "error", err)
			}
		}
	}
}

func (n *node) announceGroup(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, announcementTimeout)
	defer cancel()
	recorder, err := n.newRecorderClient(ctx)
	if err != nil {
		return err
	}
	status, err := peerServer{node: n}.GetGroupStatus(ctx, &clusterpb.GetGroupStatusRequest{ListsOwnedPartitions: true})
	if err == nil {
		status.Inventory.OwnedPartitions, status.HotPartitions = nil, nil // The receiver needs only the registry's nodes.
		_, err = recorder.AnnounceGroup(ctx, status)
	}
	return err
}

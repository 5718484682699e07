package node

import (
	"context"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/rpc/security"
	"github.com/porchester-graph/bulkmover/internal/server/snapshots"
)

// snapshotRouter sends each call that names a snapshot to the node that holds it. That node need not be a leader, or
// in the group that owns the partition.
type snapshotRouter struct {
	*node
	// addresses maps the ID of a node of the cluster to its address. An entry is deleted when a call to it fails.
	addresses sync.Map
}

// routeSnapshotCall is an interceptor. It leaves every call that names no snapshot to the router.
func (r *snapshotRouter) routeSnapshotCall(
	ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler,
) (any, error) {
	snapshotRequest, namesSnapshot := request.(interface{ GetSnapshotToken() []byte })
	if !namesSnapshot {
		response, err := r.router.intercept(ctx, request, info, handler)
		if opened, isOpened := response.(*bulkmoverpb.OpenSnapshotResponse); isOpened && err == nil {
			if token, err := snapshots.ParseToken(opened.SnapshotToken); err == nil {
				r.addresses.Store(token.NodeID, opened.NodeAddress)
			}
		}
		return response, err
	}
	name, err := bulkmoverpb.ValidateRequest(request)
	if err != nil {
		return nil, err
	}
	token, err := snapshots.ParseToken(snapshotRequest.GetSnapshotToken())
	if err != nil {
		return nil, err
	}
	if token.NodeID == r.config.ID {
		return handler(ctx, request)
	}
	if security.IsForwarded(ctx) {
		return nil, bulkmoverpb.NewUnavailable("node %d has the address of node %d, which holds the snapshot",
			r.config.ID, token.NodeID)
	}
	return r.router.forwardWithinLimits(ctx, info.FullMethod, request, func(ctx context.Context, response proto.Message) error {
		address, err := r.resolveAddress(ctx, name, token.NodeID)
		if err != nil {
			return err
		}
		err = r.router.proxy.InvokeNode(ctx, address, info.FullMethod, request, response)
		if status.Code(err) == codes.Unavailable {
			r.addresses.Delete(token.NodeID)
		}
		return err
	})
}

// resolveAddress needs the control group only for a node of another group, at which this node has opened no snapshot.
func (r *snapshotRouter) resolveAddress(ctx context.Context, name string, nodeID uint64) (string, error) {
	for _, member := range r.replica.GetGroupAddress().Nodes {
		if member.Id == nodeID {
			return member.Address, nil
		}
	}
	if address, isCached := r.addresses.Load(nodeID); isCached {
		return address.(string), nil
	}
	cluster, err := bulkmoverpb.NewAdminClient(r.router.proxy).GetStatus(ctx, &bulkmoverpb.GetStatusRequest{})
	if err != nil {
		return "", bulkmoverpb.NewUnavailable("find node %d, which holds the snapshot: %v", nodeID, err)
	}
	for _, group := range cluster.Groups {
		for _, member := range group.Nodes {
			r.addresses.Store(member.Id, member.Address)
		}
	}
	if address, isListed := r.addresses.Load(nodeID); isListed {
		return address.(string), nil
	}
	return "", bulkmoverpb.NewSnapshotLost("the snapshot of partition %q is lost: node %d is not in the cluster", name, nodeID)
}

package node

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/grpc"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/client"
	"github.com/porchester-graph/bulkmover/internal/server/control"
)

// checkNewGroup implements replica.Config.CheckNewGroup. Nodes that are to replace all members of a group list only
// each other in --peers, and would otherwise form a second, empty group with its ID.
func (n *node) checkNewGroup(ctx context.Context) (clusterVersion uint32, err error) {
	if n.config.Group != controlGroupID {
		incarnation := n.replica.GetFormingIncarnation()
		peerIDs := slices.Sorted(slices.Values((&clusterpb.GroupAddress{Nodes: n.config.Peers}).NewRoute().NodeIds))
		progress, err := n.getGroupProgress(ctx, &clusterpb.GetGroupProgressRequest{
			Group: n.config.Group, NodeId: n.config.ID, FormingIncarnation: incarnation, FormingNodeIds: peerIDs, Members: n.config.Peers,
		})
		if err != nil {
			return 0, fmt.Errorf("the control group does not answer: %w", err)
		}
		return max(progress.ClusterVersion, clusterpb.MinClusterVersion), control.CheckFormation(progress, peerIDs, incarnation)
	}
	for _, address := range n.config.ControlAddresses {
		if slices.ContainsFunc(n.config.Peers, func(peer *bulkmoverpb.NodeAddress) bool { return peer.Address == address }) {
			continue
		}
		route, err := n.fetchControlRoute(ctx, address)
		if err != nil {
			return 0, fmt.Errorf("%s is in --control but not in --peers, and does not answer: %w", address, err)
		}
		if err := n.checkPeersAreMembers(route.NodeIds); err != nil {
			return 0, err
		}
	}
	return 0, nil
}

// checkPeersAreMembers returns an error unless memberIDs is empty, or has exactly the IDs in --peers.
func (n *node) checkPeersAreMembers(memberIDs []uint64) error {
	isOtherNode := func(peer *bulkmoverpb.NodeAddress) bool { return !slices.Contains(memberIDs, peer.Id) }
	if len(memberIDs) > 0 && (len(memberIDs) != len(n.config.Peers) || slices.ContainsFunc(n.config.Peers, isOtherNode)) {
		return fmt.Errorf("group %d exists on nodes %v; add this node with `bulkmover node replace` or `node add`",
			n.config.Group, memberIDs)
	}
	return nil
}

func (n *node) fetchControlRoute(ctx context.Context, address string) (*bulkmoverpb.Route, error) {
	caller, err := client.New([]string{address},
		client.WithClusterID(n.config.ClusterID), client.WithCertificates(n.config.CertificateDirectory),
		client.WithDialOptions(grpc.WithContextDialer(n.config.Dial)), client.WithConnections(1), client.WithoutRelays())
	if err != nil {
		return nil, err
	}
	defer caller.Close()
	return bulkmoverpb.NewDirectoryClient(caller).GetControlRoute(ctx, &bulkmoverpb.Empty{})
}

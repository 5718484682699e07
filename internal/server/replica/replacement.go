package replica

import (
	"context"
	"slices"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/failuredomain"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// advanceMember takes the next step of member's joining. A step that is refused is repeated by the next call.
//
// A node that is down leaves before its replacement votes. A group of three then has two voters for a moment, which are
// those that it depends on already. With four it would also depend on the replacement.
func (r *Replica) advanceMember(ctx context.Context, member *clusterpb.Member) {
	replaced := catalog.FindMember(r.GetMembers(), member.ReplacesNodeId)
	switch {
	case member.Voter && replaced != nil:
		_ = r.RemoveMember(ctx, &bulkmoverpb.RemoveNodeRequest{NodeId: replaced.NodeId})
	case !member.Voter && member.ReplicaId != 0 && r.isCaughtUp(member):
		if replaced != nil && r.peers.getDownDuration(replaced.NodeId) > 0 {
			_ = r.changeMember(ctx, clusterpb.ChangeMember_ACTION_REMOVE_MEMBER, replaced, 0)
		}
		_ = r.changeMember(ctx, clusterpb.ChangeMember_ACTION_PROMOTE, member, 0)
	}
}

// checkJoiningZone refuses a replacement whose zone would become critical.
func (r *Replica) checkJoiningZone(member *clusterpb.Member) error {
	if member.ReplacesNodeId == 0 {
		return nil
	}
	newNode := &bulkmoverpb.NodeStatus{Id: member.NodeId, Zone: r.peers.getZone(member.NodeId)}
	if err := failuredomain.Zone.CheckReplacement(r.ListNodeStatuses(), member.ReplacesNodeId, newNode); err != nil {
		return bulkmoverpb.NewInvalid("%v; start it in another zone, or run 'bulkmover node remove %d'", err, member.NodeId)
	}
	return nil
}

// addReplacementStatus sets the fields of node that hold also while member is down.
func (r *Replica) addReplacementStatus(node *bulkmoverpb.NodeStatus, member *clusterpb.Member) {
	node.ReplacesNodeId = member.ReplacesNodeId
	if member.NodeId != r.config.NodeID {
		node.Zone = r.peers.getZone(member.NodeId)
		node.DownMs = uint64(r.peers.getDownDuration(member.NodeId).Milliseconds())
	}
	if node.DownMs > 0 {
		node.ReachedByNodeId = r.findVoterThatReaches(member.NodeId)
	}
}

// findVoterThatReaches returns a voter that reaches nodeID, this replica and every member that this replica does; 0 if
// there is none. Each handover to such a voter adds to the members that the leader reaches, so none undoes another.
func (r *Replica) findVoterThatReaches(nodeID uint64) uint64 {
	ownReachedIDs := r.peers.listReachedNodeIDs()
	requiredIDs := slices.Concat(ownReachedIDs, []uint64{r.config.NodeID, nodeID})
	for _, member := range r.GetMembers() {
		reachedIDs := r.peers.getPeer(member.NodeId).status.GetLeadership().GetReachedNodeIds()
		isMissed := func(id uint64) bool { return id != member.NodeId && !slices.Contains(reachedIDs, id) }
		if member.Voter && slices.Contains(ownReachedIDs, member.NodeId) && !slices.ContainsFunc(requiredIDs, isMissed) {
			return member.NodeId
		}
	}
	return 0
}

// listReachedNodeIDs returns the other members that have answered lately, so that one late exchange causes no replacement.
func (p *peerSet) listReachedNodeIDs() (nodeIDs []uint64) {
	for _, member := range p.getMembers() {
		if time.Since(p.getPeer(member.NodeId).answeredAt) < runningPeerAge {
			nodeIDs = append(nodeIDs, member.NodeId)
		}
	}
	return nodeIDs
}

// getDownDuration returns for how long the exchanges with nodeID have failed, or 0.
func (p *peerSet) getDownDuration(nodeID uint64) time.Duration {
	if since := p.getPeer(nodeID).failingSince; !since.IsZero() {
		return max(time.Since(since), time.Millisecond)
	}
	return 0
}

// getZone returns the zone that nodeID has last reported.
func (p *peerSet) getZone(nodeID uint64) string {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	if known := p.peers[nodeID]; known != nil && known.status != nil {
		return known.status.Node.GetZone()
	}
	return p.metadata.Zones[nodeID]
}

// recordZones copies the members' zones to the metadata, so that a restart does not lose that of a dead node.
func (r *Replica) recordZones() {
	if r.GetClusterVersion() < clusterpb.ClusterVersion6 {
		return
	}
	zones := map[uint64]string{}
	for _, node := range r.peers.listOtherNodes() {
		if zone := r.peers.getZone(node.Id); zone != "" {
			zones[node.Id] = zone
		}
	}
	r.peers.updateMetadata(func(metadata *clusterpb.ReplicaMetadata) { metadata.Zones = zones })
}

// exchangeWithUnknownVoters learns the group's members from the voters in progress, the control group's record. No node
// calls a replica that was removed, and all of the peers that it knows can have been replaced since.
func (r *Replica) exchangeWithUnknownVoters(ctx context.Context, progress *clusterpb.GroupProgress) {
	if incarnation := r.getIncarnation(); incarnation == 0 || incarnation != progress.GetIncarnation() {
		return
	}
	unknown := slices.DeleteFunc(slices.Clone(progress.Voters),
		func(node *bulkmoverpb.NodeAddress) bool {
			return catalog.FindMember(r.peers.getMembers(), node.Id) != nil
		})
	for _, node := range unknown {
		r.peers.exchange(ctx, node, &peer{}, r.GetStatus())
	}
}

package mover

import (
	"errors"
	"slices"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/catalog"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

var errLeaderChanged = errors.New("the destination's leader changed")

// destination is the mover's knowledge of the destination group.
type destination struct {
	moveID   uint64
	watcher  *transfer.Watcher
	proposer proposer

	// latest is the report with the highest catalog index so far or, once the move has completed, among the live
	// replicas; nil until there is one.
	latest *clusterpb.StoreReport
	// state is the most advanced state of the incoming store that any replica has reported. Every
	// replica reaches it, so it is the move's checkpoint.
	state *clusterpb.StoreState
	// resumeIndex is the store's last index when this mover began. Older states omit work that an
	// earlier mover finished, and this mover does not know who staged that work's files.
	resumeIndex uint64
	// deliveredAt is when the mover learned that the destination has the decision; zero until then.
	deliveredAt time.Time
	// decisionIndex is an index at which the destination has the decision. It is set once, with deliveredAt, so that the
	// proposer recognizes a repeated MarkDelivered.
	decisionIndex uint64
}

func newDestination(calls *transfer.Calls, spec *clusterpb.MoveSpec) destination {
	watcher := transfer.NewWatcher(calls, spec.Partition, 0)
	watcher.OriginMoveID = spec.Id
	return destination{moveID: spec.Id, watcher: watcher, proposer: proposer{calls: calls}}
}

// step absorbs new reports, and watches the members that they list as well as the nodes of group.
func (d *destination) step(group *clusterpb.GroupAddress, isCompleted bool) {
	// A kept copy can outlast a rebuild or a restore of the destination, whose indexes are then lower.
	isReporting := func(replica *transfer.WatchedReplica) bool { return replica.IsLive && len(replica.Report.Members) > 0 }
	if isCompleted && slices.ContainsFunc(d.watcher.Replicas, isReporting) {
		d.latest = nil
	}
	for _, replica := range d.watcher.Replicas {
		if replica.Report.GetRestoreCount() < d.latest.GetRestoreCount() {
			continue
		}
		if replica.IsLive && len(replica.Report.Members) > 0 && replica.Report.CatalogIndex >= d.latest.GetCatalogIndex() {
			d.latest = replica.Report
		}
		if state := d.getState(replica); state.GetAppliedIndex() > d.state.GetAppliedIndex() {
			d.state = state
		}
	}
	addresses := clusterpb.NewGroupAddress(group.Id, d.latest.GetMembers()).ListAddresses()
	for _, address := range group.ListAddresses() {
		if catalog.FindMember(d.latest.GetMembers(), address.GetNodeID()) == nil {
			addresses = append(addresses, address)
		}
	}
	d.watcher.Step(addresses)
	if leader := d.getLeader(); leader != nil && leader.Address != d.proposer.address {
		d.proposer.failProposal(errLeaderChanged)
	}
}

// forgetAbandonedHistory returns true if the destination has completed a restore since latest. Its indexes and its
// checkpoint can then be lower than the known ones.
func (d *destination) forgetAbandonedHistory() bool {
	for _, replica := range d.watcher.Replicas {
		if d.latest != nil && replica.IsLive && replica.Report.RestoreCount > d.latest.RestoreCount {
			d.proposer.failProposal(errLeaderChanged)
			d.latest, d.state, d.resumeIndex = replica.Report, nil, 0
			return true
		}
	}
	return false
}

// getState returns the state of this move's store on replica, or nil if it has no usable copy.
func (d *destination) getState(replica *transfer.WatchedReplica) *clusterpb.StoreState {
	if state := replica.GetState(); state != nil && replica.Report.Partition.GetIncoming().GetId() == d.moveID {
		return state
	}
	return nil
}

// getIntactState is getState, but returns nil for a copy with known damage. Its summary includes records that it cannot
// read, so it does not count towards a cutover.
func (d *destination) getIntactState(replica *transfer.WatchedReplica) *clusterpb.StoreState {
	if state := d.getState(replica); state != nil && !replica.Report.HasDamagedTable {
		return state
	}
	return nil
}

// hasApplied reports whether replica is live and has applied the store's commands through index.
func (d *destination) hasApplied(replica *transfer.WatchedReplica, index uint64) bool {
	state := d.getState(replica)
	return state != nil && state.AppliedIndex >= index
}

// getLeader returns the replica that the most live replicas name as leader, or nil.
func (d *destination) getLeader() *transfer.WatchedReplica {
	var leader *transfer.WatchedReplica
	leaderCount := 0
	for _, candidate := range d.watcher.Replicas {
		count := 0
		for _, replica := range d.watcher.Replicas {
			if replica.IsLive && replica.Report.LeaderNodeId == candidate.NodeID {
				count++
			}
		}
		if count > leaderCount {
			leader, leaderCount = candidate, count
		}
	}
	return leader
}

func (d *destination) proposeCommand(command *clusterpb.Command, handle proposalHandler) bool {
	leader := d.getLeader()
	return leader != nil && d.proposer.proposeCommand(leader.Address, command, handle)
}

// hasMajority reports whether isCounted holds for a majority of the destination's voters.
func (d *destination) hasMajority(isCounted func(*transfer.WatchedReplica) bool) bool {
	return catalog.HasMajority(d.latest.GetMembers(), func(member *clusterpb.Member) bool {
		replica := d.watcher.Find(member.NodeId)
		return replica != nil && isCounted(replica)
	})
}

// hasPolledAll reports whether the first call to every node has ended.
func (d *destination) hasPolledAll() bool {
	return !slices.ContainsFunc(d.watcher.Replicas, func(replica *transfer.WatchedReplica) bool { return !replica.IsLive && !replica.HasFailed })
}

// listLiveMembers returns the members that answer and follow a leader. Only those can catch up.
func (d *destination) listLiveMembers() []*transfer.WatchedReplica {
	return slices.DeleteFunc(slices.Clone(d.watcher.Replicas), func(replica *transfer.WatchedReplica) bool {
		return !replica.IsLive || replica.Report.LeaderNodeId == 0 || catalog.FindMember(d.latest.GetMembers(), replica.NodeID) == nil
	})
}

// listForwarders returns the replicas that may forward chunks. The leader serves the clients, so it is among them only
// while a follower also exports: two links cannot carry what a group sends in both roles.
func (d *destination) listForwarders() (addresses []clusterpb.PeerAddress) {
	leader, members := d.getLeader(), d.listLiveMembers()
	includesLeader := slices.ContainsFunc(members, func(replica *transfer.WatchedReplica) bool {
		return replica != leader && replica.Report.ExportsChunks
	})
	for _, replica := range members {
		if replica != leader || includesLeader {
			addresses = append(addresses, replica.Address)
		}
	}
	return addresses
}

// getLagBytes returns how many logical bytes of the checkpoint a live replica lacks.
func (d *destination) getLagBytes(replica *transfer.WatchedReplica) uint64 {
	total := d.state.GetSummary().GetLogicalBytes()
	return total - min(total, replica.Report.CopiedBytes)
}

func (d *destination) recordDelivery(now time.Time, index uint64) {
	if d.deliveredAt.IsZero() {
		d.deliveredAt, d.decisionIndex = now, index
	}
}

// isActivated reports whether a replica has applied the activation of the move, which must be committed.
func (d *destination) isActivated() bool {
	record := d.latest.GetPartition()
	return record.GetIncoming().GetId() == d.moveID && record.State != catalog.Incoming
}

// isActivatedByEveryReplica reports whether each member has a copy that includes all of the move.
func (d *destination) isActivatedByEveryReplica() bool {
	return d.isActivated() && !slices.ContainsFunc(d.latest.Members, func(member *clusterpb.Member) bool {
		return !d.hasApplied(d.watcher.Find(member.NodeId), d.latest.Partition.Incoming.ActivatedIndex)
	})
}

// isReadBackByEveryReplica reports whether each member has a copy that includes all of the move, and has read that
// copy back from its disk intact.
func (d *destination) isReadBackByEveryReplica() bool {
	return d.isActivatedByEveryReplica() && !slices.ContainsFunc(d.latest.Members, func(member *clusterpb.Member) bool {
		return d.watcher.Find(member.NodeId).Report.ReadBackIndex < d.latest.Partition.Incoming.ActivatedIndex
	})
}

// areDerivedStoresReadBack reports whether each member has read back every store that the destination has split off the
// partition since the move.
func (d *destination) areDerivedStoresReadBack() bool {
	count := d.latest.GetDerivedStoreCount()
	return count == 0 || !slices.ContainsFunc(d.latest.Members, func(member *clusterpb.Member) bool {
		replica := d.watcher.Find(member.NodeId)
		return !replica.IsLive || replica.Report.DerivedStoreCount != count || replica.Report.ReadBackDerivedStoreCount != count
	})
}

package replica

import (
	"cmp"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/server/admission"
	"github.com/porchester-graph/bulkmover/internal/storage/syncmarker"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// runningPeerAge is the age of an answer up to which its node counts as running at an accepted restore. That node can
// be silent already, because it has heard of the restore first and is being opened again.
const runningPeerAge = 3 * time.Second

// getObservedForcedRecovery returns the latest restore. accepted is nil unless that is in progress.
func (p *peerSet) getObservedForcedRecovery() (recovery admission.Recovery, accepted *clusterpb.AcceptedRecovery) {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	if p.findings.Recovery.IsInProgress {
		accepted = &clusterpb.AcceptedRecovery{}
		for _, member := range p.metadata.Members {
			known := p.peers[member.NodeId]
			if member.Voter && known != nil && time.Since(known.answeredAt) < runningPeerAge {
				accepted.VoteFloor = admission.SelectLaterLogEnd(accepted.VoteFloor, known.status)
			}
		}
	}
	return p.findings.Recovery, accepted
}

// adoptForcedRecovery stores the highest restore count without the knowledge that it voids, and returns ErrReopen. The log is
// unproven afterwards, because it can belong to the abandoned history.
func (r *Replica) adoptForcedRecovery() (err error) {
	const cause = "an operator has accepted the group's restore from old disks"
	if r.logDamage != nil {
		r.logger.Warn("discarding the Raft log from its first damage on", "cause", cause)
		return cmp.Or(r.log.DiscardDamagedSuffix(), ErrReopen)
	}
	// The exchanges of status go on meanwhile, so the stored metadata is a copy.
	metadata := r.peers.getMetadata()
	recovery, accepted := r.peers.getObservedForcedRecovery()
	metadata.RestoreCount, metadata.RestoredNodeIds, metadata.AcceptedRecovery = recovery.RestoreCount, recovery.NodeIDs, accepted
	metadata.AcknowledgedStates, metadata.Fence, metadata.ShutdownToken = nil, nil, nil
	advanceLogGeneration(metadata)
	if metadata.Members, metadata.MembersIndex, err = r.readCommittedMembers(); err != nil {
		return err
	}
	if metadata.MembersIndex == 0 {
		metadata.InitialMembers = nil // Without members, resetMembershipToSeeds could never discard these.
	}
	if metadata.MembersTerm, err = r.log.Term(metadata.MembersIndex); err != nil {
		return err
	}
	r.logger.Warn("restarting the replica", "cause", cause, "restore_count", metadata.RestoreCount)
	if err := r.config.SyncMarker.WritePosition(syncmarker.Position{}); err != nil {
		return err
	}
	if accepted != nil {
		accepted.HasOriginRecord = r.writeLogOrigin()
	}
	if err := writeMetadata(r.log, metadata); err != nil {
		return err
	}
	return ErrReopen
}

// readCommittedMembers returns the membership at the log's commit index, which the catalog need not have reached.
func (r *Replica) readCommittedMembers() (members []*clusterpb.Member, index uint64, err error) {
	replay, err := r.replayThroughCommitIndex()
	if err != nil || replay == nil {
		return nil, 0, err
	}
	return replay.Catalog.GetMembers(), replay.Index, nil
}

// isInForcedRecovery reports whether current can still own partitions at stale epochs. The control group has no epochs.
func (r *Replica) isInForcedRecovery(current *catalog.Catalog) bool {
	return !r.config.IsControlGroup && current.GetRestoreCount() < r.peers.restoreCount
}

// AcceptRestore lets the running replicas of the control group go on from their disks. That group has no leader then,
// so any of them accepts, and the others learn of it from its status.
func (r *Replica) AcceptRestore() error {
	members := r.peers.getMembers()
	if catalog.FindMember(members, r.config.NodeID) == nil {
		return r.NewNotLeaderError()
	}
	statuses := []*clusterpb.ReplicaStatus{r.GetStatus()}
	for _, member := range members {
		if known := r.peers.getPeer(member.NodeId); known.isLive {
			statuses = append(statuses, known.status)
		}
	}
	hasLog, isFenced := map[uint64]bool{}, false
	for _, status := range statuses {
		if status.LeaderNodeId != 0 {
			return bulkmoverpb.NewInvalid("group %d has a leader, so it needs no restore", r.config.Group)
		}
		hasLog[status.NodeId], isFenced = status.LastLogIndex > 0, isFenced || status.Node.GetFenceReason() != ""
	}
	switch {
	case !catalog.HasMajority(members, func(member *clusterpb.Member) bool { return hasLog[member.NodeId] }):
		return bulkmoverpb.NewInvalid("node %d reaches no majority of group %d that has logs; start more of its nodes",
			r.config.NodeID, r.config.Group)
	case !isFenced:
		return bulkmoverpb.NewInvalid("no running node of group %d reports an old disk", r.config.Group)
	}
	// Nothing outside the group's disks records its earlier counts, so the clock supplies an unused one.
	restoreCount := max(r.peers.restoreCount+1, uint64(max(0, time.Now().Unix())))
	// The adoption closes the node's connections, so it waits for the response to be sent.
	time.AfterFunc(exchangeInterval, func() {
		r.peers.observeRestoreCount(restoreCount, true, clusterpb.NewGroupAddress(r.config.Group, members).NewRoute().NodeIds...)
	})
	return nil
}

package replica

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/storage/syncmarker"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// runningPeerAge is the age of an answer up to which its node counts as running at an accepted restore. That node can
// be silent already, because it has heard of the restore first and is being opened again.
const runningPeerAge = 3 * time.Second

// errForcedRecoveryAccepted means that an operator has accepted a restore of the group since the replica was opened.
var errForcedRecoveryAccepted = errors.New("an operator has accepted the group's restore from old disks")

// errOutsideForcedRecovery means that such a restore goes on from a log that does not list this node.
var errOutsideForcedRecovery = fmt.Errorf("%w: the group's accepted restore goes on from a log in which this node is no member",
	errLostState)

// observeRestoreCount records the restore count of a peer or of the control group. isInProgress is false once the group
// can have acknowledged writes since that restore, which the operator has not agreed to lose. nodeIDs is
// GroupProgress.restored_node_ids.
func (p *peerSet) observeRestoreCount(restoreCount uint64, isInProgress bool, nodeIDs ...uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if restoreCount > p.highestRestoreCount {
		p.highestRestoreCount, p.isForcedRecoveryInProgress, p.restoredNodeIDs = restoreCount, isInProgress, nodeIDs
	}
}

// checkRestoreCount returns errForcedRecoveryAccepted once a higher restore count than the replica's has been observed.
func (p *peerSet) checkRestoreCount() error {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	if p.highestRestoreCount > p.restoreCount {
		return errForcedRecoveryAccepted
	}
	return nil
}

func (p *peerSet) getRestoredNodeIDs() []uint64 {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	return p.restoredNodeIDs
}

// classifyObservedForcedRecovery returns nil, errForcedRecoveryAccepted or errOutsideForcedRecovery.
func (r *Replica) classifyObservedForcedRecovery() error {
	err := r.peers.checkRestoreCount()
	lastIndex, _ := r.log.GetLastPosition()
	if ids := r.peers.getRestoredNodeIDs(); err != nil && lastIndex > 0 && len(ids) > 0 && !slices.Contains(ids, r.config.NodeID) {
		return errOutsideForcedRecovery
	}
	return err
}

// checkRestoreCount returns errForcedRecoveryAccepted if a fenced replica must adopt a restore. Only one in progress concerns a
// damaged log. Its adoption cuts the log, which no operator has agreed to for a node that returns later.
func (r *Replica) checkRestoreCount() error {
	_, accepted := r.peers.getObservedForcedRecovery()
	if r.logDamage != nil && accepted == nil || errors.Is(r.logDamage, errStorePastDamage) {
		return nil
	}
	if err := r.classifyObservedForcedRecovery(); errors.Is(err, errForcedRecoveryAccepted) {
		return err
	}
	return nil
}

// getObservedForcedRecovery returns the highest restore count. accepted is nil unless that restore is in progress.
func (p *peerSet) getObservedForcedRecovery() (restoreCount uint64, accepted *clusterpb.AcceptedRecovery) {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	if p.isForcedRecoveryInProgress {
		accepted = &clusterpb.AcceptedRecovery{}
		for _, member := range p.metadata.Members {
			known := p.peers[member.NodeId]
			if member.Voter && known != nil && time.Since(known.answeredAt) < runningPeerAge {
				accepted.VoteFloor = selectLaterLogEnd(accepted.VoteFloor, known.status)
			}
		}
	}
	return p.highestRestoreCount, accepted
}

// adoptForcedRecovery stores the highest restore count without the knowledge that it voids, and returns ErrReopen. The log is
// unproven afterwards, because it can belong to the abandoned history.
func (r *Replica) adoptForcedRecovery() (err error) {
	if r.logDamage != nil {
		r.logger.Warn("discarding the Raft log from its first damage on", "cause", errForcedRecoveryAccepted)
		return cmp.Or(r.log.DiscardDamagedSuffix(), ErrReopen)
	}
	// The exchanges of status go on meanwhile, so the stored metadata is a copy.
	metadata := r.peers.getMetadata()
	metadata.RestoreCount, metadata.AcceptedRecovery = r.peers.getObservedForcedRecovery()
	metadata.AcknowledgedStates, metadata.Fence, metadata.RestoredNodeIds = nil, nil, r.peers.getRestoredNodeIDs()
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
	r.logger.Warn("restarting the replica", "cause", errForcedRecoveryAccepted, "restore_count", metadata.RestoreCount)
	if err := r.config.SyncMarker.WritePosition(syncmarker.Position{}); err != nil {
		return err
	}
	if err := writeMetadata(r.log, metadata); err != nil {
		return err
	}
	return ErrReopen
}

// otherReplicaIDError means that an accepted restore goes on from a log in which this node votes under replicaID, as after
// a replacement of its disk.
type otherReplicaIDError struct{ replicaID uint64 }

func (e otherReplicaIDError) Error() string {
	return fmt.Sprintf("the accepted restore goes on from a log in which this node is replica %x", e.replicaID)
}

// adoptReplicaID makes the log an old disk of that replica, which the operator has accepted, and returns ErrReopen. A new
// ID would need a leader, which the group cannot elect without this vote.
func (r *Replica) adoptReplicaID(cause otherReplicaIDError) error {
	r.logger.Warn("restarting the replica", "cause", cause)
	metadata := r.peers.getMetadata()
	metadata.ReplicaId = cause.replicaID
	return cmp.Or(writeMetadata(r.log, metadata), ErrReopen)
}

// readCommittedMembers returns the membership at the log's commit index, which the catalog need not have reached.
func (r *Replica) readCommittedMembers() (members []*clusterpb.Member, index uint64, err error) {
	replayed, index, err := r.replayCommittedEntries()
	if err != nil || index == 0 {
		return nil, 0, err
	}
	return replayed.GetMembers(), index, nil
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

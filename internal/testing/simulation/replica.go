package simulation

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/server/replica"
	"github.com/porchester-graph/bulkmover/move/catalog"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

const (
	// checkpointInterval is shorter than a real replica's, so that short runs truncate idle logs too.
	checkpointInterval = 30 * time.Second
	maxCheckpoints     = 8
	// maxExcessLogLength allows for catalog commands, which are not refused at the cap.
	maxExcessLogLength = 1000
	abandonedFailure   = "the log is near its limit and no majority has applied the move"
)

type checkpoint struct {
	snapshot    snapshot
	lastIndexes map[uint64]uint64
}

type truncationState struct {
	// checkpoints holds those not truncated to yet, oldest first.
	checkpoints        []checkpoint
	latestCheckpoint   checkpoint
	latestCheckpointAt time.Duration
	// truncatedIndex is the process's latest truncation; a restored snapshot does not count.
	truncatedIndex uint64
}

func (n *node) scheduleApply() {
	if n.isApplyScheduled || n.appliedIndex >= n.commitIndex {
		return
	}
	n.isApplyScheduled = true
	n.runAfter(n.drawDuration(0, n.applyDelay+minLatency), func() {
		n.isApplyScheduled = false
		previousVersion := n.catalogVersion
		if n.appliedIndex < n.snapshot.index {
			n.installSnapshot()
		}
		for n.appliedIndex < n.commitIndex {
			n.appliedIndex++
			n.applyEntry(n.getEntry(n.appliedIndex))
		}
		if n.catalogVersion != previousVersion {
			n.superviseMachines()
		}
		n.notifyWaiters()
	})
}

func (n *node) installSnapshot() {
	restored, err := catalog.Decode(n.snapshot.data)
	if err != nil {
		n.failf("%v: %v", n, err)
	}
	n.catalog, n.appliedIndex, n.appliedTerm = restored, n.snapshot.index, n.snapshot.term
	n.members = restored.GetMembers()
	n.catalogVersion++
	lastIndexes := restored.GetLastIndexes()
	for _, id := range listKeys(n.copies) {
		if lastIndexes[id] == 0 {
			n.removeStore(id)
		}
	}
	for _, id := range listKeys(lastIndexes) {
		local := n.getOrStartCopy(id, 0)
		local.machine.SkipMissedCommands(lastIndexes[id])
		local.scheduleStep(false)
	}
}

// applyEntry applies the entry at appliedIndex. A proposal that no entry answers times out.
func (n *node) applyEntry(applied *entry) {
	n.appliedTerm = applied.term
	if applied.command == nil {
		return
	}
	respond := n.proposals[applied]
	delete(n.proposals, applied)
	if respond == nil {
		respond = func(proto.Message, error) {}
	}
	effect, err := n.catalog.Apply(n.appliedIndex, applied.command)
	n.group.checkVerdict(n, effect, err)
	if err != nil {
		respond(nil, err)
		return
	}
	if effect.RemovedStoreID != 0 {
		n.removeStore(effect.RemovedStoreID)
	}
	queued := storemachine.Entry{
		Index: n.appliedIndex, Command: applied.command,
		RetainChanges: n.getTime().UnixMilli() < effect.RetainChangesUntilUnixMs,
	}
	if applied.command.GetSampleDigests() != nil {
		n.requestSamples()
	} else if applied.command.GetWrite() != nil {
		queued.Done = func(result storemachine.WriteResult, err error) {
			if err == nil {
				respond(encodeWriteResult(result))
			}
		}
	} else {
		n.catalogVersion++
		if applied.command.GetChangeMember() != nil {
			n.members = n.catalog.GetMembers()
		}
		respond(&clusterpb.ProposeResponse{
			Index: n.appliedIndex, StoreId: effect.StoreID,
			StoreLastIndex: n.catalog.GetStore(effect.StoreID).GetLastIndex(),
		}, nil)
	}
	if effect.IsStoreCommand {
		n.getOrStartCopy(effect.StoreID, 0).enqueueEntry(queued)
	}
	if effect.SecondStoreID != 0 {
		n.getOrStartCopy(effect.SecondStoreID, effect.SecondStoreBaseIndex).enqueueEntry(queued)
	}
}

// isCatalogCurrent reports whether the catalog has reached a recent index of a live leader.
func (n *node) isCatalogCurrent() bool {
	leader := n.leader
	return leader != nil && n.canReach(leader) && n.appliedTerm == leader.term &&
		n.appliedIndex+10 >= leader.appliedIndex
}

// isCurrent reports whether peer, which may be nil, is live, near the end of the log and lacks no store.
func (n *node) isCurrent(peer *node) bool {
	return peer != nil && n.canReach(peer) && peer.isCatalogCurrent() && len(peer.listLaggingStores()) == 0
}

func (n *node) listLaggingStores() (ids []uint64) {
	for id, local := range n.copies {
		if local.isLagging() {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

// getDurableIndex returns the index through which every copy that is not lagging is flushed.
func (n *node) getDurableIndex() uint64 {
	index := n.appliedIndex
	for _, local := range n.copies {
		if !local.isLagging() {
			index = min(index, local.getDurableIndex())
		}
	}
	return index
}

func (n *node) getStatus() *clusterpb.ReplicaStatus {
	return &clusterpb.ReplicaStatus{
		Members: n.members, DurableIndex: n.getDurableIndex(), TruncatedIndex: n.truncatedIndex,
		LaggingStoreIds:   n.listLaggingStores(),
		RepairingStoreIds: slices.DeleteFunc(n.listLaggingStores(), func(id uint64) bool { return !n.copies[id].isRepairing() }),
	}
}

func (n *node) truncateLog() {
	n.peakLogLength = max(n.peakLogLength, len(n.log))
	if limit := replica.LogCapFactor*n.logRetention + maxExcessLogLength; len(n.log) > limit {
		n.failf("the log of %v has %d entries; the limit is %d\n%s", n, len(n.log), limit, n.describeCluster())
	}
	newCount := n.appliedIndex - n.latestCheckpoint.snapshot.index
	if newCount >= uint64(n.logRetention/2) || newCount > 0 && n.now-n.latestCheckpointAt >= checkpointInterval {
		captured := checkpoint{n.newSnapshot(n.catalog, n.appliedIndex, n.appliedTerm), n.catalog.GetLastIndexes()}
		n.checkpoints = append(n.checkpoints[:min(len(n.checkpoints), maxCheckpoints-1)], captured)
		n.latestCheckpoint, n.latestCheckpointAt = captured, n.now
	}
	if n.getDurableIndex() < n.latestCheckpoint.snapshot.index {
		for id, local := range n.copies {
			local.store.flush()
			if local.hasApplied(n.latestCheckpoint.lastIndexes[id]) {
				local.machine.RecordFlush(n.latestCheckpoint.snapshot.index)
			}
		}
	}
	for len(n.checkpoints) > 0 && n.truncateToCheckpoint(n.checkpoints[0]) {
		n.checkpoints = n.checkpoints[1:]
	}
}

// truncateToCheckpoint returns true if the log starts after oldest when it returns.
func (n *node) truncateToCheckpoint(oldest checkpoint) bool {
	index := oldest.snapshot.index
	if index <= n.snapshot.index {
		return true
	}
	getStatus := func(member *clusterpb.Member) *clusterpb.ReplicaStatus {
		if peer := n.group.findReplica(member); peer != nil && n.canReach(peer) {
			return peer.getStatus()
		}
		return nil
	}
	if !replica.IsTruncationSafe(n.getStatus(), getStatus, index, uint64(len(n.log)), uint64(n.logRetention)) {
		if len(n.log) > replica.AbandonFactor*n.logRetention {
			n.abortIncomingMoves(catalog.ListUnderReplicatedStores(n.members, getStatus, 0))
		}
		return false
	}
	n.counts["log truncated"]++
	n.log, n.snapshot, n.truncatedIndex = n.log[index-n.snapshot.index:], oldest.snapshot, index
	for _, id := range listKeys(oldest.lastIndexes) {
		if local := n.copies[id]; local.isLagging() {
			local.dropCommands(oldest.lastIndexes[id])
		} else if local != nil {
			local.machine.ForgetCommands(oldest.lastIndexes[id])
		}
	}
	return true
}

func (n *node) abortIncomingMoves(storeIDs []uint64) {
	for _, id := range storeIDs {
		if command := n.catalog.NewAbandonCommand(id, abandonedFailure); command != nil {
			n.proposeCommand(command, func(proto.Message, error) {})
		}
	}
}

// runLeaderTasks hands the leadership over while an owned partition lags, and takes one step towards
// making each wiped node a voter again.
func (n *node) runLeaderTasks() {
	if !n.isLeader() || !n.isCatalogCurrent() {
		return
	}
	for _, id := range n.listLaggingStores() {
		if owned, err := n.catalog.ResolveRead(n.catalog.GetStore(id).GetPartition()); err == nil &&
			owned.StoreID == id {
			n.transferLeadership()
			return
		}
	}
	for index := n.appliedIndex + 1; index <= n.getLastIndex(); index++ {
		if n.getEntry(index).command.GetChangeMember() != nil {
			return
		}
	}
	followsLog := func(peer *node) bool { return n.canReach(peer) && peer.isCatalogCurrent() }
	for position, member := range n.members {
		peer := n.group.nodes[position]
		change := &clusterpb.ChangeMember{NodeId: peer.id, ReplicaId: member.ReplicaId}
		switch {
		case !n.canReach(peer):
			continue
		case member.ReplicaId == 0:
			change.Action, change.ReplicaId = clusterpb.ChangeMember_ACTION_ADD_LEARNER, peer.replicaID
		case member.ReplicaId != peer.replicaID && n.hasQuorum(followsLog):
			change.Action = clusterpb.ChangeMember_ACTION_RETIRE_REPLICA
		case member.ReplicaId == peer.replicaID && !member.Voter && n.isCurrent(peer):
			change.Action = clusterpb.ChangeMember_ACTION_PROMOTE
		default:
			continue
		}
		n.proposeCommand(&clusterpb.Command{Kind: &clusterpb.Command_ChangeMember{ChangeMember: change}},
			func(proto.Message, error) {})
		return
	}
}

// transferLeadership lets the current followers campaign until one has won.
func (n *node) transferLeadership() {
	for _, peer := range n.group.nodes {
		if n.isLeader() && peer != n && n.isCurrent(peer) {
			peer.runElection(true)
		}
	}
}

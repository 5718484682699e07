package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
)

const (
	controlCallInterval = 500 * time.Millisecond
	// controlCallTimeout covers an election in the control group. A node starts this much later without that group.
	controlCallTimeout = 2 * time.Second
)

// controlRecord is a data replica's view of the control group's record of its logs. See journal/old-disks.md.
type controlRecord struct {
	// progress is the latest answer; nil until there is one.
	progress atomic.Pointer[clusterpb.GroupProgress]
	// answeredAt is the time of the latest answer. It is stored before progress.
	answeredAt atomic.Pointer[time.Time]
	// hasCallEnded is set once any call has been answered or has failed.
	hasCallEnded atomic.Bool
	// isChecked is set once the log that this replica started with is known to include all that progress records.
	// The replica reports no progress until then: a report would overwrite the record that it is compared with.
	isChecked atomic.Bool
	// admissionWaitReason says why the replica may not vote or answer; nil if nothing fences it.
	admissionWaitReason atomic.Pointer[string]
	// rollbackError is nil or an errRolledBack. hasDetectedRollback is set if this replica has found it, as the leader.
	rollbackError       atomic.Pointer[error]
	hasDetectedRollback atomic.Bool
}

// getIncarnation returns a value that differs between groups that were formed separately, or 0 for no members.
func getIncarnation(initialMembers []*clusterpb.Member) uint64 {
	if len(initialMembers) == 0 {
		return 0
	}
	return initialMembers[0].ReplicaId
}

func (r *Replica) getIncarnation() uint64 {
	return getIncarnation(r.peers.getMetadata().InitialMembers)
}

// recordStart notes the state of the log, for checkControlRecord. It must precede every change to the log.
func (r *Replica) recordStart() error {
	if r.control.isChecked.Load() {
		return nil
	}
	start, err := r.getLogState()
	r.peers.updateMetadata(func(metadata *clusterpb.ReplicaMetadata) {
		metadata.UncheckedStart = cmp.Or(metadata.UncheckedStart, start)
	})
	return err
}

// runControlCalls fetches the control group's record while the replica is unchecked or fenced. A replica in
// normal operation makes no call: its leader receives the record with each poll.
func (r *Replica) runControlCalls(ctx context.Context) {
	var summary logSummary
	_ = notify.RunPeriodically(ctx, controlCallInterval, func() error {
		admissionWaitReason := r.control.admissionWaitReason.Load()
		if r.config.GetGroupProgress == nil || r.control.isChecked.Load() && admissionWaitReason == nil {
			return nil
		}
		request := &clusterpb.GetGroupProgressRequest{
			Group: r.config.Group, NodeId: r.config.NodeID, Incarnation: r.getIncarnation(),
			RestoreCount: r.peers.restoreCount, IsLogUnproven: !r.proof.isProven.Load() && !r.IsRunning(),
		}
		if admissionWaitReason != nil {
			summary = r.summarizeLog(summary)
			request.FenceReason, request.LogEnd, request.LogNodeIds = *admissionWaitReason, summary.end, summary.nodeIDs
			request.Registry, request.WitnessedIndexes = summary.registry, summary.witnessedIndexes
			request.MayLackEntries = r.peers.getMetadata().Fence != nil || r.proof.mayLackEntries.Load()
			if r.isWaitingForProof() {
				request.HighestOperationId, request.LatestOrigin = summary.highestOperationID, summary.latestOrigin
			}
		}
		ctx, cancel := context.WithTimeout(ctx, controlCallTimeout)
		defer cancel()
		if progress, err := r.config.GetGroupProgress(ctx, request); err == nil {
			if progress.Incarnation == request.Incarnation {
				r.peers.observeRestoreCount(progress.RestoreCount, progress.MembersIndex == 0, progress.RestoredNodeIds...)
			}
			r.control.answeredAt.Store(new(time.Now()))
			r.control.progress.Store(progress)
		} else if !r.control.hasCallEnded.Load() && !errors.Is(ctx.Err(), context.Canceled) {
			r.logger.Warn("cannot check this node's disk against the control group's record; retrying", "error", err)
		}
		r.control.hasCallEnded.Store(true)
		return nil
	})
}

// fetchGroupAddress returns the voters that the control group lists for groupID, or nil if it does not answer.
func (r *Replica) fetchGroupAddress(ctx context.Context, groupID uint64) *clusterpb.GroupAddress {
	if r.config.GetGroupProgress == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, controlCallTimeout)
	defer cancel()
	progress, err := r.config.GetGroupProgress(ctx, &clusterpb.GetGroupProgressRequest{Group: groupID})
	if err != nil {
		r.logger.Debug("cannot look up the nodes of another group", "group", groupID, "error", err)
		return nil
	}
	return &clusterpb.GroupAddress{Id: groupID, Nodes: progress.Voters}
}

// checkControlRecord returns errLostState if the control group's record is ahead of the log that the replica started
// with. If it is not, the replica is checked from then on. Without a record it does nothing.
func (r *Replica) checkControlRecord() error {
	progress := r.control.progress.Load()
	if progress == nil || r.control.isChecked.Load() {
		return nil
	}
	if err := r.classifyObservedForcedRecovery(); err != nil {
		return err
	}
	if err := checkStart(r.peers.getMetadata(), progress); err != nil {
		return err
	}
	r.peers.updateMetadata(func(metadata *clusterpb.ReplicaMetadata) { metadata.UncheckedStart = nil })
	// A restart must not compare the same start again with a record that has advanced since.
	if err := r.saveMetadata(); err != nil {
		return err
	}
	r.control.isChecked.Store(true)
	return nil
}

// checkStart compares metadata.UncheckedStart with the control group's record.
func checkStart(metadata *clusterpb.ReplicaMetadata, progress *clusterpb.GroupProgress) error {
	start, incarnation := metadata.UncheckedStart, getIncarnation(metadata.InitialMembers)
	acknowledged, isMember := progress.AcknowledgedStates[metadata.ReplicaId]
	// A replica that the record lacks must have joined since. An abandoned history can be longer, but has earlier terms.
	isLaterThanRecord := start.MembersIndex > progress.MembersIndex
	for _, recorded := range progress.AcknowledgedStates {
		isLaterThanRecord = isLaterThanRecord && start.Term >= recorded.Term
	}
	switch {
	case slices.Contains(progress.SupersededIncarnations, incarnation):
		return fmt.Errorf("%w: group %d has since been rebuilt on empty disks", errLostState, progress.Group)
	case progress.RestoreCount < metadata.RestoreCount:
		// The control group's own disks are old, and its record precedes an accepted restore.
		return nil
	case isMember:
		return checkLogState(start, acknowledged, "the control group")
	case progress.Incarnation == incarnation && start.MembersIndex > 0 && !isLaterThanRecord:
		return fmt.Errorf("%w: the control group knows that replica %x is no longer a member",
			errLostState, metadata.ReplicaId)
	}
	return nil
}

// canTrustLeader reports whether a replica with lost state may ask to join again. If the control group's record
// has shown its disk to be old, the leader must have passed that check. Otherwise a group whose disks are all
// old could give each replica a new ID, which the record does not cover.
func (r *Replica) canTrustLeader() bool {
	if r.control.isChecked.Load() || r.control.progress.Load() == nil {
		return true
	}
	return slices.ContainsFunc(r.peers.getMembers(), func(member *clusterpb.Member) bool {
		status := r.peers.getStatus(member)
		return status.GetLeaderNodeId() == member.NodeId && status.GetNode().GetSyncedTerm() > 0
	})
}

// getRecordedCommitIndex returns the highest index that the control group knows to be committed, or 0.
func (r *Replica) getRecordedCommitIndex() uint64 {
	progress := r.control.progress.Load()
	if progress.GetIncarnation() != r.getIncarnation() || progress.GetRestoreCount() != r.peers.restoreCount {
		return 0
	}
	return progress.GetCommittedIndex()
}

// getSyncedState returns the term and the committed index for the control group to record. Both are durable in the
// log, because an entry is applied only once it is.
func (r *Replica) getSyncedState(metadata *clusterpb.ReplicaMetadata) (term, index uint64) {
	// A replica that is not running can have a new replica ID in metadata, and still hold its old log.
	if !r.control.isChecked.Load() || !r.IsRunning() {
		return 0, 0
	}
	r.appliedMutex.RLock()
	defer r.appliedMutex.RUnlock()
	return max(r.appliedTerm, metadata.AcknowledgedStates[metadata.ReplicaId].GetTerm()), r.appliedIndex
}

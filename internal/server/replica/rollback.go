package replica

import (
	"cmp"
	"context"
	"fmt"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/server/admission"
)

// A machine that is reverted with its memory never starts, so admission cannot expose it. Each poll therefore carries the
// control group's record. A leader that a majority has confirmed since the record was made holds every entry in it, however
// far its followers lag. If its log contradicts the record, it and its peers repeat their admission, which decides who is
// excluded, who waits for a current log and who goes on.
//
// New writes can take the log past the record before that poll. The poll therefore also repeats the leader's previous answer.
// One process leads a term, so a leader that has never reported that index in this term has lost its memory. See journal/copied-and-reverted-disks.md.

// rollbackNoticeDuration is how long a leader keeps sending ReplicaStatus.has_detected_rollback before it reopens.
const rollbackNoticeDuration = 3 * exchangeInterval

const rollbackCause = "the group has returned to an earlier state, as after a revert of its machines: "

// ConfirmLeaderAgainst is ConfirmLeader for a poll that carries progress, which may be nil. It also refuses, and stops
// the group, if the leader's log contradicts progress.
func (r *Replica) ConfirmLeaderAgainst(ctx context.Context, progress *clusterpb.GroupProgress) error {
	if err := r.ConfirmLeader(ctx); err != nil {
		return err
	}
	return r.compareWithPolledRecord(progress)
}

func (r *Replica) compareWithPolledRecord(progress *clusterpb.GroupProgress) error {
	metadata := r.peers.getMetadata()
	state, describedIndex := r.getLogState(), r.describedIndex.Load()
	detail := admission.DescribeRollback(metadata, state, progress)
	if answered := progress.GetAnsweredState(); progress.GetAnsweringReplicaId() == metadata.ReplicaId &&
		answered.GetTerm() == state.Term && answered.GetMatchIndex() > describedIndex && admission.HasRecordedHistory(metadata, progress) {
		detail = fmt.Sprintf("its leader has reported index %d in term %d, and remembers only index %d", answered.MatchIndex, state.Term, describedIndex)
		r.rollbackIndex.Store(&describedIndex)
	}
	if detail == "" {
		return nil
	}
	// The members store these, so their admission has the evidence even if it cannot reach the control group.
	if admission.HasRecordedHistory(metadata, progress) {
		for replicaID, acknowledged := range progress.AcknowledgedStates {
			r.peers.recordAcknowledgedState(replicaID, acknowledged)
		}
	}
	r.hasDetectedRollback.Store(true)
	r.peers.updateFindings(func(findings *admission.Findings) { findings.RollbackReason = rollbackCause + detail })
	return bulkmoverpb.NewUnavailable("group %d: %s", r.config.Group, rollbackCause+detail)
}

func (r *Replica) raiseDescribedIndex(index uint64) {
	for previous := r.describedIndex.Load(); previous < index && !r.describedIndex.CompareAndSwap(previous, index); {
		previous = r.describedIndex.Load()
	}
}

// observeRollback ends the Raft loop if other has detected a rollback. A replica in admission is being checked already.
func (r *Replica) observeRollback(other *clusterpb.ReplicaStatus) {
	if other.HasDetectedRollback && r.IsRunning() {
		r.rollbackIndex.CompareAndSwap(nil, other.RollbackIndex)
		reason := fmt.Sprintf("%snode %d has detected that", rollbackCause, other.NodeId)
		r.peers.updateFindings(func(findings *admission.Findings) { findings.RollbackReason = reason })
	}
}

// repeatAdmission follows the end of the Raft loop, and returns ErrReopen.
func (r *Replica) repeatAdmission(ctx context.Context, cause error) error {
	r.logger.Error("restarting the replica to check its log again", "cause", cause)
	if r.hasDetectedRollback.Load() {
		if err := notify.Sleep(ctx, rollbackNoticeDuration); err != nil {
			return err
		}
	}
	// The next admission compares the record with the part of the log that precedes the revert.
	if index := r.rollbackIndex.Load(); index != nil {
		start := r.getLogState()
		start.LastIndex = min(start.LastIndex, *index)
		r.peers.updateMetadata(func(metadata *clusterpb.ReplicaMetadata) {
			metadata.UncheckedStart = cmp.Or(metadata.UncheckedStart, start)
		})
	}
	if err := r.saveMetadata(); err != nil {
		return err
	}
	return ErrReopen
}

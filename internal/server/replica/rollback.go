package replica

import (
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
// excluded, who waits for a current log and who goes on. See journal/copied-and-reverted-disks.md.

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
	detail := admission.DescribeRollback(metadata, r.getLogState(), progress)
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

// observeRollback ends the Raft loop if other has detected a rollback. A replica in admission is being checked already.
func (r *Replica) observeRollback(other *clusterpb.ReplicaStatus) {
	if other.HasDetectedRollback && r.IsRunning() {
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
	if err := r.saveMetadata(); err != nil {
		return err
	}
	return ErrReopen
}

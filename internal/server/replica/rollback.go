package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
)

// A machine that is reverted with its memory never starts, so admission cannot expose it. Each poll therefore carries the
// control group's record. A leader that a majority has confirmed since the record was made holds every entry in it, however
// far its followers lag. If its log contradicts the record, it and its peers repeat their admission, which decides who is
// excluded, who waits for a current log and who goes on. See journal/copied-and-reverted-disks.md.

// rollbackNoticeDuration is how long a leader keeps sending ReplicaStatus.has_detected_rollback before it reopens.
const rollbackNoticeDuration = 3 * exchangeInterval

// errRolledBack ends the Raft loop of a replica that must repeat its admission.
var errRolledBack = errors.New("the group has returned to an earlier state, as after a revert of its machines")

// hasRecordedHistory reports whether the indexes and terms in progress refer to the log with metadata.
func hasRecordedHistory(metadata *clusterpb.ReplicaMetadata, progress *clusterpb.GroupProgress) bool {
	return progress.GetIncarnation() == getIncarnation(metadata.InitialMembers) && progress.GetRestoreCount() == metadata.RestoreCount
}

// checkLeaderLog returns errRolledBack if progress contradicts state, which is the log of a leader that was confirmed later.
func checkLeaderLog(metadata *clusterpb.ReplicaMetadata, state *clusterpb.LogState, progress *clusterpb.GroupProgress) error {
	incarnation := getIncarnation(metadata.InitialMembers)
	recordedTerm := progress.GetAcknowledgedStates()[metadata.ReplicaId].GetTerm()
	switch {
	case slices.Contains(progress.GetSupersededIncarnations(), incarnation):
		return fmt.Errorf("%w: it has since been rebuilt on empty disks", errRolledBack)
	case progress.GetIncarnation() == incarnation && progress.GetRestoreCount() > metadata.RestoreCount:
		return fmt.Errorf("%w: an operator has since accepted a restore", errRolledBack)
	case hasRecordedHistory(metadata, progress) && (state.LastIndex < progress.GetCommittedIndex() || state.Term < recordedTerm):
		return fmt.Errorf("%w: its leader's log has term %d and index %d, and the control group saw term %d and index %d",
			errRolledBack, state.Term, state.LastIndex, recordedTerm, progress.GetCommittedIndex())
	}
	return nil
}

// ConfirmLeaderAgainst is ConfirmLeader for a poll that carries progress, which may be nil. It also refuses, and stops
// the group, if the leader's log contradicts progress.
func (r *Replica) ConfirmLeaderAgainst(ctx context.Context, progress *clusterpb.GroupProgress) error {
	if err := r.ConfirmLeader(ctx); err != nil {
		return err
	}
	return r.compareWithPolledRecord(progress)
}

func (r *Replica) compareWithPolledRecord(progress *clusterpb.GroupProgress) error {
	state, err := r.getLogState()
	if err != nil {
		return err
	}
	metadata := r.peers.getMetadata()
	if err = checkLeaderLog(metadata, state, progress); err == nil {
		return nil
	}
	// The members store these, so their admission has the evidence even if it cannot reach the control group.
	if hasRecordedHistory(metadata, progress) {
		for replicaID, acknowledged := range progress.AcknowledgedStates {
			r.peers.recordAcknowledgedState(replicaID, acknowledged)
		}
	}
	r.control.hasDetectedRollback.Store(true)
	r.control.rollbackError.Store(&err)
	return bulkmoverpb.NewUnavailable("group %d: %v", r.config.Group, err)
}

// observeRollback ends the Raft loop if other has detected a rollback. A replica in admission is being checked already.
func (r *Replica) observeRollback(other *clusterpb.ReplicaStatus) {
	if other.HasDetectedRollback && r.IsRunning() {
		r.control.rollbackError.Store(new(fmt.Errorf("%w: node %d has detected that", errRolledBack, other.NodeId)))
	}
}

// repeatAdmission follows the end of the Raft loop, and returns ErrReopen.
func (r *Replica) repeatAdmission(ctx context.Context, cause error) error {
	r.logger.Error("restarting the replica to check its log again", "cause", cause)
	if r.control.hasDetectedRollback.Load() {
		if err := notify.Sleep(ctx, rollbackNoticeDuration); err != nil {
			return err
		}
	}
	if err := r.saveMetadata(); err != nil {
		return err
	}
	return ErrReopen
}

package replica

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/porchester-graph/bulkmover/internal/server/admission"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// After an accepted restore, a group commits different entries at indexes that it had already committed. Raft does not
// detect that, because it takes entries with the same index and term to be equal. Two rules make it detectable.
// A replica that might have an old disk starts in a term that the lost entries cannot have (skipToUnusedTerm), and
// each replica compares the terms of a leader's entries and snapshots with those that it has applied (checkDivergence).

func newDivergedError(format string, arguments ...any) error {
	return stopError{admission.ExcludeDivergedLog(fmt.Sprintf(format, arguments...))}
}

// checkCatalog returns a newDivergedError if the digest comparison has found entries that differ although their terms do not.
func (r *Replica) checkCatalog() error {
	if r.moves.IsCatalogRefuted() {
		return newDivergedError("a majority has another catalog, which a fault that changes an entry can also cause")
	}
	return nil
}

// skipToUnusedTerm raises the log's term to the Unix time in milliseconds. Elections are far less frequent than that,
// so the group has not used this term, whatever the log has forgotten. Any higher term is valid in Raft, so a wrong
// clock cannot cause a wrong answer.
func (r *Replica) skipToUnusedTerm() error {
	hardState, _, err := r.log.InitialState()
	if err != nil {
		return err
	}
	_, lastTerm := r.log.GetLastPosition()
	term := max(hardState.GetTerm()+1, lastTerm+1, uint64(max(0, time.Now().UnixMilli())))
	return r.log.Append(&raftpb.HardState{Term: &term, Commit: hardState.Commit}, nil)
}

// checkDivergence returns a newDivergedError if a leader's message contradicts an applied entry. isChecked is false if the
// message overlaps committed entries that are not applied yet. The caller must then drop it, because raft would
// acknowledge it without a comparison.
func (l *loop) checkDivergence(message *raftpb.Message) (isChecked bool, err error) {
	index, term := message.GetIndex(), message.GetLogTerm()
	if snapshot := message.GetSnapshot().GetMetadata(); message.GetType() == raftpb.MsgSnap {
		index, term = snapshot.GetIndex(), snapshot.GetTerm()
	}
	status := l.raw.BasicStatus()
	// A deposed leader can hold uncommitted entries that a later one has replaced. raft ignores it.
	if message.GetTerm() < status.GetTerm() {
		return true, nil
	}
	err = l.checkAppliedTerm(index, term)
	if err == nil && message.GetType() == raftpb.MsgSnap {
		err = l.checkSnapshotHistory(message.GetSnapshot())
	}
	for _, entry := range message.GetEntries() {
		if err != nil || entry.GetIndex() > l.appliedIndex {
			break
		}
		err = l.checkAppliedTerm(entry.GetIndex(), entry.GetTerm())
	}
	isAcceptedUncompared := index < status.GetCommit() && l.appliedIndex < status.GetCommit()
	return !isAcceptedUncompared || message.GetTerm() == l.appliedTerm, err
}

// checkAppliedTerm returns a newDivergedError if the replica has applied an entry at index whose term is not leaderTerm.
func (l *loop) checkAppliedTerm(index, leaderTerm uint64) error {
	if index > l.appliedIndex {
		return nil
	}
	// Terms never fall along a log, which also bounds the term of a truncated entry.
	if term, err := l.log.Term(index); leaderTerm > l.appliedTerm || err == nil && term != leaderTerm {
		return newDivergedError("the leader's entry %d has term %d, and this node has applied another", index, leaderTerm)
	}
	return nil
}

// checkSnapshotHistory returns a newDivergedError if snapshot does not descend from the log's last committed entry. It would
// replace the log, and with it the only copy of the entries that the leader lacks.
func (l *loop) checkSnapshotHistory(snapshot *raftpb.Snapshot) error {
	received, err := catalog.Decode(snapshot.GetData())
	if err != nil {
		return fmt.Errorf("decode the leader's snapshot: %w", err)
	}
	index, term := l.log.GetCommitPosition()
	if received.ClassifyPosition(index, term, snapshot.GetMetadata().GetIndex()) == catalog.PositionForeign {
		return newDivergedError("this node has committed entry %d in term %d, and the leader's snapshot has another", index, term)
	}
	return nil
}

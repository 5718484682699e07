package replica

import (
	"errors"
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/server/admission"
	"github.com/porchester-graph/bulkmover/internal/testing/knownissue"
)

// newAnsweredProgress returns a record that the log of leader has reached, with an answer of leader at that index.
func newAnsweredProgress(leader *Replica) *clusterpb.GroupProgress {
	state, replicaID := leader.getLogState(), leader.peers.getReplicaID()
	acknowledged := &clusterpb.AcknowledgedState{Term: state.Term, MatchIndex: state.LastIndex}
	return &clusterpb.GroupProgress{
		Incarnation: leader.getIncarnation(), CommittedIndex: state.LastIndex,
		AcknowledgedStates: map[uint64]*clusterpb.AcknowledgedState{replicaID: acknowledged},
		AnsweringReplicaId: replicaID, AnsweredState: acknowledged,
	}
}

// Each replica under test is node 1.
func TestForgottenAnswerExcludesLogsThatHaveReachedTheRecord(t *testing.T) {
	leader, leaderDisk := newTestReplica(t, newVoters(3))
	progress := newAnsweredProgress(leader)
	if err := leader.compareWithPolledRecord(progress); err == nil {
		t.Fatal("a leader that has forgotten its previous answer answers the poll")
	}
	follower, followerDisk := newTestReplica(t, newVoters(3))
	follower.isRunning.Store(true)
	follower.peers.findings.Phase = admission.PhaseRunning
	_, err := follower.ExchangeStatus(leader.GetStatus())
	requireNoError(t, err)
	for index, r := range []*Replica{follower, leader} {
		if err := r.repeatAdmission(t.Context(), errors.New("rollback")); !errors.Is(err, ErrReopen) {
			t.Fatalf("the replica ended with %v; expected %v", err, ErrReopen)
		}
		disk := followerDisk
		if r == leader {
			disk = leaderDisk
		}
		r, _ = reopenAfterCrash(t, r, disk)
		r.peers.recordControlAnswer(progress, progress.Incarnation)
		if err := checkRunningLog(r); !isOldLog(err) {
			t.Errorf("the check of replica %d returns %v; expected an exclusion", index, err)
		}
	}
}

func TestLeaderAcceptsItsOwnAnswerAndThoseOfOtherLeaders(t *testing.T) {
	for name, edit := range map[string]func(*Replica, *clusterpb.GroupProgress){
		"own answer": func(leader *Replica, progress *clusterpb.GroupProgress) {
			leader.isRunning.Store(true)
			leader.appliedIndex = progress.CommittedIndex
			leader.DescribeGroup()
		},
		"other replica": func(_ *Replica, progress *clusterpb.GroupProgress) { progress.AnsweringReplicaId++ },
		"earlier term":  func(_ *Replica, progress *clusterpb.GroupProgress) { progress.AnsweredState.Term-- },
	} {
		leader, _ := newTestReplica(t, newVoters(3))
		progress := newAnsweredProgress(leader)
		edit(leader, progress)
		if err := leader.compareWithPolledRecord(progress); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// A new control leader has only the stored record. See journal/bug-revert-hidden-by-writes.md.
func TestKnownIssueRevertedLogThatHasReachedTheRecordPassesTheFirstPollOfASession(t *testing.T) {
	leader, _ := newTestReplica(t, newVoters(3))
	progress := newAnsweredProgress(leader)
	progress.AnsweringReplicaId, progress.AnsweredState = 0, nil
	var failure error
	if leader.compareWithPolledRecord(progress) == nil {
		failure = errors.New("a leader that has forgotten the recorded answer answers the poll")
	}
	knownissue.ExpectFailure(t, failure)
}

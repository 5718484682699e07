package replica

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/server/admission"
)

// setPeerAnswers records the answers of nodes 2, 3 and so on. A nil status is a failed exchange.
func setPeerAnswers(r *Replica, statuses ...*clusterpb.ReplicaStatus) {
	for index, status := range statuses {
		nodeID, known := uint64(index+2), &peer{hasEnded: true}
		if status != nil {
			known.status, known.isLive, known.answeredAt = proto.CloneOf(status), true, time.Now().Add(time.Hour)
			known.status.NodeId, known.status.ReplicaId = nodeID, getTestReplicaID(nodeID)
		}
		r.peers.peers[nodeID] = known
	}
}

// newUnprovenReplica returns node 1 of a group of voterCount voters after a restart without a sync marker.
func newUnprovenReplica(t *testing.T, voterCount uint64) (*Replica, *vfs.MemFS) {
	r, fs := newTestReplica(t, newVoters(voterCount))
	return reopenAfterCrash(t, r, fs)
}

func markLogUnproven(r *Replica) { r.peers.findings.Proof.IsProven = false }

// checkRunningLog returns the stopError that r would get if it were running.
func checkRunningLog(r *Replica) error {
	evidence := r.collectEvidence()
	evidence.Phase = admission.PhaseRunning
	if decision := admission.DecideAdmission(evidence); decision.Action.IsStopping() {
		return stopError{decision}
	}
	return nil
}

func advanceWithoutLeader(r *Replica) error {
	_, err := r.advanceAdmission(admission.FloorReportDelay)
	return err
}

func getExclusion(err error) *clusterpb.ReplicaExclusion {
	stop, _ := errors.AsType[stopError](err)
	return stop.Exclusion
}

func isOldLog(err error) bool   { return getExclusion(err) != nil && !isDiverged(err) }
func isDiverged(err error) bool { return getExclusion(err).GetDiverged() }

func requireWaitReason(t *testing.T, r *Replica, expectedText string) {
	t.Helper()
	waitReason, err := r.tryAdmission(t.Context())
	if err != nil || !strings.Contains(waitReason, expectedText) || (waitReason == "") != (expectedText == "") {
		t.Fatalf("admission waits because %q, with error %v; expected %q", waitReason, err, expectedText)
	}
}

func TestUnprovenLogNeedsEveryVoterOrAnIndependentLeader(t *testing.T) {
	type answers = []*clusterpb.ReplicaStatus
	idle, following := &clusterpb.ReplicaStatus{}, &clusterpb.ReplicaStatus{LeaderNodeId: 2, Term: 7}
	for name, test := range map[string]struct {
		answers        answers
		isControlDown  bool
		expectedReason string
	}{
		"every voter":                    {answers: answers{idle, idle}},
		"a voter is down":                {answers: answers{idle, nil}, expectedReason: "node 3 is down"},
		"a voter is fenced":              {answers: answers{idle, {Fenced: true}}, expectedReason: "accept-restore"},
		"a leader that needs this node":  {answers: answers{following, nil}, expectedReason: "node 3 is down"},
		"a leader with three of five":    {answers: answers{following, following, following, nil}},
		"a leader with two of five":      {answers: answers{following, following, idle, nil}, expectedReason: "node 5"},
		"a leader and no control group":  {answers: answers{following, following}, isControlDown: true},
		"no leader and no control group": {answers{idle, idle}, true, "the control group does not answer"},
	} {
		t.Run(name, func(t *testing.T) {
			r, _ := newUnprovenReplica(t, uint64(len(test.answers)+1))
			if r.peers.recordControlAnswer(nil, 0); test.isControlDown {
				r.peers.metadata.UncheckedStart = r.getLogState()
			}
			setPeerAnswers(r, test.answers...)
			requireWaitReason(t, r, test.expectedReason)
		})
	}
}

func TestUnprovenLogIsProvenOnlyAtItsVoteFloor(t *testing.T) {
	r, _ := newUnprovenReplica(t, 3)
	following := &clusterpb.ReplicaStatus{LeaderNodeId: 2, Term: 7, LastLogTerm: 7, LastLogIndex: 3}
	setPeerAnswers(r, following, following)
	requireWaitReason(t, r, "")
	if hardState, _, _ := r.log.InitialState(); hardState.GetTerm() != 7 || hardState.GetVote() == 0 {
		t.Errorf("the hard state is %v; expected no free vote in term 7 or earlier", hardState)
	}
	for index := uint64(2); index <= 3; index++ {
		requireNoError(t, r.log.Append(nil, []*raftpb.Entry{{Index: new(index), Term: new(uint64(7))}}))
		requireNoError(t, advanceWithoutLeader(r))
		status, isExpected := r.GetStatus(), index == 3
		if r.isLogProven() != isExpected || (status.DurableIndex > 0) != isExpected ||
			strings.Contains(status.Node.FenceReason, "entries of node 2") == isExpected {
			t.Errorf("at index %d, the status is %v; expected a proven log: %t", index, status, isExpected)
		}
	}
}

func TestOnlyRestoreInProgressWaivesTheProof(t *testing.T) {
	for _, isInProgress := range []bool{true, false} {
		r, fs := newUnprovenReplica(t, 3)
		setPeerAnswers(r, &clusterpb.ReplicaStatus{}, &clusterpb.ReplicaStatus{LastLogTerm: 3, LastLogIndex: 10})
		r.peers.observeRestoreCount(1, isInProgress)
		if err := r.adoptForcedRecovery(); !errors.Is(err, ErrReopen) {
			t.Fatalf("adoptForcedRecovery returned %v; expected %v", err, ErrReopen)
		}
		r, _ = reopenAfterCrash(t, r, fs)
		// Node 3 is still opening its long log.
		setPeerAnswers(r, &clusterpb.ReplicaStatus{RestoreCount: 1}, nil)
		if !isInProgress {
			requireWaitReason(t, r, "node 3 is down")
		} else if requireWaitReason(t, r, ""); !r.isBelowVoteFloor(9, 3) {
			t.Errorf("the vote floor is %v; expected the log of node 3, which ran at the acceptance", r.peers.getFindings().VoteFloor)
		}
	}
}

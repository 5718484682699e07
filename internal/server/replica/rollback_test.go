package replica

import (
	"errors"
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/server/admission"
)

// The leader has index 1, and the record has index 9 for its peers. Each replica under test is node 1.
func TestRollbackRestartsAFollowerAndExcludesItOnlyBelowItsOwnRecord(t *testing.T) {
	for recordedIndex, isExcluded := range map[uint64]bool{1: false, 9: true} {
		leader, _ := newTestReplica(t, newVoters(3))
		progress := &clusterpb.GroupProgress{
			Incarnation: leader.getIncarnation(), CommittedIndex: 9,
			AcknowledgedStates: map[uint64]*clusterpb.AcknowledgedState{
				getTestReplicaID(1): {MatchIndex: recordedIndex}, getTestReplicaID(2): {MatchIndex: 9},
			},
		}
		if err := leader.compareWithPolledRecord(progress); err == nil {
			t.Fatal("a leader below the record answers the poll")
		}
		follower, fs := newTestReplica(t, newVoters(3))
		follower.isRunning.Store(true)
		follower.peers.findings.Phase = admission.PhaseRunning
		_, err := follower.ExchangeStatus(leader.GetStatus())
		requireNoError(t, err)
		if err := follower.handleStop(t.Context(), follower.runAdmissionChecks(t.Context())); !errors.Is(err, ErrReopen) {
			t.Fatalf("the follower ended with %v; expected %v", err, ErrReopen)
		}
		follower, _ = reopenAfterCrash(t, follower, fs)
		if err := checkRunningLog(follower); isOldLog(err) != isExcluded {
			t.Errorf("with recorded index %d, the check returns %v; expected an exclusion: %t", recordedIndex, err, isExcluded)
		}
	}
}

package replica

import (
	"errors"
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

func TestOnlyARecordThatContradictsTheLeaderIsARollback(t *testing.T) {
	type states = map[uint64]*clusterpb.AcknowledgedState
	ownID, peerID := getTestReplicaID(1), getTestReplicaID(2)
	metadata := &clusterpb.ReplicaMetadata{ReplicaId: ownID, InitialMembers: newVoters(3), RestoreCount: 2}
	for name, test := range map[string]struct {
		progress     *clusterpb.GroupProgress
		isRolledBack bool
	}{
		"no record":       {nil, false},
		"the same index":  {&clusterpb.GroupProgress{Incarnation: ownID, RestoreCount: 2, CommittedIndex: 10}, false},
		"a later index":   {&clusterpb.GroupProgress{Incarnation: ownID, RestoreCount: 2, CommittedIndex: 11}, true},
		"a later restore": {&clusterpb.GroupProgress{Incarnation: ownID, RestoreCount: 3}, true},
		"a later rebuild": {&clusterpb.GroupProgress{Incarnation: 7, SupersededIncarnations: []uint64{ownID}}, true},
		"a later term": {
			&clusterpb.GroupProgress{Incarnation: ownID, RestoreCount: 2, AcknowledgedStates: states{ownID: {Term: 6}}}, true,
		},
		"a later term of a peer": {
			&clusterpb.GroupProgress{Incarnation: ownID, RestoreCount: 2, AcknowledgedStates: states{peerID: {Term: 6}}}, false,
		},
		"the history before a restore": {&clusterpb.GroupProgress{Incarnation: ownID, RestoreCount: 1, CommittedIndex: 11}, false},
		"the group before a rebuild":   {&clusterpb.GroupProgress{Incarnation: 7, RestoreCount: 3, CommittedIndex: 11}, false},
	} {
		err := checkLeaderLog(metadata, &clusterpb.LogState{Term: 5, LastIndex: 10}, test.progress)
		if errors.Is(err, errRolledBack) != test.isRolledBack {
			t.Errorf("%s: checkLeaderLog returns %v; expected a rollback: %t", name, err, test.isRolledBack)
		}
	}
}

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
		_, err := follower.ExchangeStatus(leader.GetStatus())
		requireNoError(t, err)
		if err := follower.runExcluded(t.Context(), follower.runLostStateChecks(t.Context())); !errors.Is(err, ErrReopen) {
			t.Fatalf("the follower ended with %v; expected %v", err, ErrReopen)
		}
		follower, _ = reopenAfterCrash(t, follower, fs)
		if err := follower.checkLostState(); errors.Is(err, errLostState) != isExcluded {
			t.Errorf("with recorded index %d, the check returns %v; expected an exclusion: %t", recordedIndex, err, isExcluded)
		}
	}
}

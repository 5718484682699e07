package replica

import (
	"context"
	"errors"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

func TestDataReplicaNeedsControlGroupOrEveryPeer(t *testing.T) {
	record := &clusterpb.GroupProgress{Incarnation: getTestReplicaID(1), CommittedIndex: 1}
	for name, test := range map[string]struct {
		progress         *clusterpb.GroupProgress
		isThirdNodeLive  bool
		expectedReason   string
		isTermRaised     bool
		isProgressShared bool
	}{
		"the control group answers": {progress: record, isTermRaised: true, isProgressShared: true},
		"every peer answers":        {isThirdNodeLive: true},
		"neither answers":           {expectedReason: "neither the control group nor node 3"},
		"no log has a committed entry": {
			progress:        &clusterpb.GroupProgress{Incarnation: record.Incarnation, CommittedIndex: 2},
			isThirdNodeLive: true, expectedReason: "a disk of the group is old", isProgressShared: true,
		},
	} {
		r, _ := newTestReplica(t, newVoters(3))
		r.config.GetGroupProgress = func(
			context.Context, *clusterpb.GetGroupProgressRequest,
		) (*clusterpb.GroupProgress, error) {
			return nil, errors.ErrUnsupported
		}
		r.isLogNew = false
		r.recordStart()
		r.peers.recordControlAnswer(test.progress, record.Incarnation)
		for nodeID, isLive := range map[uint64]bool{2: true, 3: test.isThirdNodeLive} {
			status := &clusterpb.ReplicaStatus{ReplicaId: getTestReplicaID(nodeID), LastLogIndex: 1}
			r.peers.peers[nodeID] = &peer{status: status, isLive: isLive, hasEnded: true}
		}
		waitReason, err := r.tryAdmission(t.Context())
		requireNoError(t, err)
		if !strings.HasPrefix(waitReason, test.expectedReason) || (waitReason == "") != (test.expectedReason == "") {
			t.Errorf("%s: admission waits because %q; expected %q", name, waitReason, test.expectedReason)
		}
		if hardState, _, _ := r.log.InitialState(); (hardState.GetTerm() > 1) != test.isTermRaised {
			t.Errorf("%s: the term is %d; expected it to be raised: %t", name, hardState.GetTerm(), test.isTermRaised)
		}
		r.isRunning.Store(true)
		if index := r.GetStatus().Node.SyncedIndex; (index > 0) != test.isProgressShared {
			t.Errorf("%s: the status has synced index %d; expected one: %t", name, index, test.isProgressShared)
		}
	}
}

func TestLeaderIsComparedWithAppliedEntries(t *testing.T) {
	r, _ := newTestReplica(t, newVoters(3))
	newEntry := func(index, term uint64) *raftpb.Entry { return &raftpb.Entry{Index: &index, Term: &term} }
	hardState := &raftpb.HardState{Term: new(uint64(5)), Commit: new(uint64(4))}
	requireNoError(t, r.log.Append(hardState, []*raftpb.Entry{newEntry(2, 3), newEntry(3, 5), newEntry(4, 5)}))
	raftLoop, err := newLoop(r)
	requireNoError(t, err)
	newAppend := func(term, index, logTerm uint64, entries ...*raftpb.Entry) *raftpb.Message {
		return &raftpb.Message{
			Type:    raftpb.MsgApp.Enum(),
			Term:    &term,
			Index:   &index,
			LogTerm: &logTerm,
			Entries: entries,
		}
	}
	snapshot := &raftpb.Message{Type: raftpb.MsgSnap.Enum(), Term: new(uint64(9)), Snapshot: &raftpb.Snapshot{
		Metadata: &raftpb.SnapshotMetadata{Index: new(uint64(3)), Term: new(uint64(9))},
	}}
	for name, test := range map[string]struct {
		message      *raftpb.Message
		appliedIndex uint64
		expected     string
	}{
		"the same entries":        {newAppend(9, 2, 3, newEntry(3, 5), newEntry(4, 5), newEntry(5, 9)), 4, "accepted"},
		"an entry of a new term":  {newAppend(9, 3, 5, newEntry(4, 9)), 4, "diverged"},
		"an entry of an old term": {newAppend(9, 3, 3), 4, "diverged"},
		"another snapshot":        {snapshot, 4, "diverged"},
		"a deposed leader":        {newAppend(4, 2, 3, newEntry(3, 4)), 4, "accepted"},
		"an unapplied commit":     {newAppend(9, 3, 5, newEntry(4, 9)), 3, "dropped"},
		"an entry past a commit":  {newAppend(9, 4, 5, newEntry(5, 9)), 3, "accepted"},
	} {
		r.appliedIndex, r.appliedTerm = test.appliedIndex, 5
		actual := "dropped"
		if isChecked, err := raftLoop.checkDivergence(test.message); isDiverged(err) {
			actual = "diverged"
		} else if isChecked {
			actual = "accepted"
		}
		if actual != test.expected {
			t.Errorf("%s: the result is %s; expected %s", name, actual, test.expected)
		}
	}
}

func TestRestoredLeaderRefusesRequestsUntilItsEpochsAreFenced(t *testing.T) {
	r, _ := newTestReplica(t, newVoters(3))
	r.peers.restoreCount = 1
	resolve := func(*catalog.Catalog, string) (catalog.Ownership, error) {
		return catalog.Ownership{}, errors.ErrUnsupported
	}
	_, err := r.admitRequest(Leadership{IsLeader: true}, "p", resolve)
	if bulkmoverpb.GetRefusal(err).GetReason() != bulkmoverpb.Refusal_REASON_UNAVAILABLE {
		t.Errorf("before the fence, the request gets %v; expected a refusal as unavailable", err)
	}
	fence := &clusterpb.Command_ApplyDirectoryOwnership{ApplyDirectoryOwnership: &clusterpb.ApplyDirectoryOwnership{RestoreCount: 1}}
	applyCommand(t, r, 2, &clusterpb.Command{Kind: fence})
	if _, err := r.admitRequest(Leadership{IsLeader: true}, "p", resolve); !errors.Is(err, errors.ErrUnsupported) {
		t.Errorf("after the fence, the request gets %v; expected the catalog's answer", err)
	}
}

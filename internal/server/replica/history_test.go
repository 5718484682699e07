package replica

import (
	"errors"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// receiveMembers delivers a status of node 2 that has members at the entry with index and term.
func receiveMembers(t *testing.T, r *Replica, members []*clusterpb.Member, index, term uint64) {
	t.Helper()
	_, err := r.ExchangeStatus(&clusterpb.ReplicaStatus{
		NodeId: 2, RestoreCount: r.peers.restoreCount,
		NewestMembers: members, NewestMembersPosition: &clusterpb.LogPosition{Index: index, Term: term},
	})
	requireNoError(t, err)
}

func TestMembershipOfAbandonedHistoryIsNotAdopted(t *testing.T) {
	r, fs := newTestReplica(t, newVoters(3))
	abandoned := newVoters(3)
	abandoned[0].ReplicaId++
	receiveMembers(t, r, abandoned, 200, 3)
	r.peers.observeRestoreCount(1, true)
	if err := r.adoptForcedRecovery(); !errors.Is(err, ErrReopen) {
		t.Fatalf("adoptForcedRecovery returned %v; expected %v", err, ErrReopen)
	}
	r, _ = reopenAfterCrash(t, r, fs)
	requireNoError(t, checkRunningLog(r))

	requireNoError(t, newSteppedLoop(t, r).applyEntries([]*raftpb.Entry{{Index: new(uint64(2)), Term: new(uint64(9))}}))
	receiveMembers(t, r, abandoned, 200, 3)
	requireNoError(t, checkRunningLog(r))
}

func TestSnapshotOfAnotherHistoryIsDivergence(t *testing.T) {
	for newTermIndex, isExpected := range map[uint64]bool{3: true, 4: false} {
		r, _ := newTestReplica(t, newVoters(3))
		requireNoError(t, r.log.Append(&raftpb.HardState{Term: new(uint64(3)), Commit: new(uint64(3))},
			[]*raftpb.Entry{{Index: new(uint64(2)), Term: new(uint64(3))}, {Index: new(uint64(3)), Term: new(uint64(3))}}))
		received := catalog.New(newVoters(3))
		received.RecordTerm(2, 3)
		received.RecordTerm(newTermIndex, 9)
		snapshot, err := newSnapshot(received, 100, 9)
		requireNoError(t, err)
		_, err = newSteppedLoop(t, r).checkDivergence(
			&raftpb.Message{Type: raftpb.MsgSnap.Enum(), Term: new(uint64(9)), Snapshot: snapshot})
		if isDiverged(err) != isExpected {
			t.Errorf("term 9 starts at %d: the check returned %v; expected divergence: %t", newTermIndex, err, isExpected)
		}
	}
}

func TestCrashDuringBootstrapKeepsTheIncarnation(t *testing.T) {
	template, disk := newTestReplica(t, newVoters(1))
	var crashedDisks []*vfs.MemFS
	var mutex sync.Mutex // The log's zero filler can run beside Close.
	isRecording, config := false, template.config
	config.Directory = "/new"
	config.Seeds = clusterpb.NewGroupAddress(0, newVoters(1)).Nodes
	config.FS = errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if strings.HasPrefix(operation.Path, "/new/log") && isRecording {
			mutex.Lock()
			defer mutex.Unlock()
			crashedDisks = append(crashedDisks, disk.CrashClone(vfs.CrashCloneCfg{}))
		}
		return nil
	}))
	r, err := Open(config)
	requireNoError(t, err)
	isRecording = true
	requireWaitReason(t, r, "")
	requireNoError(t, r.Close())
	for index, crashed := range crashedDisks {
		restarted, _ := reopenAfterCrash(t, r, crashed)
		if requireWaitReason(t, restarted, ""); restarted.getIncarnation() != r.getIncarnation() {
			t.Errorf("after a crash at operation %d, the incarnation is %x; expected %x",
				index, restarted.getIncarnation(), r.getIncarnation())
		}
	}
}

func TestCommittedRemovalIsLearnedWithoutALeader(t *testing.T) {
	// Entry 2 is the removal only if it has the term of the peer's committed entry.
	for term, expectedCommitIndex := range map[uint64]uint64{2: 2, 3: 1} {
		r, _ := newTestReplica(t, newVoters(2))
		requireNoError(t, r.log.Append(nil, []*raftpb.Entry{{Index: new(uint64(2)), Term: new(uint64(2))}}))
		receiveMembers(t, r, newVoters(1), 5, term)
		requireWaitReason(t, r, "")
		if index, _ := r.log.GetCommitPosition(); index != expectedCommitIndex {
			t.Errorf("term %d: the commit index is %d; expected %d", term, index, expectedCommitIndex)
		}
	}
}

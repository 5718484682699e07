package kv

import (
	"io"
	"syscall"
	"testing"
	"testing/iotest"
	"time"

	"github.com/hashicorp/raft"
)

// The leader repeats that append if the response is lost.
func TestFirstAppendAfterASnapshotCanBeRepeated(t *testing.T) {
	node := openTestNode(t, t.TempDir())
	requireNoError(t, node.StartRaft(StateMachine{Node: node}))
	leader, err := raft.NewTCPTransport("127.0.0.1:0", nil, 1, time.Minute, io.Discard)
	requireNoError(t, err)
	defer leader.Close()
	header := raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax}
	snapshot := &raft.InstallSnapshotRequest{
		RPCHeader: header, SnapshotVersion: raft.SnapshotVersionMax, Term: 2, LastLogIndex: 9, LastLogTerm: 2,
		Configuration: raft.EncodeConfiguration(node.Raft.GetConfiguration().Configuration()), ConfigurationIndex: 1,
	}
	requireNoError(t, leader.InstallSnapshot("1", node.transport.LocalAddr(), snapshot, &raft.InstallSnapshotResponse{}, io.MultiReader()))
	for _, previousTerm := range []uint64{2, 2, 1} {
		request := &raft.AppendEntriesRequest{
			RPCHeader: header, Term: 2, PrevLogEntry: 9, PrevLogTerm: previousTerm,
			Entries: []*raft.Log{{Index: 10, Term: 2, Type: raft.LogNoop}},
		}
		var response raft.AppendEntriesResponse
		requireNoError(t, leader.AppendEntries("1", node.transport.LocalAddr(), request, &response))
		if response.Success != (previousTerm == 2) {
			t.Errorf("with PrevLogTerm %d, Success is %t", previousTerm, response.Success)
		}
	}
}

func TestFailedAppendAfterATruncationEndsTheProcess(t *testing.T) {
	requireExit(t, func() {
		node := openTestNode(t, t.TempDir())
		requireNoError(t, node.Log.StoreLogs([]*raft.Log{{Index: 1}, {Index: 2}}))
		requireNoError(t, node.Log.DeleteRange(2, 2))
		requireNoError(t, node.Log.BoltStore.Close()) // The next write fails, as on a full disk.
		t.Log(node.Log.StoreLog(&raft.Log{Index: 2}))
	}, "free space")
}

func TestFailedRestoreEndsTheProcess(t *testing.T) {
	requireExit(t, func() {
		node := openTestNode(t, t.TempDir())
		machine := logCleaningMachine{FSM: StateMachine{Node: node}, log: node.Log, snapshots: raft.NewInmemSnapshotStore()}
		// The state machine has deleted its records when it reads the snapshot.
		t.Log(machine.Restore(io.NopCloser(iotest.ErrReader(syscall.EIO))))
	}, "restore a snapshot")
}

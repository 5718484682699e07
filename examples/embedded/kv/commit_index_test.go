package kv

import (
	"io"
	"testing"
	"time"

	"github.com/hashicorp/raft"
)

func TestAppendCommitsNoEntryAfterItsOwn(t *testing.T) {
	node := openTestNode(t, t.TempDir())
	storeTermOfGroup(t, node, 2)
	for index := uint64(1); index <= 4; index++ {
		requireNoError(t, node.Log.StoreLog(&raft.Log{Index: index, Term: 2, Type: raft.LogNoop}))
	}
	requireNoError(t, node.StartRaft(StateMachine{Node: node}))
	leader, err := raft.NewTCPTransport("127.0.0.1:0", nil, 1, time.Minute, io.Discard)
	requireNoError(t, err)
	defer leader.Close()
	// The leader's entries 3 and 4 can differ from the node's.
	request := &raft.AppendEntriesRequest{
		RPCHeader: raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax}, Term: 3, PrevLogEntry: 1, PrevLogTerm: 2,
		Entries: []*raft.Log{{Index: 2, Term: 2, Type: raft.LogNoop}}, LeaderCommitIndex: 4,
	}
	requireNoError(t, leader.AppendEntries("1", node.transport.LocalAddr(), request, &raft.AppendEntriesResponse{}))
	if commitIndex := node.Raft.CommitIndex(); commitIndex != 2 {
		t.Errorf("the commit index is %d, expected 2", commitIndex)
	}
}

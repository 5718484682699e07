package replica

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

func newWriteProposal(t *testing.T, valueBytes int) *proposal {
	write := &clusterpb.Write{Mutations: []*bulkmoverpb.Mutation{{Value: make([]byte, valueBytes)}}}
	command := &clusterpb.Command{Kind: &clusterpb.Command_Write{Write: write}}
	data, err := encodeEntry(command)
	requireNoError(t, err)
	return &proposal{data: data, write: command, term: 2, release: func(bool) {}, done: make(chan struct{})}
}

func TestSmallWritesWaitOnlyBehindManyProposals(t *testing.T) {
	s := newLeaderOfLaggingFollower(t)
	requireDue := func(isExpected bool, description string) {
		t.Helper()
		if s.isProposalBatchDue() != isExpected {
			t.Fatalf("isProposalBatchDue is %t for %s, with %d proposals in the log", !isExpected, description, len(s.pending))
		}
	}
	s.addProposal(newWriteProposal(t, 100))
	requireDue(true, "the first write")
	s.proposeWrites(3*proposalBatchDivisor-1, 100)
	for _, isExpected := range []bool{false, false, true} {
		s.addProposal(newWriteProposal(t, 100))
		requireDue(isExpected, "a small write")
	}
	s.submitProposals()
	command := newWriteProposal(t, 100)
	command.write = nil
	for _, urgent := range []*proposal{newWriteProposal(t, maxBatchedWriteBytes), command} {
		s.addProposal(urgent)
		requireDue(true, "a large write or another command")
		s.submitProposals()
	}
	s.addProposal(newWriteProposal(t, 100))
	requireDue(false, "a small write after an urgent proposal")
	s.runUntilIdle()
	lastIndex, _ := s.log.LastIndex()
	s.receiveFrom(2, raftpb.MsgAppResp, &raftpb.Message{Index: &lastIndex})
	s.runUntilIdle()
	requireDue(true, "a write whose predecessors have applied")
}

func TestOnlyAnIdenticalEntryIsAppliedWithoutDecoding(t *testing.T) {
	s := newLeaderOfLaggingFollower(t)
	own, other := newWriteProposal(t, 100), newWriteProposal(t, 101)
	s.addProposal(own)
	s.submitProposals()
	setEntryHeader(other.data, decodeEntryHeader(own.data))
	if header, command := s.findProposedWrite(&raftpb.Entry{Data: own.data}); command != own.write || header.term != 2 {
		t.Errorf("the proposed entry gives header %+v and command %v; expected term 2 and its own command", header, command)
	}
	for _, data := range [][]byte{other.data, own.data[:entryHeaderBytes-1], nil} {
		if _, command := s.findProposedWrite(&raftpb.Entry{Data: data}); command != nil {
			t.Errorf("another entry of %d bytes gives the proposed command", len(data))
		}
	}
}

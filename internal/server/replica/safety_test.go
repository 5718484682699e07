package replica

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
)

const (
	testPartition           = "p"
	testStoreID, testMoveID = 7, 8
)

// applyCommand applies command as the next committed entry, and returns its index. The entry has entryTerm, and
// was proposed in proposalTerm.
func (s *steppedLoop) applyCommand(command *clusterpb.Command, proposalTerm, entryTerm uint64) uint64 {
	s.t.Helper()
	data, err := encodeEntry(command)
	requireNoError(s.t, err)
	setEntryHeader(data, entryHeader{term: proposalTerm, proposalID: 1})
	requireNoError(s.t, s.applyEntries([]*raftpb.Entry{{Index: new(s.appliedIndex + 1), Term: &entryTerm, Data: data}}))
	return s.appliedIndex
}

// newOwnerOfPartition returns a replica in term 2 whose group owns testPartition.
func newOwnerOfPartition(t *testing.T) *steppedLoop {
	r, _ := newTestReplica(t, newVoters(3))
	s := newSteppedLoop(t, r)
	create := &clusterpb.CreatePartition{Id: testStoreID, Partition: testPartition}
	s.applyCommand(&clusterpb.Command{Kind: &clusterpb.Command_CreatePartition{CreatePartition: create}}, 2, 2)
	return s
}

// A proposal is refused once a later term begins. Its message can still reach that term's leader, which appends it.
func TestRefusedProposalIsNotAppliedInALaterTerm(t *testing.T) {
	s := newOwnerOfPartition(t)
	refused := &proposal{term: 2, release: func(bool) {}, done: make(chan struct{})}
	s.pending[1] = refused
	write := &clusterpb.Write{Partition: testPartition, Mutations: []*bulkmoverpb.Mutation{{Key: []byte("key")}}}
	s.applyCommand(&clusterpb.Command{Kind: &clusterpb.Command_Write{Write: write}}, 2, 3)
	if bulkmoverpb.GetRefusal(refused.err) == nil {
		t.Fatalf("the proposal of term 2 ended with %v in term 3; expected a refusal", refused.err)
	}
	_, err := s.ReadLocally(t.Context(), testPartition, func(store *partition.Store) error {
		_, isFound, err := store.Get([]byte("key"))
		if isFound {
			t.Error("the refused write was applied")
		}
		return err
	})
	requireNoError(t, err)
}

// The store outlives the commit, and a reverse move changes it in place, so only the catalog can refuse this read.
func TestReadThatOverlapsAMoveIsRefused(t *testing.T) {
	for name, returnsPartition := range map[string]bool{"moved away": false, "moved away and back": true} {
		t.Run(name, func(t *testing.T) {
			s := newOwnerOfPartition(t)
			_, err := s.ReadLocally(t.Context(), testPartition, func(*partition.Store) error {
				s.commitOutgoingMove()
				if returnsPartition {
					s.reverseMove()
				}
				return nil
			})
			if bulkmoverpb.GetRefusal(err) == nil {
				t.Errorf("the read returned %v; expected a refusal", err)
			}
		})
	}
}

func (s *steppedLoop) commitOutgoingMove() {
	spec := &clusterpb.MoveSpec{Id: testMoveID, Partition: testPartition, Destination: &clusterpb.GroupAddress{Id: 2}}
	s.applyCommand(&clusterpb.Command{Kind: &clusterpb.Command_PutMove{PutMove: spec}}, 2, 2)
	freeze := &clusterpb.Freeze{MoveId: testMoveID}
	attempt := s.applyCommand(&clusterpb.Command{Kind: &clusterpb.Command_Freeze{Freeze: freeze}}, 2, 2)
	commit := &clusterpb.CommitMove{MoveId: testMoveID, Attempt: attempt}
	s.applyCommand(&clusterpb.Command{Kind: &clusterpb.Command_CommitMove{CommitMove: commit}}, 2, 2)
}

// reverseMove makes the group the owner again, with the same store and a later epoch.
func (s *steppedLoop) reverseMove() {
	const id = testMoveID + 1
	begin := &clusterpb.BeginIncoming{MoveId: id, Partition: testPartition, Epoch: 3, ReversesMoveId: testMoveID}
	for _, command := range []*clusterpb.Command{
		{Kind: &clusterpb.Command_MarkDelivered{MarkDelivered: &clusterpb.MarkDelivered{MoveId: testMoveID}}},
		{Kind: &clusterpb.Command_BeginIncoming{BeginIncoming: begin}},
		{Kind: &clusterpb.Command_Ingest{
			Ingest: &clusterpb.Ingest{MoveId: id, Partition: testPartition, PrepareAttempt: 1},
		}},
		{Kind: &clusterpb.Command_Activate{Activate: &clusterpb.Activate{MoveId: id, Partition: testPartition}}},
	} {
		s.applyCommand(command, 2, 2)
	}
	if owned, err := copyCatalog(s.t, s.Replica).ResolveRead(testPartition); err != nil ||
		owned.StoreID != testStoreID {
		s.t.Fatalf("the ownership is %+v with error %v; expected store %d", owned, err, testStoreID)
	}
}

package replica

import (
	"errors"
	"slices"
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/internal/testing/knownissue"
	"github.com/porchester-graph/bulkmover/move/catalog"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

// A full follower frees space only by deleting the stores that ListRemovedStores returns, and appends nothing until then.
func TestKnownIssueFullFollowerThatMissedASplitCannotFreeSpace(t *testing.T) {
	const term, createIndex, splitIndex = 2, 2, 4
	// Without other members, the repair of the upper store sends no request.
	leader, _ := newTestReplica(t, newVoters(1))
	current, err := catalog.NewAtVersion(newVoters(1), clusterpb.MaxClusterVersion)
	requireNoError(t, err)
	commands := []*clusterpb.Command{
		{Kind: &clusterpb.Command_CreatePartition{CreatePartition: &clusterpb.CreatePartition{Partition: "a", Id: testStoreID}}},
		{Kind: &clusterpb.Command_SetAtomicPrefix{
			SetAtomicPrefix: &clusterpb.SetAtomicPrefix{Partition: "a", Id: testStoreID + 1, AtomicPrefix: &messagepb.AtomicPrefix{}},
		}},
		{Kind: &clusterpb.Command_SplitPartition{SplitPartition: &clusterpb.SplitPartition{
			Partition: "a", Id: testStoreID + 2, Key: []byte("m"), UpperPartition: "m",
			AtomicPrefix: &messagepb.AtomicPrefix{}, UpperMillionths: storemachine.Millionths / 2,
		}}},
		{Kind: &clusterpb.Command_DropPartition{DropPartition: &clusterpb.DropPartition{Partition: "a", Id: testStoreID + 3}}},
	}
	for offset, command := range commands {
		current.RecordTerm(createIndex+uint64(offset), term)
		_, err := current.Apply(createIndex+uint64(offset), command)
		requireNoError(t, err)
	}
	leader.moves.Restore(current, splitIndex+1)
	leader.isRunning.Store(true)
	leader.leadership.Store(&Leadership{NodeID: 1, Term: term, IsLeader: true})
	isParentListed := func(followerIndex uint64) bool {
		go func() {
			<-leader.reads.wake
			leader.reads.take(0).complete(nil)
		}()
		response, err := leader.ListRemovedStores(t.Context(), &clusterpb.ListRemovedStoresRequest{
			StoreIds: []uint64{testStoreID}, Applied: &clusterpb.LogPosition{Index: followerIndex, Term: term},
		})
		requireNoError(t, err)
		return slices.Contains(response.StoreIds, testStoreID)
	}
	if !isParentListed(splitIndex) {
		t.Fatal("a follower that has applied the split may not delete the removed store")
	}
	var violation error
	if !isParentListed(splitIndex - 1) {
		violation = errors.New("the follower has no store to delete, although the lower range has left the group")
	}
	knownissue.ExpectFailure(t, violation)
}

package replica

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

func TestReadWaitsForEarlierWritesAndForItsPartitionsActivation(t *testing.T) {
	s := newOwnerOfPartition(t)
	applyWrite := func() uint64 {
		write := &clusterpb.Write{Partition: testPartition, Mutations: []*bulkmoverpb.Mutation{{Key: []byte("key")}}}
		return s.applyCommand(&clusterpb.Command{Kind: &clusterpb.Command_Write{Write: write}}, 2, 2)
	}
	requireRequiredIndex := func(readIndex, expected uint64) {
		t.Helper()
		owned, err := s.catalog.ResolveRead(testPartition)
		requireNoError(t, err)
		if actual := s.getRequiredIndexLocked(owned, readIndex); actual != expected {
			t.Errorf("a read with index %d waits for index %d; expected %d", readIndex, actual, expected)
		}
	}
	earlierIndex, laterIndex := applyWrite(), applyWrite()
	requireRequiredIndex(earlierIndex, earlierIndex)
	requireRequiredIndex(laterIndex+1, laterIndex)

	s.commitOutgoingMove()
	s.reverseMove()
	activationIndex := s.appliedIndex
	applyWrite()
	requireRequiredIndex(earlierIndex, activationIndex)
}

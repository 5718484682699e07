package move_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move"
)

func TestReadWaitsForEarlierWritesAndForItsPartitionsActivation(t *testing.T) {
	const name = "moved"
	replica, closeReplica := openReplica(t, vfs.Default, t.TempDir())
	defer closeReplica()
	var lastIndex uint64
	applyCommand := func(command *clusterpb.Command) uint64 {
		lastIndex++
		replica.Apply(move.Entry{Index: lastIndex, Command: command})
		return lastIndex
	}
	applyWrite := func() uint64 {
		return applyCommand(&clusterpb.Command{
			Kind: &clusterpb.Command_Write{Write: &clusterpb.Write{Partition: name}},
		})
	}
	requireRequiredIndex := func(readIndex, expected uint64) {
		t.Helper()
		actual, err := replica.GetRequiredReadIndex(name, readIndex)
		requireNoError(t, err)
		if actual != expected {
			t.Errorf("a read with index %d waits for index %d; expected %d", readIndex, actual, expected)
		}
	}
	applyCommand(&clusterpb.Command{Kind: &clusterpb.Command_BeginIncoming{
		BeginIncoming: &clusterpb.BeginIncoming{MoveId: testStoreID, Partition: name},
	}})
	preparedIndex := applyCommand(&clusterpb.Command{Kind: &clusterpb.Command_Ingest{
		Ingest: &clusterpb.Ingest{MoveId: testStoreID, Partition: name, PrepareAttempt: 1},
	}})
	activationIndex := applyCommand(&clusterpb.Command{Kind: &clusterpb.Command_Activate{
		Activate: &clusterpb.Activate{MoveId: testStoreID, Partition: name, Summary: &clusterpb.Summary{}},
	}})
	earlierIndex, laterIndex := applyWrite(), applyWrite()
	requireRequiredIndex(preparedIndex, activationIndex)
	requireRequiredIndex(earlierIndex, earlierIndex)
	requireRequiredIndex(laterIndex+1, laterIndex)
}

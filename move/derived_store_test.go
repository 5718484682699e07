package move_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/keyrange"
)

// onDemandStorage has stores that are read back only for a move that their report names, as with member.ReadBack.
type onDemandStorage struct{ storage }

type onDemandStore struct{ *partition.Store }

func (s onDemandStorage) OpenStore(id uint64) (move.Store, error) {
	store, err := s.storage.OpenStore(id)
	if err != nil {
		return nil, err
	}
	return &onDemandStore{store.(*partition.Store)}, nil
}

func (s onDemandStorage) CloneStore(source move.Store, id uint64) error {
	return s.storage.CloneStore(source.(*onDemandStore).Store, id)
}

func (s *onDemandStore) FillReport(_ *clusterpb.WatchStoreRequest, report *clusterpb.StoreReport) {
	report.ReadBackIndex = report.Store.GetOriginMove().GetActivatedIndex()
}

func TestSplitOffStoreLearnsOfTheMoveThatAwaitsItsReadBack(t *testing.T) {
	t.Parallel()
	const moveID = testStoreID
	created, log := newSplitLog(), &splitLog{names: []string{"a"}}
	log.appendCommand(&clusterpb.Command{Kind: &clusterpb.Command_BeginIncoming{
		BeginIncoming: &clusterpb.BeginIncoming{Partition: "a", MoveId: moveID, StartIndex: 1},
	}})
	log.appendCommand(&clusterpb.Command{Kind: &clusterpb.Command_Ingest{Ingest: &clusterpb.Ingest{
		Partition: "a", MoveId: moveID, PrepareAttempt: 1,
		Transfer: &clusterpb.Transfer{Chunks: []*clusterpb.Chunk{{Range: keyrange.NewFull()[0], SnapshotIndex: 1, Summary: &clusterpb.Summary{}}}},
	}}})
	log.appendCommand(&clusterpb.Command{Kind: &clusterpb.Command_Activate{Activate: &clusterpb.Activate{Partition: "a", MoveId: moveID}}})
	log.appendCommand(created.entries[1].Command)
	log.appendSplit("i")
	replica, closeReplica := openReplica(t, vfs.Default, t.TempDir())
	defer closeReplica()
	replica.GetConfig().Storage, replica.GetConfig().Group = onDemandStorage{replica.GetConfig().Storage.(storage)}, pairGroup{}
	log.applyTo(t, replica, vfs.Default)
	replica.MarkRunning()
	waitUntil(t, "the upper store has applied the split", func() bool { return replica.GetCopy(moveID + 1).HasApplied(uint64(len(log.entries))) })
	report, err := replica.GetPeerService().WatchStore(t.Context(), &clusterpb.WatchStoreRequest{Partition: "a", OriginMoveId: moveID})
	requireNoError(t, err)
	if report.DerivedStoreCount != 1 || report.ReadBackDerivedStoreCount != 1 {
		t.Errorf("%d of %d derived stores are read back, expected 1 of 1", report.ReadBackDerivedStoreCount, report.DerivedStoreCount)
	}
}

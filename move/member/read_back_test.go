package member_test

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/move/keyrange"
	"github.com/porchester-graph/bulkmover/move/member"
	"github.com/porchester-graph/bulkmover/move/pacing"
)

func TestReadBackReportsOnlyRecordsThatMatchTheDigest(t *testing.T) {
	const activatedIndex = 5
	logger := slog.New(slog.DiscardHandler)
	engine := partition.NewEngine(partition.EngineConfig{FS: vfs.Default, Logger: logger})
	t.Cleanup(engine.Close)
	for missingCount, expectedIndex := range []uint64{activatedIndex, 0} {
		store, err := partition.Directory{Engine: engine, Path: t.TempDir()}.OpenStore(1)
		requireNoError(t, err)
		requireNoError(t, store.UpdateState(func(state *clusterpb.StoreState) error {
			state.AppliedIndex, state.Coverage, state.Summary.KeyCount = activatedIndex, keyrange.NewFull(), uint64(missingCount)
			return nil
		}))
		readBack := &member.ReadBack{
			Store: store, PrepareFiles: store.Flush, NewPacer: func() pacing.Pacer { return pacing.Unlimited{} }, Logger: logger,
		}
		report := &clusterpb.StoreReport{
			Partition: &clusterpb.PartitionRecord{Incoming: &clusterpb.IncomingMove{ActivatedIndex: activatedIndex}},
		}
		waitUntil(t, "the read-back ends", func() bool {
			isDamaged := readBack.IsDamaged()
			readBack.FillReport(report)
			return isDamaged || report.ReadBackIndex > 0
		})
		if report.ReadBackIndex != expectedIndex {
			t.Errorf("with %d missing records, ReadBackIndex is %d; expected %d", missingCount, report.ReadBackIndex, expectedIndex)
		}
		readBack.Close()
		requireNoError(t, store.Close())
	}
}

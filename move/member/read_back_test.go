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

func TestReadBackOfASplitStoreWaitsForItsExactDigest(t *testing.T) {
	const activatedIndex, splitIndex = 5, 6
	logger, move := slog.New(slog.DiscardHandler), &clusterpb.IncomingMove{ActivatedIndex: activatedIndex}
	engine := partition.NewEngine(partition.EngineConfig{FS: vfs.Default, Logger: logger})
	t.Cleanup(engine.Close)
	for part, report := range map[string]*clusterpb.StoreReport{
		"lower": {Partition: &clusterpb.PartitionRecord{Incoming: move}}, "upper": {Store: &clusterpb.StoreRecord{OriginMove: move}},
	} {
		store, err := partition.Directory{Engine: engine, Path: t.TempDir()}.OpenStore(1)
		requireNoError(t, err)
		setSummary := func(summary *clusterpb.Summary) error {
			return store.UpdateState(func(state *clusterpb.StoreState) error {
				state.AppliedIndex, state.Coverage, state.Summary = splitIndex, keyrange.NewFull(), summary
				return nil
			})
		}
		provisional := &clusterpb.Summary{KeyCount: 7, ProvisionalIndex: splitIndex}
		newReadBack := func(prepareFiles func() error) *member.ReadBack {
			return &member.ReadBack{
				Store: store, PrepareFiles: prepareFiles, NewPacer: func() pacing.Pacer { return pacing.Unlimited{} }, Logger: logger,
			}
		}
		isStarted := false
		readBack := newReadBack(func() error { isStarted = true; return nil })
		requireNoError(t, setSummary(provisional))
		readBack.FillReport(report)
		if readBack.Close(); isStarted {
			t.Errorf("the %s part is read back with a provisional digest", part)
		}

		requireNoError(t, setSummary(&clusterpb.Summary{}))
		readBack = newReadBack(store.Flush)
		waitUntil(t, "the read-back ends", func() bool { readBack.FillReport(report); return report.ReadBackIndex == splitIndex })
		readBack.Close()
		requireNoError(t, store.Close())
	}
}

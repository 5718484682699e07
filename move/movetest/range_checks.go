package movetest

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/pacing"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

// The library can create a clone under any ID, so upperStoreID has high bits set.
const lowerStoreID, upperStoreID uint64 = 1, 0x5b1d_93c7_e24a_6f07

// checkSplitsKeepEveryRecord applies only to a move.SplittingStorage.
func checkSplitsKeepEveryRecord(f *fixture) {
	if _, canSplit := f.getStorage().(move.SplittingStorage); !canSplit {
		return
	}
	lower, upper := f.splitStore(f.createStore(lowerStoreID, 100))
	requireSuccess(f.getSplittingStorage().CloneStore(lower.store, upperStoreID), "CloneStore for an existing store")
	f.requireCloneStatus("CloneStore for an existing store", true, true)
	upper = f.reopenStore(upper)
	for range 2 {
		requireSuccess(f.getSplittingStorage().RemoveClone(f.t.Context(), upperStoreID, pacing.Unlimited{}), "RemoveClone")
		f.requireCloneStatus("RemoveClone", true, false)
	}
	lower.requireExpectedContent("RemoveClone")
	f.closeStore(lowerStoreID)
	requireSuccess(f.getStorage().RemoveStore(f.t.Context(), lowerStoreID, pacing.Unlimited{}), "RemoveStore")
	f.reopenStore(upper)
}

// checkMergesKeepEveryRecord applies only to a move.MergingStorage that is also a move.SplittingStorage.
func checkMergesKeepEveryRecord(f *fixture) {
	_, canSplit := f.getStorage().(move.SplittingStorage)
	if merging, isMerging := f.getStorage().(move.MergingStorage); !canSplit || !isMerging || !merging.CanMerge() {
		return
	}
	lower, upper := f.splitStore(f.createStore(lowerStoreID, 100))
	prepared := requireInterface[move.MergeableStore](upper.store).NewPreparation(clusterpb.Preparation_PREPARATION_MERGE)
	if prepared == nil {
		failf("NewPreparation returned nil for a merge")
	}
	func() {
		defer prepared.Close()
		for range 2 {
			upper.writeWithinBounds(20)
			requireSuccess(prepared.Advance(f.t.Context(), pacing.Unlimited{}, pacing.Unlimited{}), "Preparation.Advance")
		}
		index := max(lower.getIndex(), upper.getIndex()) + 1
		lower.runMutation("Merge", func() error {
			requireSuccess(storemachine.ApplyMerge(lower.expected.state, index, upper.expected.state), "merge the models")
			maps.Copy(lower.expected.records, upper.expected.records)
			return requireInterface[move.MergeableStore](lower.store).Merge(prepared, func(state, sourceState *clusterpb.StoreState) error {
				return storemachine.ApplyMerge(state, index, sourceState)
			})
		})
	}()
	upper.requireExpectedContent("Merge")
	f.closeStore(upperStoreID)
	requireSuccess(f.getStorage().RemoveStore(f.t.Context(), upperStoreID, pacing.Unlimited{}), "RemoveStore")
	f.closeStorage()
	lower = f.openStore(lowerStoreID, lower.expected)
	lower.writeRandomly(20)
}

func requireInterface[Interface any](implementation any) Interface {
	converted, isImplemented := implementation.(Interface)
	if !isImplemented {
		failf("%T does not implement %T", implementation, &converted)
	}
	return converted
}

func (f *fixture) getSplittingStorage() move.SplittingStorage {
	return requireInterface[move.SplittingStorage](f.getStorage())
}

func (f *fixture) reopenStore(opened *checkedStore) *checkedStore {
	requireSuccess(opened.store.Flush(), "Flush")
	f.closeStore(opened.id)
	return f.openStore(opened.id, opened.expected)
}

func (f *fixture) requireCloneStatus(operation string, isStoreExpected, isCloneExpected bool) {
	hasStore, err := f.getSplittingStorage().HasStore(upperStoreID)
	requireSuccess(err, "HasStore")
	hasClone, err := f.getSplittingStorage().HasClone(upperStoreID)
	requireSuccess(err, "HasClone")
	ids, err := f.getStorage().ListStores()
	requireSuccess(err, "ListStores")
	if hasStore != isStoreExpected || hasClone != isCloneExpected || slices.Contains(ids, upperStoreID) != (hasStore || hasClone) {
		failf("after %s for store %d, HasStore returned %t, HasClone %t and ListStores %d",
			operation, upperStoreID, hasStore, hasClone, ids)
	}
}

// splitStore splits whole as a replica does, with a restart before the clone is installed. Both results have exact summaries.
func (f *fixture) splitStore(whole *checkedStore) (lower, upper *checkedStore) {
	index, cloned := whole.getIndex()+1, whole.expected.takeSnapshot()
	split := &clusterpb.SplitPartition{Id: upperStoreID, Key: []byte("k"), UpperMillionths: storemachine.Millionths / 2}
	f.requireCloneStatus("no operation", false, false)
	requireSuccess(f.getSplittingStorage().CloneStore(whole.store, upperStoreID), "CloneStore")
	whole.applySplit(index, split)
	f.closeStorage()
	f.requireCloneStatus("CloneStore", false, true)
	requireSuccess(f.getSplittingStorage().InstallClone(upperStoreID), "InstallClone")
	f.requireCloneStatus("InstallClone", true, false)
	lower, upper = f.openStore(lowerStoreID, whole.expected), f.openStore(upperStoreID, cloned)
	upper.applySplit(index, split)

	correction, err := requireInterface[move.SplittableStore](upper.store).ScanDigestCorrection(
		f.t.Context(), func(mutate func() error) error { return mutate() }, pacing.Unlimited{})
	requireSuccess(err, "ScanDigestCorrection")
	if expected := storemachine.NewDigestCorrection(cloned.state, cloned.records.computeSummary()); !proto.Equal(correction, expected) {
		failf("ScanDigestCorrection returned {%v}, expected {%v}", correction, expected)
	}
	adjustment := &clusterpb.AdjustDigest{StoreId: upperStoreID, Correction: correction, IsCounterpartExact: true}
	for _, part := range []*checkedStore{lower, upper} {
		part.updateState(func(state *clusterpb.StoreState) error {
			return storemachine.ApplyAdjustDigest(state, part.id, index+1, adjustment)
		})
		part.writeWithinBounds(20)
		part.useView(checkedView.requireExpectedSummary)
	}
	return lower, upper
}

func (s *checkedStore) applySplit(index uint64, split *clusterpb.SplitPartition) {
	update := func(state *clusterpb.StoreState) error { return storemachine.ApplySplit(state, s.id, index, split) }
	s.runMutation("Narrow", func() error {
		requireSuccess(update(s.expected.state), "split the model")
		maps.DeleteFunc(s.expected.records, func(key string, _ []byte) bool { return !s.expected.state.Bounds.ContainsKey([]byte(key)) })
		return requireInterface[move.SplittableStore](s.store).Narrow(update)
	})
}

func (s *checkedStore) writeWithinBounds(writeCount int) {
	var writes []*clusterpb.Write
	for len(writes) < writeCount {
		write := generateWrite(s.random)
		if write.Mutations = write.Mutations[:1]; s.expected.state.Bounds.ContainsKey(write.Mutations[0].Key) {
			writes = append(writes, write)
		}
	}
	s.applyWrites(writes...)
}

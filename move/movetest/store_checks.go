package movetest

import (
	"errors"
	"math"
	"slices"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/pacing"
)

func checkStoresAreSeparate(f *fixture) {
	// In a decimal or binary encoding, some of these IDs are prefixes or neighbors of others.
	ids := []uint64{1, 2, 10, 255, 256, 257, math.MaxUint64}
	var stores []*checkedStore
	for _, id := range ids {
		stores = append(stores, f.createStore(id, 20))
	}
	requireStoreIDs := func(expected []uint64) {
		listed, err := f.getStorage().ListStores()
		requireSuccess(err, "ListStores")
		if slices.Sort(listed); !slices.Equal(slices.Compact(listed), expected) {
			failf("ListStores returned %d, expected %d", listed, expected)
		}
	}
	requireStoreIDs(ids)
	f.closeStore(1)
	for range 2 {
		requireSuccess(f.getStorage().RemoveStore(f.t.Context(), 1, pacing.Unlimited{}), "RemoveStore")
	}
	requireStoreIDs(ids[1:])
	stores[0] = f.createStore(1, 0)
	for _, store := range stores {
		store.requireExpectedContent("the removal of store 1")
	}
}

func checkWritesMaintainTheSummary(f *fixture) {
	store := f.createStore(1, 0)
	for range 60 {
		store.writeRandomly(1 + f.random.IntN(10))
	}
	store.useView(checkedView.requireExpectedSummary)
	requireSuccess(store.store.Flush(), "Flush")
	if durableIndex := store.store.GetDurableIndex(); durableIndex != store.getIndex() {
		failf("after Flush, the durable index is %d, expected %d", durableIndex, store.getIndex())
	}
	f.closeStorage()
	f.openStore(1, store.expected).writeRandomly(10)
}

func checkFailedMutationsAreAtomic(f *fixture) {
	store := f.createStore(1, 20)
	repeated := move.IndexedWrite{Index: store.getIndex() + 1, Write: generateWrite(f.random)}
	if _, err := store.store.ApplyWrites([]move.IndexedWrite{repeated, repeated}); err == nil {
		failf("ApplyWrites accepted log index %d twice", repeated.Index)
	}
	store.requireExpectedContent("a failed ApplyWrites")

	errRefused := errors.New("the update is refused")
	err := store.store.UpdateState(func(state *clusterpb.StoreState) error {
		state.AppliedIndex++
		state.Summary.Version++
		return errRefused
	})
	if !errors.Is(err, errRefused) {
		failf("UpdateState did not return the error of its update, but: %w", err)
	}
	store.requireExpectedContent("a failed UpdateState")
	store.writeRandomly(5)
}

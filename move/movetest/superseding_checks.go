package movetest

import (
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/pacing"
)

// checkSupersededStoresAreKept applies only to a move.SupersedingStorage.
func checkSupersededStoresAreKept(f *fixture) {
	if _, canSupersede := f.getStorage().(move.SupersedingStorage); !canSupersede {
		return
	}
	getStorage := func() move.SupersedingStorage { return f.getStorage().(move.SupersedingStorage) }
	requireStatus := func(operation string, isSupersededExpected, isListedExpected bool) {
		hasSuperseded, err := getStorage().HasSupersededStore(1)
		requireSuccess(err, "HasSupersededStore")
		ids, err := f.getStorage().ListStores()
		requireSuccess(err, "ListStores")
		if hasSuperseded != isSupersededExpected || (len(ids) > 0) != isListedExpected {
			failf("after %s, HasSupersededStore returned %t and ListStores %d", operation, hasSuperseded, ids)
		}
	}
	removeStore := func() {
		requireSuccess(f.getStorage().RemoveStore(f.t.Context(), 1, pacing.Unlimited{}), "RemoveStore")
	}
	removeSupersededStore := func() {
		requireSuccess(getStorage().RemoveSupersededStore(f.t.Context(), 1, pacing.Unlimited{}), "RemoveSupersededStore")
	}
	supersedeStore := func(store *checkedStore) {
		requireSuccess(store.store.Flush(), "Flush")
		f.closeStore(1)
		requireSuccess(getStorage().SupersedeStore(1), "SupersedeStore")
		removeStore()
		f.closeStorage()
		requireStatus("SupersedeStore and RemoveStore", true, true)
	}

	store := f.createStore(1, 10)
	for range 2 {
		supersedeStore(store)
		store = f.createStore(1, 10)
		removeSupersededStore()
		requireStatus("RemoveSupersededStore", false, true)
		store.requireExpectedContent("RemoveSupersededStore")
	}
	supersedeStore(store)
	removeSupersededStore()
	removeStore()
	requireStatus("the removal of both stores", false, false)
}

package move

import (
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

// An outdated copy needs a repair, which has changed nothing yet. It answers no client, but it reports and exports,
// because the peers that its repair waits for may need its records first.

// isOutdatedCopy reports whether the copy is outdated, given the state of its open store or of a view of that.
func (c *StoreReplica) isOutdatedCopy(store Store, state *clusterpb.StoreState) (isOutdated bool) {
	hasUnknownHistory := c.hasNewLog.Load() && state.History.GetTerm() == 0
	if !c.isRepairing.Load() || !c.isHistoryChecked.Load() || hasUnknownHistory || c.isDamaged.Load() || store.IsDamaged() {
		return false
	}
	c.withMachine(func(machine *storemachine.Machine) { isOutdated = machine.IsOutdatedCopy(state) })
	return isOutdated
}

// openOutdatedView returns a view of an outdated copy that has applied minIndex.
func (c *StoreReplica) openOutdatedView(minIndex uint64) (View, error) {
	store := c.getOpenStore()
	if store == nil {
		return nil, c.newUnavailableError()
	}
	view, err := store.OpenView()
	if err != nil {
		return nil, err
	}
	if state := view.GetState(); state.AppliedIndex < minIndex || !c.isOutdatedCopy(store, state) {
		view.Close()
		return nil, c.newUnavailableError()
	}
	return view, nil
}

// getOutdatedStore returns the store of an outdated copy, and otherwise nil.
func (c *StoreReplica) getOutdatedStore() Store {
	if store := c.getOpenStore(); store != nil && c.isOutdatedCopy(store, store.GetState()) {
		return store
	}
	return nil
}

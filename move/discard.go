package move

import "github.com/porchester-graph/bulkmover/move/catalog"

// DiscardCopy deletes this replica's files of store id, which then lags. It is for a host whose disk is too full to
// append the committed entry that removes the store. The copy creates no file until the catalog has a new term or a
// snapshot. If that still lists the store, the copy is repaired from the peers.
//
// It keeps a store whose records another one here has yet to take over. The host checks the entries that this member lacks
// with Catalog.HasSuccessorAfter, at the leader.
func (r *Replica) DiscardCopy(id uint64) {
	r.InspectCatalog(func(current *catalog.Catalog, _ uint64) {
		store, existing := current.GetStore(id), r.GetCopy(id)
		if store == nil || existing != nil && existing.isDiscarded.Load() || r.hasPendingSuccessor(current, id, existing.getIntactIndex()) {
			return
		}
		r.removeStore(id)
		discarded := r.newCopy(id, store.GetLastIndex())
		discarded.isDiscarded.Store(true)
		discarded.stopServing()
		r.installCopy(discarded)
	})
}

// IsWithinHistory reports whether all data in the copy's files is known to come from the entries that current has applied,
// which end at appliedIndex. The copy may be nil.
func (c *StoreReplica) IsWithinHistory(current *catalog.Catalog, appliedIndex uint64) bool {
	if c == nil {
		return false
	}
	store := c.getOpenStore()
	return store != nil && !c.isDamaged.Load() && !store.IsDamaged() && !c.hasSuperseded.Load() &&
		classifyState(current, appliedIndex, store.GetState()) == catalog.PositionConfirmed
}

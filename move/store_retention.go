package move

import (
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// A replica deletes a store, or a superseded one, only once its own copy of each catalog.Successor holds the records that it
// takes from that store, durably and verified. Until then the files stay without a StoreReplica, for an export from this disk.

// applyRemoval removes store id, which the latest command has removed from the catalog. The caller holds catalogMutex.
func (r *Replica) applyRemoval(id uint64) {
	removed, splitIndex := r.GetCopy(id), r.catalog.GetRemovedSplitIndex()
	// A store that has applied its splits has left a clone for each. The source of a merge never applies that.
	hasLeftClones := removed.getIntactIndex() >= splitIndex && !removed.hasSupersededStore()
	r.stopCopy(id, splitIndex != 0 && !hasLeftClones && r.hasPendingSuccessor(r.catalog, id, 0))
}

// hasPendingSuccessor reports whether this replica may have records only in files of store id that have applied appliedIndex.
// An appliedIndex of 0 is unknown.
func (r *Replica) hasPendingSuccessor(current *catalog.Catalog, id, appliedIndex uint64) bool {
	return r.hasPendingSuccessorOfRecord(current, id, nil, appliedIndex)
}

// hasPendingSuccessorOfRecord also takes the last known record of store id, or nil.
func (r *Replica) hasPendingSuccessorOfRecord(current *catalog.Catalog, id uint64, record *clusterpb.StoreRecord, appliedIndex uint64) bool {
	for successor := range current.IterateSuccessors(id) {
		if successor.Index > appliedIndex && !current.IsUnrelated(successor, record) &&
			r.GetCopy(successor.StoreID).getIntactIndex() < successor.Index {
			return true
		}
	}
	return false
}

// getIntactIndex returns the durable index of the copy's store, which may be behind or under a repair by changes. It returns 0
// if c is nil, or if the store is incomplete, damaged, unverified, or not known to be from the catalog's history.
func (c *StoreReplica) getIntactIndex() uint64 {
	if c == nil {
		return 0
	}
	store := c.getOpenStore()
	if store == nil || !c.isHistoryChecked.Load() || c.isDamaged.Load() || c.isFoundDamaged(store) || c.isDisputed.Load() ||
		store.GetState().PendingRescanCount > 0 {
		return 0
	}
	return store.GetDurableIndex()
}

func (c *StoreReplica) hasSupersededStore() bool { return c != nil && c.hasSuperseded.Load() }

func (c *StoreReplica) isSupersededStoreNeeded() (isNeeded bool) {
	c.replica.InspectCatalog(func(current *catalog.Catalog, _ uint64) {
		isNeeded = c.replica.hasPendingSuccessor(current, c.id, c.supersededIndex.Load())
	})
	return isNeeded
}

package move

import "github.com/porchester-graph/bulkmover/move/catalog"

// DiscardCopy deletes this replica's files of store id, which then lags. It is for a host whose disk is too full to
// append the committed entry that removes the store.
func (r *Replica) DiscardCopy(id uint64) {
	r.InspectCatalog(func(current *catalog.Catalog, _ uint64) {
		if store := current.GetStore(id); store != nil {
			r.removeStore(id)
			r.startCopy(id, store.GetLastIndex())
		}
	})
}

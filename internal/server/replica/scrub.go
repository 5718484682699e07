package replica

import "github.com/porchester-graph/bulkmover/api/clusterpb"

// findStorePartition is the scrubber's storecopy.PartitionFinder.
func (r *Replica) findStorePartition(id uint64) *clusterpb.PartitionRecord {
	r.catalogMutex.RLock()
	defer r.catalogMutex.RUnlock()
	if record := r.catalog.GetPartition(r.catalog.GetStore(id).GetPartition()); record.GetStoreId() == id {
		return record
	}
	return nil
}

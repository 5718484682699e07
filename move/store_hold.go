package move

import "github.com/porchester-graph/bulkmover/move/storemachine"

// minHeldChangeIndexBytes is what a backup's hold keeps of the change index of even the smallest store.
const minHeldChangeIndexBytes = 64 << 20

// needsRetainedChanges reports whether store must apply entry with the larger limit on its change index. A hold lasts for
// days, so it ends where the list of written keys exceeds the records themselves: a full backup is then cheaper.
func (c *StoreReplica) needsRetainedChanges(store Store, entry storemachine.Entry) bool {
	if entry.RetainChanges || c.isExportingRepair() || c.preparation.Load() != nil {
		return true
	}
	state := store.GetState()
	return entry.HoldsChanges &&
		state.ChangeIndexAddedBytes-state.ChangeIndexTrimmedBytes < max(state.Summary.GetLogicalBytes(), minHeldChangeIndexBytes)
}

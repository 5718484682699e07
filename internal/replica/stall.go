package replica

import (
	"maps"
	"time"

	"github.com/porchester-graph/bulkmover/internal/catalog"
)

// stalledApplyTimeout is how long a leader's store may leave a committed command unapplied. The
// partition's reads and writes wait meanwhile, as in a Pebble write stall.
const stalledApplyTimeout = 5 * time.Second

// stallDetector finds a stalled store within twice stalledApplyTimeout, whatever the checkpoint interval.
// Only the leader's tasks use it.
type stallDetector struct {
	sampledAt time.Time
	// lastIndexes has the last command of each owned store through index.
	index       uint64
	lastIndexes map[uint64]uint64
}

// hasStalledStore reports whether an owned store has not applied the log through r.stalls.index in time.
func (r *Replica) hasStalledStore() bool {
	if time.Since(r.stalls.sampledAt) < stalledApplyTimeout {
		return false
	}
	for id, lastIndex := range r.stalls.lastIndexes {
		if store := r.copies.Get(id).GetStore(); store != nil && store.GetState().AppliedIndex < lastIndex {
			return true
		}
	}
	r.InspectCatalog(func(current *catalog.Catalog, appliedIndex uint64) {
		r.stalls = stallDetector{sampledAt: time.Now(), index: appliedIndex, lastIndexes: current.GetLastIndexes()}
		maps.DeleteFunc(r.stalls.lastIndexes, func(id, _ uint64) bool { return !isOwnedStore(current, id) })
	})
	return false
}

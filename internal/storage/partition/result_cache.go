package partition

import (
	"sync"

	"github.com/porchester-graph/bulkmover/move/storemachine"
)

// resultCacheEpochSize nearly fills a map of 2^17 slots, so a node's cache takes about 13 MB.
const resultCacheEpochSize = 110_000

// resultCache holds the latest write results of all of a node's stores. A write's ID is nearly always recent, so the
// cache can tell that the write is new without a read of its store. What it holds never changes an answer.
type resultCache struct {
	// After epochSize results a new epoch begins: current becomes previous, and the older results are evicted.
	epochSize int

	mutex sync.Mutex
	epoch uint64
	// current and previous hold the results that were added in this epoch and in the one before.
	current, previous map[resultKey]storemachine.Outcome
	lastStoreNumber   uint64
}

type resultKey struct {
	storeNumber uint64
	id          storemachine.WriteID
}

// cachedResults describes one store's part of the cache. Only that store's mutator uses it.
type cachedResults struct {
	// storeNumber is 0 until the store adds a result.
	storeNumber uint64
	// The store added the results in (currentFrom, through] in epoch, and those in (previousFrom, currentFrom] in the
	// epoch before.
	epoch, previousFrom, currentFrom, through uint64
}

func (c *resultCache) getCachedFrom(part *cachedResults, end uint64) uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.getCachedFromLocked(part, end)
}

// getCachedFromLocked returns a position after which the cache holds every result of a store whose table ends at end.
func (c *resultCache) getCachedFromLocked(part *cachedResults, end uint64) uint64 {
	switch {
	case part.through != end || c.epoch > part.epoch+1:
		return end
	case c.epoch == part.epoch:
		return part.previousFrom
	}
	return part.currentFrom
}

// findResult looks id up for a store whose table ends at end. If it is not found, it has no result after cachedFrom.
func (c *resultCache) findResult(
	part *cachedResults, end uint64, id storemachine.WriteID,
) (outcome storemachine.Outcome, isFound bool, cachedFrom uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	key := resultKey{part.storeNumber, id}
	outcome, isFound = c.current[key]
	if !isFound && (c.epoch != part.epoch || id.Position < part.currentFrom) {
		outcome, isFound = c.previous[key]
	}
	return outcome, isFound, c.getCachedFromLocked(part, end)
}

// addResults adds the committed results of one batch, which have consecutive positions up to end.
func (c *resultCache) addResults(
	part *cachedResults, end uint64, outcomes map[storemachine.WriteID]storemachine.Outcome,
) {
	if len(outcomes) == 0 {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.current) >= c.epochSize {
		clear(c.previous)
		c.epoch, c.current, c.previous = c.epoch+1, c.previous, c.current
	}
	if c.current == nil {
		c.current = map[resultKey]storemachine.Outcome{}
	}
	from := end - uint64(len(outcomes))
	if part.storeNumber == 0 || part.through != from {
		// A transfer has changed the table since, so the store starts a new part.
		c.lastStoreNumber++
		*part = cachedResults{storeNumber: c.lastStoreNumber, epoch: c.epoch, previousFrom: from, currentFrom: from}
	} else if part.epoch != c.epoch {
		part.previousFrom = c.getCachedFromLocked(part, from)
		part.epoch, part.currentFrom = c.epoch, from
	}
	part.through = end
	for id, outcome := range outcomes {
		c.current[resultKey{part.storeNumber, id}] = outcome
	}
}

package partition

import (
	"fmt"
	"sync/atomic"
)

// storeSlots counts the stores that are open or opening. Pebble panics if it runs out of descriptors, so a
// store past the limit is refused before it opens any.
type storeSlots struct {
	limit     int64
	usedCount atomic.Int64
}

func (s *storeSlots) acquireSlot() error {
	if s.usedCount.Add(1) > s.limit {
		s.releaseSlot()
		return fmt.Errorf("the node has %d open stores, the most that its memory limit and open file limit permit",
			s.limit)
	}
	return nil
}

func (s *storeSlots) releaseSlot() { s.usedCount.Add(-1) }

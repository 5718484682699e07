package control

import (
	"maps"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
)

// A partition is created only once every client's cached write position of its predecessor has expired. A write with
// such a position could not be repeated after a lost attempt. No answer depends on this delay.

// recordDrop notes that name has left the directory. It requires mutex.
func (s *session) recordDrop(name string) {
	maps.DeleteFunc(s.droppedAt, func(_ string, droppedAt time.Time) bool {
		return time.Since(droppedAt) > bulkmoverpb.MaxWritePositionAge
	})
	s.droppedAt[name] = time.Now()
}

// waitForNameReuse returns once a partition called name may be created, or the session has ended.
func (s *session) waitForNameReuse(name string) {
	s.mutex.RLock()
	droppedAt, isKnown := s.droppedAt[name]
	if !isKnown && s.hasPredecessor {
		droppedAt = s.loadTime // An earlier leader can have dropped it.
	}
	s.mutex.RUnlock()
	_ = notify.Sleep(s.ctx, time.Until(droppedAt.Add(bulkmoverpb.MaxWritePositionAge)))
}

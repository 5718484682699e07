package control

import (
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// Control nodes with empty disks know no data node, so nothing can keep them from forming a group. The data groups then
// announce themselves. Records without any operation count as lost while a group with operations of another control
// group runs. See journal/group-rebuild.md.

// foreignAnnouncement is the latest announcement of a data group that has applied operations of another control group.
type foreignAnnouncement struct {
	groupID    uint64
	receivedAt time.Time
}

// recordForeignAnnouncement notes status if it is that of such a group.
func (s *session) recordForeignAnnouncement(status *bulkmoverpb.GroupStatus) {
	if status.Inventory.GetHighestOperationId() == 0 || s.isOwnRegistry(status.Inventory.GetRegistry()) {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	wasKnown := s.checkNoEarlierControlGroup() != nil
	s.foreignAnnouncement = foreignAnnouncement{status.Id, time.Now()}
	if err := s.checkNoEarlierControlGroup(); err != nil && !wasKnown {
		s.Logger.Error(getMessage(err))
	}
}

// checkNoEarlierControlGroup returns a retryable refusal while the records count as lost. It requires mutex.
func (s *session) checkNoEarlierControlGroup() error {
	if s.lastID > 0 || time.Since(s.foreignAnnouncement.receivedAt) > minOutageDuration {
		return nil
	}
	return bulkmoverpb.NewUnavailable("the control group has formed from empty data directories, and group %d belongs to an "+
		"earlier one. Restart the control nodes with their volumes mounted; if those are lost, see docs/lost-quorum.md",
		s.foreignAnnouncement.groupID)
}

package control

import (
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// Control nodes with empty disks know no data node, so nothing can keep them from forming a group. The data groups then
// announce themselves. Records without any operation count as lost while a group with operations of another control
// group runs. See journal/group-rebuild.md.

// emptyRecordsPeriod is how long after their load empty records expect such an announcement. A data group's leader sends
// its first once it has had no poll for 3 s, and then two per second.
const emptyRecordsPeriod = 4500 * time.Millisecond

// foreignAnnouncement is the latest announcement of a data group that has applied operations of another control group.
type foreignAnnouncement struct {
	groupID    uint64
	receivedAt time.Time
}

// recordForeignAnnouncement notes status if it shows that the records are lost.
func (s *session) recordForeignAnnouncement(status *bulkmoverpb.GroupStatus) {
	if status.Inventory.GetHighestOperationId() == 0 || s.isOwnRegistry(status.Inventory.GetRegistry()) {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	wasKnown := s.checkNoEarlierControlGroup() != nil
	// A creation can precede the first announcement.
	if wasKnown || s.lastID == 0 || !s.hasPredecessor && time.Since(s.loadTime) < emptyRecordsPeriod {
		if s.foreignAnnouncement = (foreignAnnouncement{status.Id, time.Now()}); !wasKnown {
			s.Logger.Error(getMessage(s.checkNoEarlierControlGroup()))
		}
	}
}

// checkDenialSafe returns a retryable refusal while the records are lost, or are empty and can be. It requires mutex.
func (s *session) checkDenialSafe() error {
	if err := s.checkNoEarlierControlGroup(); err != nil || s.lastID > 0 || time.Since(s.loadTime) > emptyRecordsPeriod {
		return err
	}
	return bulkmoverpb.NewUnavailable("the directory is empty, and the control leader waits for data groups that it may lack")
}

// checkNoEarlierControlGroup returns a retryable refusal while the records count as lost. It requires mutex.
func (s *session) checkNoEarlierControlGroup() error {
	if time.Since(s.foreignAnnouncement.receivedAt) > minOutageDuration {
		return nil
	}
	return bulkmoverpb.NewUnavailable("the control group has formed from empty data directories, and group %d belongs to an "+
		"earlier one. Restart the control nodes with their volumes mounted; if those are lost, see docs/lost-quorum.md",
		s.foreignAnnouncement.groupID)
}

package control

import (
	"cmp"
	"context"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// Control nodes with empty disks know no data node, and can have a permit that is left from the first start. The data groups then
// announce themselves, and those without a leader report their waits. Records without any operation count as lost while
// a group with operations of another control group runs. See journal/group-rebuild.md.

// emptyRecordsPeriod is how long after their load empty records expect such an announcement. A data group's leader sends
// its first once it has had no poll for 3 s, and then two per second.
const emptyRecordsPeriod = 4500 * time.Millisecond

// foreignAnnouncement is the latest announcement of a data group that has applied operations of another control group.
type foreignAnnouncement struct {
	groupID    uint64
	receivedAt time.Time
}

// recordForeignAnnouncement takes the registry of a group that shows operations, which may be nil. Unless that is this control
// group's, it notes that the records are lost.
func (s *session) recordForeignAnnouncement(groupID uint64, registry *bulkmoverpb.GroupRegistry) {
	if s.isOwnRegistry(registry) || s.rebuild != nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	wasKnown := s.checkNoOtherControlGroup() != nil
	// A creation can precede the first announcement.
	if wasKnown || s.lastID == 0 || !s.hasPredecessor && time.Since(s.loadTime) < emptyRecordsPeriod {
		if s.foreignAnnouncement = (foreignAnnouncement{groupID, time.Now()}); !wasKnown {
			s.Logger.Error(getMessage(s.checkNoOtherControlGroup()))
		}
	}
}

// checkOwnsCaller returns a retryable refusal if another control group can have the record of the caller's group. An answer
// without that record would admit old disks.
func (s *session) checkOwnsCaller(request *clusterpb.GetGroupProgressRequest) error {
	if request.Registry != nil { // A control group sends its registry only once it has had an operation.
		s.recordForeignAnnouncement(request.Group, request.Registry)
	}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	// A node reads its log end and its registry only for a reported wait, or after a failed call.
	isUnidentified := request.IsLogUnproven && request.Incarnation != 0 && request.FenceReason == "" && request.LogEnd == nil
	if isUnidentified && s.groups[request.Group] == nil && s.lastID == 0 && s.rebuild == nil {
		return bulkmoverpb.NewUnavailable("the directory is empty, and group %d can belong to an earlier control group", request.Group)
	}
	return cmp.Or(s.checkNoOtherControlGroup(), s.permit.refusal)
}

// checkDirectoryComplete returns a retryable refusal while the records can lack a partition, a move, a group or a node. It must
// precede every denial of one, and every list of them. It requires mutex.
func (s *session) checkDirectoryComplete() error {
	switch err := s.checkHasDirectory(); {
	case err != nil:
		return err
	case s.oldRecordsProof != "":
		return bulkmoverpb.NewUnavailable("%s", s.oldRecordsProof)
	}
	return cmp.Or(s.checkGroupsComplete(), s.checkRecordsConfirmed())
}

// checkGroupsComplete returns a retryable refusal while the records can lack a data group that has partitions. It requires mutex.
func (s *session) checkGroupsComplete() error {
	switch err := cmp.Or(s.checkNoOtherControlGroup(), s.permit.refusal); {
	case err != nil:
		return err
	case s.areRecordsEmpty() || time.Now().Before(s.announcementDeadline):
		return newIncompleteDirectoryRefusal()
	case s.lastID == 0 && !s.foreignAnnouncement.receivedAt.IsZero():
		return bulkmoverpb.NewUnavailable("the directory is empty, and a data group that is not running can have partitions")
	}
	return nil
}

func newIncompleteDirectoryRefusal() error {
	return bulkmoverpb.NewUnavailable("the directory is empty or unconfirmed, and the control leader waits for data groups that it may lack")
}

// waitForCompleteDirectory is checkDirectoryComplete, once each group has answered or failed a poll of this session.
func (s *session) waitForCompleteDirectory(ctx context.Context) error {
	if _, err := s.waitForDirectoryValidation(ctx); err != nil {
		return err
	}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.checkDirectoryComplete()
}

// newUnknownPartitionError is retryable while the records can be lost. It requires mutex.
func (s *session) newUnknownPartitionError(name string) error {
	return cmp.Or(s.checkDirectoryComplete(), newNotFound("partition %q does not exist", name))
}

// checkHasDirectory returns a retryable refusal while the records count as lost, lack a permit, or are being rebuilt. It requires mutex.
func (s *session) checkHasDirectory() error {
	if s.isRebuilding() {
		return bulkmoverpb.NewUnavailable(rebuildInProgressProof)
	}
	return cmp.Or(s.checkNoOtherControlGroup(), s.permit.refusal)
}

func (s *session) newReplacedRefusal() error {
	if s.isRebuilding() {
		return bulkmoverpb.NewUnavailable("a data group has adopted a rebuild of the control group with a higher ID than the one in " +
			"progress. If no other control group runs, repeat 'bulkmover group rebuild 0 --yes'; otherwise stop these control nodes")
	}
	return bulkmoverpb.NewUnavailable("these control disks are from before a rebuild of the control group, and the data groups no longer " +
		"obey them. Stop their nodes. If the rebuilt control group is lost too, see docs/lost-quorum.md")
}

// checkNoOtherControlGroup returns a retryable refusal while the records count as lost, or a rebuild has replaced
// them. It requires mutex.
func (s *session) checkNoOtherControlGroup() error {
	if s.replacingRebuildID.Load() != 0 {
		return s.newReplacedRefusal()
	}
	if time.Since(s.foreignAnnouncement.receivedAt) > minOutageDuration {
		return nil
	}
	return bulkmoverpb.NewUnavailable("the control group has formed from empty data directories, and group %d belongs to an "+
		"earlier one. Restart the control nodes with their volumes mounted; if those are lost, run 'bulkmover group rebuild 0 --yes'",
		s.foreignAnnouncement.groupID)
}

package control

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/server/ownership"
)

// This file compares the records with the inventory that each poll brings.
//
// The records can be old, if the control group was restored from disk copies. A group receives an operation only once
// its GroupRecord.last_id covers that, so a higher ID in its inventory proves that they are. last_id rises only after
// the group has answered this session, which would otherwise erase the proof.

// A catalog that remembers more than maxAbsentNames names is reduced to half of that. A name takes up to 1 KiB.
const maxAbsentNames = 10_000

// compareInventory stores that status, which may be nil, shows the records to be old. Otherwise, if isFinal, it stores that target has
// confirmed them after the unproven start with startID. isFinal means that target refuses the commands of earlier starts.
func (s *session) compareInventory(target *group, status *bulkmoverpb.GroupStatus, startID uint64, isFinal bool) error {
	record, inventory := s.getGroupRecord(target), status.GetInventory()
	foreignID := inspectRecords(s, func(records *ownership.Records) uint64 {
		return cmp.Or(s.origins.FindForeignOperation(inventory.GetLatestOrigin()), records.FindRevivedClaim(status),
			records.FindOperationOfReplacedControl(status))
	})
	if record.UnknownOperationId != 0 || ownership.HasReported(record, startID) && !record.IsDeclaredLost &&
		inventory.GetHighestOperationId() <= record.GetLastId() && foreignID == 0 {
		return nil
	}
	otherControlNodes := s.findOtherControlGroup(inventory.GetRegistry())
	s.mutex.Lock()
	target.otherControlNodes = otherControlNodes
	s.mutex.Unlock()
	return s.runTransaction(func(changes *changeSet) error {
		unknownID := cmp.Or(target.record.UnknownOperationId, s.getRecordsView().FindUnknownOperation(target.record, inventory), foreignID)
		if s.removedGroupIDs[target.id] || unknownID == 0 && (len(otherControlNodes) > 0 || !isFinal) {
			return nil
		}
		edited := changes.EditGroup(target.record)
		if edited.UnknownOperationId = unknownID; unknownID == 0 {
			if edited.IsDeclaredLost && s.rebuild != nil && s.oldRecordsProof == "" {
				edited.LastId = new(s.lastID) // See authorizeOperation.
			}
			edited.ReportedStartId, edited.IsDeclaredLost = max(edited.ReportedStartId, startID), false
			s.resumeStartedMoves(changes, inventory)
		} else if !s.isRebuilding() {
			s.Logger.Error(describeOldRecords(edited))
		}
		return nil
	})
}

// resumeStartedMoves tracks each queued move that has already reached the group with inventory. It requires mutex.
func (s *session) resumeStartedMoves(changes *changeSet, inventory *bulkmoverpb.GroupInventory) {
	for _, id := range ownership.ListStartedMoves(inventory) {
		if record := s.moves[id]; ownership.IsQueued(record) {
			markRunning(changes.EditMove(record))
		}
	}
}

func describeOldRecords(record *clusterpb.GroupRecord) string {
	return fmt.Sprintf("the control group's disks are old: group %d has applied operation %d, which they lack; "+
		"start a current disk, or run 'bulkmover group rebuild 0 --yes'; see docs/lost-quorum.md", record.Id, record.UnknownOperationId)
}

// findOldRecords describes the proof that the records are old; "" if there is none.
func (s *session) findOldRecords() string {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.oldRecordsProof
}

// waitForDirectoryValidation is findOldRecords, once each group has answered or failed a poll of this session. It fails while
// a group has yet to report after an unproven start.
func (s *session) waitForDirectoryValidation(ctx context.Context) (string, error) {
	ctx, cancel := s.newCallContext(ctx, callTimeout)
	defer cancel()
	if remaining := time.Until(s.announcementDeadline); remaining > 0 && notify.Sleep(ctx, remaining) != nil {
		return "", bulkmoverpb.NewUnavailable("the control leader waits for data groups that its disks may lack")
	}
	s.mutex.RLock()
	groups := slices.Collect(maps.Values(s.groups))
	s.mutex.RUnlock()
	for _, target := range groups {
		if target.id != controlGroupID && target.waitForPoll(ctx, s.loadTime).startTime.IsZero() {
			return "", bulkmoverpb.NewUnavailable("the control leader has yet to poll group %d", target.id)
		}
	}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.oldRecordsProof != "" {
		return s.oldRecordsProof, nil
	}
	return "", s.checkRecordsConfirmed()
}

// checkRecordsConfirmed returns a refusal unless areRecordsConfirmed holds, and the records are not lost. It requires mutex.
func (s *session) checkRecordsConfirmed() error {
	if s.oldRecordsProof != "" {
		return bulkmoverpb.NewInvalid("%s", s.oldRecordsProof)
	}
	if groupIDs := s.listUnreportedGroups(); len(groupIDs) > 0 {
		return bulkmoverpb.NewUnavailable("the directory is unconfirmed until %s", s.describeAwaitedReports(groupIDs))
	}
	return s.checkNoOtherControlGroup()
}

// checkRecordsCurrent refuses a request that must not rely on old records.
func (s *session) checkRecordsCurrent(ctx context.Context) error {
	proof, err := s.waitForDirectoryValidation(ctx)
	if proof != "" {
		return bulkmoverpb.NewInvalid("%s", proof)
	}
	return err
}

// allocateID returns the ID of a new operation on the groups with groupIDs. It requires mutex.
func (s *session) allocateID(changes *changeSet, groupIDs ...uint64) uint64 {
	id := changes.AllocateID()
	changes.Origins = s.getControlStart().ExtendOrigins(id)
	for _, groupID := range groupIDs {
		s.raiseLastID(changes, s.groups[groupID], id)
	}
	return id
}

// raiseLastID returns false, and changes nothing, if target has not answered this session. It requires mutex.
func (s *session) raiseLastID(changes *changeSet, target *group, id uint64) bool {
	if target.getLatestPoll().status == nil || s.removedGroupIDs[target.id] {
		return false
	}
	changes.EditGroup(target.record).LastId = new(max(id, target.record.GetLastId()))
	return true
}

// authorizeOperation returns nil once the operation with id may be sent to target.
func (s *session) authorizeOperation(target *group, id uint64) error {
	if proof := s.findOldRecords(); proof != "" {
		return bulkmoverpb.NewUnavailable("%s", proof)
	}
	record := s.getGroupRecord(target)
	if s.rebuild != nil && record.IsDeclaredLost && record.ReportedStartId == 0 {
		// An adopted move can end without a group that the rebuild has missed. That receives no command before its report.
		return nil
	}
	if id > record.GetLastId() {
		if err := s.runTransaction(func(changes *changeSet) error {
			if s.oldRecordsProof != "" || !s.raiseLastID(changes, target, id) {
				return bulkmoverpb.NewUnavailable("group %d has not confirmed the control group's records", target.id)
			}
			return nil
		}); err != nil {
			return err
		}
	}
	target.registryUpdate.Do(s.updateRegistries)
	return nil
}

// collectGarbage makes target delete what no operation needs any more. The next poll repeats a command that fails.
func (s *session) collectGarbage(ctx context.Context, target *group, inventory *bulkmoverpb.GroupInventory) {
	if s.findOldRecords() != "" {
		return
	}
	for _, garbage := range inspectRecords(s, func(records *ownership.Records) []ownership.Garbage {
		return records.ListGarbage(target.id, inventory)
	}) {
		if !slices.ContainsFunc(garbage.Successors, func(entry *clusterpb.DirectoryEntry) bool { return !s.isServed(ctx, entry) }) {
			_ = s.proposeInStart(ctx, target, garbage.Command)
		}
	}
	if inventory.GetAbsentNameCount() <= maxAbsentNames || s.getGroupRecord(target).GetLastId() == target.endedThroughID {
		return
	}
	forget := s.newForgetNames(target)
	if s.proposeInStart(ctx, target, &clusterpb.Command{Kind: &clusterpb.Command_ForgetNames{ForgetNames: forget}}) == nil {
		target.endedThroughID = forget.EndedThroughId
	}
}

// isServed reports whether the group of entry answers a linearizable read of it. It does not wait for a silent group.
func (s *session) isServed(ctx context.Context, entry *clusterpb.DirectoryEntry) bool {
	owner, err := s.getGroup(entry.Group)
	if err != nil || !owner.getLatestPoll().isAnswered {
		return false
	}
	_, err = owner.describePartition(ctx, entry.Name)
	return err == nil
}

func (s *session) newForgetNames(target *group) *clusterpb.ForgetNames {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	forget := &clusterpb.ForgetNames{EndedThroughId: target.record.GetLastId(), KeptCount: maxAbsentNames / 2}
	for name := range s.entryIndex.ListEntries(target.id) {
		forget.OpenNames = append(forget.OpenNames, name)
	}
	for _, record := range s.listMovesOfGroup(target.id) {
		forget.OpenNames = append(forget.OpenNames, record.Move.Partition)
	}
	return forget
}

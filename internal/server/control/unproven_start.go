package control

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/server/control/nodelist"
	"github.com/porchester-graph/bulkmover/internal/server/ownership"
)

// After an unproven start, every disk of the control group can be an old copy, and any one data group can hold the only
// proof of that. So the records start no operation, deny no partition and complete no restore until each data group has
// reported its operations, or an operator has declared it lost. See journal/bugs/ownership.md#old-control-records.

// listDataGroups returns, in order, the IDs of the data groups that are not declared lost and for which isSelected
// holds. It requires mutex.
func (s *session) listDataGroups(isSelected func(*group) bool) (ids []uint64) {
	for id, target := range s.groups {
		if id != controlGroupID && !target.record.IsDeclaredLost && isSelected(target) {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

// listUnreportedGroups returns the groups that the records wait for. It requires mutex.
func (s *session) listUnreportedGroups() []uint64 {
	startID := s.getUnprovenStartID()
	return s.listDataGroups(func(target *group) bool { return !ownership.HasReported(target.record, startID) })
}

// areRecordsConfirmed is false while the records are old, or can be. It requires mutex.
func (s *session) areRecordsConfirmed() bool { return s.getRecordsView().AreConfirmed() }

// wereConfirmed reports whether any of the loaded groups has reported to an earlier session after startID.
func wereConfirmed(groups map[uint64]*clusterpb.GroupRecord, startID uint64) bool {
	for _, record := range groups {
		if ownership.HasReported(record, startID) {
			return true
		}
	}
	return startID == 0
}

// listAwaitedGroups returns the other groups that the accepted restore of groupID waits for. It requires mutex.
func (s *session) listAwaitedGroups(groupID uint64) []uint64 {
	ids := s.listUnreportedGroups()
	if s.oldRecordsProof != "" {
		ids = s.listDataGroups(func(target *group) bool { return target.hasMissedOwnerCheck.Load() })
	}
	return removeSorted(ids, groupID)
}

// describeAwaitedReports returns a condition, and what the operator can do about it. It requires mutex.
func (s *session) describeAwaitedReports(groupIDs []uint64) string {
	for _, id := range groupIDs {
		if nodes := s.groups[id].otherControlNodes; len(nodes) > 0 {
			return fmt.Sprintf("only one control group runs. Nodes %s belong to a later one; stop the nodes that they have replaced",
				nodelist.FormatNodes(nodes))
		}
	}
	return fmt.Sprintf("every data group has reported, because the control group's disks may be old. Missing: group %[1]s. "+
		"Start or accept each one; if it is lost, run 'bulkmover group accept-restore 0 --yes --lost-groups %[1]s'",
		formatIDs(groupIDs))
}

// formatIDs returns ids as the value of a flag.
func formatIDs(ids []uint64) string {
	formatted := make([]string, len(ids))
	for index, id := range ids {
		formatted[index] = strconv.FormatUint(id, 10)
	}
	return strings.Join(formatted, ",")
}

// compareWaitingLogs takes the place of the poll of a group that has no leader because its nodes cannot prove their
// logs. A majority's logs hold every operation that such a leader could report as acknowledged.
func (s *session) compareWaitingLogs(target *group) error {
	record, start := s.getGroupRecord(target), s.readControlStart()
	if ownership.HasReported(record, start.UnprovenStartID) {
		return nil
	}
	voters, reports, knownLogCount := nodelist.ListVoters(record), s.recorder.ListAdmissionWaitReports(target.id), 0
	for _, voter := range voters {
		if report, isFenced := reports[voter.Id]; isFenced && report.HighestOperationId != nil &&
			report.GetHighestOperationId() <= record.GetLastId() && start.Origins.FindForeignOperation(report.LatestOrigin) == 0 {
			knownLogCount++
		}
	}
	if knownLogCount <= len(voters)/2 {
		return nil
	}
	s.mutex.RLock()
	// last_id covers a queued move, so only an inventory shows whether it has run.
	hasQueuedMove := slices.ContainsFunc(s.listMovesOfGroup(target.id), ownership.IsQueued)
	s.mutex.RUnlock()
	if hasQueuedMove {
		return nil
	}
	return s.compareInventory(target, nil, start.UnprovenStartID, true)
}

// declareGroupsLost ends the wait for the reports of request.LostGroups, and that of the groups that share a move with them.
func (a *orderedAction) declareGroupsLost(
	ctx context.Context, request *bulkmoverpb.AcceptRestoreRequest,
) (*bulkmoverpb.GroupStatus, error) {
	if request.Group != controlGroupID {
		return nil, bulkmoverpb.NewInvalid("lost_groups applies only to group 0, not to group %d", request.Group)
	}
	startTime := time.Now()
	for _, id := range request.LostGroups {
		target, err := a.getGroup(id)
		if err != nil {
			return nil, err
		}
		if !a.getOutages().includes(id) && a.refreshGroup(ctx, target, startTime).isAnswered {
			return nil, bulkmoverpb.NewInvalid("group %d has a leader, so it is not lost", id)
		}
	}
	if err := checkNotInterrupted(ctx); err != nil {
		return nil, err
	}
	err := a.commitChanges(func(changes *changeSet) error {
		for _, id := range request.LostGroups {
			if err := a.checkDataGroup(id); err != nil {
				return err
			}
			changes.EditGroup(a.groups[id].record).IsDeclaredLost = true
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	control, err := a.getGroup(controlGroupID)
	if err != nil {
		return nil, err
	}
	return a.getFreshStatus(ctx, control), nil
}

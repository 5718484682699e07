package control

import (
	"context"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/server/control/controlrecord"
	"github.com/porchester-graph/bulkmover/internal/server/control/logprogress"
	"github.com/porchester-graph/bulkmover/internal/server/control/nodelist"
	"github.com/porchester-graph/bulkmover/internal/server/ownership"
)

// restoreTimeout bounds AcceptRestore's wait for the group to restart, elect a leader and fence its stale epochs.
const restoreTimeout = 20 * time.Second

// AcceptRestore discards what the cluster knows of a group's logs, so that its nodes start from their old disks.
// It returns once the group serves. A repeated call waits for the restore that is in progress, and succeeds
// without a change once that is complete.
func (s *Service) AcceptRestore(
	ctx context.Context, request *bulkmoverpb.AcceptRestoreRequest,
) (*bulkmoverpb.GroupStatus, error) {
	return runOrderedAction(ctx, s, "AcceptRestore", controlrecord.FormatProgressKey(request.Group), request,
		(*orderedAction).acceptRestore)
}

func (a *orderedAction) acceptRestore(
	ctx context.Context, request *bulkmoverpb.AcceptRestoreRequest,
) (*bulkmoverpb.GroupStatus, error) {
	if len(request.LostGroups) > 0 {
		return a.declareGroupsLost(ctx, request)
	}
	if request.Group == controlGroupID {
		return nil, bulkmoverpb.NewInvalid("group 0 is the control group; only a data group's restore can be accepted")
	}
	target, err := a.getGroup(request.Group)
	if err != nil {
		return nil, err
	}
	previousCount := a.recorder.GetProgress(target.id).RestoreCount
	isNew := a.needsNewForcedRecovery(target.id) || a.hasOtherRestoredNodes(ctx, target)
	if isNew {
		switch poll := a.refreshGroup(ctx, target, time.Now()); {
		case poll.isAnswered && poll.status.RestoreCount == 0:
			return nil, bulkmoverpb.NewInvalid("group %d has a leader, so it needs no restore", target.id)
		case poll.isAnswered:
			isNew = false
		}
	}
	var restoredNodeIDs []uint64
	if isNew {
		restoredNodeIDs = a.selectRestoredNodes(ctx, target)
	}
	if err := checkNotInterrupted(ctx); err != nil {
		return nil, err
	}
	var isRepeated bool
	err = a.commitChanges(func(*changeSet) error {
		isRepeated = a.isRepeated()
		return nil
	})
	if err == nil && isNew {
		if err = a.beginForcedRecovery(target.id, previousCount, restoredNodeIDs); isRepeated && isRejected(err) {
			err = newUnrepeatable("an earlier attempt of the request may have applied, and this one was refused: %s", getMessage(err))
		}
	}
	if err != nil {
		return nil, err
	}
	if err := a.waitForForcedRecovery(ctx, target); err != nil {
		return nil, err
	}
	status := a.getFreshStatus(ctx, target)
	if names := status.Inventory.GetQuarantinedPartitions(); len(names) > 0 {
		a.Logger.Warn("a restored group keeps copies that it does not serve", "restored_group", target.id, "partitions", names)
	}
	return status, nil
}

// checkNotInterrupted must precede a decision that rests on missing answers, because the end of ctx causes those too.
func checkNotInterrupted(ctx context.Context) error {
	if ctx.Err() != nil {
		return bulkmoverpb.NewUnavailable("the request ended before the nodes could answer: %v", ctx.Err())
	}
	return nil
}

// needsNewForcedRecovery is false while a restore of the group is in progress, unless a node is fenced in spite of it.
func (s *session) needsNewForcedRecovery(groupID uint64) bool {
	progress := s.recorder.GetProgress(groupID)
	for _, report := range s.listWaitingMembers(groupID) {
		if report.RestoreCount == progress.RestoreCount {
			return true
		}
	}
	return !logprogress.IsForcedRecoveryInProgress(progress)
}

// isAwaitingAdmission reports whether a majority of the voters of target has recently said that it waits. After a site's
// power loss that holds for every group, and the search for all of their leaders would overload the control leader.
func (s *session) isAwaitingAdmission(target *group) bool {
	reports := s.recorder.ListAdmissionWaitReports(target.id)
	if len(reports) == 0 {
		return false
	}
	voters := nodelist.ListVoters(s.getGroupRecord(target))
	waitingCount := 0
	for _, voter := range voters {
		if reports[voter.Id].GetFenceReason() != "" {
			waitingCount++
		}
	}
	return waitingCount > len(voters)/2
}

// listWaitingMembers omits the reports of nodes that have been removed from the group.
func (s *session) listWaitingMembers(groupID uint64) map[uint64]logprogress.AdmissionWaitReport {
	reports := s.recorder.ListAdmissionWaitReports(groupID)
	maps.DeleteFunc(reports, func(nodeID uint64, _ logprogress.AdmissionWaitReport) bool {
		target, err := s.findGroupOfNode(nodeID)
		return err != nil || target.id != groupID
	})
	return reports
}

// waitForForcedRecovery returns once target serves every partition that does not wait for an unavailable group.
func (s *session) waitForForcedRecovery(ctx context.Context, target *group) error {
	ctx, cancel := s.newCallContext(ctx, restoreTimeout)
	defer cancel()
	for logprogress.IsForcedRecoveryInProgress(s.recorder.GetProgress(target.id)) {
		notify.Wake(target.wakeup)
		if notify.Sleep(ctx, retryInterval) != nil {
			return s.newForcedRecoveryPendingError(target.id)
		}
	}
	for {
		poll := target.waitForPoll(ctx, time.Now())
		if poll.isAnswered && !s.getOutages().includes(target.id) &&
			len(poll.status.Inventory.GetSuspendedPartitions()) <= s.countBlockedSuspensions(target.id) {
			return nil
		}
		if notify.Sleep(ctx, retryInterval) != nil {
			return s.newForcedRecoveryPendingError(target.id)
		}
	}
}

// newForcedRecoveryPendingError says what the accepted restore of groupID waits for.
func (s *session) newForcedRecoveryPendingError(groupID uint64) error {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	const format = "the restore of group %d is accepted; it completes once %s"
	condition := "a majority of the group is up"
	if awaitedIDs := s.listAwaitedGroups(groupID); len(awaitedIDs) > 0 {
		condition = s.describeAwaitedReports(awaitedIDs)
	}
	if s.ctx.Err() != nil {
		return newOutcomeUnknown(format, groupID, condition) // The client asks the next leader.
	}
	return newDeferredByOutage(format, groupID, condition)
}

// beginForcedRecovery durably replaces a group's record by an empty one with the next restore count. It does nothing if
// a concurrent call has changed that count from previousCount.
func (s *session) beginForcedRecovery(groupID, previousCount uint64, restoredNodeIDs []uint64) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.ctx.Err() != nil {
		return s.newEndedRefusal()
	}
	progress := proto.CloneOf(s.recorder.GetProgress(groupID))
	if progress.RestoreCount != previousCount {
		return nil
	}
	incarnations, restoreCount := map[uint64]bool{}, progress.RestoreCount
	for _, report := range s.listWaitingMembers(groupID) {
		incarnations[report.Incarnation], restoreCount = true, max(restoreCount, report.RestoreCount)
	}
	delete(incarnations, 0)
	switch {
	case len(incarnations) == 0:
		return bulkmoverpb.NewInvalid("no running node of group %d reports an old disk", groupID)
	case len(incarnations) > 1:
		return bulkmoverpb.NewInvalid("the disks of group %d are from before and after a rebuild; use only one set",
			groupID)
	}
	incarnation := slices.Collect(maps.Keys(incarnations))[0]
	// Restored records have forgotten later counts, which an absent node can still have. The clock supplies an unused one.
	restoreCount = max(restoreCount+1, uint64(max(0, time.Now().Unix())))
	logprogress.ResetProgress(progress, incarnation, restoreCount)
	progress.RestoredNodeIds = restoredNodeIDs
	if err := s.saveProgress(progress); err != nil {
		s.cancel()
		return newOutcomeUnknown("the control group did not confirm the request, which may still take effect: %s",
			getMessage(err))
	}
	s.recorder.ReplaceProgress(progress)
	return nil
}

// applyDirectoryOwnership completes an accepted restore, or ends the suspension of partitions, if status shows that either is
// due. The group refuses their reads, writes and move commands until then.
func (s *session) applyDirectoryOwnership(target *group, status *bulkmoverpb.GroupStatus) (isApplied bool, err error) {
	if !inspectRecords(s, func(*ownership.Records) bool { return s.awaitsDirectory(status) }) {
		return false, nil
	}
	findings, err := s.reconcileGroups(target.id)
	if err == nil && !findings.HasAppliedDirectory && status.RestoreCount < s.recorder.GetProgress(target.id).RestoreCount {
		err = s.newForcedRecoveryPendingError(target.id)
	}
	return findings.HasAppliedDirectory, err
}

// countBlockedSuspensions counts the suspended moves out of groupID whose destinations do not answer.
func (s *session) countBlockedSuspensions(groupID uint64) (count int) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for id, tracker := range s.trackers {
		if record := s.moves[id]; ownership.IsRunning(record) && record.IsSuspended && tracker.source.id == groupID &&
			!tracker.destination.getLatestPoll().isAnswered {
			count++
		}
	}
	return count
}

// recordAcceptedRestore continues the restore in progress that status shows, if a lost or abandoned control group has
// accepted it. Nothing else could complete it.
func (s *session) recordAcceptedRestore(status *bulkmoverpb.GroupStatus) {
	s.recorder.EditProgress(status.Id, func(progress *clusterpb.GroupProgress) {
		if status.AcceptedRestoreCount > progress.RestoreCount {
			logprogress.ResetProgress(progress, status.Incarnation, status.AcceptedRestoreCount)
			progress.RestoredNodeIds = listNodeIDs(nodelist.ListMembers(status))
		}
	})
}

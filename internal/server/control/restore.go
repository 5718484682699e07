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
)

// restoreTimeout bounds AcceptRestore's wait for the group to restart, elect a leader and fence its stale epochs.
const restoreTimeout = 20 * time.Second

// AcceptRestore discards what the cluster knows of a group's logs, so that its nodes start from their old disks.
// It returns once the group serves. A repeated call waits for the restore that is in progress.
func (s *Service) AcceptRestore(
	ctx context.Context, request *bulkmoverpb.AcceptRestoreRequest,
) (*bulkmoverpb.GroupStatus, error) {
	return runOrderedAction(ctx, s, "AcceptRestore", formatProgressKey(request.Group), request,
		(*orderedAction).acceptRestore)
}

func (a *orderedAction) acceptRestore(
	ctx context.Context, request *bulkmoverpb.AcceptRestoreRequest,
) (*bulkmoverpb.GroupStatus, error) {
	if request.Group == controlGroupID {
		return nil, bulkmoverpb.NewInvalid("group 0 is the control group; only a data group's restore can be accepted")
	}
	target, err := a.getGroup(request.Group)
	if err != nil {
		return nil, err
	}
	isNew := !isRestoreInProgress(a.recorder.getProgress(target.id))
	if isNew {
		if err := a.checkRestorable(ctx, target); err != nil {
			return nil, err
		}
	}
	if err := a.commitSequenceNumber(); err != nil {
		return nil, err
	}
	if isNew {
		if err := a.beginRestore(target.id); err != nil {
			return nil, err
		}
	}
	ctx, cancel := a.newCallContext(ctx, restoreTimeout)
	defer cancel()
	for isRestoreInProgress(a.recorder.getProgress(target.id)) {
		notify.Wake(target.wakeup)
		if notify.Sleep(ctx, retryInterval) != nil {
			return nil, newOutcomeUnknown(
				"the restore of group %d is accepted; it completes once a majority of the group is up", target.id)
		}
	}
	return a.getFreshStatus(ctx, target), nil
}

// isRestoreInProgress reports whether a restore is accepted, and the group has not reported its completion.
func isRestoreInProgress(progress *clusterpb.GroupProgress) bool {
	return progress.RestoreCount > 0 && progress.MembersIndex == 0
}

// checkRestorable refuses a group that needs no restore, or whose restore would give a partition two owners.
func (s *session) checkRestorable(ctx context.Context, target *group) error {
	if s.refreshGroup(ctx, target, time.Now()).isAnswered {
		return bulkmoverpb.NewInvalid("group %d has a leader, so it needs no restore", target.id)
	}
	s.mutex.RLock()
	destinations := map[*bulkmoverpb.Move]*group{}
	for _, id := range s.openMoveIDs {
		if record := s.moves[id]; isRunning(record) && record.Move.SourceGroup == target.id {
			destinations[record.Move] = s.groups[record.Move.DestinationGroup]
		}
	}
	s.mutex.RUnlock()
	ctx, cancel := s.newCallContext(ctx, callTimeout)
	defer cancel()
	// The directory still names the source of a move whose destination has just activated the partition.
	for move, destination := range destinations {
		_, err := destination.describePartition(ctx, move.Partition)
		if err == nil {
			return bulkmoverpb.NewInvalid("group %d serves partition %q through move %d, which group %d may not know",
				destination.id, move.Partition, move.Id, target.id)
		}
		reason := getReason(err)
		if reason != bulkmoverpb.Refusal_REASON_MOVED && reason != bulkmoverpb.Refusal_REASON_CUTOVER {
			return convertReadError(destination.id, err)
		}
	}
	return nil
}

// beginRestore durably replaces a group's record by an empty one with the next restore count.
func (s *session) beginRestore(groupID uint64) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.ctx.Err() != nil {
		return s.newEndedRefusal()
	}
	progress := proto.CloneOf(s.recorder.getProgress(groupID))
	incarnations, restoreCount := map[uint64]bool{}, progress.RestoreCount
	for _, report := range s.recorder.listFenceReports(groupID) {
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
	resetProgress(progress, slices.Collect(maps.Keys(incarnations))[0], restoreCount+1)
	if err := s.saveProgress(progress); err != nil {
		s.cancel()
		return newOutcomeUnknown("the control group did not confirm the request, which may still take effect: %s",
			getMessage(err))
	}
	s.recorder.mutex.Lock()
	defer s.recorder.mutex.Unlock()
	s.recorder.progress[groupID] = progress
	return nil
}

// fenceStaleEpochs completes an accepted restore, if status shows that the group has yet to. The group refuses
// reads and writes until then.
func (s *session) fenceStaleEpochs(target *group, status *bulkmoverpb.GroupStatus) error {
	progress := s.recorder.getProgress(target.id)
	isPending := status.Incarnation == progress.Incarnation && status.RestoreCount < progress.RestoreCount
	if !isPending || !hasCheckedLeader(status) {
		return nil
	}
	fence := s.newStaleEpochFence(target.id, progress.RestoreCount)
	command := &clusterpb.Command{Kind: &clusterpb.Command_FenceStaleEpochs{FenceStaleEpochs: fence}}
	for {
		ctx, cancel := context.WithTimeout(s.ctx, callTimeout)
		response, err := target.leader.Propose(ctx, command)
		cancel()
		if err != nil || response.StoreId == 0 {
			return err
		}
		s.Logger.Warn("a restored group gave up a stale copy", "restored_group", target.id, "store", response.StoreId)
	}
}

func (s *session) newStaleEpochFence(groupID, restoreCount uint64) *clusterpb.FenceStaleEpochs {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	fence := &clusterpb.FenceStaleEpochs{RestoreCount: restoreCount, LastId: s.lastID, Epochs: map[string]uint64{}}
	for name, entry := range s.entries {
		if entry.Group == groupID {
			fence.Epochs[name] = entry.Epoch
		}
	}
	for _, id := range s.openMoveIDs {
		if s.moves[id].Move.DestinationGroup == groupID {
			fence.IncomingMoveIds = append(fence.IncomingMoveIds, id)
		}
	}
	return fence
}

package control

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/server/ownership"
)

// A rebuild of the control group is two writes, and each ends its session. The first stores the groups and a ControlRebuild
// without a report. The sessions that load it have no entry and no move, count as old, and run rounds of package ownership.
// The second write stores the records that such a round has made, and the report. See journal/control-rebuild.md.

const (
	rebuildInProgressProof = "the control group is being rebuilt; 'bulkmover group rebuild 0 --yes' says what that waits for"
	// maxRebuildWriteBytes divides the rebuilt entries and moves into writes.
	maxRebuildWriteBytes = 1 << 20
	// Each of the first maxSequenceEpochs rebuilds has its own 2^sequenceEpochShift sequence numbers.
	sequenceEpochShift, maxSequenceEpochs = 54, 512
)

func (s *session) isRebuilding() bool { return s.rebuild != nil && s.rebuild.Report == nil }

// getUnprovenStartID counts a rebuild as an unproven start, so each group adopts it and reports before its first command.
func (s *session) getUnprovenStartID() uint64 {
	return s.Store.GetUnprovenStartID() + min(s.rebuild.GetId(), 1)
}

// loadRebuild takes the ControlRebuild from the loaded records. If that is unfinished, it removes their entries and moves.
func (s *session) loadRebuild(loaded *changeSet) {
	if s.rebuild = loaded.Rebuild; !s.isRebuilding() {
		return
	}
	s.oldRecordsProof = rebuildInProgressProof
	s.staleNames, s.staleMoveIDs = slices.Collect(maps.Keys(loaded.Entries)), slices.Collect(maps.Keys(loaded.Moves))
	clear(loaded.Entries)
	clear(loaded.Moves)
}

// RebuildControlGroup returns once the directory is rebuilt. The rebuild continues if the call ends first.
func (s *Service) RebuildControlGroup(
	ctx context.Context, request *bulkmoverpb.RebuildControlGroupRequest,
) (*bulkmoverpb.ControlRebuildReport, error) {
	current, err := s.beginAction(ctx, "RebuildControlGroup", request)
	if err != nil {
		return nil, err
	}
	if isNeeded, err := current.checkRebuildNeeded(ctx); err != nil {
		return nil, err
	} else if !isNeeded && (request.DryRun || current.rebuild == nil) {
		return nil, bulkmoverpb.NewInvalid("the control group needs no rebuild: no data group has shown an operation that its records lack")
	} else if !isNeeded {
		return current.rebuild.Report, nil
	}
	survey, err := current.surveyKnownGroups(ctx, request.LostGroups)
	if err != nil || request.DryRun {
		return survey.preview(), err
	}
	if err := current.beginRebuild(survey); err != nil {
		return nil, err
	}
	for deadline := time.Now().Add(restoreTimeout); notify.Sleep(ctx, leadershipPollInterval) == nil; {
		if current, err = s.getSession(ctx); err != nil || current.replacingRebuildID.Load() != 0 {
			break // The client repeats the call.
		}
		if !current.isRebuilding() {
			return current.rebuild.GetReport(), nil
		}
		if time.Now().After(deadline) {
			return nil, newDeferredByOutage("%s", current.describeRebuildInProgress())
		}
	}
	return nil, newOutcomeUnknown("the rebuild of the control group has begun, and continues without this call")
}

// checkRebuildNeeded reports whether the records are old, lost or being rebuilt. It waits for the evidence.
func (s *session) checkRebuildNeeded(ctx context.Context) (isNeeded bool, err error) {
	if err := s.checkClusterVersion(clusterpb.ClusterVersion6, "a rebuild of the control group"); err != nil || s.isRebuilding() {
		return true, err
	}
	proof, _ := s.waitForDirectoryValidation(ctx) // A group that does not answer shows nothing.
	s.mutex.RLock()
	isEmpty, earlierGroupError := s.lastID == 0, s.checkNoOtherControlGroup()
	s.mutex.RUnlock()
	switch {
	case s.replacingRebuildID.Load() != 0:
		return false, bulkmoverpb.NewInvalid("%s", getMessage(earlierGroupError))
	case proof != "":
		return true, nil
	case !isEmpty && earlierGroupError != nil:
		return false, bulkmoverpb.NewInvalid("the empty control group has since been given operations, whose IDs the earlier one has used too. " +
			"Start the control nodes with empty data directories again")
	case !isEmpty:
		return false, checkNotInterrupted(ctx)
	}
	// Every group with a leader announces itself within emptyRecordsPeriod.
	_ = notify.Sleep(ctx, time.Until(s.loadTime.Add(emptyRecordsPeriod)))
	for deadline := time.Now().Add(formationTimeout); len(s.listDiscoveredGroups()) == 0; {
		if notify.Sleep(ctx, retryInterval) != nil || time.Now().After(deadline) {
			return false, cmp.Or(checkNotInterrupted(ctx), bulkmoverpb.NewInvalid("the control group needs no rebuild, or no data group "+
				"reaches it. Give a control node the address of a lost one, or restart the nodes of a data group with the new addresses in --control"))
		}
	}
	return true, checkNotInterrupted(ctx)
}

// beginRebuild ends the session if it begins a rebuild. It adds the lost groups to one that is in progress, unless a
// group has adopted a later one, which it then supersedes.
func (s *session) beginRebuild(survey *rebuildSurvey) error {
	adoptedID, lastSequenceNumber := s.discovery.raiseRebuildID(s.replacingRebuildID.Load()), s.sequence.raiseLast(0)
	for _, status := range survey.statuses {
		adoptedID = max(adoptedID, status.Inventory.GetControlRebuildId())
		lastSequenceNumber = max(lastSequenceNumber, status.Inventory.GetHighestSequenceNumber())
	}
	markLostGroups := func(changes *changeSet) error {
		for _, id := range survey.lostIDs {
			changes.EditGroup(cmp.Or(changes.Groups[id], s.getRecordsView().Groups.GetGroup(id).Record, survey.records[id])).IsDeclaredLost = true
		}
		return nil
	}
	switch isReplaced := adoptedID > s.rebuild.GetId(); {
	case s.isRebuilding() && !isReplaced:
		return s.runTransaction(markLostGroups)
	case s.rebuild != nil && !s.isRebuilding() && isReplaced:
		return bulkmoverpb.NewInvalid("%s", getMessage(s.newReplacedRefusal()))
	}
	return s.writeAndEndSession(func() ([]*changeSet, error) {
		changes := newChangeSet(s.lastID)
		if s.lastID > 0 && s.oldRecordsProof == "" {
			return nil, bulkmoverpb.NewUnavailable("the control group has been given an operation during the call")
		}
		changes.Rebuild = &clusterpb.ControlRebuild{
			Id:                   ownership.NewRebuildID(max(adoptedID, s.rebuild.GetId()), time.Now().Unix()),
			PreviousIncarnations: s.listPreviousIncarnations(survey.statuses),
		}
		for id, record := range survey.records {
			changes.Groups[id] = ownership.ResetGroupRecord(record)
		}
		for _, id := range (groupTable{s}).ListGroupIDs() {
			changes.Groups[id] = ownership.ResetGroupRecord(s.groups[id].record)
		}
		// No request of an earlier control group applies.
		firstNumber := max(min(ownership.CountRebuilds(changes.Rebuild.Id), maxSequenceEpochs)<<sequenceEpochShift,
			lastSequenceNumber+(math.MaxUint64-lastSequenceNumber)/maxSkipDivisor)
		changes.MinSequenceNumbers[evictedObjects] = firstNumber
		s.Logger.Warn("rebuilding the directory from the data groups", "group_count", len(changes.Groups), "lost_groups", survey.lostIDs)
		return []*changeSet{changes}, markLostGroups(changes)
	})
}

// listPreviousIncarnations returns ControlRebuild.previous_incarnations, with those in statuses.
func (s *session) listPreviousIncarnations(statuses map[uint64]*bulkmoverpb.GroupStatus) []uint64 {
	incarnations := slices.Clone(s.rebuild.GetPreviousIncarnations())
	for _, status := range statuses {
		if registry := status.Inventory.GetRegistry(); registry != nil && !s.isOwnRegistry(registry) {
			incarnations = append(incarnations, registry.ControlIncarnation)
		}
	}
	slices.Sort(incarnations)
	return slices.Compact(incarnations)
}

// completeRebuild stores the records that the round's next step has, if any.
func (r *reconciliation) completeRebuild() error {
	return r.writeAndEndSession(func() ([]*changeSet, error) {
		actions, _ := ownership.Reconcile(r.getRecordsView(), r.round)
		rebuilt := actions.Rebuilt
		if rebuilt == nil {
			return nil, nil
		}
		directory, completion := newChangeSet(r.lastID), newChangeSet(rebuilt.Report.LastId)
		for _, name := range r.staleNames {
			directory.Entries[name] = nil
		}
		for _, id := range r.staleMoveIDs {
			directory.Moves[id] = nil
		}
		maps.Copy(directory.Entries, rebuilt.Entries)
		maps.Copy(directory.Moves, rebuilt.Moves)
		completion.Groups, completion.Origins = rebuilt.Groups, rebuilt.Origins
		completion.Rebuild = &clusterpb.ControlRebuild{
			Id: r.rebuild.Id, Report: rebuilt.Report, PreviousIncarnations: r.listPreviousIncarnations(r.statuses),
		}
		for _, progress := range r.recorder.ListUnsavedProgress() {
			completion.Progress[progress.Group] = progress
		}
		r.Logger.Warn("storing the rebuilt directory", "partition_count", rebuilt.Report.PartitionCount,
			"open_moves", rebuilt.Report.OpenMoveIds, "finding_count", rebuilt.Report.FindingCount)
		return []*changeSet{directory, completion}, nil
	})
}

// writeAndEndSession is runTransaction for changes that the next session loads. Only the last of them is atomic. It does
// nothing if there is none.
func (s *session) writeAndEndSession(build func() ([]*changeSet, error)) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.ctx.Err() != nil {
		return s.newEndedRefusal()
	}
	s.mutex.RLock()
	changeSets, err := build()
	s.mutex.RUnlock()
	if err != nil || len(changeSets) == 0 {
		return err
	}
	defer s.cancel()
	for index, changes := range changeSets {
		mutations, err := changes.EncodeMutations()
		for err == nil && len(mutations) > 0 {
			count := 0
			for size := 0; count < len(mutations) && (size < maxRebuildWriteBytes || index == len(changeSets)-1); count++ {
				size += proto.Size(mutations[count])
			}
			err, mutations = s.writeMutations(mutations[:count]), mutations[count:]
		}
		if err != nil {
			return newOutcomeUnknown("the control group did not confirm a write of its rebuild: %s", getMessage(err))
		}
	}
	return nil
}

// describeRebuildInProgress says what the rebuild waits for, and what the operator can do about it.
func (s *session) describeRebuildInProgress() string {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	start := s.getControlStart()
	ids := s.listDataGroups(func(target *group) bool {
		poll := target.getLatestPoll()
		return !poll.hasLeader || start.NewAdoption(poll.status) != nil
	})
	if len(ids) == 0 {
		return "the rebuild of the control group has begun, and completes once a data group answers, every accepted restore is " +
			"complete, and the groups report the same moves twice"
	}
	return fmt.Sprintf("the rebuild of the control group has begun, and completes once every data group has adopted it. Missing: group %[1]s. "+
		"Start, upgrade or accept each one; if it is lost or was removed, run 'bulkmover group rebuild 0 --yes --lost-groups %[1]s'", formatIDs(ids))
}

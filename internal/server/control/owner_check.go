package control

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
)

// Records that are proven old cannot say who owns a partition. This file then compares the groups with each other, and
// quarantines every copy of a partition but one. It deletes nothing. Only its goroutine completes restores then, so no
// group starts to serve between a comparison and the commands that follow from it.
// See journal/bug-two-owners-after-control-and-data-restore.md.

// ownerRank orders the groups that own one partition. The highest keeps serving it.
type ownerRank int

const (
	// rankDeclaredLost is that of a group whose writes the operator has given up.
	rankDeclaredLost ownerRank = iota
	// rankInForcedRecovery is that of a copy that has not served since its restore, in a group that had confirmed the records.
	// Its ReportedStartId is current, so a serving copy is newer.
	rankInForcedRecovery
	rankServing
)

// ownerClaim is one group's report that it owns a partition.
type ownerClaim struct {
	owner              *group
	operationID, epoch uint64
	rank               ownerRank
	isInForcedRecovery bool
}

// ownerSurvey is the result of one linearizable read of each data group. A move between two of those reads shows two
// owners as well, so only the claims that are in two surveys are known to have held at the same time.
type ownerSurvey struct {
	// claims is by partition name.
	claims map[string][]ownerClaim
	// unfencedCounts has the restore count of each group that waits for a fence.
	unfencedCounts map[*group]uint64
	// isComplete is whether every group that is not declared lost has answered.
	isComplete bool
	// checkedTerms has the result of getCheckedTerm for each group; 0 if it has not answered.
	checkedTerms map[*group]uint64
	// highestID is the highest ID of an operation that the records or an answering group know.
	highestID uint64
}

func (s *session) runOwnerChecks() {
	var comparedTerms map[*group]uint64
	for notify.Sleep(s.ctx, groupPollInterval) == nil {
		var err error
		if s.findOldRecords() != "" {
			err = s.checkOwners()
		} else if s.hasUncomparedLeader(comparedTerms) {
			comparedTerms, err = s.checkServingOwners()
		}
		if err != nil && s.ctx.Err() == nil {
			s.Logger.Warn("cannot resolve the owners of the partitions", "error", err)
		}
	}
}

// hasUncomparedLeader reports whether a group answers that has missed the comparison, or has had an election since. Every
// rollback is followed by an election.
func (s *session) hasUncomparedLeader(comparedTerms map[*group]uint64) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for id, target := range s.groups {
		if poll := target.getLatestPoll(); id != controlGroupID && poll.isAnswered &&
			getCheckedTerm(poll.status) > comparedTerms[target] {
			return true
		}
	}
	return false
}

// checkServingOwners finds a source that was rolled back, unnoticed by the records, into a move that its destination
// has activated. No group has an unknown operation then. comparedTerms has the leader's term of each group that took
// part, and is empty if the comparison must be repeated.
func (s *session) checkServingOwners() (comparedTerms map[*group]uint64, err error) {
	first := s.fetchOwnershipReports()
	maps.DeleteFunc(first.claims, func(_ string, claims []ownerClaim) bool { return len(claims) < 2 })
	if len(first.claims) == 0 {
		return first.checkedTerms, nil
	}
	second := s.fetchOwnershipReports()
	for name, claims := range second.claims {
		claims = slices.DeleteFunc(claims, func(claim ownerClaim) bool {
			return claim.isInForcedRecovery || second.checkedTerms[claim.owner] == 0 || !slices.Contains(first.claims[name], claim)
		})
		if len(claims) < 2 {
			continue
		}
		if err := s.recordOwner(name, slices.MaxFunc(claims, compareClaims)); err != nil {
			return nil, err
		}
		err = errors.Join(err, s.quarantineSupersededCopies(name, claims, second.highestID))
	}
	return nil, err
}

// recordOwner completes the move that has made winner the owner of partition name, which its rolled-back source can have
// reported as aborted. If the records have no such move, or have gone on from its abort, they count as old.
func (s *session) recordOwner(name string, winner ownerClaim) error {
	return s.runTransaction(func(changes *changeSet) error {
		entry, id := s.entries[name], winner.operationID
		switch record := s.moves[id]; {
		case entry.GetGroup() == winner.owner.id || s.removedGroupIDs[winner.owner.id]:
		case entry != nil && record.GetMove().GetPartition() == name && record.Move.DestinationGroup == winner.owner.id &&
			max(entry.OperationId, entry.CompletedMoveId, s.openMoveIDByPartition[name]) <= id && !record.IsAbortPending:
			edited := changes.editMove(record)
			move := edited.Move
			move.Progress.State, move.EndedUnixMs = bulkmoverpb.MoveState_MOVE_STATE_COMPLETED, time.Now().UnixMilli()
			edited.AbortReason, move.Progress.AbortReason, move.Progress.CopiedBytes = "", "", move.Progress.TotalBytes
			s.assignToDestination(changes, move, winner.epoch)
		default:
			changes.editGroup(winner.owner.record).UnknownOperationId = id
		}
		return nil
	})
}

func compareClaims(a, b ownerClaim) int {
	return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(a.operationID, b.operationID))
}

func (s *session) checkOwners() error {
	first, second := s.fetchOwnershipReports(), s.fetchOwnershipReports()
	isStable, errs := first.isComplete && second.isComplete, []error{}
	for name, claims := range second.claims {
		if slices.Equal(claims, first.claims[name]) {
			errs = append(errs, s.quarantineSupersededCopies(name, claims, second.highestID))
		} else {
			isStable = false
		}
	}
	if err := errors.Join(errs...); err != nil || !isStable {
		return err
	}
	for target, restoreCount := range second.unfencedCounts {
		// This fence covers no operation.
		errs = append(errs, s.proposeDirectoryOwnership(target, &clusterpb.ApplyDirectoryOwnership{RestoreCount: restoreCount}))
	}
	return errors.Join(errs...)
}

func (s *session) fetchOwnershipReports() ownerSurvey {
	s.mutex.RLock()
	groups := slices.SortedFunc(maps.Values(s.groups), func(a, b *group) int { return cmp.Compare(a.id, b.id) })[1:]
	lastID := s.lastID
	s.mutex.RUnlock()
	ctx, cancel := context.WithTimeout(s.ctx, pollTimeout)
	defer cancel()
	statuses := make([]*bulkmoverpb.GroupStatus, len(groups))
	var calls sync.WaitGroup
	for index, target := range groups {
		calls.Go(func() {
			// The poller logs the errors.
			statuses[index], _ = target.fetchStatus(ctx, &clusterpb.GetGroupStatusRequest{ListsOwnedPartitions: true})
			target.hasMissedOwnerCheck.Store(statuses[index] == nil)
		})
	}
	calls.Wait()
	survey := ownerSurvey{
		claims: map[string][]ownerClaim{}, unfencedCounts: map[*group]uint64{}, checkedTerms: map[*group]uint64{}, isComplete: true,
		highestID: lastID,
	}
	for index, target := range groups {
		status, record := statuses[index], s.getGroupRecord(target)
		survey.checkedTerms[target] = getCheckedTerm(status)
		if status == nil {
			survey.isComplete = survey.isComplete && record.IsDeclaredLost
			continue
		}
		survey.highestID = max(survey.highestID, status.Inventory.GetHighestOperationId())
		restoreCount, suspendedNames := s.recorder.getProgress(target.id).RestoreCount, status.Inventory.GetSuspendedPartitions()
		if s.needsDirectoryOwnership(status) || len(suspendedNames) > 0 && status.RestoreCount == restoreCount {
			survey.unfencedCounts[target] = restoreCount
		}
		for name, owned := range status.Inventory.GetOwnedPartitions() {
			claim := ownerClaim{owner: target, operationID: owned.OperationId, epoch: owned.Epoch, rank: rankServing}
			claim.isInForcedRecovery = status.RestoreCount < restoreCount || slices.Contains(suspendedNames, name)
			if record.IsDeclaredLost {
				claim.rank = rankDeclaredLost
			} else if claim.isInForcedRecovery && record.ReportedStartId >= s.Store.GetUnprovenStartID() {
				claim.rank = rankInForcedRecovery
			}
			survey.claims[name] = append(survey.claims[name], claim)
		}
	}
	return survey
}

// quarantineSupersededCopies leaves at most one of the claims to partition name. No move up to highestID deletes the others.
func (s *session) quarantineSupersededCopies(name string, claims []ownerClaim, highestID uint64) error {
	// Old records still know what has become of the operations that they have sent.
	candidates := slices.DeleteFunc(slices.Clone(claims), func(claim ownerClaim) bool {
		return claim.isInForcedRecovery && claim.operationID <= s.getGroupRecord(claim.owner).GetLastId() &&
			s.isCopyObsolete(claim.owner.id, name, claim.operationID)
	})
	var winner ownerClaim
	var winnerAddress *clusterpb.GroupAddress
	if len(candidates) > 0 {
		winner = slices.MaxFunc(candidates, compareClaims)
		winnerAddress = &clusterpb.GroupAddress{Id: winner.owner.id, Nodes: s.getNodes(winner.owner)}
	}
	var errs []error
	for _, claim := range claims {
		if claim == winner {
			continue
		}
		redirectEpoch := winner.epoch
		if entry := s.getEntry(name); winnerAddress != nil && entry.GetGroup() != winnerAddress.Id {
			// A client follows only a redirect above the epoch of its route, which can belong to another creation.
			redirectEpoch = max(redirectEpoch, entry.GetEpoch()+1, claim.epoch+1)
		}
		s.Logger.Error("quarantining a superseded copy of a partition", "partition", name,
			"holder_group", claim.owner.id, "owner_group", winnerAddress.GetId())
		errs = append(errs, claim.owner.proposeCommand(s.ctx, &clusterpb.Command{Kind: &clusterpb.Command_QuarantinePartition{
			QuarantinePartition: &clusterpb.QuarantinePartition{
				Partition: name, OperationId: claim.operationID, Owner: winnerAddress, OwnerEpoch: redirectEpoch,
				ProtectedThroughId: highestID,
			},
		}}))
	}
	return errors.Join(errs...)
}

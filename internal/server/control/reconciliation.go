package control

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/rpc/transport"
	"github.com/porchester-graph/bulkmover/internal/server/control/logprogress"
	"github.com/porchester-graph/bulkmover/internal/server/ownership"
)

// Package ownership makes every decision about the owner of a partition. This file performs its actions.

// getRecordsView requires mutex, and the result is valid only while that is held.
func (s *session) getRecordsView() *ownership.Records {
	records := &ownership.Records{
		LastID: s.lastID, MergeCount: s.mergeCount, IsOld: s.oldRecordsProof != "", Entries: s.entries, Ranges: s.ranges, Moves: s.moves,
		OpenMoveIDs: s.openMoveIDByPartition, RemovedGroupIDs: s.removedGroupIDs, Groups: groupTable{s}, Rebuild: s.rebuild,
	}
	if s.isRebuilding() {
		records.IsRebuilding, records.Start = true, s.getControlStart()
	}
	return records
}

// inspectRecords returns the result of inspect for the present records.
func inspectRecords[Result any](s *session, inspect func(*ownership.Records) Result) Result {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return inspect(s.getRecordsView())
}

// groupTable implements ownership.GroupTable. Its methods require session.mutex.
type groupTable struct{ session *session }

func (t groupTable) GetUnprovenStartID() uint64 { return t.session.getUnprovenStartID() }

func (t groupTable) ListGroupIDs() []uint64 {
	return removeSorted(slices.Sorted(maps.Keys(t.session.groups)), controlGroupID)
}

func (t groupTable) GetGroup(id uint64) ownership.Group {
	target := t.session.groups[id]
	if target == nil {
		return ownership.Group{}
	}
	progress, poll := t.session.recorder.GetProgress(id), target.getLatestPoll()
	return ownership.Group{
		Record: target.record, History: logprogress.GetHistory(progress), IsRecovering: logprogress.IsForcedRecoveryInProgress(progress),
		IsAnswering: poll.isAnswered, PolledHistory: logprogress.GetHistory(poll.status), HasOutage: t.session.outages.includes(id),
	}
}

// reconciliation is one ownership.Round in progress.
type reconciliation struct {
	*session
	round *ownership.Round
	// tracker is nil in a round of groups.
	tracker *moveTracker
	// record is the move's record at the start of the round.
	record *clusterpb.MoveRecord
	// statuses has the latest survey's answers, by group ID.
	statuses map[uint64]*bulkmoverpb.GroupStatus
}

// runRound returns the round's findings, and the error of each request that had no answer.
func (r *reconciliation) runRound(ctx context.Context) (findings ownership.Findings, err error) {
	for ctx.Err() == nil {
		var actions ownership.Actions
		decide := func(records *ownership.Records) bool {
			r.round.UnixMs = time.Now().UnixMilli()
			actions, findings = ownership.Reconcile(records, r.round)
			return actions.HasChanges()
		}
		// Most steps change nothing, and need not wait for other transactions.
		if inspectRecords(r.session, decide) {
			if writeError := r.runTransaction(func(changes *changeSet) error {
				decide(r.getRecordsView())
				changes.addActions(actions)
				return nil
			}); writeError != nil {
				return ownership.Findings{}, errors.Join(err, writeError)
			}
			r.round.RecordChanges(actions)
			r.logEndedMoves(actions.Moves)
		}
		switch {
		case actions.IsEmpty():
			return findings, err
		case actions.Rebuilt != nil:
			return findings, r.completeRebuild()
		case actions.Read != nil:
			report, readError := r.fetchReport(ctx, *actions.Read)
			r.round.RecordReport(*actions.Read, report)
			err = errors.Join(err, readError)
		case len(actions.SurveyedGroupIDs) > 0:
			r.statuses = r.fetchInventories(ctx, actions.SurveyedGroupIDs)
			r.round.RecordSurvey(newSurvey(r.statuses))
		}
		for _, proposal := range actions.Proposals {
			outcome := r.sendProposal(ctx, proposal)
			if r.round.RecordOutcome(proposal, bulkmoverpb.ConvertFromStatus(outcome)); !isRejected(outcome) {
				err = errors.Join(err, outcome)
			}
		}
	}
	return ownership.Findings{}, errors.Join(err, ctx.Err())
}

func (c *changeSet) addActions(actions ownership.Actions) {
	for _, entry := range actions.Entries {
		c.Entries[entry.Name] = entry
	}
	for _, record := range actions.Moves {
		c.Moves[record.Move.Id] = record
	}
	for _, record := range actions.Groups {
		c.Groups[record.Id] = record
	}
}

func (r *reconciliation) logEndedMoves(changed []*clusterpb.MoveRecord) {
	for _, record := range changed {
		if move := record.Move; ownership.HasEnded(record) && (r.record == nil || ownership.IsRunning(r.record)) {
			r.Logger.Info("move ended", "move", move.Id, "partition", move.Partition, "state", move.Progress.State,
				"cutover_ms", move.Progress.CutoverMs, "abort_reason", move.Progress.AbortReason)
		}
	}
}

func (r *reconciliation) sendProposal(ctx context.Context, proposal ownership.Proposal) error {
	target, err := r.getGroup(proposal.GroupID)
	if err != nil {
		return bulkmoverpb.NewUnavailable("%s", getMessage(err))
	}
	if err := r.authorizeCommand(target, proposal.Command); err != nil {
		return err
	}
	if quarantine := proposal.Command.GetQuarantinePartition(); quarantine != nil {
		r.Logger.Error("quarantining a superseded copy of a partition", "partition", quarantine.Partition,
			"holder_group", target.id, "owner_group", cmp.Or(quarantine.Owner.GetId(), r.getEntry(quarantine.Partition).GetGroup()))
	}
	ctx = transport.AddExpectedHistory(ctx, proposal.ExpectedHistory)
	if proposal.Command.GetApplyDirectoryOwnership() == nil {
		return target.proposeCommand(ctx, proposal.Command)
	}
	for {
		callContext, cancel := context.WithTimeout(ctx, callTimeout)
		response, err := target.leader.Propose(callContext, proposal.Command)
		cancel()
		if err != nil || response.StoreId == 0 {
			return err
		}
		name := r.getMovedPartition(response.StoreId)
		for incomingName, moveID := range r.statuses[target.id].GetInventory().GetIncomingMoveIds() {
			if moveID == response.StoreId {
				name = incomingName
			}
		}
		r.Logger.Warn("a restored group has deleted the copy of an ended move", "restored_group", target.id,
			"store", response.StoreId, "partition", name)
	}
}

// getMovedPartition returns "" if the move with id has no record.
func (s *session) getMovedPartition(id uint64) string {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.moves[id].GetMove().GetPartition()
}

// reconcileGroups runs one round for the data groups with groupIDs.
func (s *session) reconcileGroups(groupIDs ...uint64) (ownership.Findings, error) {
	round := inspectRecords(s, func(records *ownership.Records) *ownership.Round {
		return ownership.NewGroupRound(records, groupIDs)
	})
	return (&reconciliation{session: s, round: round}).runRound(s.ctx)
}

package control

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/server/control/logprogress"
	"github.com/porchester-graph/bulkmover/internal/server/control/nodelist"
	"github.com/porchester-graph/bulkmover/internal/server/ownership"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// A move runs without the control group, so its two groups can know more of each other's logs than the progress records
// do. This file adds that knowledge to the records, before a group starts from disks that can all be old copies.
// See journal/bugs/ownership.md#rollback-during-control-outage-gives-two-owners.

// witnessCallTimeout is below the timeout of a node's GetGroupProgress call.
const witnessCallTimeout = 1500 * time.Millisecond

// getWitnessedHistory returns the history of groupID, one of the groups of the move of record, that the move witnesses.
func getWitnessedHistory(record *clusterpb.MoveRecord, groupID uint64) *clusterpb.LogHistory {
	if groupID == record.Move.SourceGroup {
		return record.SourceHistory
	}
	return record.DestinationHistory
}

// recordWitnessedIndex takes an index that groupID has committed, according to the other group of the move of record. It
// has no effect after a rebuild or a restore of groupID, which gives that index up.
func (s *session) recordWitnessedIndex(record *clusterpb.MoveRecord, groupID, index uint64) {
	s.recorder.EditProgress(groupID, func(progress *clusterpb.GroupProgress) {
		if progress.MembersIndex > 0 && logprogress.HasHistory(progress, getWitnessedHistory(record, groupID)) {
			progress.CommittedIndex = max(progress.CommittedIndex, index)
		}
	})
}

// recordDestinationReport records what report, from the destination of the move of record, shows of the source's log.
func (s *session) recordDestinationReport(record *clusterpb.MoveRecord, report *clusterpb.StoreReport) {
	incoming, checkpoint := report.GetPartition().GetIncoming(), report.GetState().GetMove()
	if incoming.GetId() != record.Move.Id {
		return
	}
	index := catalog.GetSourceIndex(incoming)
	// A kept store can still have the checkpoint of an earlier move, with the indexes of another group.
	if !incoming.UsesKeptStore {
		index = max(index, checkpoint.GetChangesThrough(), checkpoint.GetMaxExportIndex())
	} else if checkpoint.GetMoveId() == record.Move.Id {
		index = max(index, checkpoint.GetChangesThrough())
	}
	s.recordWitnessedIndex(record, record.Move.SourceGroup, index)
}

// fetchObservedIndexes records what the other group of each running move knows of the log of groupID. It returns
// GroupProgress.awaited_groups: each such group that has not answered, unless an operator has declared it lost.
func (s *session) fetchObservedIndexes(ctx context.Context, groupID uint64) (awaitedIDs []uint64) {
	witnesses := map[*clusterpb.MoveRecord]*group{}
	s.mutex.RLock()
	for id, tracker := range s.trackers {
		record, witness := s.moves[id], tracker.source
		if tracker.source.id == groupID {
			witness = tracker.destination
		} else if tracker.destination.id != groupID {
			continue
		}
		if (ownership.IsRunning(record) || record.IsAbortPending) &&
			logprogress.HasHistory(s.recorder.GetProgress(groupID), getWitnessedHistory(record, groupID)) {
			witnesses[record] = witness
		}
	}
	s.mutex.RUnlock()
	ctx, cancel := s.newCallContext(ctx, witnessCallTimeout)
	defer cancel()
	var calls sync.WaitGroup
	var resultMutex sync.Mutex
	for record, witness := range witnesses {
		calls.Go(func() {
			isAnswered := s.consultWaitingLogs(record, witness, groupID) ||
				witness.getLatestPoll().hasLeader && s.consultLeader(ctx, record, witness) == nil
			if !isAnswered && !s.getGroupRecord(witness).IsDeclaredLost {
				resultMutex.Lock()
				defer resultMutex.Unlock()
				awaitedIDs = insertSorted(awaitedIDs, witness.id)
			}
		})
	}
	calls.Wait()
	return slices.Compact(awaitedIDs)
}

// consultWaitingLogs returns true if at least half of the voters of witness have not started either, and have sent what
// their logs hold. One of those logs has each committed entry, so a log that may lack entries does not count. If fewer
// count, the others can elect a leader, or the witness itself needs an absent voter or an operator.
func (s *session) consultWaitingLogs(record *clusterpb.MoveRecord, witness *group, groupID uint64) bool {
	voters, reports, logCount := nodelist.ListVoters(s.getGroupRecord(witness)), s.recorder.ListAdmissionWaitReports(witness.id), 0
	for _, voter := range voters {
		if report := reports[voter.Id]; report.GetLogEnd() != nil {
			s.recordWitnessedIndex(record, groupID, report.WitnessedIndexes[record.Move.Id])
			if !report.MayLackEntries {
				logCount++
			}
		}
	}
	return logCount > 0 && 2*logCount >= len(voters)
}

func (s *session) consultLeader(ctx context.Context, record *clusterpb.MoveRecord, witness *group) error {
	if witness.id == record.Move.SourceGroup {
		_, err := s.fetchOutgoingMove(ctx, witness, record)
		return err
	}
	// A new poll of a slow group would outlast the starting node's call.
	report, err := witness.leader.WatchStore(ctx, &clusterpb.WatchStoreRequest{Partition: record.Move.Partition})
	s.recordDestinationReport(record, report)
	if err == nil && report.CatalogIndex < witness.getLatestPoll().status.GetCommittedIndex() {
		return fmt.Errorf("no current replica of group %d has answered", witness.id)
	}
	return err
}

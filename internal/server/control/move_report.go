package control

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/internal/server/ownership"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// fetchReport performs read for the round's move. It returns a nil report with each error.
func (r *reconciliation) fetchReport(ctx context.Context, read ownership.Read) (*ownership.Report, error) {
	name := cmp.Or(read.Name, r.record.Move.Partition)
	switch read.Kind {
	case ownership.ReadOutgoingMove:
		return r.pollMove(ctx, r.tracker, r.record)
	case ownership.ReadSource:
		return r.fetchCurrentReport(ctx, r.tracker.source, name)
	case ownership.ReadDestination:
		return r.fetchCurrentReport(ctx, r.tracker.destination, name)
	case ownership.ReadOwner:
		if err := r.checkMovedKeysServed(ctx, r.record.Move); err != nil {
			return nil, err
		}
		return &ownership.Report{}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	report, err := r.tracker.destination.leader.WatchStore(ctx, &clusterpb.WatchStoreRequest{Partition: name, OriginMoveId: r.record.Move.Id})
	if err != nil {
		return nil, err
	}
	r.recordDestinationReport(r.record, report)
	return &ownership.Report{Partition: report.Partition, DerivedStoreCount: uint64(report.DerivedStoreCount)}, nil
}

// checkMovedKeysServed returns nil once the present owner of each key that move has carried has answered a linearizable read.
func (s *session) checkMovedKeysServed(ctx context.Context, move *bulkmoverpb.Move) error {
	parts := inspectRecords(s, func(records *ownership.Records) []*clusterpb.DirectoryEntry {
		return records.ListOverlappingRanges(messagepb.ResolvePartitionName(move.Partition, move.Bounds), move.Bounds)
	})
	if len(parts) == 0 {
		return bulkmoverpb.NewUnavailable("the directory has no range with the keys of move %d", move.Id)
	}
	for _, part := range parts {
		if _, err := s.describePartition(ctx, part.Name); err != nil {
			return err
		}
	}
	return nil
}

// fetchCurrentReport returns a report whose catalog has every command that target committed before the call.
func (s *session) fetchCurrentReport(ctx context.Context, target *group, name string) (*ownership.Report, error) {
	staleError := bulkmoverpb.NewUnavailable("no current replica of group %d has answered", target.id)
	poll := s.refreshGroup(ctx, target, time.Now())
	if !poll.isAnswered {
		return nil, staleError
	}
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	leader, err := target.leader.WatchStore(ctx, &clusterpb.WatchStoreRequest{Partition: name})
	if err != nil || leader.CatalogIndex < poll.status.CommittedIndex {
		return nil, cmp.Or(err, staleError)
	}
	report := &ownership.Report{Partition: leader.Partition, LastIndex: leader.Store.GetLastIndex(), OriginMoveID: leader.Store.GetOriginMove().GetId()}
	if leader.Partition.GetState() == catalog.Incoming {
		report.CopiedIndex = s.fetchCopiedIndex(ctx, target, leader, name)
	}
	return report, nil
}

// fetchCopiedIndex returns Report.CopiedIndex for the incoming store in leader's report on partition name. The leader's
// own copy can be behind or under repair.
func (s *session) fetchCopiedIndex(ctx context.Context, target *group, leader *clusterpb.StoreReport, name string) *uint64 {
	findIndex := func(reports ...*clusterpb.StoreReport) *uint64 {
		for _, report := range reports {
			if report.Partition.GetStoreId() == leader.Partition.StoreId && report.State.GetRepair() == nil &&
				report.State.GetAppliedIndex() >= leader.Store.GetLastIndex() {
				return new(max(report.State.GetMove().GetChangesThrough(), report.State.GetMove().GetMaxExportIndex()))
			}
		}
		return nil
	}
	if index := findIndex(leader); index != nil {
		return index
	}
	return findIndex(s.listStoreReports(ctx, target, &clusterpb.WatchStoreRequest{Partition: name})...)
}

// fetchOutgoingMove reads the move of record from the leader of source, and records what it shows of the destination's log.
func (s *session) fetchOutgoingMove(
	ctx context.Context, source *group, record *clusterpb.MoveRecord,
) (*clusterpb.GetOutgoingMoveResponse, error) {
	response, err := source.leader.GetOutgoingMove(ctx,
		&clusterpb.GetOutgoingMoveRequest{MoveId: record.Move.Id, RequireLeader: true})
	if err != nil {
		return nil, err
	}
	if spec := response.Move.GetSpec(); spec != nil &&
		(spec.Partition != record.Move.Partition || spec.Destination.GetId() != record.Move.DestinationGroup) {
		return nil, fmt.Errorf("group %d has another move %d, of partition %q to group %d",
			source.id, record.Move.Id, spec.Partition, spec.Destination.GetId())
	}
	s.recordWitnessedIndex(record, record.Move.DestinationGroup, response.Move.GetDestinationIndex())
	return response, nil
}

// pollMove reads the move from the source's leader, and caches its progress in tracker.
func (s *session) pollMove(ctx context.Context, tracker *moveTracker, record *clusterpb.MoveRecord) (*ownership.Report, error) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	response, err := s.fetchOutgoingMove(ctx, tracker.source, record)
	if err != nil {
		s.clearRate(tracker)
		return nil, err
	}
	outgoing, progress := response.Move, cmp.Or(response.Progress, &bulkmoverpb.MoveProgress{})
	if outgoing == nil {
		return &ownership.Report{}, nil
	}
	if outgoing.Decision == catalog.Committed {
		s.recorder.RaiseCommittedIndex(tracker.source.id, response.AppliedIndex)
	}
	if !ownership.HasEnded(record) && progress.State != bulkmoverpb.MoveState_MOVE_STATE_COMPLETED &&
		progress.State != bulkmoverpb.MoveState_MOVE_STATE_ABORTED {
		s.cacheProgress(tracker, record, progress)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	tracker.replicas = progress.Replicas
	tracker.sourceRevision = max(tracker.sourceRevision, outgoing.GetSpec().GetRevision())
	s.changed.Broadcast()
	return &ownership.Report{Outgoing: outgoing, Progress: progress}, nil
}

package control

import (
	"context"
	"slices"
	"sync"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/rpc/transport"
)

// measureReverseChanges returns the writes that the planned reverse move would send to the kept copy, or nil if
// it would copy the whole partition.
func (s *session) measureReverseChanges(ctx context.Context, plan *bulkmoverpb.Move) (*clusterpb.ChangeBacklog, error) {
	keeper, err := s.getGroup(plan.DestinationGroup)
	if err != nil {
		return nil, err
	}
	owner, err := s.getGroup(plan.SourceGroup)
	if err != nil {
		return nil, err
	}
	callContext, cancel := s.newCallContext(ctx, callTimeout)
	defer cancel()
	response, err := keeper.leader.GetOutgoingMove(callContext,
		&clusterpb.GetOutgoingMoveRequest{MoveId: plan.ReversesMoveId, RequireLeader: true})
	if err != nil {
		return nil, convertReadError(keeper.id, err)
	}
	reversed := response.Move
	if reversed == nil || reversed.Finished {
		return nil, nil
	}
	// The kept copy lacks the changes after the activation, or after the checkpoint of a cancelled reverse move.
	report, err := owner.leader.WatchStore(callContext, &clusterpb.WatchStoreRequest{Partition: plan.Partition})
	if err != nil {
		return nil, convertReadError(owner.id, err)
	}
	from := report.Partition.GetIncoming().GetActivatedIndex()
	if reversed.HasReverseCheckpoint {
		for _, kept := range s.listStoreReports(ctx, keeper, &clusterpb.WatchStoreRequest{StoreId: reversed.StoreId}) {
			from = max(from, kept.GetState().GetMove().GetChangesThrough())
		}
	}
	// One replica that lists the changes is enough. A repair has emptied the change index of its replica.
	reports := s.listStoreReports(ctx, owner,
		&clusterpb.WatchStoreRequest{Partition: plan.Partition, ChangesAfter: from, EstimateWrittenBytes: true})
	if len(reports) == 0 {
		return nil, bulkmoverpb.NewUnavailable("no replica of group %d measured the changes to partition %q",
			owner.id, plan.Partition)
	}
	var newest *clusterpb.StoreReport
	for _, report := range reports {
		if report.ChangeBacklog != nil && report.GetState().GetAppliedIndex() >= newest.GetState().GetAppliedIndex() {
			newest = report
		}
	}
	return newest.GetChangeBacklog(), nil
}

// listStoreReports sends request to every node of g, and returns the answers that arrive within pollTimeout.
func (s *session) listStoreReports(
	ctx context.Context, g *group, request *clusterpb.WatchStoreRequest,
) []*clusterpb.StoreReport {
	ctx, cancel := s.newCallContext(ctx, pollTimeout)
	defer cancel()
	nodes := s.getNodes(g)
	reports := make([]*clusterpb.StoreReport, len(nodes))
	var calls sync.WaitGroup
	for index, node := range nodes {
		calls.Go(func() {
			if connection, err := s.Pool.Get(clusterpb.NewPeerAddress(g.id, node.Id, node.Address),
				transport.ClassControl); err == nil {
				reports[index], _ = clustergrpc.NewPeerClient(connection).WatchStore(ctx, request)
			}
		})
	}
	calls.Wait()
	return slices.DeleteFunc(reports, func(report *clusterpb.StoreReport) bool { return report == nil })
}

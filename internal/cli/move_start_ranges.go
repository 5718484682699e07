package cli

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/internal/server/rebalance"
)

// "move start" of a split partition is a plan with one move for each range, whose request IDs derive from --request-id.

// newLookupMove returns a planned move that can only repeat move. No partition has its creation ID, so it never starts another.
func newLookupMove(move *bulkmoverpb.Move) rebalance.Move {
	return rebalance.Move{Partition: move.Partition, DestinationGroup: move.DestinationGroup, CreationID: math.MaxUint64}
}

// moveHistory has the listed moves of one partition, in order of ID.
type moveHistory struct {
	// own are the moves that an earlier command with the same --request-id has started, and later those of others that have
	// started or completed since then. open are those that have not ended.
	own, later, open []*bulkmoverpb.Move
}

// fetchMoveHistory returns no own or later move unless an earlier command with the request ID of request has moved ranges.
func (in *invocation) fetchMoveHistory(request *bulkmoverpb.StartMoveRequest) (history moveHistory, _ error) {
	if request.RequestId == "" || request.RangeKey != nil || request.ReversesMoveId != 0 || messagepb.IsRangeName(request.Partition) {
		return history, nil
	}
	// A request that cannot be encoded is refused without a cluster.
	if _, err := proto.Marshal(request); err != nil {
		return history, err
	}
	listed, err := in.client.Admin().ListMoves(in.ctx, &bulkmoverpb.ListMovesRequest{})
	if err != nil {
		return history, err
	}
	moves := slices.DeleteFunc(listed.Moves, func(move *bulkmoverpb.Move) bool {
		return messagepb.GetPartitionName(move.Partition) != request.Partition
	})
	if !slices.ContainsFunc(moves, func(move *bulkmoverpb.Move) bool { return move.Bounds != nil }) {
		return history, nil
	}
	slices.SortFunc(moves, func(a, b *bulkmoverpb.Move) int { return cmp.Compare(a.Id, b.Id) })
	// A move does not show its request ID, but a dry run with that ID returns it.
	foundIDs := map[rebalance.Move]uint64{}
	for _, move := range moves {
		lookup := newLookupMove(move)
		if _, isKnown := foundIDs[lookup]; !isKnown {
			if foundIDs[lookup], err = in.findPlannedMove(request.RequestId, lookup); err != nil {
				return history, err
			}
		}
		switch {
		case foundIDs[lookup] == move.Id && move.DestinationGroup != request.DestinationGroup:
			return history, fmt.Errorf("request ID %q already started move %d of partition %q to group %d",
				request.RequestId, move.Id, request.Partition, move.DestinationGroup)
		case foundIDs[lookup] == move.Id:
			history.own = append(history.own, move)
		case len(history.own) > 0:
			history.later = append(history.later, move)
		}
	}
	for _, move := range moves {
		switch {
		case move.EndedUnixMs == 0:
			history.open = append(history.open, move)
		case len(history.own) > 0 && move.Id < history.own[0].Id && move.EndedUnixMs > history.own[0].CreatedUnixMs &&
			move.Progress.GetState() == bulkmoverpb.MoveState_MOVE_STATE_COMPLETED:
			history.later = append(history.later, move)
		}
	}
	return history, nil
}

// findPlannedMove returns the ID of the move that the plan with planID has started for lookup, or 0 if there is none.
func (in *invocation) findPlannedMove(planID string, lookup rebalance.Move) (uint64, error) {
	request := (&rebalance.Plan{ID: planID}).NewRequest(lookup, nil)
	request.DryRun = true
	move, err := in.client.Admin().StartMove(in.ctx, request)
	if reason := bulkmoverpb.GetRefusal(err).GetReason(); reason == bulkmoverpb.Refusal_REASON_INVALID || reason == bulkmoverpb.Refusal_REASON_NOT_FOUND {
		return 0, nil
	}
	return move.GetId(), err
}

// isSettled reports whether a repeated command must leave part where it is: the first has started its move, another move of its
// keys has followed, or its partition is a later one of that name. The first command was interrupted before the other ranges.
func (h moveHistory) isSettled(part *bulkmoverpb.Partition) bool {
	hasKeyOfPart := func(move *bulkmoverpb.Move) bool {
		return move.Bounds.ContainsKey(part.Bounds.GetStartKey()) || part.Bounds.ContainsKey(move.Bounds.GetStartKey())
	}
	return len(h.own) > 0 && (part.CreationId > h.own[0].Id || slices.ContainsFunc(h.own, hasKeyOfPart) || slices.ContainsFunc(h.later, hasKeyOfPart))
}

// moveAllRanges runs request for each range of a split partition that is not at its destination. history is from fetchMoveHistory.
func (f *moveStartFlags) moveAllRanges(in *invocation, request *bulkmoverpb.StartMoveRequest, history moveHistory) error {
	// Nothing would record that the command has skipped a range that is leaving the destination, so a repetition would move it back.
	for _, move := range history.open {
		if len(history.own) == 0 && move.DestinationGroup != request.DestinationGroup {
			return fmt.Errorf("range %s of partition %q is moving to group %d; wait for move %d, or cancel it",
				move.Bounds.Format(), request.Partition, move.DestinationGroup, move.Id)
		}
	}
	planID := cmp.Or(request.RequestId, rand.Text())
	planMoves := func() (*rebalance.Plan, error) {
		plan := &rebalance.Plan{ID: planID, Moves: mapSlice(history.own, newLookupMove)}
		partition, err := in.client.Admin().GetPartition(in.ctx, &bulkmoverpb.PartitionRequest{Name: request.Partition})
		if len(history.own) > 0 && bulkmoverpb.GetRefusal(err).GetReason() == bulkmoverpb.Refusal_REASON_NOT_FOUND {
			return plan, nil
		} else if err != nil {
			return nil, err
		}
		for _, part := range messagepb.FlattenRanges(partition) {
			if part.Group != request.DestinationGroup && !history.isSettled(part) {
				plan.Moves = append(plan.Moves, rebalance.NewMove(part, part.Group, request.DestinationGroup))
			}
		}
		return plan, nil
	}
	plan, err := planMoves()
	switch {
	case err != nil:
		return err
	case len(plan.Moves) == 0:
		return fmt.Errorf("group %d already owns every range of partition %q", request.DestinationGroup, request.Partition)
	case f.isDryRun && len(plan.Moves) == len(history.own):
		return in.printMoves(history.own)
	case f.isDryRun:
		plan.Moves = plan.Moves[len(history.own):]
		return in.printPlanDryRun(plan, request.Options)
	}
	return in.applyPlan(plan, planMoves, request.Options, f.isDetached)
}

// printPlanDryRun checks each move of plan, which have one destination, and the space that they need together.
func (in *invocation) printPlanDryRun(plan *rebalance.Plan, options *bulkmoverpb.MoveOptions) error {
	var moves []*bulkmoverpb.Move
	var requiredBytes uint64
	for _, planned := range plan.Moves {
		request := plan.NewRequest(planned, options)
		request.DryRun = true
		move, err := in.client.Admin().StartMove(in.ctx, request)
		if err != nil {
			return err
		}
		if moves, requiredBytes = append(moves, move), requiredBytes+move.RequiredDiskBytes; requiredBytes > move.AvailableDiskBytes {
			return fmt.Errorf("the ranges do not fit in group %d together: %d of them need %s of disk space on each node, and %s is available",
				move.DestinationGroup, len(moves), formatByteCount(requiredBytes), formatByteCount(move.AvailableDiskBytes))
		}
	}
	views, err := in.buildDryRunViews(moves...)
	if err != nil {
		return err
	}
	return in.printResult(views, func(table *textTable) {
		for _, view := range views {
			view.addRows(table)
		}
	})
}

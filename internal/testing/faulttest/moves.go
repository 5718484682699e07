package faulttest

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/client"
)

// The operator's actions on a move.
const (
	actionNone          = "none"
	actionPause         = "pause and resume"
	actionCancel        = "cancel"
	actionManualCutover = "manual cutover"
	actionReverse       = "reverse"
	actionFinalize      = "finalize"
)

var (
	operatorActions = []string{actionPause, actionCancel, actionManualCutover, actionReverse, actionFinalize}
	// allowedAbortReasons are the ones that the faults can cause. A digest mismatch is not among them.
	allowedAbortReasons = []string{
		"cancelled by the operator", "the partition needs", "is near its limit", "change index no longer reaches back",
		forgottenMoveReason,
	}
)

const (
	countCompleted = "completed"
	// maxActionDelay is about the duration of a move without faults.
	maxActionDelay = time.Second
	keepSourceTime = time.Hour
)

// runMoves moves one partition from group to group until ctx ends. It leaves no move or source copy.
func (r *run) runMoves(ctx context.Context, partition *testPartition) {
	random := r.newRandom("moves " + partition.name)
	for sequence := 0; ctx.Err() == nil; sequence++ {
		r.moveRange(random, partition, nil, sequence)
	}
}

// moveRange makes one move with a random action. rangeKey is nil if the run does not split the partition.
func (r *run) moveRange(random *rand.Rand, partition *testPartition, rangeKey []byte, sequence int) {
	moved, _ := partition.findRange(rangeKey)
	action := actionNone
	if missing := r.listMissing(sectionActions, operatorActions); len(missing) > 0 {
		action = drawElement(random, missing)
	} else if random.IntN(2) == 0 {
		action = drawElement(random, operatorActions)
	}
	request := &bulkmoverpb.StartMoveRequest{
		Partition: partition.name, RangeKey: rangeKey, RequestId: fmt.Sprint(partition.name, "/", sequence),
		DestinationGroup: (moved.group.Load()+random.Uint64N(dataGroupCount-1))%dataGroupCount + 1,
		Options: &bulkmoverpb.MoveOptions{
			HoldCutover: action == actionManualCutover, MaxRate: drawElement(random, []uint64{0, 0, 3e6}),
		},
	}
	if action == actionReverse || action == actionFinalize {
		request.Options.KeepSourceMs = uint64(keepSourceTime.Milliseconds())
	}
	move, err := r.runMove(random, partition, request, action)
	if err == nil && isCompleted(move) && request.Options.KeepSourceMs > 0 {
		err = r.endRetention(random, partition, rangeKey, move, action)
	}
	if err != nil {
		r.fail(fmt.Errorf("move of partition %s: %w", partition.name, err))
	}
}

func isCompleted(move *bulkmoverpb.Move) bool {
	return move.GetProgress().GetState() == bulkmoverpb.MoveState_MOVE_STATE_COMPLETED
}

// endRetention reverses a completed move that keeps its source copy, or releases that copy.
func (r *run) endRetention(random *rand.Rand, partition *testPartition, rangeKey []byte, move *bulkmoverpb.Move, action string) error {
	r.sleep(drawDuration(random, maxActionDelay))
	if action == actionReverse {
		request := &bulkmoverpb.StartMoveRequest{ReversesMoveId: move.Id, RangeKey: rangeKey, RequestId: fmt.Sprint("reverse/", move.Id)}
		reverse, err := r.runMove(random, partition, request,
			drawElement(random, []string{actionNone, actionNone, actionPause, actionCancel}))
		if err != nil {
			return err
		}
		if isCompleted(reverse) {
			r.addCount(sectionActions, actionReverse, 1)
			return nil
		}
	}
	r.addCount(sectionActions, actionFinalize, 1)
	return r.updateMove(&bulkmoverpb.UpdateMoveRequest{Id: move.Id, KeepSourceMs: new(uint64(0))})
}

// runMove returns the move once it has ended and its outcome is checked.
func (r *run) runMove(
	random *rand.Rand, partition *testPartition, request *bulkmoverpb.StartMoveRequest, action string,
) (*bulkmoverpb.Move, error) {
	r.operatorMoveMutex.RLock()
	defer r.operatorMoveMutex.RUnlock()
	moved, _ := partition.findRange(request.RangeKey)
	start, countName := r.admin.StartMove, countCompleted
	if partition.isSplitting {
		start, countName = r.admin.StartRangeMove, countRangeMoves
	}
	var move *bulkmoverpb.Move
	r.requests.rebuildMutex.RLock() // A rebuild forgets the request's ID.
	err := r.waitUntil("move "+request.RequestId+" starts", func(ctx context.Context) (err error) {
		move, err = start(ctx, request)
		return err
	})
	if r.requests.rebuildMutex.RUnlock(); err != nil {
		return nil, err
	}
	r.events.Printf("move %d of %s from group %d to %d started; action: %s; reverses: %d",
		move.Id, move.Partition, move.SourceGroup, move.DestinationGroup, action, move.ReversesMoveId)
	if expected := moved.group.Load(); move.SourceGroup != expected {
		return nil, fmt.Errorf("move %d has source group %d; expected %d", move.Id, move.SourceGroup, expected)
	}
	partition.move.Store(move)
	r.triggers.fire(triggerCopy, move)
	if err := r.applyAction(random, move, action); err != nil {
		return nil, err
	}
	move, err = r.waitForMove(move.Id, client.HasEnded)
	if err != nil {
		return nil, err
	}
	progress := move.Progress
	r.events.Printf("move %d ended after %d ms: %s %s",
		move.Id, move.EndedUnixMs-move.CreatedUnixMs, progress.State, progress.AbortReason)
	reasonIndex := slices.IndexFunc(allowedAbortReasons,
		func(reason string) bool { return strings.Contains(progress.AbortReason, reason) })
	switch {
	case isCompleted(move) && (progress.SourceDigest == "" || progress.SourceDigest != progress.DestinationDigest):
		return nil, fmt.Errorf("move %d completed with digests %q and %q",
			move.Id, progress.SourceDigest, progress.DestinationDigest)
	case isCompleted(move):
		moved.group.Store(move.DestinationGroup)
		r.addCount(sectionMoves, countName, 1)
	case reasonIndex < 0:
		return nil, fmt.Errorf("move %d was aborted: %s", move.Id, progress.AbortReason)
	default:
		r.addCount(sectionMoves, "aborted", 1)
		r.addCount(sectionAborts, allowedAbortReasons[reasonIndex], 1)
	}
	// A later repair could hide a replica that this move left wrong. One that is down is skipped.
	ctx, cancel := context.WithTimeout(r.ctx, callTimeout)
	defer cancel()
	_, _ = r.verifyPartition(ctx, partition)
	return move, nil
}

// applyAction counts the action only if it took effect before the move ended.
func (r *run) applyAction(random *rand.Rand, started *bulkmoverpb.Move, action string) error {
	id := started.Id
	waitForState := func(state bulkmoverpb.MoveState) error {
		move, err := r.waitForMove(id, func(move *bulkmoverpb.Move) bool {
			return client.HasEnded(move) || move.Progress.State == state
		})
		if move.GetProgress().GetState() == state {
			r.addCount(sectionActions, action, 1)
		} else if isCompleted(move) && action == actionManualCutover {
			return fmt.Errorf("move %d completed although its cutover was held", id)
		}
		return err
	}
	switch action {
	case actionPause:
		r.sleep(drawDuration(random, maxActionDelay/2))
		err := errors.Join(r.updateMove(&bulkmoverpb.UpdateMoveRequest{Id: id, Paused: new(true)}),
			waitForState(bulkmoverpb.MoveState_MOVE_STATE_PAUSED))
		r.sleep(drawDuration(random, maxActionDelay))
		return errors.Join(err, r.updateMove(&bulkmoverpb.UpdateMoveRequest{Id: id, Paused: new(false)}))
	case actionCancel:
		r.sleep(drawDuration(random, maxActionDelay))
		return errors.Join(r.sendMoveRequest(id, fmt.Sprintf("move %d is cancelled", id), func(ctx context.Context) error {
			_, err := r.admin.CancelMove(ctx, &bulkmoverpb.MoveRequest{Id: id})
			return err
		}), waitForState(bulkmoverpb.MoveState_MOVE_STATE_ABORTED))
	case actionManualCutover:
		err := waitForState(bulkmoverpb.MoveState_MOVE_STATE_READY)
		r.sleep(drawDuration(random, maxActionDelay))
		r.triggers.fire(triggerCutover, started)
		return errors.Join(err, r.updateMove(&bulkmoverpb.UpdateMoveRequest{Id: id, HoldCutover: new(false)}))
	}
	return nil
}

// sendMoveRequest ignores the refusal that the move with id gives once it has ended.
func (r *run) sendMoveRequest(id uint64, condition string, send func(context.Context) error) error {
	return r.sendRepeatableRequest(fmt.Sprint("move ", id), condition, func(ctx context.Context) error {
		err := send(ctx)
		if bulkmoverpb.GetRefusal(err).GetReason() == bulkmoverpb.Refusal_REASON_INVALID || r.isForgottenMove(id, err) {
			return nil
		}
		return err
	})
}

func (r *run) updateMove(request *bulkmoverpb.UpdateMoveRequest) error {
	return r.sendMoveRequest(request.Id, fmt.Sprintf("the update {%v} is accepted", request), func(ctx context.Context) error {
		_, err := r.admin.UpdateMove(ctx, request)
		return err
	})
}

// waitForMove returns a move that a rebuild has forgotten as aborted, unless it has copied a byte. The run then expects
// its partition in the source group.
func (r *run) waitForMove(id uint64, isReached func(*bulkmoverpb.Move) bool) (move *bulkmoverpb.Move, err error) {
	hasCopied := false
	err = r.waitUntil(fmt.Sprintf("move %d advances", id), func(ctx context.Context) (err error) {
		move, err = r.admin.GetMove(ctx, &bulkmoverpb.MoveRequest{Id: id})
		if hasCopied = hasCopied || move.GetProgress().GetCopiedBytes() > 0; !hasCopied && r.isForgottenMove(id, err) {
			progress := &bulkmoverpb.MoveProgress{State: bulkmoverpb.MoveState_MOVE_STATE_ABORTED, AbortReason: forgottenMoveReason}
			move, err = &bulkmoverpb.Move{Id: id, Progress: progress}, nil
		}
		if err == nil && !isReached(move) {
			err = fmt.Errorf("its progress is {%v}", move.Progress)
		}
		return err
	})
	return move, err
}

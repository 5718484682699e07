package benchmark

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

const (
	movePollInterval   = 20 * time.Millisecond
	moveSampleInterval = 250 * time.Millisecond
)

// performMoves runs all moves at once. It calls onKillFraction once if a kill is configured, when the
// first move has copied that fraction, and returns after that call.
func (r *run) performMoves(ctx context.Context, onKillFraction func()) error {
	if r.MoveTimeout != 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, r.MoveTimeout)
		defer cancel()
	}
	group, groupContext := errgroup.WithContext(ctx)
	// The phases last while all moves run: from the last start to the first acknowledgement, which changes the traffic.
	phaseContext, endPhases := context.WithCancel(groupContext)
	defer endPhases()
	var unstartedCount atomic.Int64
	unstartedCount.Store(int64(len(r.result.Moves)))
	for moveIndex := range r.result.Moves {
		noteStart := sync.OnceFunc(func() {
			if unstartedCount.Add(-1) == 0 && r.hasSuspensions {
				group.Go(func() error { return r.alternatePhases(phaseContext) })
			}
		})
		isKillPending := moveIndex == 0 && r.Kill != ""
		group.Go(func() error {
			return r.performMove(groupContext, moveIndex, func(progress *bulkmoverpb.MoveProgress) {
				if noteStart(); progress.GetState() == bulkmoverpb.MoveState_MOVE_STATE_COMPLETED {
					endPhases()
				}
				hasReached := progress.GetTotalBytes() > 0 &&
					float64(progress.CopiedBytes) >= r.KillFraction*float64(progress.TotalBytes)
				if isKillPending && (hasReached || progress.GetState() == bulkmoverpb.MoveState_MOVE_STATE_COMPLETED) {
					isKillPending = false
					onKillFraction()
				}
			})
		})
	}
	err := group.Wait()
	if err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return fmt.Errorf("the moves did not complete within the move timeout of %v: %w", r.MoveTimeout, err)
	}
	return err
}

// moveUntilAcknowledged starts the move that result describes, and cancels it after an error.
func (r *run) moveUntilAcknowledged(
	ctx context.Context, result *MoveResult, start time.Time, onProgress func(*bulkmoverpb.MoveProgress),
) error {
	startContext, cancel := context.WithTimeout(ctx, adminTimeout)
	defer cancel()
	move, err := r.client.Admin().StartMove(startContext, &bulkmoverpb.StartMoveRequest{
		Partition: result.Partition, DestinationGroup: result.DestinationGroup,
		Options: &bulkmoverpb.MoveOptions{MaxRate: r.MaxRate},
	})
	if err != nil {
		return fmt.Errorf("start the move of partition %q to group %d: %w",
			result.Partition, result.DestinationGroup, err)
	}
	result.ID = move.Id
	r.printf("Move %d: %s from group %d to group %d",
		move.Id, result.Partition, result.SourceGroup, result.DestinationGroup)
	if err := r.waitUntilAcknowledged(ctx, result, start, onProgress); err != nil {
		r.cancelMove(move.Id)
		return fmt.Errorf("move %d: %w", move.Id, err)
	}
	result.AcknowledgedSeconds = time.Since(start).Seconds()
	return nil
}

func (r *run) performMove(ctx context.Context, moveIndex int, onProgress func(*bulkmoverpb.MoveProgress)) error {
	result, start := r.result.Moves[moveIndex], time.Now()
	if err := r.moveUntilAcknowledged(ctx, result, start, onProgress); err != nil {
		return err
	}
	if err := r.waitUntilReplicated(ctx, result); err != nil {
		return fmt.Errorf("move %d: %w", result.ID, err)
	}
	result.Seconds = time.Since(start).Seconds()
	result.KeyCount, result.LogicalBytes = r.moving[moveIndex].GetLiveTotals()
	result.Rate = float64(result.LogicalBytes) / 1e6 / result.Seconds
	result.KeysPerSecond = float64(result.KeyCount) / result.Seconds
	r.printf("Move %d: complete after %.2f s at %.1f MB/s, cutover %.1f ms; %s",
		result.ID, result.Seconds, result.Rate, result.CutoverMs, result.describeTimeline())
	return nil
}

// cancelMove ends an unfinished move, so that its partition can be dropped. It is best effort.
func (r *run) cancelMove(id uint64) {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	_, _ = r.client.Admin().CancelMove(ctx, &bulkmoverpb.MoveRequest{Id: id})
}

func (r *run) getMove(ctx context.Context, id uint64) (*bulkmoverpb.Move, error) {
	ctx, cancel := context.WithTimeout(ctx, adminTimeout)
	defer cancel()
	return r.client.Admin().GetMove(ctx, &bulkmoverpb.MoveRequest{Id: id})
}

func (r *run) waitUntilAcknowledged(
	ctx context.Context, result *MoveResult, start time.Time, onProgress func(*bulkmoverpb.MoveProgress),
) error {
	var lastSample time.Time
	for {
		move, err := r.getMove(ctx, result.ID)
		if err != nil {
			return err
		}
		if r.OnMoveProgress != nil {
			r.OnMoveProgress(move)
		}
		progress := move.GetProgress()
		onProgress(progress)
		isCompleted := progress.GetState() == bulkmoverpb.MoveState_MOVE_STATE_COMPLETED
		sample := MoveSample{
			Seconds:     time.Since(start).Seconds(),
			State:       strings.ToLower(strings.TrimPrefix(progress.GetState().String(), "MOVE_STATE_")),
			CopiedBytes: progress.GetCopiedBytes(), LimitedBy: progress.GetLimitedBy(),
		}
		result.recordCopiedShares(progress, sample.Seconds)
		if isCompleted || time.Since(lastSample) >= moveSampleInterval {
			result.Samples, lastSample = append(result.Samples, sample), time.Now()
		}
		switch {
		case isCompleted:
			result.CutoverMs = progress.CutoverMs
			return nil
		case progress.GetState() == bulkmoverpb.MoveState_MOVE_STATE_ABORTED:
			return errors.New("aborted: " + progress.AbortReason)
		}
		if err := r.waitForNextPoll(ctx); err != nil {
			return err
		}
	}
}

// copiedShares mark the end of a move's start, its middle, the start of its tail, and the end of its copy.
var copiedShares = []float64{0.02, 0.1, 0.5, 0.9, 1}

func (m *MoveResult) recordCopiedShares(progress *bulkmoverpb.MoveProgress, seconds float64) {
	share := float64(progress.GetCopiedBytes()) / float64(max(progress.GetTotalBytes(), 1))
	switch progress.GetState() {
	case bulkmoverpb.MoveState_MOVE_STATE_CATCHING_UP, bulkmoverpb.MoveState_MOVE_STATE_CUTOVER, bulkmoverpb.MoveState_MOVE_STATE_COMPLETED:
		share = 1
	}
	for len(m.CopiedSeconds) < len(copiedShares) && share >= copiedShares[len(m.CopiedSeconds)] {
		m.CopiedSeconds = append(m.CopiedSeconds, seconds)
	}
}

// describeTimeline returns the seconds from the command to each phase's end.
func (m *MoveResult) describeTimeline() string {
	var text strings.Builder
	for index, seconds := range m.CopiedSeconds {
		fmt.Fprintf(&text, "%.0f%% %.2f, ", 100*copiedShares[index], seconds)
	}
	return fmt.Sprintf("timeline in s: %sacknowledged %.2f, every replica %.2f", &text, m.AcknowledgedSeconds, m.Seconds)
}

// waitUntilReplicated waits until every live destination replica holds a completed move. The source
// releases its copy only after all of them do.
func (r *run) waitUntilReplicated(ctx context.Context, result *MoveResult) error {
	for deadline := time.Now().Add(catchUpTimeout); time.Now().Before(deadline); {
		move, err := r.getMove(ctx, result.ID)
		if err != nil {
			return err
		}
		if isReplicated(move.GetProgress(), r.isTakenDown) {
			return nil
		}
		if err := r.waitForNextPoll(ctx); err != nil {
			return err
		}
	}
	return fmt.Errorf("a live destination replica is not complete after %v", catchUpTimeout)
}

// isReplicated reports whether every destination replica holds a completed move. A replica that misses a
// poll still counts, unless it was taken down on purpose.
func isReplicated(progress *bulkmoverpb.MoveProgress, isTakenDown func(nodeID uint64) bool) bool {
	isIncomplete := func(replica *bulkmoverpb.MoveProgress_Replica) bool {
		return !replica.Current && (replica.Live || !isTakenDown(replica.NodeId))
	}
	return !progress.GetSourceRetained() ||
		slices.ContainsFunc(progress.Replicas, (*bulkmoverpb.MoveProgress_Replica).GetCurrent) &&
			!slices.ContainsFunc(progress.Replicas, isIncomplete)
}

func (r *run) isTakenDown(nodeID uint64) bool {
	return nodeID == r.killedNodeID.Load() || slices.Contains(r.DownNodeIDs, nodeID)
}

// waitForNextPoll keeps the total rate of polls about the same for any number of moves.
func (r *run) waitForNextPoll(ctx context.Context) error {
	return sleepUntil(ctx, time.Now().Add(min(movePollInterval*time.Duration(r.MoveCount), moveSampleInterval)))
}

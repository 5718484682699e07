package faulttest

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/client"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
)

// The balancer is enabled throughout, and may split and move one partition. The others are pinned. It leaves groups with an
// operator's move alone, so the run gives it turns in which no such move is open.

const (
	balancedName   = "balanced"
	balancerWindow = time.Second
	// A turn ends once the balancer has started a move, or after maxTurnDuration unless it is the first.
	maxTurnInterval, maxTurnDuration = 40 * time.Second, 10 * time.Second
	// During a turn, hotReaderCount readers make hotRowCount rows hot. That must outweigh any placement of the other partitions.
	hotReaderCount, hotRowCount, hotReadInterval = 16, 200, 2 * time.Millisecond

	countBalancerMoves = "started by the balancer"
)

// runBalancerTurns returns once ctx has ended, and the balancer is disabled.
func (r *run) runBalancerTurns(ctx context.Context, partition *testPartition) {
	random, request := r.newRandom("balancer"), &bulkmoverpb.UpdateBalancerRequest{
		IsEnabled: new(true), WindowMs: new(uint64(balancerWindow.Milliseconds())),
	}
	for _, other := range r.partitions {
		if other != partition {
			request.Pin = append(request.Pin, other.name)
		}
	}
	for r.fail(r.updateBalancer(request)); notify.Sleep(ctx, drawDuration(random, maxTurnInterval)) == nil; {
		if len(partition.listRanges()) < maxRangeCount {
			r.fail(r.runBalancerTurn(random, partition))
		}
	}
	r.fail(r.updateBalancer(&bulkmoverpb.UpdateBalancerRequest{IsEnabled: new(false)}))
}

func (r *run) updateBalancer(request *bulkmoverpb.UpdateBalancerRequest) error {
	return r.sendRepeatableRequest("the balancer", fmt.Sprintf("the balancer has the settings {%v}", request), func(ctx context.Context) error {
		_, err := r.admin.UpdateBalancer(ctx, request)
		return err
	})
}

func (r *run) runBalancerTurn(random *rand.Rand, partition *testPartition) error {
	ctx, stopReads := context.WithCancel(r.ctx)
	var readers sync.WaitGroup
	defer readers.Wait()
	defer stopReads()
	firstRow := random.IntN(len(partition.model.rows) - hotRowCount)
	for range hotReaderCount {
		keys := rand.New(rand.NewPCG(random.Uint64(), 0))
		readers.Go(func() {
			for notify.Sleep(ctx, hotReadInterval) == nil {
				// These reads are only load. The partition's other readers check the answers.
				_, _, _ = r.loadClient.Get(ctx, partition.name, formatKey(firstRow+keys.IntN(hotRowCount), 0))
			}
		})
	}
	r.operatorMoveMutex.Lock()
	defer r.operatorMoveMutex.Unlock()
	r.events.Printf("the balancer's turn begins")
	startedAt, isFirst := time.Now(), r.getCount(sectionMoves, countBalancerMoves) == 0
	return r.waitUntil("the balancer starts a move", func(ctx context.Context) error {
		if !isFirst && time.Since(startedAt) > maxTurnDuration {
			return nil
		}
		status, err := r.admin.GetBalancerStatus(ctx, &bulkmoverpb.Empty{})
		for _, action := range status.GetRecentActions() {
			if action.MoveId != 0 && (isFirst || action.UnixMs >= startedAt.UnixMilli()) {
				r.events.Printf("the balancer has started move %d, because %s", action.MoveId, action.Reason)
				r.triggers.fire(triggerCopy, &bulkmoverpb.Move{SourceGroup: action.Group, DestinationGroup: action.DestinationGroup})
				r.addCount(sectionMoves, countBalancerMoves, 1)
				return nil
			}
		}
		return errors.Join(err, fmt.Errorf("its status is {%v}", status))
	})
}

// trackRanges keeps the ranges of the partition that the balancer changes current, until ctx ends.
func (r *run) trackRanges(ctx context.Context, partition *testPartition) {
	for notify.Sleep(ctx, 4*pollInterval) == nil {
		callContext, cancel := context.WithTimeout(ctx, callTimeout)
		described, err := r.admin.GetPartition(callContext, &bulkmoverpb.PartitionRequest{Name: partition.name})
		if cancel(); err != nil {
			continue
		}
		ranges := make([]*testRange, len(described.Ranges))
		for index, part := range described.Ranges {
			ranges[index] = &testRange{startKey: part.Bounds.GetStartKey()}
			ranges[index].group.Store(part.Group)
		}
		partition.mutex.Lock()
		partition.ranges = ranges
		partition.mutex.Unlock()
	}
}

// checkBalancerMoves requires that the balancer has left the pinned partitions alone, and that its moves have ended as others must.
func (r *run) checkBalancerMoves(ctx context.Context) error { return r.checkListedMoves(ctx, false) }

func (r *run) checkEndedBalancerMoves(ctx context.Context) error {
	return r.checkListedMoves(ctx, true)
}

func (r *run) checkListedMoves(ctx context.Context, allowsOpenMoves bool) error {
	listed, err := r.admin.ListMoves(ctx, &bulkmoverpb.ListMovesRequest{})
	for _, move := range listed.GetMoves() {
		progress := move.Progress
		switch isAllowed := func(reason string) bool { return strings.Contains(progress.AbortReason, reason) }; {
		case move.BalancerReason == "":
		case !strings.HasPrefix(move.Partition, balancedName) && !strings.HasPrefix(move.Partition, copyName):
			r.fail(fmt.Errorf("the balancer has moved the pinned partition %s in move %d", move.Partition, move.Id))
		case isCompleted(move) && (progress.SourceDigest == "" || progress.SourceDigest != progress.DestinationDigest):
			r.fail(fmt.Errorf("move %d completed with digests %q and %q", move.Id, progress.SourceDigest, progress.DestinationDigest))
		case allowsOpenMoves && !client.HasEnded(move):
		case !isCompleted(move) && !slices.ContainsFunc(allowedAbortReasons, isAllowed):
			r.fail(fmt.Errorf("move %d of the balancer has not completed: {%v}", move.Id, progress))
		}
	}
	return err
}

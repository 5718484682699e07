package control

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/server/control/nodelist"
)

type (
	startRequest  = bulkmoverpb.StartMoveRequest
	updateRequest = bulkmoverpb.UpdateMoveRequest
)

func TestStartMoveIsValidated(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, Config{MaxRunningMoves: 1, MaxQueuedMoves: 1})
	for _, name := range []string{"running", "queued", "idle"} {
		c.createPartition(name, 1)
	}
	running := mustCall(c, (*Service).StartMove,
		&startRequest{Partition: "running", DestinationGroup: 2, RequestId: "r"})
	dryRun := mustCall(c, (*Service).StartMove, &startRequest{Partition: "queued", DestinationGroup: 2, DryRun: true})
	requireEqual(t, "the dry run's ID and sizes", [3]uint64{
		dryRun.Id, dryRun.RequiredDiskBytes, dryRun.Progress.TotalBytes,
	}, [3]uint64{0, 2200, fakeLogicalBytes})
	queued := c.startMove("queued", 2, nil)
	writeCount := c.log.getWriteCount()

	requireRefusal(c, (*Service).StartMove, &startRequest{Partition: "absent", DestinationGroup: 2},
		reasonNotFound, `"absent"`)
	requireRefusal(c, (*Service).StartMove, &startRequest{Partition: "idle", DestinationGroup: 9},
		reasonNotFound, "group 9")
	requireRefusal(c, (*Service).StartMove, &startRequest{Partition: "idle"}, reasonInvalid, "control group")
	requireRefusal(c, (*Service).StartMove, &startRequest{Partition: "idle", DestinationGroup: 1},
		reasonInvalid, "already owns")
	requireRefusal(c, (*Service).StartMove, &startRequest{Partition: "running", DestinationGroup: 3}, reasonInvalid,
		fmt.Sprintf("moving to group 2 in move %d", running.Id))
	requireRefusal(c, (*Service).StartMove, &startRequest{Partition: "queued", DestinationGroup: 3}, reasonInvalid,
		fmt.Sprintf("queued to move to group 2 in move %d", queued.Id))
	requireRefusal(c, (*Service).StartMove, &startRequest{Partition: "idle", DestinationGroup: 2, RequestId: "r"},
		reasonInvalid, "already started")
	requireRefusal(c, (*Service).StartMove, &startRequest{RequestId: strings.Repeat("r", 513)},
		reasonInvalid, "513 bytes")
	requireRefusal(c, (*Service).GetMove, &bulkmoverpb.MoveRequest{Id: 99}, reasonNotFound, "move 99")
	requireRefusal(c, (*Service).CancelMove, &bulkmoverpb.MoveRequest{Id: 99}, reasonNotFound, "move 99")
	requireRefusal(c, (*Service).UpdateMove, &updateRequest{Id: 99}, reasonNotFound, "move 99")
	_, err := c.getLeader().StartMove(t.Context(), &startRequest{Partition: "idle", DestinationGroup: 2})
	requireEqual(t, "the refusal of a full queue", getReason(err), bulkmoverpb.Refusal_REASON_OVERLOADED)
	repeated := mustCall(c, (*Service).StartMove,
		&startRequest{Partition: "running", DestinationGroup: 2, RequestId: "r"})
	requireEqual(t, "the repeated request's move", repeated.Id, running.Id)
	requireEqual(t, "the write count", c.log.getWriteCount(), writeCount)
}

func TestConcurrentStartsCreateOneMove(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, Config{})
	c.createPartition("p", 1)
	var calls sync.WaitGroup
	var successCount atomic.Int32
	for index := range uint64(16) {
		calls.Go(func() {
			if _, err := c.getLeader().StartMove(t.Context(),
				&startRequest{Partition: "p", DestinationGroup: 2 + index%2}); err == nil {
				successCount.Add(1)
			}
		})
	}
	calls.Wait()
	requireEqual(t, "the success count", successCount.Load(), 1)
}

func TestStartMoveAccountsForPendingReservations(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, Config{MaxIncomingMoves: 1})
	source, destination := c.groups[1], c.groups[2]
	destination.runLocked(func() {
		destination.availableBytes[7], destination.availableBytes[9], destination.deadNodeID = 0, 6599, 7
	})
	c.log.changeLeader()
	for _, name := range []string{"started", "queued", "third"} {
		c.createPartition(name, 1)
	}
	requireEqual(t, "the available bytes", c.startMove("started", 2, nil).AvailableDiskBytes, 6599)
	requireEqual(t, "the available bytes", c.startMove("queued", 2, nil).AvailableDiskBytes, 4399)
	third := &startRequest{Partition: "third", DestinationGroup: 2, DryRun: true}
	requireRefusal(c, (*Service).StartMove, third, reasonInvalid, "node 9")

	// Once a move copies, the destination's own figure includes it.
	source.runLocked(func() { source.copiedBytes = 1 })
	waitUntil(t, "only the queued move is subtracted", func() bool {
		move, _ := callLeader(c, (*Service).StartMove, third)
		return move.GetAvailableDiskBytes() == 4399
	})
}

func TestStartMoveAccountsForOtherGroupsOnFileSystem(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4, Config{})
	for groupID, nodeID := range map[uint64]uint64{2: 7, 3: 12} {
		destination := c.groups[groupID]
		destination.runLocked(func() {
			destination.availableBytes[nodeID], destination.fileSystemIDs = 3000, map[uint64]string{nodeID: "shared"}
		})
	}
	c.log.changeLeader()
	c.createPartition("first", 1)
	c.createPartition("second", 1)
	first := c.startMove("first", 2, nil)
	second := &startRequest{Partition: "second", DestinationGroup: 3, DryRun: true}
	requireRefusal(c, (*Service).StartMove, second, reasonInvalid, "node 12 has 800 B available after 2.2 kB")
	mustCall(c, (*Service).StartMove, &startRequest{Partition: "second", DestinationGroup: 4, DryRun: true})
	mustCall(c, (*Service).CancelMove, &bulkmoverpb.MoveRequest{Id: first.Id})
	mustCall(c, (*Service).StartMove, second)
}

func TestQueueAdmitsMovesInOrder(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4, Config{})
	startMove := func(
		name string, sourceID, destinationID uint64, expectedState bulkmoverpb.MoveState,
	) *bulkmoverpb.Move {
		c.createPartition(name, sourceID)
		move := c.startMove(name, destinationID, nil)
		requireEqual(t, "the state of move "+name, move.Progress.State, expectedState)
		return move
	}
	first := startMove("first", 1, 2, stateCopying)
	startMove("second", 1, 2, stateCopying)
	paused := startMove("paused", 1, 2, stateQueued)
	cancelled := startMove("cancelled", 1, 2, stateQueued)
	next := startMove("next", 1, 3, stateQueued)
	last := startMove("last", 1, 2, stateQueued)
	startMove("swap", 2, 1, stateCopying)
	startMove("unrelated", 3, 4, stateCopying)

	requireEqual(t, "the state", mustCall(c, (*Service).UpdateMove,
		&updateRequest{Id: paused.Id, Paused: new(true)}).Progress.State, statePaused)
	requireEqual(t, "the state",
		mustCall(c, (*Service).CancelMove, &bulkmoverpb.MoveRequest{Id: cancelled.Id}).Progress.State, stateAborted)
	c.log.changeLeader()
	c.completeMove(first)
	requireEqual(t, "the next move's state", c.getMove(next.Id).Progress.State, stateCopying)
	requireEqual(t, "the last move's state", c.getMove(last.Id).Progress.State, stateQueued)
	requireEqual(t, "the state", mustCall(c, (*Service).UpdateMove,
		&updateRequest{Id: paused.Id, Paused: new(false)}).Progress.State, stateQueued)
	c.completeMove(next)
	requireEqual(t, "the resumed move's state", c.getMove(paused.Id).Progress.State, stateCopying)
	requireEqual(t, "whether the source has the cancelled move", c.groups[1].getMove(cancelled.Id) != nil, false)
	requireEqual(t, "the open move count", len(mustCall(c, (*Service).GetStatus, nil).Moves), 5)
}

func TestUpdatesReachSourceAndProgressIsNotWritten(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, Config{})
	c.createPartition("p", 1)
	move, source := c.startMove("p", 2, nil), c.groups[1]
	writeCount := c.log.getWriteCount()
	source.runLocked(func() { source.copiedBytes = 500 })
	waitUntil(t, "the progress is shown", func() bool { return c.getMove(move.Id).Progress.CopiedBytes == 500 })
	requireEqual(t, "the write count", c.log.getWriteCount(), writeCount)

	updated := mustCall(c, (*Service).UpdateMove,
		&updateRequest{Id: move.Id, Paused: new(true), HoldCutover: new(true)})
	requireEqual(t, "the state", updated.Progress.State, statePaused)
	source.setLeader(6)
	updated = mustCall(c, (*Service).UpdateMove, &updateRequest{Id: move.Id, Paused: new(false)})
	requireEqual(t, "the state", updated.Progress.State, stateCopying)
	options := source.getMove(move.Id).Spec.Options
	requireEqual(t, "paused and hold_cutover at the source", [2]bool{options.Paused, options.HoldCutover},
		[2]bool{false, true})

	mustCall(c, (*Service).ReplaceNode,
		&bulkmoverpb.ReplaceNodeRequest{OldNodeId: 7, NewNode: c.groups[2].startNode(t, 100)})
	waitUntil(t, "the source has the new destination node", func() bool {
		return nodelist.ContainsNode(source.getMove(move.Id).Spec.Destination.Nodes, 100)
	})
}

func TestSourceRejectionAndAbortEndMove(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, Config{})
	c.createPartition("rejected", 1)
	c.applyCommand(1, &clusterpb.Command{Kind: &clusterpb.Command_AbortMove{AbortMove: &clusterpb.AbortMove{
		Spec: &clusterpb.MoveSpec{Id: 99, Partition: "rejected"},
	}}})
	move := c.waitForState(c.startMove("rejected", 2, nil).Id, stateAborted)
	requireEqual(t, "the abort reason", move.Progress.AbortReason,
		fmt.Sprintf("group 1 rejected the move: move %d has ended", move.Id))

	c.createPartition("aborted", 1)
	move = c.startMove("aborted", 2, nil)
	c.applyCommand(1, &clusterpb.Command{Kind: &clusterpb.Command_AbortMove{AbortMove: &clusterpb.AbortMove{
		Spec: c.waitForSource(move).Spec, Reason: "digest mismatch",
	}}})
	requireEqual(t, "the abort reason", c.waitForState(move.Id, stateAborted).Progress.AbortReason, "digest mismatch")
	c.requireRoute("aborted", 1, 1)
	requireRefusal(c, (*Service).UpdateMove, &updateRequest{Id: move.Id, Paused: new(true)},
		reasonInvalid, "digest mismatch")
	mustCall(c, (*Service).CancelMove, &bulkmoverpb.MoveRequest{Id: move.Id})
}

func TestReverseMoveNeedsRetainedSource(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, Config{})
	c.createPartition("p", 1)
	forward := c.startMove("p", 2, nil)
	reverseRequest := &startRequest{ReversesMoveId: forward.Id}
	requireRefusal(c, (*Service).StartMove, reverseRequest, reasonInvalid, "has not completed")
	requireEqual(t, "source_retained", c.completeMove(forward).Progress.SourceRetained, true)
	requireRefusal(c, (*Service).StartMove, reverseRequest, reasonInvalid, "does not retain")
	requireRefusal(c, (*Service).CancelMove, &bulkmoverpb.MoveRequest{Id: forward.Id},
		reasonInvalid, "start a new move")
	mustCall(c, (*Service).UpdateMove, &updateRequest{Id: forward.Id, HoldCutover: new(false)})
	requireRefusal(c, (*Service).UpdateMove, &updateRequest{Id: forward.Id, Paused: new(true)},
		reasonInvalid, "has completed")
	mustCall(c, (*Service).UpdateMove, &updateRequest{
		Id: forward.Id, Paused: new(false), MaxRate: new(forward.Options.MaxRate), HoldCutover: new(false),
	})

	mustCall(c, (*Service).UpdateMove, &updateRequest{Id: forward.Id, KeepSourceMs: new(uint64(60_000))})
	requireEqual(t, "keep_source_ms at the source", c.groups[1].getMove(forward.Id).Spec.Options.KeepSourceMs, 60_000)
	requireRefusal(c, (*Service).CancelMove, &bulkmoverpb.MoveRequest{Id: forward.Id}, reasonInvalid, "move reverse")
	reverse := mustCall(c, (*Service).StartMove, reverseRequest)
	requireEqual(t, "the required disk bytes", reverse.RequiredDiskBytes, 0)
	requireEqual(t, "reverses_move_id at the source", c.waitForSource(reverse).Spec.ReversesMoveId, forward.Id)
	c.completeMove(reverse)
	c.requireRoute("p", 1, 3)
	requireRefusal(c, (*Service).StartMove, reverseRequest, reasonInvalid, "not the latest")

	// The next move from group 1 makes it forget the forward move.
	last := c.completeMove(c.startMove("p", 2, &bulkmoverpb.MoveOptions{KeepSourceMs: 60_000}))
	c.releaseSource(reverse)
	waitUntil(t, "both sources are released", func() bool {
		return !c.getMove(forward.Id).Progress.SourceRetained && !c.getMove(reverse.Id).Progress.SourceRetained
	})
	requireRefusal(c, (*Service).UpdateMove, &updateRequest{Id: reverse.Id, KeepSourceMs: new(uint64(1))},
		reasonInvalid, "already released")

	mustCall(c, (*Service).DropPartition, &bulkmoverpb.PartitionRequest{Name: "p"})
	waitUntil(t, "the drop ends the retention", func() bool {
		return c.groups[1].getMove(last.Id).Spec.Options.GetKeepSourceMs() == 0
	})
}

func TestHistoryEvictsOldestReleasedMoves(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, Config{MaxEndedMoves: 3})
	c.createPartition("p", 1)
	ids := []uint64{c.completeMove(c.startMove("p", 2, nil)).Id}
	for range 4 {
		move := c.startMove("p", 1, &bulkmoverpb.MoveOptions{Paused: true})
		ids = append(ids, mustCall(c, (*Service).CancelMove, &bulkmoverpb.MoveRequest{Id: move.Id}).Id)
	}
	for range 2 {
		var listedIDs []uint64
		for _, move := range mustCall(c, (*Service).ListMoves, nil).Moves {
			listedIDs = append(listedIDs, move.Id)
		}
		requireEqual(t, "the move IDs", fmt.Sprint(listedIDs), fmt.Sprint([]uint64{ids[0], ids[3], ids[4]}))
		c.log.changeLeader()
	}
}

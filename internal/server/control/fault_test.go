package control

import (
	"fmt"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// runLifecycle creates, moves, pauses, cancels, drops and recreates a partition. It repeats a request
// whose outcome is unknown, and requires the same result whichever step fails.
func runLifecycle(c *testCluster) {
	t := c.t
	createPartition := func(groupID uint64) {
		waitUntil(t, "the partition exists", func() bool {
			_, err := callLeader(c, (*Service).CreatePartition,
				&bulkmoverpb.CreatePartitionRequest{Name: "p", Group: groupID})
			if err != nil {
				_, err = callLeader(c, (*Service).Lookup, &bulkmoverpb.LookupRequest{Partition: "p"})
			}
			return err == nil
		})
		c.requireRoute("p", groupID, 1)
		requireEqual(t, "the owner's partition count", len(c.groups[groupID].listOwnedPartitions()), 1)
	}
	createPartition(1)

	first := mustCall(c, (*Service).StartMove,
		&bulkmoverpb.StartMoveRequest{Partition: "p", DestinationGroup: 2, RequestId: "first"})
	c.waitForSource(first)
	mustCall(c, (*Service).UpdateMove, &bulkmoverpb.UpdateMoveRequest{Id: first.Id, MaxRate: new(uint64(80))})
	requireEqual(t, "max_rate at the source", c.groups[1].getMove(first.Id).Spec.Options.MaxRate, 80)
	c.completeMove(first)
	c.requireRoute("p", 2, 2)

	second := mustCall(c, (*Service).StartMove,
		&bulkmoverpb.StartMoveRequest{Partition: "p", DestinationGroup: 1, RequestId: "second"})
	c.waitForSource(second)
	cancelled := mustCall(c, (*Service).CancelMove, &bulkmoverpb.MoveRequest{Id: second.Id})
	requireEqual(t, "the abort reason", cancelled.Progress.AbortReason, CancelReason)
	requireEqual(t, "the abort reason at the source", c.groups[2].getMove(second.Id).AbortReason, CancelReason)
	c.requireRoute("p", 2, 2)

	waitUntil(t, "the partition is dropped", func() bool {
		_, err := callLeader(c, (*Service).DropPartition, &bulkmoverpb.PartitionRequest{Name: "p"})
		return err == nil || getReason(err) == reasonNotFound
	})
	requireRefusal(c, (*Service).Lookup, &bulkmoverpb.LookupRequest{Partition: "p"}, reasonNotFound, "does not exist")
	requireEqual(t, "the partition count after the drop", len(c.groups[2].listOwnedPartitions()), 0)
	createPartition(2)
	// The tracker's last steps run in the background, and must be among the counted ones in every run.
	waitUntil(t, "the dropped partition's kept copy is released", func() bool { return !c.getMove(first.Id).Progress.SourceRetained })

	// A command of a failed attempt or of a deposed leader arrives last, and must change nothing.
	for _, group := range c.groups {
		group.mutex.Lock()
		commands := slices.Clone(group.delayedCommands)
		group.mutex.Unlock()
		for _, command := range commands {
			_, _ = group.applyCommand(command)
		}
	}
	requireEqual(t, "the partitions of group 1", fmt.Sprint(c.groups[1].listOwnedPartitions()), "[]")
	requireEqual(t, "the partitions of group 2", fmt.Sprint(c.groups[2].listOwnedPartitions()), "[p]")

	c.log.changeLeader()
	c.requireRoute("p", 2, 1)
	moves := mustCall(c, (*Service).ListMoves, nil).Moves
	requireEqual(t, "the move count", len(moves), 2)
	requireEqual(t, "the first move's state", moves[0].Progress.State, stateCompleted)
	requireEqual(t, "the second move's state", moves[1].Progress.State, stateAborted)
}

func TestLifecycleSurvivesEachFaultAtEachStep(t *testing.T) {
	t.Parallel()
	// The final run, which has no fault, checks that stepCount covers every step.
	const stepCount = 22
	var runs errgroup.Group
	runs.SetLimit(stepCount)
	for _, kind := range []faultKind{
		faultLost, faultApplied, faultDelayed, faultLeaderChangeBefore, faultLeaderChangeAfter,
	} {
		for step := 1; step <= stepCount; step++ {
			runs.Go(func() error {
				t.Run(fmt.Sprintf("%s_at_%d", kind, step), func(t *testing.T) {
					c := startCluster(t, 2, Config{})
					c.log.runLocked(func() { c.log.stepCount, c.log.faultStep, c.log.faultKind = 0, step, kind })
					runLifecycle(c)
					c.log.runLocked(func() {
						requireEqual(t, "whether the fault fired", c.log.stepCount >= step, true)
					})
				})
				return nil
			})
		}
	}
	requireNoError(t, runs.Wait())

	c := startCluster(t, 2, Config{})
	c.log.runLocked(func() { c.log.stepCount = 0 })
	runLifecycle(c)
	c.log.runLocked(func() { requireEqual(t, "the step count without a fault", c.log.stepCount, stepCount) })
}

func TestReloadSeesWriteThatCommitsLate(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, Config{})
	c.log.runLocked(func() { c.log.faultStep, c.log.faultKind = c.log.stepCount+1, faultDelayed })
	_, err := callLeader(c, (*Service).CreatePartition, &bulkmoverpb.CreatePartitionRequest{Name: "p", Group: 1})
	requireEqual(t, "whether the outcome is unknown", err != nil && bulkmoverpb.GetRefusal(err) == nil, true)
	requireRefusal(c, (*Service).CreatePartition, &bulkmoverpb.CreatePartitionRequest{Name: "p", Group: 2},
		reasonInvalid, "already exists in group 1")
}

func TestDeposedLeaderServesOnlyRoutes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, Config{})
	c.createPartition("old", 1)
	deposed := c.getLeader()
	c.log.runLocked(func() { c.log.staleTerm, c.log.term = c.log.term, c.log.term+1 })
	c.createPartition("new", 1)

	_, err := deposed.Lookup(t.Context(), &bulkmoverpb.LookupRequest{Partition: "old"})
	requireNoError(t, err)
	_, err = deposed.Lookup(t.Context(), &bulkmoverpb.LookupRequest{Partition: "new"})
	requireEqual(t, "whether a lookup miss is retryable", bulkmoverpb.GetRefusal(err).IsRetryable(), true)
	_, err = deposed.DropPartition(t.Context(), &bulkmoverpb.PartitionRequest{Name: "new"})
	requireEqual(t, "whether a drop is retryable", bulkmoverpb.GetRefusal(err).IsRetryable(), true)

	c.log.runLocked(func() { c.log.staleTerm = 0 })
	_, err = deposed.Lookup(t.Context(), &bulkmoverpb.LookupRequest{Partition: "old"})
	requireEqual(t, "a follower's refusal", getReason(err), bulkmoverpb.Refusal_REASON_NOT_LEADER)
}

// A new source leader can answer a poll before it has applied its log.
func TestStalePollsDoNotAbortCommittedMove(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, Config{})
	c.createPartition("p", 1)
	move, source := c.startMove("p", 2, nil), c.groups[1]
	c.commitMove(move)
	c.log.changeLeader()
	source.runLocked(func() { source.hiddenPollCount = 10 })
	requireRefusal(c, (*Service).CancelMove, &bulkmoverpb.MoveRequest{Id: move.Id}, reasonInvalid,
		"cannot be cancelled; to return partition \"p\" to group 1")
	c.markDelivered(move)
	c.waitForState(move.Id, stateCompleted)
	c.requireRoute("p", 2, 2)

	source.runLocked(func() { source.hiddenPollCount = 1 })
	mustCall(c, (*Service).UpdateMove, &bulkmoverpb.UpdateMoveRequest{Id: move.Id, KeepSourceMs: new(uint64(1000))})
	requireEqual(t, "source_retained", c.getMove(move.Id).Progress.SourceRetained, true)
}

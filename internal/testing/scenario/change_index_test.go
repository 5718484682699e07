package scenario

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

const (
	changeIndexBytes = 1 << 20
	// Each write of a long key adds about longKeyBytes to the change index.
	longKeyBytes = 1000
	longKeyCount = 3000
)

func startSmallIndexCluster(t *testing.T) (*testCluster, *recordSet) {
	c := startCluster(t, "--change-index-size", strconv.Itoa(changeIndexBytes), "--log-retention", "64MiB")
	records := c.newRecordSet("moving", sourceGroup)
	records.putRandomRecords(0, smallKeyCount, 1)
	return c, records
}

// writeLongKeys adds about indexBytes to the change index, and overwrites and deletes some of the other records.
func (s *recordSet) writeLongKeys(round, indexBytes int) {
	keyCount := indexBytes / longKeyBytes
	var mutations []*bulkmoverpb.Mutation
	for offset := range keyCount {
		key := fmt.Appendf(nil, "%0*d", longKeyBytes, (round*keyCount+offset)%longKeyCount)
		mutations = append(mutations, &bulkmoverpb.Mutation{Key: key, Value: s.newRandomValue(10)})
	}
	s.applyMutations(mutations...)
	s.putRandomRecords(round%100, smallKeyCount, 200)
	s.deleteRecords(100+round%100, smallKeyCount, 200)
}

// overflowChangeIndex writes twice the size of the change index, and calls afterRound after each eighth of that size.
func (s *recordSet) overflowChangeIndex(afterRound func()) {
	for round := range 16 {
		s.writeLongKeys(round, changeIndexBytes/8)
		afterRound()
	}
}

func (c *testCluster) getStoreReport(group uint64, request *clusterpb.WatchStoreRequest) *clusterpb.StoreReport {
	c.t.Helper()
	report, err := clustergrpc.NewPeerClient(c.getConnection(c.getLeader(group))).WatchStore(c.newContext(), request)
	c.requireNoError(err)
	return report
}

func (c *testCluster) completeKeptMove(name string) uint64 {
	id := c.startMove(name, destinationGroup, &bulkmoverpb.MoveOptions{KeepSourceMs: uint64(time.Hour.Milliseconds())})
	c.waitForCompletion(id)
	return id
}

func (c *testCluster) startReverseMove(id uint64, options *bulkmoverpb.MoveOptions, isDryRun bool) *bulkmoverpb.Move {
	c.t.Helper()
	move, err := c.admin.StartMove(c.newContext(),
		&bulkmoverpb.StartMoveRequest{ReversesMoveId: id, Options: options, DryRun: isDryRun})
	c.requireNoError(err)
	return move
}

// cancelReverseMove starts a reverse move of move id, and cancels it once it holds the owner's records.
func (c *testCluster) cancelReverseMove(id uint64) {
	c.t.Helper()
	reverse := c.startReverseMove(id, &bulkmoverpb.MoveOptions{HoldCutover: true}, false)
	digest := c.getPartition(reverse.Partition).Digest
	c.waitForProgress(reverse.Id, "digest "+digest,
		func(progress *bulkmoverpb.MoveProgress) bool { return progress.DestinationDigest == digest })
	c.cancelMove(reverse.Id)
}

func (c *testCluster) requireReverseEstimate(id uint64, isFullCopy bool, minBytes, maxBytes uint64) {
	c.t.Helper()
	plan := c.startReverseMove(id, nil, true)
	if plan.IsFullCopy != isFullCopy || plan.EstimatedTransferBytes < minBytes ||
		plan.EstimatedTransferBytes > maxBytes {
		c.t.Fatalf("the dry run is %v; expected is_full_copy %t and %d to %d bytes",
			plan, isFullCopy, minBytes, maxBytes)
	}
}

func TestPauseOutlastsTheChangeIndex(t *testing.T) {
	c, records := startSmallIndexCluster(t)
	id := c.startSlowMove(records.partition, destinationGroup)
	c.runCommand("move pause %d", id)
	c.runCommand("move set-rate %d 0", id)
	request := &clusterpb.WatchStoreRequest{Partition: records.partition}
	before := c.getStoreReport(destinationGroup, request)
	// The writes wait for the move, so that the test does not depend on the speed of either.
	waitForBacklog := func() {
		c.waitUntil(func() error {
			from := c.getStoreReport(destinationGroup, request).GetState().GetMove().GetChangesThrough()
			backlog := c.getStoreReport(sourceGroup,
				&clusterpb.WatchStoreRequest{Partition: records.partition, ChangesAfter: from}).ChangeBacklog
			return checkCondition(backlog != nil && backlog.IndexBytes < changeIndexBytes/2,
				"the backlog after index %d is {%v}", from, backlog)
		})
	}
	records.overflowChangeIndex(waitForBacklog)
	c.runCommand("leader transfer %d --to %d", sourceGroup, c.getFollower(sourceGroup))
	records.overflowChangeIndex(waitForBacklog)

	floor := c.getStoreReport(sourceGroup, request).State.ChangeIndexFloor
	if report := c.getStoreReport(destinationGroup, request); report.HasFullCoverage ||
		floor <= before.State.Move.ChangesThrough {
		t.Fatalf("the paused move has copied every range, or the floor %d has not passed its first checkpoint: %v",
			floor, report)
	}
	c.waitForState(id, statePaused)
	c.finishMove(id)
	if actual, expected :=
		c.getStoreReport(destinationGroup, request).Partition.StoreId, before.Partition.StoreId; actual != expected {
		t.Errorf("the partition is in store %d; expected store %d, which has the ranges copied before the pause",
			actual, expected)
	}
	records.checkRecords(destinationGroup)
	c.checkReplicas(records.partition, destinationGroup)
}

func TestKeptCopyOutlastsTheChangeIndex(t *testing.T) {
	c, records := startSmallIndexCluster(t)
	id := c.completeKeptMove(records.partition)
	records.overflowChangeIndex(func() {})
	logicalBytes := c.getPartition(records.partition).LogicalBytes
	c.requireReverseEstimate(id, true, logicalBytes, logicalBytes)

	// The full copy replaces the kept one, and the move stays reversible without it.
	c.cancelReverseMove(id)
	c.requireReverseEstimate(id, true, logicalBytes, logicalBytes)
	c.runCommand("move reverse %d", id)
	records.checkRecords(sourceGroup)
	c.checkReplicas(records.partition, sourceGroup)
	c.waitForCleanUp(sourceGroup, 1)
}

func TestCancelledReverseMoveLeavesTheKeptCopy(t *testing.T) {
	c, records := startSmallIndexCluster(t)
	request := &clusterpb.WatchStoreRequest{Partition: records.partition}
	keptStoreID := c.getStoreReport(sourceGroup, request).Partition.StoreId
	id := c.completeKeptMove(records.partition)
	// The rounds overflow the change index together, but none does by itself.
	const roundBytes = changeIndexBytes / 2
	for round := range 4 {
		records.writeLongKeys(round, roundBytes)
		c.requireReverseEstimate(id, false, roundBytes, roundBytes+roundBytes/10)
		c.cancelReverseMove(id)
	}
	c.applyToNodes(c.KillNode, listInitialMembers(sourceGroup)...)
	c.applyToNodes(c.StartNode, listInitialMembers(sourceGroup)...)
	c.waitUntilCurrent(sourceGroup)
	records.writeLongKeys(4, roundBytes)
	c.runCommand("move reverse %d", id)
	if actual := c.getStoreReport(sourceGroup, request).Partition.StoreId; actual != keptStoreID {
		t.Errorf("the partition is in store %d; expected the kept store %d", actual, keptStoreID)
	}
	records.checkRecords(sourceGroup)
	c.checkReplicas(records.partition, sourceGroup)
}

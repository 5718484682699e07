package scenario

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/client"
	"github.com/porchester-graph/bulkmover/internal/testing/faultinject"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// The bound holds only if the machine runs every node on time, so it is off by default. Set it to 2s on
// an idle machine; see journal/fault-cases.md.
var maxWriteGap = flag.Duration("max-write-gap", 0, "fail if writes stop for longer than this; 0 only logs the gaps")

const (
	// cutoverSyncDelay makes each step of a cutover last long enough to be observed.
	cutoverSyncDelay = 20 * time.Millisecond
	// maxCutoverCount bounds the cutovers that a test runs until its fault has come at the planned step.
	maxCutoverCount = 10
)

// cutoverStep is a state that a cutover passes through, in this order.
type cutoverStep string

const (
	stepCatchingUp cutoverStep = "catching up"
	stepFrozen     cutoverStep = "frozen"
	stepPrepared   cutoverStep = "prepared"
	stepCommitted  cutoverStep = "committed"
	stepActivated  cutoverStep = "activated"
)

var cutoverSteps = []cutoverStep{stepCatchingUp, stepFrozen, stepPrepared, stepCommitted, stepActivated}

func (c *testCluster) checkWriteGap(description string, gap time.Duration) {
	c.t.Helper()
	c.t.Logf("%s: write gap %v", description, gap.Round(time.Millisecond))
	if *maxWriteGap > 0 && gap > *maxWriteGap {
		c.t.Errorf("%s: the write gap is above %v", description, *maxWriteGap)
	}
}

// getCutoverStep reads the catalogs of the two leaders.
func (c *testCluster) getCutoverStep(name string, sourceLeader, destinationLeader uint64) cutoverStep {
	getRecord := func(id uint64) *clusterpb.PartitionRecord {
		report, err := clustergrpc.NewPeerClient(c.getConnection(id)).WatchStore(c.t.Context(),
			&clusterpb.WatchStoreRequest{Partition: name})
		c.requireNoError(err)
		return report.Partition
	}
	source, destination := getRecord(sourceLeader), getRecord(destinationLeader)
	switch {
	case destination.State == catalog.Serving:
		return stepActivated
	case source.State == catalog.Serving:
		return stepCatchingUp
	case source.State != catalog.Frozen:
		return stepCommitted
	case destination.Incoming.PreparedAttempt != 0:
		return stepPrepared
	default:
		return stepFrozen
	}
}

// waitForCutoverStep returns the first step observed at or after step.
func (c *testCluster) waitForCutoverStep(step cutoverStep, getStep func() cutoverStep) cutoverStep {
	for ctx := c.newContext(); ; time.Sleep(time.Millisecond) {
		if observed := getStep(); slices.Index(cutoverSteps, observed) >= slices.Index(cutoverSteps, step) {
			return observed
		}
		c.requireNoError(ctx.Err())
	}
}

// The failed node stays down until the move has completed and writes have resumed.
func TestCutoverSurvivesOneFailedNode(t *testing.T) {
	t.Parallel()
	for index, role := range []string{
		"source leader", "source follower", "destination leader", "destination follower",
	} {
		t.Run(role, func(t *testing.T) {
			c := startCluster(t)
			model := c.loadPartition("moving", sourceGroup, partitionBytes/24)
			c.setFaults(faultinject.Faults{SyncDelay: cutoverSyncDelay},
				slices.Concat(listInitialMembers(sourceGroup), listInitialMembers(destinationGroup))...)
			from, to := sourceGroup, destinationGroup
			runCutover := func(step cutoverStep, fault string, failNode, recoverNode func(uint64) error) cutoverStep {
				id := c.startReadyMove(model.Partition, to)
				sourceLeader, destinationLeader := c.getLeader(from), c.getLeader(to)
				failed := []uint64{
					sourceLeader, listPeers(sourceLeader)[0], destinationLeader, listPeers(destinationLeader)[0],
				}[index]
				stopTraffic := c.startTraffic(model)
				var release sync.WaitGroup
				defer release.Wait()
				release.Go(func() {
					if _, err := c.admin.UpdateMove(t.Context(),
						&bulkmoverpb.UpdateMoveRequest{Id: id, HoldCutover: new(false)}); err != nil {
						t.Error(err)
					}
				})
				observed := c.waitForCutoverStep(step,
					func() cutoverStep { return c.getCutoverStep(model.Partition, sourceLeader, destinationLeader) })
				c.applyToNodes(failNode, failed)
				c.waitForCompletion(id)
				c.checkWriteGap(fmt.Sprintf("%s, %s, %s", role, fault, observed), stopTraffic())
				c.checkModel(model, to)
				c.applyToNodes(recoverNode, failed)
				c.waitUntilCurrent(from)
				c.checkReplicas(model.Partition, to)
				from, to = to, from
				return observed
			}
			for _, step := range []cutoverStep{stepFrozen, stepPrepared, stepCommitted} {
				c.repeatCutover(func() bool { return runCutover(step, "killed", c.KillNode, c.StartNode) == step })
				c.repeatCutover(func() bool { return runCutover(step, "paused", c.PauseNode, c.ResumeNode) == step })
			}
		})
	}
}

// repeatCutover calls runCutover, which checks its own results, until it reports that its fault fired.
func (c *testCluster) repeatCutover(runCutover func() (hasFired bool)) {
	c.t.Helper()
	for range maxCutoverCount {
		if runCutover() {
			return
		}
	}
	c.t.Fatalf("none of %d cutovers was observed at the planned step", maxCutoverCount)
}

func TestCutoverWaitsForLeaderThatLacksThePartition(t *testing.T) {
	c := startCluster(t)
	model, resident := c.loadPartition("moving", sourceGroup, partitionBytes/2),
		c.newRecordSet("resident", destinationGroup)
	stopTraffic := c.startTraffic(model)
	id := c.startReadyMove(model.Partition, destinationGroup)
	c.waitUntilCurrent(destinationGroup)
	nodes := listInitialMembers(destinationGroup)
	absent, elected, holder := nodes[0], nodes[1], nodes[2]
	// The write leaves the holder's log behind, so only the node without the files can be elected.
	c.applyToNodes(c.KillNode, holder)
	resident.putRecord("key", "value")
	c.applyToNodes(c.KillNode, elected, absent)
	for _, directory := range []string{"stores", "staging"} {
		c.requireNoError(os.RemoveAll(filepath.Join(c.getNode(elected).DataDirectory, directory, fmt.Sprint(id))))
	}
	c.setFaults(faultinject.Faults{DiskBytesPerSecond: 2 << 20}, elected)
	logLength := len(c.readNodeLog(elected))
	c.releaseMove(id)
	c.applyToNodes(c.StartNode, elected, holder)
	c.waitForCompletion(id)
	c.checkWriteGap("leader without the partition", stopTraffic())
	hasLed := strings.Contains(c.readNodeLog(elected)[logLength:], fmt.Sprintf("leader=%d ", elected))
	if repairBytes := c.getReplicaStatus(elected).Node.ReceivedRepairBytes; !hasLed || repairBytes == 0 {
		t.Errorf("node %d has led: %v, and has fetched %d bytes; expected both", elected, hasLed, repairBytes)
	}
	c.setFaults(faultinject.Faults{}, elected)
	c.applyToNodes(c.StartNode, absent)
	c.checkPartition(model, destinationGroup)
	resident.checkRecords(destinationGroup)
}

func TestWritesDuringFreezeAreAppliedOrRefused(t *testing.T) {
	c := startCluster(t)
	records, writer := c.newRecordSet("moving", sourceGroup), c.newClient(client.WithoutRetries())
	c.setFaults(faultinject.Faults{SyncDelay: cutoverSyncDelay},
		slices.Concat(listInitialMembers(sourceGroup), listInitialMembers(destinationGroup))...)
	var mutex sync.Mutex
	var unknownKeys []string
	var keyCount, frozenRefusalCount atomic.Uint64
	ctx, cancel := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	t.Cleanup(writers.Wait)
	for range 32 {
		writers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
				key := fmt.Sprint(keyCount.Add(1))
				err := writer.Put(t.Context(), records.partition, []byte(key), []byte(key))
				mutex.Lock()
				switch {
				case err == nil:
					records.values[key] = key
				case bulkmoverpb.GetRefusal(err).GetReason() == bulkmoverpb.Refusal_REASON_CUTOVER:
					frozenRefusalCount.Add(1)
				case errors.Is(err, client.ErrInvalid):
					t.Errorf("a valid write was refused as final: %v", err)
				case errors.Is(err, client.ErrOutcomeUnknown):
					unknownKeys = append(unknownKeys, key)
				}
				mutex.Unlock()
			}
		})
	}
	for range 2 {
		c.runMove(records.partition, destinationGroup)
		c.runMove(records.partition, sourceGroup)
	}
	cancel()
	writers.Wait()
	if frozenRefusalCount.Load() == 0 {
		t.Fatal("no write met a frozen partition")
	}
	for _, key := range unknownKeys {
		records.putRecord(key, key)
	}
	records.checkRecords(sourceGroup)
	c.checkReplicas(records.partition, sourceGroup)
}

func TestManualCutoverAndReverseMove(t *testing.T) {
	c := startCluster(t)
	const recordCount = 8000
	records := c.newRecordSet("moving", sourceGroup)
	records.putRandomRecords(0, recordCount, 1)
	id := c.startMove(records.partition, destinationGroup,
		&bulkmoverpb.MoveOptions{HoldCutover: true, KeepSourceMs: uint64(time.Hour.Milliseconds())})
	c.waitForState(id, stateReady)
	records.putRecord("written while ready", "value")
	digest := c.getPartition(records.partition).Digest
	c.waitForProgress(id, "a ready move with digest "+digest, func(progress *bulkmoverpb.MoveProgress) bool {
		return progress.State == stateReady && progress.DestinationDigest == digest
	})
	records.checkRecords(sourceGroup)
	c.runCommand("move cutover %d", id)
	c.waitForCompletion(id)
	if _, err := c.admin.CancelMove(c.newContext(), &bulkmoverpb.MoveRequest{Id: id}); !errors.Is(err,
		client.ErrInvalid) {
		t.Fatalf("cancelling a completed move returned %v; expected a final refusal", err)
	}

	// 1% of the records change, spread over the whole key range.
	records.putRandomRecords(0, recordCount, 200)
	records.deleteRecords(100, recordCount, 200)
	c.applyToNodes(c.KillNode, listInitialMembers(sourceGroup)...)
	c.applyToNodes(c.StartNode, listInitialMembers(sourceGroup)...)
	c.waitUntilCurrent(sourceGroup)
	// A small change batch travels in the log, so the log's growth counts as sent.
	countSentBytes := func(node uint64) int64 {
		return int64(c.getReceivedBytes(node) + c.getReplicaStatus(node).Node.LogBytes)
	}
	observer := c.getFollower(sourceGroup)
	sentBefore := countSentBytes(observer)
	c.runCommand("move reverse %d --keep-source 1h", id)
	records.checkRecords(sourceGroup)
	c.checkReplicas(records.partition, sourceGroup)
	sentBytes, logicalBytes := max(countSentBytes(observer)-sentBefore, int64(c.getReceivedBytes(observer))),
		c.getPartition(records.partition).LogicalBytes
	t.Logf("the reverse move sent %d bytes, %.2f%% of the partition",
		sentBytes, 100*float64(sentBytes)/float64(logicalBytes))
	if uint64(sentBytes) >= logicalBytes/20 {
		t.Errorf("the reverse move sent %d of %d bytes; the limit is 5%%", sentBytes, logicalBytes)
	}

	moves, err := c.admin.ListMoves(c.newContext(), &bulkmoverpb.ListMovesRequest{})
	c.requireNoError(err)
	reverseID := moves.Moves[len(moves.Moves)-1].Id
	c.waitForCleanUp(destinationGroup, 1)
	c.runCommand("move finalize %d", reverseID)
	c.waitForCleanUp(destinationGroup, 0)
	if _, err := c.admin.StartMove(c.newContext(),
		&bulkmoverpb.StartMoveRequest{ReversesMoveId: reverseID}); !errors.Is(err, client.ErrInvalid) {
		t.Fatalf("reversing a finalized move returned %v; expected a final refusal", err)
	}
	records.checkRecords(sourceGroup)
}

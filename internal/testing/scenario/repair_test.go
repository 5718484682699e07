package scenario

import (
	"context"
	"flag"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/bench/workload"
	"github.com/porchester-graph/bulkmover/internal/testing/faultinject"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

var repairMegabytes = flag.Uint64("repair-megabytes", 20,
	"how much of a move the follower misses in TestFollowerReceivesOnlyWhatItMissed")

// The limits on a node's resources do not depend on the size of a repair.
const (
	maxRepairRatio = 1.1
	// A node refuses writes at 4 log retentions; the writes in flight come on top of that.
	maxLogRetentionCount, maxInFlightLogBytes = 4, 10 << 20
	// Staging holds 2 GiB of applied files, and a window for each of two concurrent repairs.
	maxStagingBytes = 2<<30 + 2*transfer.WindowChunks*transfer.ChunkBytes
	// The block cache and the memtables share 768 MiB, and exports have 320 MiB.
	maxRSSBytes = 1536 << 20
)

// resourcePeaks holds the highest values that any sampled node reported.
type resourcePeaks struct{ logBytes, stagingBytes, rssBytes uint64 }

func (p resourcePeaks) String() string {
	return fmt.Sprintf("peak log %.1f MB, staging %.1f MB, RSS %.0f MB",
		float64(p.logBytes)/1e6, float64(p.stagingBytes)/1e6, float64(p.rssBytes)/1e6)
}

// readRSSBytes returns 0 if the process has exited or the system has no /proc.
func readRSSBytes(pid int) uint64 {
	content, _ := os.ReadFile(fmt.Sprintf("/proc/%d/statm", pid))
	var totalPages, residentPages uint64
	_, _ = fmt.Sscan(string(content), &totalPages, &residentPages)
	return residentPages * uint64(os.Getpagesize())
}

// sampleResources watches the destination's nodes. checkPeaks ends a phase, logs its peaks and checks them.
func (c *testCluster) sampleResources(retentionBytes uint64) (checkPeaks func(phase string)) {
	var mutex sync.Mutex
	var peaks resourcePeaks
	var samplers sync.WaitGroup
	c.t.Cleanup(samplers.Wait)
	sampleNode := func(id uint64) {
		ctx, cancel := context.WithTimeout(c.t.Context(), statusTimeout)
		defer cancel()
		// A node that is down adds nothing.
		status, _ := clustergrpc.NewPeerClient(c.getConnection(id)).ExchangeStatus(ctx,
			&clusterpb.ReplicaStatus{Group: destinationGroup})
		mutex.Lock()
		defer mutex.Unlock()
		peaks = resourcePeaks{
			max(peaks.logBytes, status.GetNode().GetLogBytes()),
			max(peaks.stagingBytes, status.GetNode().GetStagingBytes()),
			max(peaks.rssBytes, readRSSBytes(c.getNode(id).PID)),
		}
	}
	for _, id := range listInitialMembers(destinationGroup) {
		samplers.Go(func() {
			for ; c.t.Context().Err() == nil; time.Sleep(2 * pollInterval) {
				sampleNode(id)
			}
		})
	}
	return func(phase string) {
		c.t.Helper()
		c.applyToNodes(func(id uint64) error { sampleNode(id); return nil }, listInitialMembers(destinationGroup)...)
		mutex.Lock()
		defer mutex.Unlock()
		c.t.Logf("%s: %v", phase, peaks)
		limits := resourcePeaks{maxLogRetentionCount*retentionBytes + maxInFlightLogBytes, maxStagingBytes, maxRSSBytes}
		if peaks.logBytes > limits.logBytes || peaks.stagingBytes > limits.stagingBytes ||
			peaks.rssBytes > limits.rssBytes {
			c.t.Errorf("%s: the limits are %v", phase, limits)
		}
		peaks = resourcePeaks{}
	}
}

// overflowLog loads a new partition of 3 log retentions while a destination follower is down, and waits
// until its peers have truncated their logs past it.
func (c *testCluster) overflowLog(follower, retentionBytes uint64) *workload.Model {
	c.t.Helper()
	model := c.loadPartition("created", destinationGroup, 3*retentionBytes)
	for _, id := range listPeers(follower) {
		c.waitUntil(func() error {
			logBytes := c.getReplicaStatus(id).Node.LogBytes
			return checkCondition(logBytes < 2*retentionBytes, "the log of node %d is %d bytes", id, logBytes)
		})
	}
	return model
}

// requireSnapshot fails unless a node has caught up from a Raft snapshot, which shows that the log was
// truncated past it.
func (c *testCluster) requireSnapshot(id uint64) {
	c.t.Helper()
	c.waitUntil(func() error {
		return checkCondition(strings.Contains(c.readNodeLog(id), "restored a catalog snapshot"),
			"the log was not truncated past node %d", id)
	})
}

// The follower holds the first sixth of the moving partition and all of another. Sending either again
// would exceed maxRepairRatio.
func TestFollowerReceivesOnlyWhatItMissed(t *testing.T) {
	t.Parallel()
	for name, isInterrupted := range map[string]bool{"uninterrupted": false, "interrupted": true} {
		t.Run(name, func(t *testing.T) {
			missedMoveBytes := *repairMegabytes * 1e6
			heldBytes, retentionBytes := missedMoveBytes/5, min(max(missedMoveBytes/64, 1<<20), 64<<20)
			c := startCluster(t, "--chunk-size", strconv.FormatUint(min(missedMoveBytes/300, transfer.ChunkBytes), 10),
				"--log-retention", strconv.FormatUint(retentionBytes, 10))
			model := c.loadPartition("moving", sourceGroup, heldBytes+missedMoveBytes)
			resident := c.loadPartition("resident", destinationGroup, min(heldBytes, 256<<20))
			id := c.startMove(model.Partition, destinationGroup,
				&bulkmoverpb.MoveOptions{MaxRate: heldBytes, HoldCutover: true})
			c.waitForCopiedBytes(id, heldBytes*3/4)
			c.updateMove(&bulkmoverpb.UpdateMoveRequest{Id: id, Paused: new(true)})
			c.waitForState(id, statePaused)
			c.waitUntilCurrent(destinationGroup)
			follower := c.getFollower(destinationGroup)
			report, err := clustergrpc.NewPeerClient(c.getConnection(follower)).WatchStore(c.newContext(),
				&clusterpb.WatchStoreRequest{Partition: model.Partition})
			c.requireNoError(err)
			c.applyToNodes(c.KillNode, follower)

			checkPeaks := c.sampleResources(retentionBytes)
			residentVersion := c.getPartition(resident.Partition).Version
			stopTraffic := c.startTraffic(resident)
			c.finishMove(id)
			c.applyToNodes(c.destroyNode, listInitialMembers(sourceGroup)...)
			created := c.overflowLog(follower, retentionBytes)
			checkPeaks("follower down")
			changedBytes := (c.getPartition(resident.Partition).Version - residentVersion) * valueBytes
			missedBytes := c.getPartition(model.Partition).LogicalBytes - report.CopiedBytes +
				c.getPartition(created.Partition).LogicalBytes + changedBytes

			// earlierBytes were received by the follower's killed processes.
			var earlierBytes uint64
			waitForShare := func(quarterCount uint64) {
				c.waitUntil(func() error {
					receivedBytes := earlierBytes + c.getReceivedBytes(follower)
					return checkCondition(receivedBytes >= missedMoveBytes*quarterCount/4,
						"node %d has received %d bytes", follower, receivedBytes)
				})
				checkPeaks(fmt.Sprintf("repair quarter %d", quarterCount))
			}
			requireUnfinished := func() {
				if receivedBytes := earlierBytes + c.getReceivedBytes(follower); receivedBytes >= missedMoveBytes {
					t.Fatalf("the interruption came after the repair: node %d had received %d bytes",
						follower, receivedBytes)
				}
			}
			if isInterrupted {
				// The repair takes at least 3 s, which leaves time to interrupt it.
				c.setFaults(faultinject.Faults{DiskBytesPerSecond: missedMoveBytes / 3}, follower)
			}
			startedAt := time.Now()
			c.applyToNodes(c.StartNode, follower)
			waitForShare(1)
			if isInterrupted {
				requireUnfinished()
				earlierBytes = c.getReceivedBytes(follower)
				c.applyToNodes(c.KillNode, follower)
				c.applyToNodes(c.StartNode, follower)
			}
			waitForShare(2)
			if isInterrupted {
				exporter := listPeers(follower)[0]
				if leader := c.getLeader(destinationGroup); leader != follower {
					exporter = leader
				}
				c.applyToNodes(c.KillNode, exporter)
				requireUnfinished()
				c.applyToNodes(c.StartNode, exporter)
			}
			waitForShare(3)
			c.waitUntil(func() error { return c.checkReadiness(follower) })
			c.waitUntilCurrent(destinationGroup)
			elapsed, receivedBytes := time.Since(startedAt), earlierBytes+c.getReceivedBytes(follower)
			checkPeaks("repair quarter 4")
			ratio := float64(receivedBytes) / float64(missedBytes)
			t.Logf("missed %d bytes, received %d bytes (%.3f times) in %.1f s, %.0f MB/s",
				missedBytes, receivedBytes, ratio, elapsed.Seconds(), float64(receivedBytes)/1e6/elapsed.Seconds())
			if ratio > maxRepairRatio {
				t.Errorf("node %d received %.3f times what it missed; the limit is %v", follower, ratio, maxRepairRatio)
			}
			c.requireSnapshot(follower)

			stopTraffic()
			c.runCommand("leader transfer %d --to %d", destinationGroup, follower)
			for _, checked := range []*workload.Model{model, resident, created} {
				c.checkPartition(checked, destinationGroup)
			}
		})
	}
}

func TestFollowerIsRepairedDuringMove(t *testing.T) {
	c := startCluster(t)
	c.runDuringMove(func() {
		follower := c.getFollower(destinationGroup)
		c.applyToNodes(c.KillNode, follower)
		c.overflowLog(follower, logRetentionBytes)
		c.applyToNodes(c.StartNode, follower)
		c.requireSnapshot(follower)
		// The follower is still under repair or has just finished, and the third node is lost for a while.
		other := listPeers(follower)[0]
		c.applyToNodes(c.KillNode, other)
		c.waitUntil(func() error { return c.checkReadiness(follower) })
		c.applyToNodes(c.StartNode, other)
	})
}

func TestStalledFollowerBlocksNoMoveAndPinsNoLog(t *testing.T) {
	c := startCluster(t)
	var models []*workload.Model
	for index := range 2 {
		models = append(models, c.loadPartition(fmt.Sprint("moving ", index), sourceGroup, partitionBytes/2))
	}
	follower := c.getFollower(destinationGroup)
	c.setFaults(faultinject.Faults{DiskBytesPerSecond: 8}, follower)
	checkPeaks := c.sampleResources(logRetentionBytes)
	var ids []uint64
	for _, model := range models {
		ids = append(ids, c.startMove(model.Partition, destinationGroup, nil))
	}
	models = append(models, c.loadPartition("created", destinationGroup, 16*logRetentionBytes))
	for _, id := range ids {
		c.waitForCompletion(id)
	}
	checkPeaks("follower stuck")
	if c.getFaultStatus(follower).SlowedDiskOperationCount == 0 ||
		!slices.ContainsFunc(c.getGroupStatus(destinationGroup).Nodes,
			func(node *bulkmoverpb.NodeStatus) bool { return !node.Current }) {
		t.Fatalf("node %d kept up", follower)
	}
	c.setFaults(faultinject.Faults{}, follower)
	for _, model := range models {
		c.checkPartition(model, destinationGroup)
	}
}

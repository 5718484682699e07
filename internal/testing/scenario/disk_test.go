package scenario

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/client"
	"github.com/porchester-graph/bulkmover/internal/testing/faultinject"
)

// A node stops bulk work below 512 MiB of free space, and writes below 128 MiB.
const (
	freeBytesForWritesOnly = 384 << 20
	freeBytesForNoWrites   = 96 << 20
)

// limitFreeSpace returns once each node has noticed that its disk has about freeBytes left.
func (c *testCluster) limitFreeSpace(freeBytes uint64, ids ...uint64) {
	c.t.Helper()
	for _, id := range ids {
		c.setFaults(faultinject.Faults{
			DiskCapacityBytes: faultinject.MeasureDirectory(c.getNode(id).DataDirectory) + freeBytes,
		}, id)
		c.waitUntil(func() error {
			actual := c.getReplicaStatus(id).Node.FreeDiskBytes
			return checkCondition(actual < freeBytes+freeBytes/4, "node %d reports %d free bytes", id, actual)
		})
	}
}

func TestMoveThatDoesNotFitIsRefused(t *testing.T) {
	c := startCluster(t)
	model, resident := c.loadPartition("moving", sourceGroup, partitionBytes), c.loadPartition("resident",
		destinationGroup, partitionBytes/6)
	stopTraffic := c.startTraffic(resident)
	full := c.getFollower(destinationGroup)
	c.limitFreeSpace(freeBytesForWritesOnly, full)
	request := &bulkmoverpb.StartMoveRequest{Partition: model.Partition, DestinationGroup: destinationGroup}
	// The control group's report can be stale, and the source then aborts the move for the same cause.
	if move, err := c.admin.StartMove(c.newContext(), request); err == nil {
		if reason := c.waitForState(move.Id, stateAborted).AbortReason; !strings.Contains(reason, "available") {
			t.Fatalf("the abort reason is %q; expected a lack of space", reason)
		}
	}
	dryRun := &bulkmoverpb.StartMoveRequest{
		Partition: model.Partition, DestinationGroup: destinationGroup, DryRun: true,
	}
	tryMove := func() error {
		_, err := c.admin.StartMove(c.newContext(), dryRun)
		return err
	}
	c.waitUntil(func() error {
		err := tryMove()
		return checkCondition(errors.Is(err, client.ErrInvalid) && strings.Contains(err.Error(), "disk space"),
			"the dry run returned %v", err)
	})
	c.waitForCleanUp(destinationGroup, 1)
	c.checkPartition(model, sourceGroup)

	c.setFaults(faultinject.Faults{}, full)
	c.waitUntil(tryMove)
	c.runMove(model.Partition, destinationGroup)
	stopTraffic()
	c.checkPartition(model, destinationGroup)
	c.checkPartition(resident, destinationGroup)
}

func TestMovePausesBeforeDiskFills(t *testing.T) {
	c := startCluster(t)
	model, resident := c.loadPartition("moving", sourceGroup, partitionBytes), c.loadPartition("resident",
		destinationGroup, partitionBytes/6)
	stopTraffic := c.startTraffic(model)
	pauseMoveForSpace := func(ids ...uint64) uint64 {
		id := c.startSlowMove(model.Partition, destinationGroup)
		c.limitFreeSpace(freeBytesForWritesOnly, ids...)
		c.releaseMove(id)
		if progress := c.waitForState(id, statePaused); !strings.Contains(progress.LimitedBy, "disk space") {
			t.Fatalf("the paused move is limited by %q; expected disk space", progress.LimitedBy)
		}
		c.startTraffic(resident)()
		time.Sleep(time.Second) // Without the pause the move would end in this time.
		if progress := c.getMove(id).Progress; progress.State != statePaused ||
			progress.CopiedBytes >= progress.TotalBytes {
			t.Fatalf("the move continued: %v", progress)
		}
		return id
	}

	// Cancelling works even once the disks are too full for writes, which are refused as retryable.
	id := pauseMoveForSpace(listInitialMembers(destinationGroup)...)
	c.limitFreeSpace(freeBytesForNoWrites, listInitialMembers(destinationGroup)...)
	if err := c.newClient(client.WithoutRetries()).Put(c.newContext(), resident.Partition, []byte("refused"),
		nil); !errors.Is(err, client.ErrRetryable) {
		t.Fatalf("a write to a full disk returned %v; expected a retryable refusal", err)
	}
	c.checkModel(resident, destinationGroup)
	c.cancelMove(id)
	c.waitForCleanUp(destinationGroup, 1)
	c.setFaults(faultinject.Faults{}, listInitialMembers(destinationGroup)...)
	c.waitUntil(func() error {
		_, err := c.admin.StartMove(c.newContext(), &bulkmoverpb.StartMoveRequest{
			Partition: model.Partition, DestinationGroup: destinationGroup, DryRun: true,
		})
		return err
	})

	// The move continues once a majority has space.
	majority := listInitialMembers(destinationGroup)[:2]
	id = pauseMoveForSpace(majority...)
	c.setFaults(faultinject.Faults{}, majority[0])
	c.waitForCompletion(id)
	c.setFaults(faultinject.Faults{}, majority[1])
	stopTraffic()
	c.checkPartition(model, destinationGroup)
	c.checkPartition(resident, destinationGroup)
	for _, node := range listInitialMembers(destinationGroup) {
		if count := c.getFaultStatus(node).RejectedWriteCount; count > 0 {
			t.Errorf("%d file operations of node %d failed with ENOSPC", count, node)
		}
	}
}

// The other replicas commit every chunk, which the one with the low disk must not fetch from them.
func TestReplicaWithALowDiskTakesNoFurtherChunks(t *testing.T) {
	c := startCluster(t)
	model := c.loadPartition("moving", sourceGroup, partitionBytes)
	id := c.startSlowMove(model.Partition, destinationGroup)
	lowID := c.getLeader(destinationGroup)
	c.limitFreeSpace(freeBytesForWritesOnly, lowID)
	c.releaseMove(id)
	c.waitForCompletion(id)
	c.checkModel(model, destinationGroup)
	for _, replica := range c.getMove(id).Progress.Replicas {
		if replica.NodeId == lowID && replica.CopiedBytes > partitionBytes*3/4 {
			t.Errorf("node %d has copied %d of %d bytes with a low disk", lowID, replica.CopiedBytes, partitionBytes)
		}
	}
	c.setFaults(faultinject.Faults{}, lowID)
	c.checkPartition(model, destinationGroup)
}

func TestFailedLogSyncStopsTheReplica(t *testing.T) {
	c := startCluster(t)
	model := c.loadPartition("moving", sourceGroup, partitionBytes)
	stopTraffic := c.startTraffic(model)
	id := c.startSlowMove(model.Partition, destinationGroup)
	for _, failed := range []uint64{c.getLeader(sourceGroup), c.getFollower(destinationGroup)} {
		c.allowedExits.Store(failed, true)
		c.requireNoError(faultinject.WriteFaults(c.getNode(failed).FaultFile,
			faultinject.Faults{DataDirectory: c.getNode(failed).DataDirectory, FailNextSync: "log"}))
		c.waitUntilExited(failed)
		output := c.readNodeLog(failed)
		if count := c.getFaultStatus(failed).FailedSyncCount; count != 1 ||
			!strings.Contains(output, "input/output error") || strings.Contains(output, "panic") {
			t.Fatalf("node %d exited after %d failed syncs; expected 1, and a log that names the cause", failed, count)
		}
		c.waitForCopiedBytes(id, c.getMove(id).Progress.CopiedBytes+2*chunkBytes)
		c.applyToNodes(c.StartNode, failed)
	}
	c.finishMove(id)
	stopTraffic()
	c.checkPartition(model, destinationGroup)
}

func TestFailedStagingSyncIsRetried(t *testing.T) {
	c := startCluster(t)
	model := c.loadPartition("moving", sourceGroup, partitionBytes)
	stopTraffic := c.startTraffic(model)
	id := c.startSlowMove(model.Partition, destinationGroup)
	c.setFaults(faultinject.Faults{FailNextSync: "staging"}, listInitialMembers(destinationGroup)...)
	c.finishMove(id)
	stopTraffic()
	c.checkPartition(model, destinationGroup)
	for _, node := range listInitialMembers(destinationGroup) {
		if count := c.getFaultStatus(node).FailedSyncCount; count != 1 {
			t.Errorf("%d syncs of node %d failed; expected 1", count, node)
		}
	}
}

func TestMissingAndCorruptStagedFilesAreFetchedAgain(t *testing.T) {
	t.Parallel()
	for name, isRestarted := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			model, resident := c.loadPartition("moving", sourceGroup, partitionBytes), c.loadPartition("resident",
				destinationGroup, partitionBytes/6)
			stopTraffic, stopResidentTraffic := c.startTraffic(model), c.startTraffic(resident)
			id := c.startSlowMove(model.Partition, destinationGroup)
			// Cut off from its leader, the follower learns of no command. It stages the files of the source, and those that
			// the other follower forwards.
			follower := c.getFollower(destinationGroup)
			c.isolateNode(follower, []uint64{c.getLeader(destinationGroup)})
			const stagedPattern = "staging/*/*.sst"
			earlier := map[string]bool{}
			for _, path := range c.listFiles(follower, stagedPattern) {
				earlier[path] = true
			}
			var unapplied []string
			c.waitUntil(func() error {
				unapplied = nil
				for _, path := range c.listFiles(follower, stagedPattern) {
					if !earlier[path] {
						unapplied = append(unapplied, path)
					}
				}
				return checkCondition(len(unapplied) >= 6, "node %d has staged %d files since it was cut off",
					follower, len(unapplied))
			})
			if isRestarted {
				c.applyToNodes(c.KillNode, follower)
			}
			// Each kind of damage has two files, because the mover may discard a staged chunk and export its range
			// again.
			for _, index := range []int{0, 3} {
				c.requireNoError(os.Remove(unapplied[index]))
				c.requireNoError(os.Truncate(unapplied[index+1], chunkBytes/2))
				c.corruptFile(unapplied[index+2])
			}
			c.setFaults(faultinject.Faults{}, follower)
			if isRestarted {
				c.applyToNodes(c.StartNode, follower)
			}
			c.finishMove(id)
			stopTraffic()
			stopResidentTraffic()
			c.checkPartition(model, destinationGroup)
			c.checkPartition(resident, destinationGroup)
			// A file is a little smaller than chunkBytes, so this takes five files.
			if repairBytes := c.getReplicaStatus(follower).Node.ReceivedRepairBytes; repairBytes < 4*chunkBytes {
				t.Errorf("node %d fetched %d bytes for the 6 damaged files in %s",
					follower, repairBytes, filepath.Dir(unapplied[0]))
			}
		})
	}
}

// A node whose disk hangs still answers heartbeats, so no election replaces it.
func TestLeaderWithStalledDiskHandsOver(t *testing.T) {
	c := startCluster(t)
	model := c.loadPartition("moving", sourceGroup, partitionBytes/3)
	id := c.startReadyMove(model.Partition, destinationGroup)
	stopTraffic := c.startTraffic(model)
	stalled := []uint64{c.getLeader(sourceGroup), c.getLeader(destinationGroup)}
	c.setFaults(faultinject.Faults{SyncDelay: time.Hour}, stalled...)
	c.finishMove(id)
	c.checkWriteGap("stalled disks", stopTraffic())
	c.checkModel(model, destinationGroup)
	for _, node := range stalled {
		if c.getFaultStatus(node).SlowedDiskOperationCount == 0 {
			t.Errorf("no sync of node %d was delayed", node)
		}
		if c.getLeader(c.getNode(node).Group) == node {
			t.Errorf("node %d still leads", node)
		}
	}
	c.setFaults(faultinject.Faults{}, stalled...)
	c.checkReplicas(model.Partition, destinationGroup)
	c.waitForCleanUp(sourceGroup, 0)
}

func TestFollowerWithFullDiskRestartsAndStaysUp(t *testing.T) {
	c := startCluster(t)
	model := c.loadPartition("p", sourceGroup, partitionBytes/24)
	full := c.getFollower(sourceGroup)
	c.applyToNodes(c.KillNode, full)
	c.setFaults(faultinject.Faults{DiskCapacityBytes: 1}, full)
	c.applyToNodes(c.StartNode, full)
	// These writes exceed the space that the follower's log has allocated ahead.
	other := c.loadPartition("other", sourceGroup, partitionBytes)
	requireFullDisk := func() {
		c.waitUntil(func() error {
			node := c.getGroupStatus(sourceGroup).Nodes[full-listInitialMembers(sourceGroup)[0]]
			return checkCondition(node.Live && node.FreeDiskBytes == 0, "the follower's status is {%v}", node)
		})
	}
	requireFullDisk()

	// With a second full follower no write could commit, so the leader names the cause.
	leader := c.getLeader(sourceGroup)
	second := slices.DeleteFunc(listPeers(leader), func(id uint64) bool { return id == full })[0]
	c.limitFreeSpace(freeBytesForNoWrites, second)
	writer := c.newClient(client.WithoutRetries())
	c.waitUntil(func() error {
		err := writer.Delete(c.newContext(), model.Partition, []byte("absent"))
		return checkCondition(errors.Is(err, client.ErrRetryable) && strings.Contains(err.Error(), "free disk space"),
			"a write returned %v", err)
	})
	requireFullDisk()

	c.setFaults(faultinject.Faults{}, full, second)
	c.waitUntilCurrent(sourceGroup)
	c.checkPartition(model, sourceGroup)
	c.checkPartition(other, sourceGroup)
}

func TestReplicasOnOneFileSystemShareItsSpace(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("file systems are identified only on Linux")
	}
	c := startCluster(t)
	c.loadPartition("p", sourceGroup, partitionBytes/24)
	c.waitUntilCurrent(destinationGroup)
	request := &bulkmoverpb.StartMoveRequest{Partition: "p", DestinationGroup: destinationGroup, DryRun: true}
	c.waitUntil(func() error {
		move, err := c.admin.StartMove(c.newContext(), request)
		if err != nil {
			return err
		}
		nodeBytes := c.getGroupStatus(destinationGroup).Nodes[0].AvailableDiskBytes
		return checkCondition(move.AvailableDiskBytes < nodeBytes*2/5 &&
			move.RequiredDiskBytes >= move.Progress.TotalBytes,
			"the dry run is {%v}; expected a third of the %d available bytes, and a need of the whole size",
			move, nodeBytes)
	})
}

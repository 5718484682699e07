package movetest

import (
	"context"
	"errors"
	"math"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

const (
	movedPartition = "moved"
	pollInterval   = 20 * time.Millisecond
	clusterTimeout = 8 * time.Minute
	// slowCopySeconds is the least duration of the copy during which leaders are killed.
	slowCopySeconds = 6
)

// Cluster is a running host with the groups 1 and 2, of three members each, and no partition. Each method retries
// until it succeeds or ctx ends. Write and Get are called concurrently with all methods.
type Cluster interface {
	CreatePartition(ctx context.Context, partition string, group uint64) error
	// Write applies mutations atomically. An attempt may apply twice, because TestCluster writes no key again.
	Write(ctx context.Context, partition string, mutations []*messagepb.Mutation) error
	Get(ctx context.Context, partition string, key []byte) (value []byte, isFound bool, err error)
	// Scan visits every record of partition once.
	Scan(ctx context.Context, partition string, visit func(key, value []byte)) error
	// StartMove moves partition from the other group to destination.
	StartMove(ctx context.Context, partition string, destination uint64, options *messagepb.MoveOptions) error
	// ReleaseMove lifts the rate limit and the cutover hold of the latest move.
	ReleaseMove(ctx context.Context) error
	// GetProgress returns the source leader's report on the latest move.
	GetProgress(ctx context.Context) (*messagepb.MoveProgress, error)
	// KillLeader kills the process that leads group. restart starts it again on the same disk.
	KillLeader(ctx context.Context, group uint64) (restart func() error, err error)
}

// ClusterConfig sizes TestCluster. PartitionBytes must be at least 50 times ChunkBytes, so that a copy which starts
// again differs from one that sends its window again.
type ClusterConfig struct {
	PartitionBytes uint64
	// ValueBytes is the size of the partition's initial values.
	ValueBytes int
	// ChunkBytes is the size of the host's chunks: transfer.ChunkBytes, unless the host has set a MaxChunkBytes.
	ChunkBytes uint64
}

// TestCluster loads a partition, and moves it twice under reads and writes: once undisturbed, and back while it kills
// the leader of each group. It requires that both moves complete, that the second resumes, that both sources delete
// their copies, and that every read returns the acknowledged writes. It logs the rate of each move.
func TestCluster(t *testing.T, cluster Cluster, config ClusterConfig) {
	if err := runClusterCheck(t, cluster, config); err != nil {
		t.Fatal(err)
	}
}

// clusterCheck is one run of TestCluster.
type clusterCheck struct {
	t *testing.T
	// ctx ends with the first failure of the traffic as its cause.
	ctx     context.Context
	cluster Cluster
	config  ClusterConfig
}

func runClusterCheck(t *testing.T, cluster Cluster, config ClusterConfig) error {
	timed, cancelTimer := context.WithTimeout(t.Context(), clusterTimeout)
	defer cancelTimer()
	ctx, cancel := context.WithCancelCause(timed)
	defer cancel(nil)
	c := &clusterCheck{t: t, ctx: ctx, cluster: cluster, config: config}
	return captureFailure(func() {
		if config.PartitionBytes < 50*config.ChunkBytes || config.ChunkBytes == 0 || config.ValueBytes <= 0 {
			failf("%+v needs sizes above 0, and a PartitionBytes of at least 50 times ChunkBytes", config)
		}
		// The names of the partitions that stay sort before and after that of the one that moves.
		neighbors := []*partitionModel{c.loadPartition("move", 1, 1<<20), c.loadPartition("moved-not", 2, 1<<20)}
		moved := c.loadPartition(movedPartition, 1, config.PartitionBytes)
		for _, runMove := range []func(){c.runUndisturbedMove, c.runMoveWithKills} {
			moved.runWithTraffic(cancel, runMove)
			moved.requireExpectedRecords()
		}
		// The next leader serves from another copy.
		c.killLeader(1)
		for _, model := range append(neighbors, moved) {
			model.requireExpectedRecords()
		}
	})
}

// waitForProgress returns the first report for which isReached holds.
func (c *clusterCheck) waitForProgress(
	goal string, isReached func(*messagepb.MoveProgress) bool,
) *messagepb.MoveProgress {
	for {
		progress, err := c.cluster.GetProgress(c.ctx)
		requireSuccess(err, "GetProgress, waiting until "+goal)
		switch {
		case progress.State == messagepb.MoveState_MOVE_STATE_ABORTED:
			failf("the move aborted before %s: %s", goal, progress.AbortReason)
		case isReached(progress):
			return progress
		case notify.Sleep(c.ctx, pollInterval) != nil:
			failf("stopped waiting until %s, at {%v}", goal, progress)
		}
	}
}

func (c *clusterCheck) waitForCompletion(description string, startedAt time.Time) {
	progress := c.waitForProgress("the move completes", func(progress *messagepb.MoveProgress) bool {
		return progress.State == messagepb.MoveState_MOVE_STATE_COMPLETED
	})
	seconds, megabytes := time.Since(startedAt).Seconds(), float64(progress.TotalBytes)/1e6
	c.t.Logf("%s: %.0f MB in %.1f s (%.0f MB/s), with a cutover of %.0f ms",
		description, megabytes, seconds, megabytes/seconds, progress.CutoverMs)
}

// waitForRelease returns once every member of the destination has the partition.
func (c *clusterCheck) waitForRelease() {
	c.waitForProgress("the source deletes its copy", func(progress *messagepb.MoveProgress) bool {
		return progress.State == messagepb.MoveState_MOVE_STATE_COMPLETED && !progress.SourceRetained
	})
}

func (c *clusterCheck) runUndisturbedMove() {
	startedAt := time.Now()
	requireSuccess(c.cluster.StartMove(c.ctx, movedPartition, 2, &messagepb.MoveOptions{}), "StartMove")
	c.waitForCompletion("undisturbed move", startedAt)
	c.waitForRelease()
}

// runMoveWithKills restarts the killed members only after the move, so that one must get the partition from its peers.
func (c *clusterCheck) runMoveWithKills() {
	startedAt := time.Now()
	options := &messagepb.MoveOptions{MaxRate: c.config.PartitionBytes / slowCopySeconds, HoldCutover: true}
	requireSuccess(c.cluster.StartMove(c.ctx, movedPartition, 1, options), "StartMove")
	restartDestination := c.killLeaderDuringCopy(1, 50, 75)
	restartSource := c.killLeaderDuringCopy(2, 75, 90)
	requireSuccess(c.cluster.ReleaseMove(c.ctx), "ReleaseMove")
	c.waitForCompletion("move with two leader kills", startedAt)
	requireSuccess(errors.Join(restartDestination(), restartSource()), "restart the killed members")
	c.waitForRelease()
}

func (c *clusterCheck) killLeader(group uint64) (restart func() error) {
	restart, err := c.cluster.KillLeader(c.ctx, group)
	requireSuccess(err, "KillLeader")
	return restart
}

// killLeaderDuringCopy kills the leader of group once killPercent of the partition is copied. It requires that the
// move loses at most its window of chunks, and then reaches resumedPercent.
func (c *clusterCheck) killLeaderDuringCopy(group, killPercent, resumedPercent uint64) (restart func() error) {
	copiedBytes := c.waitForProgress("the copy advances", func(progress *messagepb.MoveProgress) bool {
		return progress.CopiedBytes >= c.config.PartitionBytes/100*killPercent
	}).CopiedBytes
	restart = c.killLeader(group)
	lowestBytes, killedAt := uint64(math.MaxUint64), time.Now()
	c.waitForProgress("the move resumes", func(progress *messagepb.MoveProgress) bool {
		if progress.CopiedBytes > 0 { // A new mover reports 0 until it has read the checkpoint.
			lowestBytes = min(lowestBytes, progress.CopiedBytes)
		}
		return progress.CopiedBytes >= c.config.PartitionBytes/100*resumedPercent
	})
	c.t.Logf("killed the leader of group %d at %d copied bytes; the lowest report in the next %.1f s was %d",
		group, copiedBytes, time.Since(killedAt).Seconds(), lowestBytes)
	if windowBytes := transfer.WindowChunks * c.config.ChunkBytes * 3 / 2; lowestBytes+windowBytes < copiedBytes {
		failf("after the kill of group %d's leader, the copy fell back from %d to %d bytes",
			group, copiedBytes, lowestBytes)
	}
	return restart
}

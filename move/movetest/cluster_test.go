package movetest

import (
	"context"
	"strings"
	"sync"
	"testing"

	"github.com/porchester-graph/bulkmover/api/messagepb"
)

const (
	losesWriteAtCutover defect = "LosesWriteAtCutover"
	servesStaleReads    defect = "ServesStaleReads"
	restartsCopy        defect = "RestartsCopy"
	abortsAfterKill     defect = "AbortsAfterKill"
	deletesNeighbor     defect = "DeletesNeighbor"
)

var fakeConfig = ClusterConfig{PartitionBytes: 1 << 20, ValueBytes: 16, ChunkBytes: 1 << 10}

func TestDefectiveClusterFails(t *testing.T) {
	for name, expectedError := range map[defect]string{
		"":                  "",
		losesWriteAtCutover: "partition moved has",
		servesStaleReads:    "after the write of",
		restartsCopy:        "the copy fell back",
		abortsAfterKill:     "the move aborted",
		deletesNeighbor:     "partition moved-not has 0 unexpected records",
	} {
		t.Run(string(name), func(t *testing.T) {
			err := runClusterCheck(t, &fakeCluster{defect: name, partitions: map[string]records{}}, fakeConfig)
			if (err == nil) != (expectedError == "") || err != nil && !strings.Contains(err.Error(), expectedError) {
				t.Errorf("the check returned %v; expected %q", err, expectedError)
			}
		})
	}
}

// fakeCluster has one copy of each partition. Each write during a move advances its reported progress by 1%.
type fakeCluster struct {
	defect defect

	mutex               sync.Mutex
	partitions          map[string]records
	copiedPercent       uint64
	isMoving, isAborted bool
	isHeld              bool
	// reportedPercent limits the progress, so that the check sees each stage whatever its speed.
	reportedPercent uint64
}

func (c *fakeCluster) runLocked(run func()) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	run()
	return nil
}

func (c *fakeCluster) CreatePartition(_ context.Context, partition string, _ uint64) error {
	return c.runLocked(func() { c.partitions[partition] = records{} })
}

func (c *fakeCluster) Write(_ context.Context, partition string, mutations []*messagepb.Mutation) error {
	return c.runLocked(func() {
		c.copiedPercent = min(c.copiedPercent+1, c.reportedPercent+10, 100)
		if c.isMoving && !c.isHeld && c.copiedPercent == 100 {
			c.isMoving = false
			if c.defect == losesWriteAtCutover {
				mutations = mutations[:1] // The first is the one that is read back.
			}
		}
		for _, mutation := range mutations {
			if c.partitions[partition][string(mutation.Key)] = mutation.Value; mutation.Delete {
				delete(c.partitions[partition], string(mutation.Key))
			}
		}
	})
}

func (c *fakeCluster) Get(_ context.Context, partition string, key []byte) (value []byte, isFound bool, err error) {
	if c.defect != servesStaleReads {
		err = c.runLocked(func() { value, isFound = c.partitions[partition][string(key)] })
	}
	return value, isFound, err
}

func (c *fakeCluster) Scan(_ context.Context, partition string, visit func(key, value []byte)) error {
	return c.runLocked(func() {
		for key, value := range c.partitions[partition] {
			visit([]byte(key), value)
		}
	})
}

func (c *fakeCluster) StartMove(_ context.Context, _ string, _ uint64, options *messagepb.MoveOptions) error {
	return c.runLocked(func() {
		c.isMoving, c.isHeld, c.copiedPercent, c.reportedPercent = true, options.HoldCutover, 0, 0
		if c.defect == deletesNeighbor {
			clear(c.partitions["moved-not"])
		}
	})
}

func (c *fakeCluster) ReleaseMove(context.Context) error {
	return c.runLocked(func() { c.isHeld = false })
}

func (c *fakeCluster) GetProgress(context.Context) (*messagepb.MoveProgress, error) {
	progress := &messagepb.MoveProgress{}
	return progress, c.runLocked(func() {
		c.reportedPercent, progress.CopiedBytes = c.copiedPercent, c.copiedPercent*fakeConfig.PartitionBytes/100
		if c.isAborted {
			progress.State = messagepb.MoveState_MOVE_STATE_ABORTED
		} else if !c.isMoving {
			progress.State = messagepb.MoveState_MOVE_STATE_COMPLETED
		}
	})
}

func (c *fakeCluster) KillLeader(context.Context, uint64) (restart func() error, err error) {
	return func() error { return nil }, c.runLocked(func() {
		if c.isAborted = c.defect == abortsAfterKill; c.defect == restartsCopy {
			c.copiedPercent, c.reportedPercent = 0, 0
		}
	})
}

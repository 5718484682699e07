package scenario

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/client"
)

const (
	statePaused    = bulkmoverpb.MoveState_MOVE_STATE_PAUSED
	stateReady     = bulkmoverpb.MoveState_MOVE_STATE_READY
	stateCompleted = bulkmoverpb.MoveState_MOVE_STATE_COMPLETED
	stateAborted   = bulkmoverpb.MoveState_MOVE_STATE_ABORTED

	// slowMoveRate keeps a move of partitionBytes copying for 24 s, unless finishMove lifts it.
	slowMoveRate = 256 << 10
)

// startMove returns the ID of the move. options may be nil.
func (c *testCluster) startMove(name string, group uint64, options *bulkmoverpb.MoveOptions) uint64 {
	c.t.Helper()
	move, err := c.admin.StartMove(c.newContext(),
		&bulkmoverpb.StartMoveRequest{Partition: name, DestinationGroup: group, Options: options})
	c.requireNoError(err)
	return move.Id
}

// startSlowMove returns once the move has copied some chunks. It cannot end before finishMove.
func (c *testCluster) startSlowMove(name string, group uint64) uint64 {
	c.t.Helper()
	id := c.startMove(name, group, &bulkmoverpb.MoveOptions{MaxRate: slowMoveRate, HoldCutover: true})
	c.waitForCopiedBytes(id, 2*chunkBytes)
	return id
}

// startReadyMove returns once the move has caught up and holds its cutover.
func (c *testCluster) startReadyMove(name string, group uint64) uint64 {
	c.t.Helper()
	id := c.startMove(name, group, &bulkmoverpb.MoveOptions{HoldCutover: true})
	c.waitForState(id, stateReady)
	return id
}

func (c *testCluster) updateMove(request *bulkmoverpb.UpdateMoveRequest) {
	c.t.Helper()
	_, err := c.admin.UpdateMove(c.newContext(), request)
	c.requireNoError(err)
}

// releaseMove lifts a move's pause, rate limit and cutover hold.
func (c *testCluster) releaseMove(id uint64) {
	c.t.Helper()
	c.updateMove(&bulkmoverpb.UpdateMoveRequest{
		Id: id, Paused: new(false), MaxRate: new(uint64(0)), HoldCutover: new(false),
	})
}

func (c *testCluster) finishMove(id uint64) {
	c.t.Helper()
	c.releaseMove(id)
	c.waitForCompletion(id)
}

// runMove moves a partition with the default options.
func (c *testCluster) runMove(name string, group uint64) {
	c.t.Helper()
	c.waitForCompletion(c.startMove(name, group, nil))
}

func (c *testCluster) cancelMove(id uint64) {
	c.t.Helper()
	_, err := c.admin.CancelMove(c.newContext(), &bulkmoverpb.MoveRequest{Id: id})
	c.requireNoError(err)
	c.waitForState(id, stateAborted)
}

func (c *testCluster) getMove(id uint64) *bulkmoverpb.Move {
	c.t.Helper()
	move, err := c.admin.GetMove(c.newContext(), &bulkmoverpb.MoveRequest{Id: id})
	c.requireNoError(err)
	return move
}

// waitForProgress polls a move until isReached, and fails if the move ends first.
func (c *testCluster) waitForProgress(
	id uint64, description string, isReached func(*bulkmoverpb.MoveProgress) bool,
) (progress *bulkmoverpb.MoveProgress) {
	c.t.Helper()
	c.waitUntil(func() error {
		move := c.getMove(id)
		progress = move.Progress
		err := checkCondition(isReached(progress), "expected %s; the move is %v", description, move)
		if client.HasEnded(move) {
			c.requireNoError(err)
		}
		return err
	})
	return progress
}

func (c *testCluster) waitForState(id uint64, state bulkmoverpb.MoveState) *bulkmoverpb.MoveProgress {
	c.t.Helper()
	return c.waitForProgress(id, state.String(),
		func(progress *bulkmoverpb.MoveProgress) bool { return progress.State == state })
}

func (c *testCluster) waitForCopiedBytes(id, byteCount uint64) *bulkmoverpb.MoveProgress {
	c.t.Helper()
	return c.waitForProgress(id, strconv.FormatUint(byteCount, 10)+" copied bytes",
		func(progress *bulkmoverpb.MoveProgress) bool {
			return progress.CopiedBytes >= byteCount
		})
}

func (c *testCluster) waitForCompletion(id uint64) {
	c.t.Helper()
	if progress := c.waitForState(id, stateCompleted); progress.SourceDigest == "" ||
		progress.SourceDigest != progress.DestinationDigest {
		c.t.Fatalf("move %d completed without equal digests: %v", id, progress)
	}
}

// listFiles returns the paths that match pattern in a node's data directory.
func (c *testCluster) listFiles(id uint64, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(c.getNode(id).DataDirectory, pattern))
	c.requireNoError(err)
	return paths
}

// waitForCleanUp waits until each initial member of group has storeCount stores, and no staged file of another.
func (c *testCluster) waitForCleanUp(group uint64, storeCount int) {
	c.t.Helper()
	for _, id := range listInitialMembers(group) {
		c.waitUntil(func() error {
			stores := c.listFiles(id, "stores/*")
			orphans := slices.DeleteFunc(c.listFiles(id, "staging/*/*"), func(path string) bool {
				return len(c.listFiles(id, "stores/"+filepath.Base(filepath.Dir(path)))) > 0
			})
			return checkCondition(len(stores) == storeCount && len(orphans) == 0,
				"node %d has stores %v and %d staged files of other stores; expected %d stores",
				id, stores, len(orphans), storeCount)
		})
	}
}

// corruptFile inverts the byte in the middle of a file.
func (c *testCluster) corruptFile(path string) {
	c.t.Helper()
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	c.requireNoError(err)
	defer file.Close()
	info, err := file.Stat()
	c.requireNoError(err)
	content := make([]byte, 1)
	_, err = file.ReadAt(content, info.Size()/2)
	c.requireNoError(err)
	_, err = file.WriteAt([]byte{^content[0]}, info.Size()/2)
	c.requireNoError(err)
}

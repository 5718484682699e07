package backup

import (
	"errors"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

var errOutrun = errors.New("the writes are faster than the backup; raise or omit --max-rate, or use a faster location")

const (
	// A pass converges if it leaves a backlog that is at least 1/minBacklogReductionDivisor smaller than that of the latest pass
	// that converged. A comparison with the previous pass would take the noise of a constant backlog for progress.
	minBacklogReductionDivisor = 10
	maxDivergingPassCount      = 2
	// minDivergingBytes keeps a short burst of writes from ending the backup of a small range.
	minDivergingBytes = 32 << 20
)

// convergenceCheck follows the change batches of a range whose chunks are complete. A batch has the values of a later version
// than it ends at, so the backup is one version only once a batch reaches the latest write. A pass copies the changes
// that were known when it began.
type convergenceCheck struct {
	// passEndIndex ends the present pass. The latest pass that converged left lowestBacklog log entries.
	passEndIndex, lowestBacklog uint64
	divergingPassCount          int
	// divergingBytes is the size of the batches since the latest pass that converged.
	divergingBytes uint64
}

// recordBatch takes a batch of batchBytes and the checkpoint after it. It returns true once the backlog has stopped shrinking,
// and the batches since then are larger than rangeBytes, the size of a full copy.
func (c *convergenceCheck) recordBatch(checkpoint *clusterpb.Checkpoint, batchBytes, rangeBytes uint64) (isOutrun bool) {
	c.divergingBytes += batchBytes
	backlog := checkpoint.MaxExportIndex - min(checkpoint.ChangesThrough, checkpoint.MaxExportIndex)
	hasShrunk := c.lowestBacklog == 0 || backlog < c.lowestBacklog-c.lowestBacklog/minBacklogReductionDivisor
	if checkpoint.ChangesThrough >= c.passEndIndex {
		if c.divergingPassCount++; hasShrunk {
			c.lowestBacklog, c.divergingPassCount, c.divergingBytes = backlog, 0, 0
		}
		c.passEndIndex = checkpoint.MaxExportIndex
	}
	return !hasShrunk && c.divergingPassCount >= maxDivergingPassCount && c.divergingBytes > rangeBytes
}

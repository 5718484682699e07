package backup

import (
	"errors"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

var errOutrun = errors.New("the writes are faster than the backup; raise or omit --max-rate, or use a faster location")

const (
	// A backlog has shrunk if it is at least 1/minBacklogReductionDivisor smaller.
	minBacklogReductionDivisor = 10
	// minDivergingBytes keeps a short burst of writes from ending the backup of a small range.
	minDivergingBytes = 32 << 20
)

// backlogTrend follows one measure of the backlog over the passes.
type backlogTrend struct {
	// lowest is the latest value that has shrunk below the lowest before it. laterSum and laterCount are of the values since.
	lowest, laterSum, laterCount uint64
}

func hasShrunk(value, reference uint64) bool {
	return value < reference-reference/minBacklogReductionDivisor
}

func (t *backlogTrend) recordPass(value uint64) {
	if t.lowest == 0 || hasShrunk(value, t.lowest) {
		*t = backlogTrend{lowest: value}
	} else {
		t.laterSum, t.laterCount = t.laterSum+value, t.laterCount+1
	}
}

// isDiverging compares value with the mean of the passes since the lowest. A comparison with the previous pass would take the
// noise of a constant backlog for progress, and one with the lowest alone would miss the progress after a burst of writes.
func (t *backlogTrend) isDiverging(value uint64) bool {
	return t.laterCount > 0 && !hasShrunk(value, max(t.lowest, t.laterSum/t.laterCount))
}

// convergenceCheck follows the change batches of a range whose chunks are complete. A batch has the values of a later version
// than it ends at, so the backup is one version only once a batch reaches the latest write. A pass copies the changes
// that were known when it began.
type convergenceCheck struct {
	// passEndIndex ends the present pass, which has copied passBytes.
	passEndIndex, passBytes uint64
	// Progress by either measure counts: log entries differ in size, and the bytes of a pass are rounded up to whole batches.
	// entryTrend has the log entries that each pass has left, and byteTrend the bytes that it has copied.
	entryTrend, byteTrend backlogTrend
}

// recordBatch takes a batch of batchBytes and the checkpoint after it. It returns true once the backlog has stopped shrinking,
// and the batches since then are larger than rangeBytes, the size of a full copy.
func (c *convergenceCheck) recordBatch(checkpoint *clusterpb.Checkpoint, batchBytes, rangeBytes uint64) (isOutrun bool) {
	if c.passBytes += batchBytes; c.passEndIndex == 0 {
		c.passEndIndex = checkpoint.MaxExportIndex
	}
	entryCount := checkpoint.MaxExportIndex - min(checkpoint.ChangesThrough, checkpoint.MaxExportIndex)
	isOutrun = c.entryTrend.isDiverging(entryCount) && c.byteTrend.isDiverging(c.passBytes) && c.byteTrend.laterSum+c.passBytes > rangeBytes
	if checkpoint.ChangesThrough >= c.passEndIndex {
		c.entryTrend.recordPass(entryCount)
		c.byteTrend.recordPass(c.passBytes)
		c.passEndIndex, c.passBytes = checkpoint.MaxExportIndex, 0
	}
	return isOutrun
}

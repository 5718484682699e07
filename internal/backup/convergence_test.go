package backup

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// Each batch copies 100 writes of one byte to a range of 1,000 bytes, while writesPerBatch more arrive.
func TestBackupEndsOnlyIfItsWritesOutrunIt(t *testing.T) {
	const batchBytes, rangeBytes = 100, 1000
	for _, test := range []struct {
		backlog, writesPerBatch uint64
		isOutrun                bool
	}{{1000, 150, true}, {1000, 100, true}, {200, 100, true}, {1000, 80, false}, {100 * rangeBytes, 80, false}} {
		var check convergenceCheck
		checkpoint, isOutrun := &clusterpb.Checkpoint{MaxExportIndex: test.backlog}, false
		for !isOutrun && checkpoint.ChangesThrough < checkpoint.MaxExportIndex && checkpoint.ChangesThrough < 10*max(test.backlog, rangeBytes) {
			checkpoint.MaxExportIndex += test.writesPerBatch
			checkpoint.ChangesThrough = min(checkpoint.ChangesThrough+batchBytes, checkpoint.MaxExportIndex)
			isOutrun = check.recordBatch(checkpoint, batchBytes, rangeBytes)
		}
		if isOutrun != test.isOutrun {
			t.Errorf("with %+v, the result at {%v} is %t", test, checkpoint, isOutrun)
		}
	}
}

func TestFluctuatingBacklogIsNoConvergence(t *testing.T) {
	var check convergenceCheck
	for batchIndex := range uint64(20) {
		checkpoint := &clusterpb.Checkpoint{ChangesThrough: 100 * batchIndex, MaxExportIndex: 100*batchIndex + 50 + 20*(batchIndex%2)}
		if check.recordBatch(checkpoint, 100, 1000) {
			return
		}
	}
	t.Error("20 batches of 100 bytes did not end the backup of a range of 1,000 bytes")
}

package backup

import (
	"slices"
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

// Each batch copies 1,000 bytes of a range of 50,000, while 40 entries of 10 bytes arrive. An import adds 120 entries of 1,000.
func TestBackupConvergesAfterImport(t *testing.T) {
	const batchBytes, rangeBytes = 1000, 50_000
	for _, test := range []struct{ initialEntryCount, importBatchIndex int }{{0, 0}, {1000, 5}, {1000, 11}} {
		var check convergenceCheck
		entrySizes, copiedCount := slices.Repeat([]uint64{10}, test.initialEntryCount), 0
		for batchIndex := 0; batchIndex == 0 || copiedCount < len(entrySizes); batchIndex++ {
			if batchIndex == test.importBatchIndex {
				entrySizes = append(entrySizes, slices.Repeat([]uint64{1000}, 120)...)
			}
			entrySizes = append(entrySizes, slices.Repeat([]uint64{10}, 40)...)
			var copiedBytes uint64
			for ; copiedBytes < batchBytes && copiedCount < len(entrySizes); copiedCount++ {
				copiedBytes += entrySizes[copiedCount]
			}
			checkpoint := &clusterpb.Checkpoint{ChangesThrough: uint64(copiedCount), MaxExportIndex: uint64(len(entrySizes))}
			if check.recordBatch(checkpoint, copiedBytes, rangeBytes) {
				t.Fatalf("with %+v, the backup ended at {%v}", test, checkpoint)
			}
		}
	}
}

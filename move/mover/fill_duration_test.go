package mover

import (
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

func TestSmallRecordsFillAChangeBatchByTheirCount(t *testing.T) {
	for _, writes := range []struct {
		recordBytes, keysPerSecond uint64
		expectedDuration           time.Duration
	}{
		{64, maxCopyChangeKeys / 4, 4 * time.Second},
		{64, 2 * maxCopyChangeKeys, time.Second / 2},
		{64, 8 * maxCopyChangeKeys, minKeyFillDuration},
		{transfer.MaxChangeFileBytes / 8, 80, time.Second / 10},
	} {
		summary := &clusterpb.Summary{KeyCount: 1000, LogicalBytes: 1000 * writes.recordBytes}
		if duration := estimateFillDuration(writes.recordBytes*writes.keysPerSecond, summary); duration != writes.expectedDuration {
			t.Errorf("%+v fill a batch in %v", writes, duration)
		}
	}
}

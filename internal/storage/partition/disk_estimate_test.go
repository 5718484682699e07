package partition

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// Pebble stalls writes once the queued memtables reach the threshold, so one more memtable and one batch can exceed it.
func TestDiskEstimateCoversUnflushedWrites(t *testing.T) {
	engine := NewEngine(EngineConfig{MemtableBytes: 1 << 40})
	defer engine.Close()
	options := engine.newBaseOptions()
	unflushedBytes := uint64(options.MemTableStopWritesThreshold+2) * options.MemTableSize
	if requiredBytes := bulkmoverpb.GetRequiredDiskBytes(0, unflushedBytes, 1); requiredBytes < unflushedBytes {
		t.Errorf("%d unflushed bytes are estimated to need %d", unflushedBytes, requiredBytes)
	}
}

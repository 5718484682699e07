package moves

import (
	"encoding/binary"
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/transfer"

	"example.com/embedded/kv"
)

func TestSplitRangeReadsABoundedNumberOfSmallRecords(t *testing.T) {
	const keyCount = 300_000
	database, err := kv.OpenDatabase(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer database.Close()
	batch := database.NewWriteBatch()
	for number := range uint32(keyCount) {
		_ = batch.Set(binary.BigEndian.AppendUint32(newPrefix(1, recordTag), number), nil) // Flush returns the error.
	}
	if err := batch.Flush(); err != nil {
		t.Fatal(err)
	}
	ranges, err := (&store{database: database, id: 1}).SplitRange(&clusterpb.KeyRange{}, transfer.ChunkBytes, 64)
	if err != nil || len(ranges[len(ranges)-1].End) == 0 {
		t.Errorf("SplitRange returned %v and %v; expected it to stop before the last of %d keys", ranges, err, keyCount)
	}
}

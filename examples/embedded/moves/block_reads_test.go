package moves

import (
	"fmt"
	"testing"

	"github.com/porchester-graph/bulkmover/move/storemachine"

	"example.com/embedded/kv"
)

// A block can hold a value of 1 MB, so a read of it for each key would stall the group.
func TestNewKeysBetweenTwoRecordsShareTheirBlockReads(t *testing.T) {
	stores := openTestStorage(t)
	opened, err := stores.OpenStore(1)
	requireNoError(t, err)
	writeRecords := func(records ...kv.Record) {
		next := storemachine.CopyState(opened.GetState())
		requireNoError(t, opened.(*store).runMutation(next, func(m mutation) error { return m.writeRecords(records) }))
	}
	writeRecords(kv.Record{Key: []byte("a")}, kv.Record{Key: []byte("z")})
	requireNoError(t, stores.prepareFiles())
	var records []kv.Record
	for index := range kv.MaxWriteRecords {
		records = append(records, kv.Record{Key: fmt.Append(nil, "m", index)})
	}
	// No block fits in the cache, so each read is a miss.
	initialCount := stores.database.BlockCacheMetrics().Misses()
	writeRecords(records...)
	if readCount := stores.database.BlockCacheMetrics().Misses() - initialCount; readCount == 0 || readCount > 16 {
		t.Errorf("a write of %d new keys read %d blocks, expected 1 to 16", len(records), readCount)
	}
}

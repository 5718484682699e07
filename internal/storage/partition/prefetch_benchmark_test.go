package partition

import (
	"encoding/binary"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// BenchmarkRandomOrderLoad inserts half-compressible records of 60 bytes with random keys, in batches of 1 MB.
func BenchmarkRandomOrderLoad(b *testing.B) {
	const keyBytes, recordBytes, batchRecordCount = 16, 60, 16_000
	var logicalBytes uint64
	initialCPUTime := getCPUTime()
	for b.Loop() {
		engine := NewEngine(EngineConfig{Logger: slog.New(slog.DiscardHandler)})
		opened, err := engine.Open(b.TempDir())
		requireNoError(b, err)
		store, random := &testStore{Store: opened, t: b, fs: vfs.Default}, newRandom(1)
		requireNoError(b, store.Create(1))
		for store.GetState().Summary.LogicalBytes < *benchmarkStoreBytes {
			write := &clusterpb.Write{Mutations: make([]*bulkmoverpb.Mutation, batchRecordCount)}
			for index := range write.Mutations {
				record := make([]byte, recordBytes)
				for offset := 0; offset < 40; offset += 8 {
					binary.BigEndian.PutUint64(record[offset:], random.Uint64())
				}
				write.Mutations[index] = &bulkmoverpb.Mutation{Key: record[:keyBytes], Value: record[keyBytes:]}
			}
			_, err := store.ApplyWrites([]IndexedWrite{{Index: store.getIndex() + 1, Write: write}})
			requireNoError(b, err)
		}
		logicalBytes += store.GetState().Summary.LogicalBytes
		engine.Close()
	}
	reportThroughput(b, logicalBytes, initialCPUTime)
}

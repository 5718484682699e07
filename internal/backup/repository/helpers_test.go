package repository

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/backup/location"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/keyrange"
)

const testPartition = "http://example.org/../Knows"

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireErrorText(t testing.TB, err error, expectedText string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expectedText) {
		t.Fatalf("the error is %v, expected one with %q", err, expectedText)
	}
}

func openDirectory(t testing.TB, path string) location.Location {
	opened, err := location.Open(path)
	requireNoError(t, err)
	return opened
}

func formatKey(index int) string { return fmt.Sprintf("key%05d", index) }

func newKeyRange(start, end string) *clusterpb.KeyRange {
	return &clusterpb.KeyRange{Start: []byte(start), End: []byte(end)}
}

func newRecords(recordCount int) map[string]string {
	records := map[string]string{}
	for index := range recordCount {
		records[formatKey(index)] = fmt.Sprintf("value %d", index)
	}
	return records
}

// buildChunk returns the chunk with those of records that are in keyRange.
func buildChunk(t testing.TB, records map[string]string, keyRange *clusterpb.KeyRange) (*clusterpb.Chunk, *move.Buffer) {
	builder := partition.NewChunkBuilder()
	defer builder.Discard()
	for _, key := range slices.Sorted(maps.Keys(records)) {
		if keyrange.ContainsKey(keyrange.Set{keyRange}, []byte(key)) {
			requireNoError(t, builder.AddRecord([]byte(key), []byte(records[key])))
		}
	}
	chunk, content, err := builder.Finish(keyRange)
	requireNoError(t, err)
	return chunk, content
}

// writeBackup writes newRecords(300) as three chunks, out of order.
func writeBackup(t testing.TB, target location.Location) *Manifest {
	writer := NewWriter(target, testPartition)
	for _, firstIndex := range []int{200, 0, 100} {
		chunk, content := buildChunk(t, newRecords(300), newKeyRange(formatKey(firstIndex), formatKey(firstIndex+99)+"\x00"))
		requireNoError(t, writer.AddChunk(t.Context(), chunk, content))
	}
	manifest, err := writer.Finish(t.Context(), nil)
	requireNoError(t, err)
	return manifest
}

// readRecords verifies the backup, and reads it as a restore does that has the keys below start.
func readRecords(t testing.TB, source location.Location, manifest *Manifest, start string) (map[string]string, error) {
	reader, err := OpenReader(t.Context(), source, manifest)
	if err != nil {
		return nil, err
	}
	defer func() { requireNoError(t, reader.Close()) }()
	records := map[string]string{}
	for remainder := (keyrange.Set{newKeyRange(start, "")}); len(remainder) > 0; {
		chunk, content, err := reader.ReadChunk(t.Context(), reader.SplitRange(remainder[0], 2)[0])
		if err != nil {
			return nil, err
		}
		if remainder = keyrange.Subtract(remainder, chunk.Range); content != nil {
			requireNoError(t, partition.ScanExternalChunk(content, content.Size(), chunk.Range, func(key, value []byte) error {
				records[string(key)] = string(value)
				return nil
			}))
		}
	}
	return records, reader.Verify(t.Context(), func(uint64) {})
}

// readLatestBackup reads the records of the newest backup that source lists.
func readLatestBackup(t testing.TB, source location.Location) (map[string]string, error) {
	entries, err := ListBackups(t.Context(), source, "")
	requireNoError(t, err)
	manifest, err := ReadManifest(t.Context(), source, entries[len(entries)-1])
	if err != nil {
		return nil, err
	}
	return readRecords(t, source, manifest, "")
}

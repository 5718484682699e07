package blocktable

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

type memoryFile []byte

func (f memoryFile) GetSize() (int64, error) { return int64(len(f)), nil }

func (f memoryFile) ReadRange(_ *[]byte, offset int64, sizeBytes, _ int) ([]byte, error) {
	return f[offset:][:sizeBytes], nil
}

func newOptions(blockBytes int) (*pebble.Options, *sstable.WriterOptions) {
	options := &pebble.Options{}
	options.Levels[0] = pebble.LevelOptions{
		BlockSize: blockBytes, IndexBlockSize: blockBytes,
		Compression: func() *sstable.CompressionProfile { return sstable.MinLZCompression },
	}
	options.EnsureDefaults()
	return options, new(options.MakeWriterOptions(0, tableFormat))
}

// generateRecords returns records whose keys are often prefixes of each other, and whose sizes need each width of offsets.
func generateRecords(random *rand.Rand) map[string]string {
	records, prefix := map[string]string{}, strings.Repeat("p", []int{0, 0, 20, 300, 16000}[random.IntN(5)])
	valueLengths := [][]int{{0}, {0, 1, 40}, {40, 1000}, {0, 40, 40, 70000}}[random.IntN(4)]
	for range 1 + random.IntN([]int{2, 40, 400}[random.IntN(3)]) {
		key, value := []byte(prefix), make([]byte, valueLengths[random.IntN(len(valueLengths))])
		for range 1 + random.IntN(6) {
			key = append(key, []byte{0, 1, 'a', 0xff}[random.IntN(4)])
		}
		for index := range min(len(value), random.IntN(2000)) {
			value[index] = byte(random.Uint32())
		}
		records[string(key)] = string(value)
	}
	return records
}

func writeTable(t *testing.T, options *sstable.WriterOptions, records map[string]string) memoryFile {
	var output bytes.Buffer
	written := map[string]string{}
	writer := NewWriter(&output, options, func(key, value []byte) { written[string(key)] = string(value) })
	defer writer.Close()
	for _, key := range slices.Sorted(maps.Keys(records)) {
		requireNoError(t, writer.AddRecord([]byte(key), []byte(records[key])))
	}
	if requireNoError(t, writer.Finish()); !maps.Equal(written, records) {
		t.Fatalf("the writer has reported %d records that differ from the %d added ones", len(written), len(records))
	}
	return output.Bytes()
}

// requirePebbleReads checks every checksum of file, its properties, a scan, and a seek of each key.
func requirePebbleReads(t *testing.T, options *pebble.Options, file memoryFile, expected map[string]string) {
	t.Helper()
	reader, err := sstable.NewMemReader(file, options.MakeReaderOptions())
	requireNoError(t, err)
	defer reader.Close()
	requireNoError(t, reader.ValidateBlockChecksums())
	properties, err := reader.ReadPropertiesBlock(context.Background(), nil)
	if requireNoError(t, err); properties.NumEntries != uint64(len(expected)) {
		t.Fatalf("the table has %d entries, expected %d", properties.NumEntries, len(expected))
	}
	iterator, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	requireNoError(t, err)
	defer iterator.Close()
	var keys []string
	for entry := iterator.First(); entry != nil; entry = iterator.Next() {
		keys = append(keys, string(entry.K.UserKey))
	}
	if !slices.Equal(keys, slices.Sorted(maps.Keys(expected))) {
		t.Fatalf("Pebble has scanned %d keys that differ from the %d expected ones: %v", len(keys), len(expected), iterator.Error())
	}
	for key, value := range expected {
		entry := iterator.SeekGE([]byte(key), 0)
		if entry == nil || string(entry.K.UserKey) != key || uint64(entry.K.Trailer) != setTrailer || string(entry.InPlaceValue()) != value {
			t.Fatalf("a seek of key %.40q has found %.80v", key, entry)
		}
	}
}

func TestPebbleReadsWhatTheWriterWrites(t *testing.T) {
	t.Parallel()
	for seed := range uint64(150) {
		random := rand.New(rand.NewPCG(seed, 0))
		options, writerOptions := newOptions([]int{64, 1 << 10, 16 << 10}[seed%3])
		records := generateRecords(random)
		requirePebbleReads(t, options, writeTable(t, writerOptions, records), records)
	}
}

func TestWriterRefusesAKeyOutOfOrder(t *testing.T) {
	t.Parallel()
	for _, blockBytes := range []int{1, 1000} {
		for _, key := range []string{"", "a", "b", "ba", "bb"} {
			_, options := newOptions(blockBytes)
			writer := NewWriter(&bytes.Buffer{}, options, func(_, _ []byte) {})
			requireNoError(t, writer.AddRecord([]byte("bb"), nil))
			if writer.AddRecord([]byte(key), nil) == nil || writer.Finish() == nil {
				t.Errorf(`with blocks of %d bytes, the writer has accepted key %q after "bb"`, blockBytes, key)
			}
		}
	}
}

// writeWithPebble gives each record the sequence number, and deletes it if its value is empty.
func writeWithPebble(t *testing.T, options *sstable.WriterOptions, records map[string]string, number pebble.SeqNum) memoryFile {
	output := &objstorage.MemObj{}
	writer := sstable.NewRawWriter(output, *options)
	for _, key := range slices.Sorted(maps.Keys(records)) {
		kind := pebble.InternalKeyKindSet
		if records[key] == "" {
			kind = pebble.InternalKeyKindDelete
		}
		requireNoError(t, writer.Add(pebble.MakeInternalKey([]byte(key), number, kind), []byte(records[key]), false))
	}
	requireNoError(t, writer.Close())
	return output.Data()
}

// mergeIntoTable returns a nil file if no record is live.
func mergeIntoTable(t *testing.T, options *sstable.WriterOptions, tables []Table, snapshot pebble.SeqNum) (_ memoryFile, copiedCount int, _ error) {
	var output bytes.Buffer
	isEmpty := true
	writer := NewWriter(&output, options, func(_, _ []byte) {})
	defer writer.Close()
	merger := NewMerger(MergeConfig{Tables: tables, SnapshotNumber: snapshot, OnBlock: func(int) error { return nil }, Visitor: Visitor{
		VisitRecord: func(key, value []byte) (bool, error) { isEmpty = false; return true, writer.AddRecord(key, value) },
		TakeBlock:   func(b *Block) (bool, error) { isEmpty = false; copiedCount++; return true, writer.AddBlock(b) },
	}})
	defer merger.Close()
	_, err := merger.MergeUntil([]byte(maxKey))
	if requireNoError(t, err); !isEmpty {
		requireNoError(t, writer.Finish())
	}
	return output.Bytes(), copiedCount, merger.GetReadError()
}

var maxKey = strings.Repeat("\xff", 8)

func TestMergeYieldsTheNewestVisibleVersions(t *testing.T) {
	t.Parallel()
	totalCopiedCount := 0
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 1))
		options, writerOptions := newOptions([]int{64, 1 << 10}[seed%2])
		expected, snapshot := map[string]string{}, pebble.SeqNum(1+random.IntN(6))
		var tables []Table
		for number := range pebble.SeqNum(1 + random.IntN(5)) {
			records, isIngested := generateRecords(random), random.IntN(2) == 0
			keys := append(slices.Sorted(maps.Keys(records)), maxKey)
			startIndex := random.IntN(len(keys)-1) * random.IntN(2)
			table := Table{Start: []byte(keys[startIndex]), End: []byte(keys[max(len(keys)-1-random.IntN(len(keys))*random.IntN(2), startIndex+1)])}
			if table.File = writeWithPebble(t, writerOptions, records, number); isIngested {
				table.File, table.SequenceNumber = writeTable(t, writerOptions, records), number
			}
			tables = slices.Insert(tables, random.IntN(len(tables)+1), table)
			for key, value := range records {
				switch {
				case number >= snapshot || key < string(table.Start) || key >= string(table.End):
				case value == "" && !isIngested:
					delete(expected, key)
				default:
					expected[key] = value
				}
			}
		}
		merged, copiedCount, err := mergeIntoTable(t, writerOptions, tables, snapshot)
		if requireNoError(t, err); len(merged)+len(expected) > 0 {
			requirePebbleReads(t, options, merged, expected)
		}
		totalCopiedCount += copiedCount
	}
	if totalCopiedCount == 0 {
		t.Error("no merge has copied a block")
	}
}

func TestMergeFailsOrIsExactAfterAnyBitFlip(t *testing.T) {
	t.Parallel()
	_, options := newOptions(64)
	records := map[string]string{}
	for index := range 20 {
		records[fmt.Sprint("key", index)] = "a value of some length"
	}
	intact, failureCount := writeTable(t, options, records), 0
	for offset := range intact {
		damaged := bytes.Clone(intact)
		damaged[offset] ^= 1 << (offset % 8)
		merged, _, err := mergeIntoTable(t, options, []Table{{File: memoryFile(damaged), End: []byte(maxKey)}}, 1)
		if err != nil {
			failureCount++
		} else if !bytes.Equal(merged, intact) {
			t.Fatalf("a flipped bit at offset %d has changed the result", offset)
		}
	}
	if failureCount < len(intact)/2 {
		t.Errorf("%d of %d flipped bits have failed the merge; expected most", failureCount, len(intact))
	}
}

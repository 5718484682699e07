package blocktable

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// scanRecords returns a deletion as an empty value, and the number of deletions.
func scanRecords(file memoryFile, start, end string) (records map[string]string, deletionCount int, _ error) {
	records = map[string]string{}
	err := NewScanner(bytes.NewReader(file), int64(len(file)), []byte(start), []byte(end), func(key, value []byte, isDeleted bool) error {
		if records[string(key)] = string(value); isDeleted {
			deletionCount++
		}
		return nil
	}).ScanRemainingBlocks()
	return records, deletionCount, err
}

func TestScanReturnsTheEntriesOfBothWriters(t *testing.T) {
	t.Parallel()
	for seed := range uint64(100) {
		_, options := newOptions([]int{64, 1 << 10, 16 << 10}[seed%3])
		expected, emptyCount := generateRecords(rand.New(rand.NewPCG(seed, 0))), 0
		for _, value := range expected {
			if value == "" {
				emptyCount++
			}
		}
		for index, file := range []memoryFile{writeTable(t, options, expected), writeWithPebble(t, options, expected, 0)} {
			actual, deletionCount, err := scanRecords(file, "", strings.Repeat("\xff", 7))
			if requireNoError(t, err); !maps.Equal(actual, expected) || deletionCount != index*emptyCount {
				t.Fatalf("seed %d, writer %d: %d entries with %d deletions differ from the %d written ones",
					seed, index, len(actual), deletionCount, len(expected))
			}
		}
	}
}

func TestScanRefusesATableThatCannotBeIngestedUnchanged(t *testing.T) {
	t.Parallel()
	type entry struct {
		key        string
		number     pebble.SeqNum
		kind       pebble.InternalKeyKind
		isObsolete bool
	}
	const set = pebble.InternalKeyKindSet
	withSuffixes := *pebble.DefaultComparer
	withSuffixes.Split = func(key []byte) int { return min(len(key), 1) }
	for name, test := range map[string]struct {
		entries       []entry
		comparer      *pebble.Comparer
		expectedError string
	}{
		"sequence number": {[]entry{{"b", 0, set, false}, {"c", 1, set, false}}, nil, "is not a record"},
		"merge":           {[]entry{{"b", 0, pebble.InternalKeyKindMerge, false}}, nil, "is not a record"},
		"obsolete entry":  {[]entry{{"b", 0, set, false}, {"c", 0, set, true}}, nil, "obsolete"},
		"key below start": {[]entry{{"a", 0, set, false}, {"c", 0, set, false}}, nil, "is not in"},
		"key at end":      {[]entry{{"b", 0, set, false}, {"y", 0, set, false}}, nil, "is not in"},
		"suffix":          {[]entry{{"b", 0, set, false}, {"cc", 0, set, false}}, &withSuffixes, "suffix"},
	} {
		for _, blockBytes := range []int{1, 1000} {
			_, options := newOptions(blockBytes)
			if test.comparer != nil {
				options.Comparer, options.KeySchema = test.comparer, nil
			}
			output := &objstorage.MemObj{}
			writer := sstable.NewRawWriter(output, *options)
			for _, added := range test.entries {
				requireNoError(t, writer.Add(pebble.MakeInternalKey([]byte(added.key), added.number, added.kind), []byte("value"), added.isObsolete))
			}
			requireNoError(t, writer.Close())
			if _, _, err := scanRecords(output.Data(), "b", "y"); err == nil || !strings.Contains(err.Error(), test.expectedError) {
				t.Errorf("%s, blocks of %d bytes: the scan returned %v; expected %q", name, blockBytes, err, test.expectedError)
			}
		}
	}
}

func TestScanRefusesBlocksOutOfOrder(t *testing.T) {
	t.Parallel()
	_, options := newOptions(1)
	file := writeTable(t, options, map[string]string{"b": "1", "c": "2"})
	handles, err := Table{File: file}.ListDataBlocks(new([]byte))
	requireNoError(t, err)
	first, second := file[:handles[1].Offset], file[handles[1].Offset:getEndOffset(handles[1])]
	for _, blocks := range [][]memoryFile{{second, first}, {first, first}} {
		altered := append(append(bytes.Clone(blocks[0]), blocks[1]...), file[getEndOffset(handles[1]):]...)
		if _, _, err := scanRecords(altered, "a", "z"); err == nil || !strings.Contains(err.Error(), "follows") {
			t.Errorf("the scan returned %v; expected an error about the order of the keys", err)
		}
	}
}

func TestScanRefusesLeadingBlocksThatTheIndexDoesNotStartWith(t *testing.T) {
	t.Parallel()
	_, options := newOptions(1)
	file := writeTable(t, options, map[string]string{"b": "1", "c": "2"})
	handles, err := Table{File: file}.ListDataBlocks(new([]byte))
	requireNoError(t, err)
	blockBytes := uint32(handles[1].Offset)
	unindexed := writeTable(t, options, map[string]string{"b": "1"})
	for name, test := range map[string]struct {
		blockSizes []uint32
		indexed    memoryFile
		isValid    bool
	}{
		"no block": {nil, file, true}, "one block": {[]uint32{blockBytes}, file, true}, "all": {[]uint32{blockBytes, blockBytes}, file, true},
		"empty block": {[]uint32{0}, file, false}, "wrong size": {[]uint32{blockBytes + 1}, file, false},
		"past the end": {[]uint32{1 << 31}, file, false}, "not in the index": {[]uint32{blockBytes, blockBytes}, unindexed, false},
	} {
		var keys string
		scanner := NewScanner(bytes.NewReader(file), int64(len(file)), nil, []byte("z"), func(key, _ []byte, _ bool) error {
			keys += string(key)
			return nil
		})
		if err = scanner.ScanLeadingBlocks(test.blockSizes); err == nil {
			scanner.file = readerFile{bytes.NewReader(test.indexed), int64(len(test.indexed))}
			err = scanner.ScanRemainingBlocks()
		}
		if (err == nil) != test.isValid || test.isValid && keys != "bc" {
			t.Errorf("%s: the scan returned the keys %q and %v; isValid is %t", name, keys, err, test.isValid)
		}
	}
}

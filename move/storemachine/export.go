package storemachine

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/keyrange"
)

const (
	// RecordOverheadBytes is an upper estimate of what a file adds to the key and value of a record.
	RecordOverheadBytes = 16
	// LookaheadAllowanceBytes is how much more the search of a backlog for rewritten keys may read than it saves.
	LookaheadAllowanceBytes = 256 << 10
	maxChangeBatchKeys      = 32 << 10
)

var (
	// ErrBelowFloor means that the change index does not reach back to the requested index.
	ErrBelowFloor = errors.New("index is below the change index floor")
	// ErrValuesGrew means that the current values of a batch's keys exceed its size limit.
	ErrValuesGrew = errors.New("change batch exceeds its size limit")
)

// NewChunk returns the chunk of keyRange, without records, for a snapshot in state. The host sets its File, adds
// the file's records to its Summary, and lowers its Range.End if the file ends early.
func NewChunk(state *clusterpb.StoreState, keyRange *clusterpb.KeyRange) (*clusterpb.Chunk, error) {
	keyRange = &clusterpb.KeyRange{Start: keyRange.GetStart(), End: keyRange.GetEnd()}
	if state.Repair != nil {
		return nil, fmt.Errorf("export chunk: %w", ErrUnderRepair)
	}
	if keyrange.IsEmpty(keyRange) || !keyrange.Contains(state.Coverage, keyRange) {
		return nil, fmt.Errorf("export [%q, %q) at index %d: %w",
			keyRange.Start, keyRange.End, state.AppliedIndex, ErrNotCovered)
	}
	return &clusterpb.Chunk{
		Range: keyRange, SnapshotIndex: state.AppliedIndex, Summary: &clusterpb.Summary{},
		AddsSnapshotBound: true, SnapshotBoundLimit: NewSnapshotBoundLimit(),
	}, nil
}

// ChangeScanner reads a snapshot's change index. It visits each key written in the log indexes (from, through], in
// order of index, until visit returns false. valueBytes is the size that was written. visit does not retain key.
type ChangeScanner func(from, through uint64, visit func(index uint64, key []byte, valueBytes int) bool) error

// ChangeFileBuilder sets batch.File to a file with the snapshot's value, or a deletion, for each of keys, which are
// sorted, and batch.LogicalBytes to the size of those keys and values. It returns ErrValuesGrew, and keeps no file,
// once those records exceed maxBytes. Each counts as its key, its value and RecordOverheadBytes.
type ChangeFileBuilder func(batch *clusterpb.ChangeBatch, keys []string, maxBytes int) error

// BuildChangeBatch returns the change batch that starts after request.From, for a snapshot in state. It ends at
// the snapshot, or at request.MaxThrough unless that is 0, or with the log entry that reaches maxBytes or
// maxChangeBatchKeys. Values that have grown since that entry can add up to maxBytes more.
func BuildChangeBatch(
	state *clusterpb.StoreState, request *clusterpb.ExportRequest_Changes, maxBytes int,
	scan ChangeScanner, build ChangeFileBuilder,
) (*clusterpb.ChangeBatch, error) {
	from, bounds := request.From, SnapshotBounds(request.SnapshotBounds)
	batch := &clusterpb.ChangeBatch{
		From: from, Through: min(cmp.Or(request.MaxThrough, state.AppliedIndex), state.AppliedIndex),
		SnapshotIndex: state.AppliedIndex, ExporterSummary: state.Summary,
		ResultsFrom: GetResultsFrom(state.Summary.Results, request.ResultsFrom),
	}
	switch {
	case state.Repair != nil:
		return nil, fmt.Errorf("export changes: %w", ErrUnderRepair)
	case from < state.ChangeIndexFloor:
		return nil, fmt.Errorf("export changes after index %d with floor %d: %w",
			from, state.ChangeIndexFloor, ErrBelowFloor)
	case from > batch.Through:
		return nil, fmt.Errorf("export changes: from %d is above max_through %d or the applied index %d",
			from, request.MaxThrough, state.AppliedIndex)
	}
	keys, hasBacklog := &changedKeys{recordBytes: map[string]int{}}, false
	var previousIndex uint64
	err := scan(from, batch.Through, func(index uint64, key []byte, valueBytes int) bool {
		isFull := keys.totalBytes >= max(maxBytes, 1) || len(keys.recordBytes) >= maxChangeBatchKeys
		if isFull && index != previousIndex {
			batch.Through, hasBacklog = index-1, true
			return false
		}
		previousIndex = index
		if !bounds.ContainsWrite(key, index) {
			keys.addKey(key, valueBytes)
		}
		return true
	})
	if err == nil && hasBacklog {
		err = keys.omitRewritten(scan, batch, LookaheadAllowanceBytes)
	}
	if err != nil {
		return nil, err
	}
	batch.SnapshotBounds = bounds.SelectForBatch(from, batch.Through)
	buildFile := func() error {
		return build(batch, slices.Sorted(maps.Keys(keys.recordBytes)), keys.totalBytes+max(maxBytes, 0))
	}
	if err = buildFile(); errors.Is(err, ErrValuesGrew) {
		// The remaining keys have exactly the sizes that the change index lists.
		if err = keys.omitRewritten(scan, batch, math.MaxInt); err == nil {
			err = buildFile()
		}
	}
	if err != nil {
		return nil, err
	}
	return batch, nil
}

// changedKeys is the set of keys written in a range of log indexes.
type changedKeys struct {
	// recordBytes maps a key to the size of the last record that was written to it in the range.
	recordBytes map[string]int
	// totalBytes is the sum of recordBytes.
	totalBytes int
}

func (c *changedKeys) addKey(key []byte, valueBytes int) {
	recordBytes := len(key) + valueBytes + RecordOverheadBytes
	if previousBytes := c.recordBytes[string(key)]; previousBytes != recordBytes {
		c.totalBytes += recordBytes - previousBytes
		c.recordBytes[string(key)] = recordBytes
	}
}

// omitRewritten removes the keys that are written again between the end of batch and its snapshot, which a later
// batch carries. It stops once it has read allowanceBytes more than it has removed. See journal/omitted-writes.md.
func (c *changedKeys) omitRewritten(scan ChangeScanner, batch *clusterpb.ChangeBatch, allowanceBytes int) error {
	initialBytes, scannedBytes := c.totalBytes, 0
	return scan(batch.Through, batch.SnapshotIndex, func(_ uint64, key []byte, _ int) bool {
		scannedBytes += len(key) + RecordOverheadBytes
		c.totalBytes -= c.recordBytes[string(key)]
		delete(c.recordBytes, string(key))
		return c.totalBytes > 0 && scannedBytes-(initialBytes-c.totalBytes) < allowanceBytes
	})
}

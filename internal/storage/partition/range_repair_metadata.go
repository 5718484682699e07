package partition

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

// ResetMetadata replaces the tables of the change index, the state and the write results. It writes the state from
// memory, and copies the write results; if those are damaged, it changes nothing and returns ErrRangeDamaged. The
// change index restarts at the applied index, as after a repair. Only the store's mutator may call it.
func (s *Store) ResetMetadata() error {
	return s.runMutation(func(state *clusterpb.StoreState) error {
		view, err := s.NewView()
		if err != nil {
			return err
		}
		segments, err := view.listResultSegments()
		if view.Close(); err != nil {
			return err
		}
		return s.replaceResults(segments, state)
	})
}

// DiscardMetadata is ResetMetadata for damaged write results. It removes them and begins a repair, which fetches them
// from a peer. The store keeps its records.
func (s *Store) DiscardMetadata() error {
	return s.runMutation(func(state *clusterpb.StoreState) error {
		if state.Repair != nil {
			return storemachine.ErrUnderRepair
		}
		state.Summary.Results, s.cachedResults = nil, cachedResults{}
		storemachine.BeginRepair(state, state.AppliedIndex)
		return s.replaceMetadata(nil, state)
	})
}

func (s *Store) replaceMetadata(inputs []string, state *clusterpb.StoreState) error {
	state.ChangeIndexFloor, state.ChangeIndexTrimmedBytes = state.AppliedIndex, state.ChangeIndexAddedBytes
	return s.replaceSpan(pebble.KeyRange{Start: []byte{changePrefix}, End: dataLowerBound}, inputs, state)
}

// replaceResults is replaceMetadata with a table of segments.
func (s *Store) replaceResults(segments []storedSegment, state *clusterpb.StoreState) error {
	if len(segments) == 0 {
		return s.replaceMetadata(nil, state)
	}
	path := s.getIngestPath(1)
	defer func() { _ = s.engine.fs.Remove(path) }() // Pebble has removed it if it was ingested.
	file, err := s.engine.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), s.engine.writerOptions)
	slices.SortFunc(segments, func(a, b storedSegment) int { return bytes.Compare(a.key, b.key) })
	for _, segment := range segments {
		err = cmp.Or(err, writer.Set(segment.key, segment.value))
	}
	if err := errors.Join(err, writer.Close()); err != nil {
		return err
	}
	return s.replaceMetadata([]string{path}, state)
}

type storedSegment struct{ key, value []byte }

// listResultSegments returns the segments of the results that are not evicted, about 8 MiB at most. It omits a damaged
// table and all older ones, which may hold only evicted results. A segment never changes, so a count shows if any is missing.
func (v *View) listResultSegments() ([]storedSegment, error) {
	table := v.state.Summary.Results
	if table.GetEnd() == table.GetFloor() {
		return nil, nil
	}
	for minSequenceNumber := pebble.SeqNum(0); ; {
		var segments []storedSegment
		var resultCount uint64
		tolerance := &damageTolerance{minSequenceNumber: minSequenceNumber}
		bounds := &pebble.IterOptions{LowerBound: encodeSegmentKey(table.End), UpperBound: encodeSegmentKey(table.Floor)}
		err := v.scanAdmitted(bounds, tolerance, func([]byte) bool { return true }, func(key, value []byte) (bool, error) {
			segments = append(segments, storedSegment{bytes.Clone(key), bytes.Clone(value)})
			results, err := decodeSegment(nil, value)
			for _, result := range results {
				if result.Position > table.Floor {
					resultCount++
				}
			}
			return true, err
		})
		switch {
		case err != nil:
			return nil, err
		case resultCount == table.End-table.Floor:
			return segments, nil
		case len(tolerance.failedBlocks) == 0:
			return nil, fmt.Errorf("%w: %d of the write results in (%d, %d] are readable",
				ErrRangeDamaged, resultCount, table.Floor, table.End)
		}
		minSequenceNumber = tolerance.failedBlocks[0].maxSequenceNumber + 1
	}
}

package partition

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

// The write result at a position never changes, and moves with its partition. A store can therefore collect its
// results piece by piece from damaged copies of any group, and verify them by the checksums in its state.

// readResultsUntilDamage returns the results after position from, up to the first that is unreadable.
func (v *View) readResultsUntilDamage(from, through uint64) (results []storemachine.StoredResult, _ error) {
	var omittedBlocks blockSet
	for start, end := encodeSegmentKey(through), encodeSegmentKey(from); start != nil && bytes.Compare(start, end) < 0; {
		tolerance := &damageTolerance{omittedBlocks: omittedBlocks}
		err := v.scanAdmitted(&pebble.IterOptions{LowerBound: start, UpperBound: end}, tolerance,
			func([]byte) bool { return true }, func(_, segment []byte) (_ bool, err error) {
				results, err = decodeSegment(results, segment)
				return true, err
			})
		if err != nil {
			return nil, err
		}
		start, omittedBlocks = tolerance.limit, newBlockSet(omittedBlocks, tolerance.failedBlocks)
	}
	results = slices.DeleteFunc(results, func(result storemachine.StoredResult) bool { return result.Position <= from })
	slices.SortFunc(results, func(a, b storemachine.StoredResult) int { return cmp.Compare(a.Position, b.Position) })
	for index, result := range results {
		if result.Position != from+1+uint64(index) {
			return results[:index], nil
		}
	}
	return results, nil
}

// ReadResultFile returns the write results in the file of a change batch.
func (s *Store) ReadResultFile(file *clusterpb.File, path move.PathFunc) ([]storemachine.StoredResult, error) {
	content, err := s.readFileContent(file, nil, path)
	return content.results, err
}

// RepairResults is ResetMetadata with results from other copies, which are consecutive and not empty. The store adds
// its own later ones. Only its mutator may call it.
func (s *Store) RepairResults(results []storemachine.StoredResult) error {
	return s.runMutation(func(state *clusterpb.StoreState) error {
		view, err := s.NewView()
		if err != nil {
			return err
		}
		expected := state.Summary.Results
		later, err := view.readResultsUntilDamage(results[len(results)-1].Position, expected.GetEnd())
		if view.Close(); err != nil {
			return err
		}
		// A copy at a later log index has more results.
		restored := slices.DeleteFunc(slices.Concat(results, later),
			func(result storemachine.StoredResult) bool { return result.Position > expected.GetEnd() })
		merged, builder := newEmptyState(), &segmentBuilder{}
		if err := storemachine.MergeResults(merged, expected, restored, builder); err != nil {
			return err
		}
		if !merged.Summary.Results.IsEqual(expected) {
			return fmt.Errorf("the fetched write results are {%v}, expected {%v}", merged.Summary.Results, expected)
		}
		s.cachedResults = cachedResults{} // Its positions are ends of the former segments.
		return s.replaceResults(builder.segments, state)
	})
}

// segmentBuilder is a storemachine.ResultStorage that only collects the segments of a new table.
type segmentBuilder struct{ segments []storedSegment }

func (*segmentBuilder) FindResult(storemachine.WriteID) (storemachine.Outcome, bool, error) {
	return storemachine.Outcome{}, false, nil
}

func (b *segmentBuilder) AddResult(result storemachine.StoredResult) error {
	if len(b.segments) == 0 || len(b.segments[len(b.segments)-1].value) >= maxSegmentBytes {
		b.segments = append(b.segments, storedSegment{})
	}
	last := &b.segments[len(b.segments)-1]
	last.key, last.value = encodeSegmentKey(result.Position), appendToSegment(last.value, result)
	return nil
}

func (*segmentBuilder) EvictResults(uint64) error { return nil }

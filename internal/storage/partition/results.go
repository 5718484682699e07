package partition

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/porchester-graph/bulkmover/move/storemachine"
)

// A store holds its write results in segments. A segment's key is resultPrefix and the big-endian complement of the
// position of its last result, so the newest come first. Its value is the position of its first result as a varint, and
// then for each result: the nonce, the distance from its ID's position as a varint, and a varint that is twice the
// version, plus 1 if the write applied.

// maxSegmentBytes bounds what a read takes beyond the results that it needs.
const maxSegmentBytes = 16 << 10

var (
	// resultLowerBound is also the key of the one segment in a change batch's file.
	resultLowerBound = []byte{resultPrefix}
	resultUpperBound = []byte{resultPrefix + 1}
)

func encodeSegmentKey(lastPosition uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 9), resultPrefix), ^lastPosition)
}

// appendToSegment adds result to segment, which is empty or ends with the result before it.
func appendToSegment(segment []byte, result storemachine.StoredResult) []byte {
	if len(segment) == 0 {
		segment = binary.AppendUvarint(segment, result.Position)
	}
	segment = append(segment, result.ID.Nonce[:]...)
	segment = binary.AppendUvarint(segment, result.Position-result.ID.Position)
	if result.Applied {
		return binary.AppendUvarint(segment, result.Version<<1|1)
	}
	return binary.AppendUvarint(segment, result.Version<<1)
}

// decodeSegment appends the results of segment to results.
func decodeSegment(results []storemachine.StoredResult, segment []byte) ([]storemachine.StoredResult, error) {
	position, width := binary.Uvarint(segment)
	if width <= 0 {
		return nil, errors.New("a segment of write results does not begin with a position")
	}
	for remainder := segment[width:]; len(remainder) > 0; position++ {
		result := storemachine.StoredResult{Position: position}
		remainder = remainder[copy(result.ID.Nonce[:], remainder):]
		distance, distanceWidth := binary.Uvarint(remainder)
		outcome, outcomeWidth := binary.Uvarint(remainder[max(distanceWidth, 0):])
		if distanceWidth <= 0 || outcomeWidth <= 0 {
			return nil, fmt.Errorf("the write result at position %d is malformed", position)
		}
		result.ID.Position, result.Version, result.Applied = position-distance, outcome>>1, outcome&1 == 1
		results, remainder = append(results, result), remainder[distanceWidth+outcomeWidth:]
	}
	return results, nil
}

// readResults returns the results in (from, through] in order. from must not be below the table's floor, and through
// must have been the table's end after some update of this store, so that a segment ends there.
func (v *View) readResults(from, through uint64) ([]storemachine.StoredResult, error) {
	var newestFirst, decoded []storemachine.StoredResult
	bounds := &pebble.IterOptions{LowerBound: encodeSegmentKey(through), UpperBound: encodeSegmentKey(from)}
	err := v.scanBounds(bounds, nil, func(_, segment []byte) (_ bool, err error) {
		if decoded, err = decodeSegment(decoded[:0], segment); err != nil {
			return false, fmt.Errorf("%w: %w", ErrDamaged, err)
		}
		for _, result := range slices.Backward(decoded) {
			if result.Position > from {
				newestFirst = append(newestFirst, result)
			}
		}
		return true, nil
	})
	if err == nil && uint64(len(newestFirst)) != through-from {
		err = v.store.classifyError(fmt.Errorf("%w: it has %d write results in (%d, %d]",
			ErrDamaged, len(newestFirst), from, through))
	}
	slices.Reverse(newestFirst)
	return newestFirst, err
}

// exportResults returns one segment with the results in (from, through], or nil if there are none.
func (v *View) exportResults(from, through uint64, meter *pacingMeter) (segment []byte, err error) {
	read := v.readResults
	if v.omitsDamage {
		read = v.readResultsUntilDamage
	}
	results, err := read(from, through)
	if err != nil {
		return nil, err
	}
	for _, result := range results {
		segment = appendToSegment(segment, result)
	}
	return segment, meter.addBytes(len(segment))
}

// resultFinder finds the results that a store has committed. It is valid until the store commits others.
type resultFinder struct {
	store *Store
	// minPosition is the lowest position of an ID that will be looked up.
	minPosition uint64
	// loaded holds the results in (minPosition, loadedThrough]. They are read when the cache cannot answer.
	loaded        map[storemachine.WriteID]storemachine.Outcome
	loadedThrough uint64
}

// newResultFinder returns a finder for the IDs of writes.
func (s *Store) newResultFinder(writes []IndexedWrite) resultFinder {
	table := s.GetState().Summary.Results
	finder := resultFinder{store: s, minPosition: table.GetEnd()}
	for _, write := range writes {
		if id := write.Write.GetId(); id != nil && id.Position >= table.GetFloor() {
			finder.minPosition = min(finder.minPosition, id.Position)
		}
	}
	return finder
}

func (f *resultFinder) findResult(id storemachine.WriteID) (outcome storemachine.Outcome, isFound bool, err error) {
	s := f.store
	outcome, isFound, cachedFrom := s.engine.results.findResult(&s.cachedResults,
		s.GetState().Summary.Results.GetEnd(), id)
	if isFound || id.Position >= cachedFrom {
		return outcome, isFound, nil
	}
	if cachedFrom > f.loadedThrough {
		if err := f.loadResults(cachedFrom); err != nil {
			return outcome, false, err
		}
	}
	outcome, isFound = f.loaded[id]
	return outcome, isFound, nil
}

func (f *resultFinder) loadResults(through uint64) error {
	view, err := f.store.NewView()
	if err != nil {
		return err
	}
	defer view.Close()
	results, err := view.readResults(f.minPosition, through)
	if err != nil {
		return err
	}
	f.loaded, f.loadedThrough = make(map[storemachine.WriteID]storemachine.Outcome, len(results)), through
	for _, result := range results {
		f.loaded[result.ID] = result.Outcome
	}
	return nil
}

// resultWriter is the storemachine.ResultStorage of one Pebble batch. The caller must end with writeSegment.
type resultWriter struct {
	batch     *pebble.Batch
	committed resultFinder
	// uncommitted holds the outcomes that writes have added to batch. It is nil for a transfer, which looks up no ID.
	uncommitted map[storemachine.WriteID]storemachine.Outcome
	// segment holds the results through lastPosition that are not in batch yet.
	segment      []byte
	lastPosition uint64
}

func (w *resultWriter) FindResult(id storemachine.WriteID) (storemachine.Outcome, bool, error) {
	if outcome, isFound := w.uncommitted[id]; isFound {
		return outcome, true, nil
	}
	return w.committed.findResult(id)
}

func (w *resultWriter) AddResult(result storemachine.StoredResult) error {
	if w.uncommitted != nil {
		w.uncommitted[result.ID] = result.Outcome
	}
	w.segment, w.lastPosition = appendToSegment(w.segment, result), result.Position
	if len(w.segment) >= maxSegmentBytes {
		return w.writeSegment()
	}
	return nil
}

func (w *resultWriter) EvictResults(floor uint64) error {
	return w.batch.DeleteRange(encodeSegmentKey(floor), resultUpperBound, nil)
}

func (w *resultWriter) writeSegment() error {
	if len(w.segment) == 0 {
		return nil
	}
	err := w.batch.Set(encodeSegmentKey(w.lastPosition), w.segment, nil)
	w.segment = w.segment[:0]
	return err
}

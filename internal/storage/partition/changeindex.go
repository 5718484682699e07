package partition

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// The change index has one record per log index that wrote a key. Its value is
// ChangeIndexAddedBytes including this record (8 bytes, big-endian), then for each mutation the key
// length and the value length as varints, and the key.
const (
	changeKeyBytes    = 9
	changeHeaderBytes = 8
)

// encodeChangeRecord overwrites buffer with the record of mutations. previousBytes is
// ChangeIndexAddedBytes before the record, and addedBytes is its value afterwards.
func encodeChangeRecord(
	buffer []byte, previousBytes uint64, mutations []*bulkmoverpb.Mutation,
) (record []byte, addedBytes uint64) {
	record = binary.BigEndian.AppendUint64(buffer[:0], 0)
	for _, mutation := range mutations {
		record = appendChangeEntry(record, mutation.GetKey(), len(mutation.GetValue()))
	}
	addedBytes = previousBytes + changeKeyBytes + uint64(len(record))
	binary.BigEndian.PutUint64(record, addedBytes)
	return record, addedBytes
}

func appendChangeEntry(record, key []byte, valueBytes int) []byte {
	record = binary.AppendUvarint(record, uint64(len(key)))
	record = binary.AppendUvarint(record, uint64(valueBytes))
	return append(record, key...)
}

// changeRecord is a record of the change index. It is valid until its iterator moves.
type changeRecord struct {
	index      uint64
	addedBytes uint64
	entries    []byte
}

func decodeChangeRecord(key, value []byte) (changeRecord, error) {
	if len(key) != changeKeyBytes || len(value) < changeHeaderBytes {
		return changeRecord{}, fmt.Errorf("%w: change record %x has a value of %d bytes", ErrDamaged, key, len(value))
	}
	return changeRecord{
		binary.BigEndian.Uint64(key[1:]), binary.BigEndian.Uint64(value), value[changeHeaderBytes:],
	}, nil
}

func readChangeRecord(iterator *pebble.Iterator) (changeRecord, error) {
	value, err := iterator.ValueAndErr()
	if err != nil {
		return changeRecord{}, err
	}
	return decodeChangeRecord(iterator.Key(), value)
}

// visitKeys visits each written key with the length of the value that was written.
func (r changeRecord) visitKeys(visit func(key []byte, valueBytes int)) error {
	for remainder := r.entries; len(remainder) > 0; {
		keyBytes, keyWidth := binary.Uvarint(remainder)
		valueBytes, valueWidth := binary.Uvarint(remainder[max(keyWidth, 0):])
		if keyWidth <= 0 || valueWidth <= 0 || keyBytes > uint64(len(remainder)-keyWidth-valueWidth) ||
			valueBytes > math.MaxInt32 {
			return fmt.Errorf("%w: change record %d is malformed %d bytes before its end",
				ErrDamaged, r.index, len(remainder))
		}
		remainder = remainder[keyWidth+valueWidth:]
		visit(remainder[:keyBytes], int(valueBytes))
		remainder = remainder[keyBytes:]
	}
	return nil
}

// newChangeBounds returns the iterator options for the change records in (from, through].
func newChangeBounds(from, through uint64) *pebble.IterOptions {
	return &pebble.IterOptions{LowerBound: encodeChangeKey(from + 1), UpperBound: encodeChangeKey(through + 1)}
}

// trimChangeIndex merges the oldest committed records once all exceed the limit: the excess, and a quarter of the limit
// or maxTrimStepBytes. The records in batch are kept.
func (s *Store) trimChangeIndex(batch *pebble.Batch, state *clusterpb.StoreState) error {
	committed, limit := s.GetState(), s.GetChangeIndexLimit()
	if committed.ChangeIndexAddedBytes <= state.ChangeIndexTrimmedBytes+limit {
		return nil
	}
	iterator, err := s.database.NewIter(newChangeBounds(state.ChangeIndexFloor, committed.AppliedIndex))
	if err != nil {
		return err
	}
	defer iterator.Close()
	stepBytes := min(limit/4, maxTrimStepBytes)
	// Binary search for the first record at which addedBytes reaches targetBytes.
	targetBytes := committed.ChangeIndexAddedBytes - (limit - stepBytes)
	floor, trimmedBytes := committed.AppliedIndex, committed.ChangeIndexAddedBytes
	for low, high := state.ChangeIndexFloor+1, committed.AppliedIndex+1; low < high; {
		middle := low + (high-low)/2
		if !iterator.SeekGE(encodeChangeKey(middle)) {
			if err := iterator.Error(); err != nil {
				return err
			}
			high = middle
			continue
		}
		record, err := readChangeRecord(iterator)
		if err != nil {
			return err
		}
		if record.addedBytes < targetBytes {
			low = record.index + 1
		} else {
			floor, trimmedBytes, high = record.index, record.addedBytes, middle
		}
	}
	last := changeRecord{index: floor, addedBytes: trimmedBytes}
	return mergeChangeRecords(batch, state, iterator, last, int(min(stepBytes/4, maxMergedBytes)))
}

// raiseChangeIndexFloor deletes the change records through floor.
func raiseChangeIndexFloor(batch *pebble.Batch, state *clusterpb.StoreState, floor, trimmedBytes uint64) error {
	bounds := newChangeBounds(state.ChangeIndexFloor, floor)
	hasRecords := trimmedBytes > state.ChangeIndexTrimmedBytes
	state.ChangeIndexFloor, state.ChangeIndexTrimmedBytes = floor, trimmedBytes
	if !hasRecords {
		return nil
	}
	return batch.DeleteRange(bounds.LowerBound, bounds.UpperBound, nil)
}

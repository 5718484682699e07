package partition

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

// formatVersion identifies the key layout, the change record encoding and the table format.
const formatVersion = 1

// Key layout, in key order. The state key directly follows the newest change record and precedes the newest
// write result, so a flushed table that holds all three overlaps neither older ones nor data.
const (
	changePrefix = 'c' // followed by a big-endian log index
	statePrefix  = 'm'
	resultPrefix = 'n' // see results.go
	dataPrefix   = 'r' // followed by the record's key
)

var (
	stateKey       = []byte{statePrefix}
	dataLowerBound = []byte{dataPrefix}
	dataUpperBound = []byte{dataPrefix + 1}
)

func appendDataKey(buffer, key []byte) []byte {
	return append(append(buffer, dataPrefix), key...)
}

func encodeDataKey(key []byte) []byte {
	return appendDataKey(make([]byte, 0, 1+len(key)), key)
}

// decodeDataKey returns a subslice of dataKey.
func decodeDataKey(dataKey []byte) []byte { return dataKey[1:] }

// newDataBounds returns the iterator options for the records in [start, end). An empty end is no
// bound.
func newDataBounds(start, end []byte) *pebble.IterOptions {
	if len(end) == 0 {
		return &pebble.IterOptions{LowerBound: encodeDataKey(start), UpperBound: dataUpperBound}
	}
	return &pebble.IterOptions{LowerBound: encodeDataKey(start), UpperBound: encodeDataKey(end)}
}

func isWithinBounds(storedKey []byte, bounds *pebble.IterOptions) bool {
	return bytes.Compare(bounds.LowerBound, storedKey) <= 0 && bytes.Compare(storedKey, bounds.UpperBound) < 0
}

func encodeChangeKey(index uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 9), changePrefix), index)
}

func newEmptyState() *clusterpb.StoreState {
	return &clusterpb.StoreState{FormatVersion: formatVersion, Summary: &clusterpb.Summary{}}
}

// readState returns the state at the iterator's snapshot.
func readState(iterator *pebble.Iterator) (*clusterpb.StoreState, error) {
	encoded, found, err := seekValue(iterator, stateKey)
	if err != nil || !found {
		return newEmptyState(), err
	}
	return decodeState(encoded)
}

// readStoredState returns the state of a database that has just been opened. It reads only the newest table that
// has the state, so damage to an older one does not prevent the open.
func readStoredState(database *pebble.DB) (_ *clusterpb.StoreState, decodeErr error) {
	state := newEmptyState()
	err := visitValue(database, stateKey, func(encoded []byte) { state, decodeErr = decodeState(encoded) })
	if errors.Is(err, ErrRangeDamaged) || isDamagedFile(err) {
		err = newDamagedStoreError(err)
	}
	return state, cmp.Or(err, decodeErr)
}

func encodeState(state *clusterpb.StoreState) ([]byte, error) {
	if state.RecordCheck.GetIsVolatile() {
		state = storemachine.CopyState(state)
		state.RecordCheck = nil
	}
	return proto.Marshal(state)
}

func decodeState(encoded []byte) (*clusterpb.StoreState, error) {
	state := &clusterpb.StoreState{}
	if err := proto.Unmarshal(encoded, state); err != nil {
		return nil, fmt.Errorf("%w: decode state: %w", ErrDamaged, err)
	}
	if state.FormatVersion != formatVersion {
		return nil, fmt.Errorf("store has format version %d; this build reads version %d",
			state.FormatVersion, formatVersion)
	}
	if state.Summary == nil {
		return nil, fmt.Errorf("%w: state at applied index %d has no summary", ErrDamaged, state.AppliedIndex)
	}
	return state, nil
}

// seekValue returns the value of storedKey, which is valid until the iterator moves.
func seekValue(iterator *pebble.Iterator, storedKey []byte) (value []byte, found bool, err error) {
	// The comparer's prefix is the whole key, so this is an exact match that uses bloom filters.
	if !iterator.SeekPrefixGE(storedKey) {
		return nil, false, iterator.Error()
	}
	value, err = iterator.ValueAndErr()
	return value, err == nil, err
}

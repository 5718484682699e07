package partition

import (
	"bytes"
	"errors"
	"reflect"

	"github.com/cockroachdb/pebble/v2"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/keyrange"
)

// maxNewerRecordBytes bounds the records of a move.UnreadableKeyError, apart from its last one.
const maxNewerRecordBytes = 2 << 20

// describeUnreadableKeys is describeUnreadableKey for the start of keyRange. It continues through the damaged blocks that
// directly follow, until one has newer records above it.
func (v *View) describeUnreadableKeys(keyRange *clusterpb.KeyRange, blocks []unreadableBlock, meter *pacingMeter) error {
	for start, blockCount := keyRange.Start, 1; ; blockCount++ {
		err := v.describeUnreadableKey(start, blocks, meter)
		unreadable, isUnreadable := errors.AsType[*move.UnreadableKeyError](err)
		if !isUnreadable || len(unreadable.NewerRecords) > 0 || blockCount >= maxSkippedBlockCount {
			return err
		}
		if start = unreadable.NextKey; len(start) == 0 || !keyrange.ContainsKey(keyrange.Set{keyRange}, start) {
			return err
		}
		bounds, tolerance := newDataBounds(start, keyRange.End), &damageTolerance{omittedBlocks: v.obsoleteBlocks}
		scanErr := v.scanAdmitted(bounds, tolerance, func([]byte) bool { return false }, nil)
		if blocks = tolerance.failedBlocks; scanErr != nil || len(blocks) == 0 || tolerance.isBelowLimit(bounds.LowerBound) {
			return err
		}
	}
}

// describeUnreadableKey returns the *move.UnreadableKeyError for an export whose start is within one of blocks. It
// reaches to the end of that block, or to maxNewerRecordBytes.
func (v *View) describeUnreadableKey(start []byte, blocks []unreadableBlock, meter *pacingMeter) error {
	bounds := newDataBounds(start, nil)
	newerTables := &damageTolerance{}
	for _, unreadable := range blocks {
		if bytes.Compare(unreadable.start, bounds.LowerBound) <= 0 &&
			unreadable.maxSequenceNumber >= newerTables.minSequenceNumber {
			newerTables.minSequenceNumber, bounds.UpperBound = unreadable.maxSequenceNumber+1, unreadable.end
		}
	}
	result, nextKey, listedBytes := &move.UnreadableKeyError{}, bounds.UpperBound, 0
	var key []byte
	var readErr error
	// The sequence numbers only suggest that a key is above the damage. A point read fails unless it is.
	admitKey := func(dataKey []byte) bool {
		if bytes.Equal(decodeDataKey(dataKey), key) && key != nil {
			return true // Another version of the previous key.
		}
		if listedBytes >= maxNewerRecordBytes {
			nextKey = bytes.Clone(dataKey)
			return false
		}
		key = bytes.Clone(decodeDataKey(dataKey))
		value, isFound, err := v.Get(key)
		if err == nil {
			result.NewerRecords = append(result.NewerRecords, &bulkmoverpb.Mutation{Key: key, Value: value, Delete: !isFound})
		} else if !errors.Is(err, ErrRangeDamaged) {
			readErr = err
		}
		listedBytes += len(key) + len(value) + skippedRecordOverheadBytes
		return readErr == nil
	}
	err := v.scanAdmitted(bounds, newerTables, admitKey, func(_, _ []byte) (bool, error) { return true, nil })
	if err := errors.Join(err, readErr, meter.addBytes(listedBytes)); err != nil {
		return err
	}
	if !newerTables.isBelowLimit(nextKey) && newerTables.isBelowLimit(bounds.LowerBound) {
		nextKey = newerTables.limit // A newer table is damaged too, and can have keys after that damage.
	}
	result.NextKey = decodeDataKey(nextKey)
	return result
}

// isDeletedAboveDamage reports whether the newest version of dataKey is a deletion that no unreadable block can
// supersede. Pebble's point read stops at a value, but continues past a deletion into the older tables.
func (v *View) isDeletedAboveDamage(dataKey []byte) bool {
	for minSequenceNumber := pebble.SeqNum(0); ; {
		tolerance, isDeleted := &damageTolerance{minSequenceNumber: minSequenceNumber}, false
		err := v.scanAdmitted(&pebble.IterOptions{LowerBound: dataKey, UpperBound: getNextKey(dataKey)}, tolerance,
			func([]byte) bool {
				entry := getPrivateField(reflect.ValueOf(tolerance.iterator).Elem(), "iterKV")
				version := entry.Elem().FieldByName("K").Interface().(pebble.InternalKey)
				isDeleted = version.Kind() == pebble.InternalKeyKindDelete && version.SeqNum() >= minSequenceNumber
				return false
			}, nil)
		if err != nil || len(tolerance.failedBlocks) == 0 {
			return isDeleted && err == nil
		}
		minSequenceNumber = tolerance.failedBlocks[0].maxSequenceNumber + 1
	}
}

package partition

import (
	"bytes"
	"errors"
	"reflect"

	"github.com/cockroachdb/pebble/v2"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move"
)

// copyRecordAboveDamage is copyRecords for a range that starts within one of blocks. A key there is still known if a
// newer table has it. If the range starts at such a key, it is lowered to that key alone. Otherwise the error is a
// *move.UnreadableKeyError, which names the next such key or the end of the block.
func (v *View) copyRecordAboveDamage(
	builder *tableBuilder, keyRange *clusterpb.KeyRange, blocks []unreadableBlock, meter *pacingMeter,
) (recordCount int, err error) {
	bounds := newDataBounds(keyRange.Start, nil)
	newerTables := &damageTolerance{}
	for _, unreadable := range blocks {
		if bytes.Compare(unreadable.start, bounds.LowerBound) <= 0 &&
			unreadable.maxSequenceNumber >= newerTables.minSequenceNumber {
			newerTables.minSequenceNumber, bounds.UpperBound = unreadable.maxSequenceNumber+1, unreadable.end
		}
	}
	nextKey := bounds.UpperBound
	// The scan ends at its first key, which can be a deleted one.
	err = v.scanAdmitted(bounds, newerTables, func(dataKey []byte) bool {
		nextKey = bytes.Clone(dataKey)
		return false
	}, nil)
	if err != nil {
		return 0, err
	}
	if !newerTables.isBelowLimit(nextKey) && newerTables.isBelowLimit(bounds.LowerBound) {
		nextKey = newerTables.limit // A newer table is damaged too, and can have keys after that damage.
	}
	if !bytes.Equal(nextKey, bounds.LowerBound) {
		return 0, &move.UnreadableKeyError{NextKey: decodeDataKey(nextKey)}
	}
	// The sequence numbers only suggest that the key is above the damage. A point read fails unless it is.
	value, isFound, err := v.seekRecord(keyRange.Start)
	keyRange.End = getNextKey(keyRange.Start)
	if errors.Is(err, ErrRangeDamaged) {
		return 0, &move.UnreadableKeyError{NextKey: keyRange.End}
	}
	if !isFound {
		return 0, err
	}
	if err := meter.addBytes(len(value)); err != nil {
		return 0, err
	}
	return 1, builder.writer.Set(nextKey, value)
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

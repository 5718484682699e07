package partition

import (
	"bytes"
	"cmp"
	"reflect"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// scanBufferCount covers an index block, a data block and a compressed block in each level.
const scanBufferCount = 3 * (bottomLevel + 1)

// scanUncached is scanAdmitted that charges every key to meter, deleted ones too; visit must charge the values.
func (v *View) scanUncached(
	bounds *pebble.IterOptions, tolerance *damageTolerance, meter *pacingMeter,
	visit func(storedKey, value []byte) (bool, error),
) error {
	var pacingError error
	err := v.scanAdmitted(bounds, tolerance, func(storedKey []byte) bool {
		pacingError = meter.addBytes(len(storedKey))
		return pacingError == nil
	}, visit)
	return cmp.Or(err, pacingError)
}

// scanAdmitted is scanBounds for bulk work: it uses the blocks that are cached, and adds none. It ends before the first
// key, live or deleted, that admit refuses. The bounds must not be empty. The caller must check tolerance.limit.
//
// Pebble reads that way if the ReadEnv has a BufferPool, but sets one only for compactions. This wraps
// the private function with which an iterator opens tables. TestBulkScansDoNotFillBlockCache fails if
// another version of Pebble changes it. journal/export-speed.md has the alternatives.
func (v *View) scanAdmitted(
	bounds *pebble.IterOptions, tolerance *damageTolerance, admit func(storedKey []byte) bool,
	visit func(storedKey, value []byte) (bool, error),
) error {
	if v.iterator == nil {
		return ErrClosed
	}
	tolerance.position = bytes.Clone(bounds.LowerBound)
	var gate keyGate
	gate = newKeyGate(bounds, func(storedKey []byte) bool {
		return gate.isOpen() && tolerance.admitKey(storedKey) && admit(storedKey)
	})
	var pool sstable.BufferPool
	pool.Init(scanBufferCount)
	iterator, err := v.cloneIterator(bounds, func(open reflect.Value, arguments []reflect.Value) []reflect.Value {
		options := reflect.New(arguments[tableOptionsIndex].Type()).Elem()
		options.Set(arguments[tableOptionsIndex])
		getPrivateField(options, "readEnv").Addr().Interface().(*sstable.ReadEnv).Block.BufferPool = &pool
		arguments[tableOptionsIndex] = options
		return tolerance.openTable(v, open, arguments)
	})
	if err != nil {
		return err
	}
	tolerance.iterator = iterator
	err = v.store.classifyError(drainIterator(iterator, gate, visit))
	pool.Release() // Not deferred: it panics unless the iterator is closed.
	return err
}

// These are arguments of the private function with which a Pebble iterator opens a table.
const tableMetadataIndex, tableOptionsIndex = 1, 3

// cloneIterator returns an iterator of the view that calls openTable instead of that function, which is open.
func (v *View) cloneIterator(
	bounds *pebble.IterOptions, openTable func(open reflect.Value, arguments []reflect.Value) []reflect.Value,
) (*pebble.Iterator, error) {
	field := getPrivateField(reflect.ValueOf(v.iterator).Elem(), "newIters")
	open := reflect.ValueOf(field.Interface())
	field.Set(reflect.MakeFunc(field.Type(), func(arguments []reflect.Value) []reflect.Value { return openTable(open, arguments) }))
	defer field.Set(open)
	// The clone copies the field.
	return v.iterator.Clone(pebble.CloneOptions{IterOptions: bounds})
}

// describeTable takes the argument at tableMetadataIndex.
func describeTable(metadata reflect.Value) (_ pebble.TableInfo, fileNumber reflect.Value) {
	return metadata.Interface().(interface{ TableInfo() pebble.TableInfo }).TableInfo(),
		metadata.Elem().FieldByName("TableBacking").Elem().FieldByName("DiskFileNum")
}

// getSnapshotNumber returns the lowest sequence number that the view does not see.
func (v *View) getSnapshotNumber() pebble.SeqNum {
	return pebble.SeqNum(reflect.ValueOf(v.iterator).Elem().FieldByName("seqNum").Uint())
}

// getPrivateField returns a settable value for a field of an addressable struct.
func getPrivateField(structure reflect.Value, name string) reflect.Value {
	field := structure.FieldByName(name)
	return reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem()
}

package kv

import (
	"bytes"
	"fmt"
	"io"
	"reflect"

	"github.com/dgraph-io/badger/v4"
	"github.com/dgraph-io/badger/v4/fb"
	"github.com/dgraph-io/badger/v4/table"
	"github.com/dgraph-io/badger/v4/y"
)

// A badger.Iterator merges one iterator for each table, and takes a failed one for an exhausted one. The failure stays
// in an unexported field, which this file reads by reflection. If a new version of Badger renames a field, reads panic.

// SeekItems calls read with an iterator at the first key from start on. read must not seek again, which would clear a
// failure. If the read of any table has failed, the process exits before the caller can use a result.
func SeekItems(
	transaction *badger.Txn, options badger.IteratorOptions, start []byte, read func(*badger.Iterator) error,
) error {
	// Badger panics at some damaged indexes. net/http would recover from that, and the node would keep leading.
	defer func() {
		if cause := recover(); cause != nil {
			exitWithDamage(fmt.Sprintf("a read has panicked: %v", cause))
		}
	}()
	iterator := transaction.NewIterator(options)
	defer iterator.Close()
	root := reflect.ValueOf(iterator).Elem().FieldByName("iitr")
	// Iterator.Seek also reads ahead, so only a seek of the root shows which blocks the tables' indexes select.
	(*(*y.Iterator)(root.Addr().UnsafePointer())).Seek(y.KeyWithTs(start, transaction.ReadTs()))
	checkTableIterators(root)
	iterator.Seek(start)
	err := read(iterator)
	checkTableIterators(root)
	return err
}

// checkTableIterators calls checkTableIterator for each leaf of the tree of iterators at node.
func checkTableIterators(node reflect.Value) {
	for node.Kind() == reflect.Interface || node.Kind() == reflect.Pointer {
		node = node.Elem()
	}
	if !node.IsValid() {
		return
	}
	switch node.Type() {
	case reflect.TypeFor[table.MergeIterator]():
		checkTableIterators(node.FieldByName("left").FieldByName("iter"))
		checkTableIterators(node.FieldByName("right").FieldByName("iter"))
	case reflect.TypeFor[table.ConcatIterator]():
		children := node.FieldByName("iters")
		for index := range children.Len() {
			checkTableIterators(children.Index(index))
		}
	case reflect.TypeFor[table.Iterator]():
		checkTableIterator(node)
	}
}

// checkTableIterator exits if a table.Iterator has failed, or if the table's index has a wrong entry for its block.
// Badger verifies an index only when it opens the table, and a wrong entry directs a seek to the wrong block.
func checkTableIterator(iterator reflect.Value) {
	source, block := iterator.FieldByName("t").Elem(), iterator.FieldByName("bi")
	if failure := iterator.FieldByName("err"); !failure.IsNil() && !failure.Equal(reflect.ValueOf(io.EOF)) {
		exitWithDamage(fmt.Sprintf("a block of table %d cannot be read", source.FieldByName("id").Uint()))
	}
	firstKey := block.FieldByName("baseKey").Bytes()
	if len(firstKey) == 0 { // The iterator has read no block.
		return
	}
	index := (*fb.TableIndex)(source.FieldByName("_index").UnsafePointer())
	blockCount := int(source.FieldByName("_cheap").Elem().FieldByName("OffsetsLength").Int())
	if index.OffsetsLength() != blockCount || !hasIndexEntry(index, int(block.FieldByName("blockID").Int()), firstKey) {
		exitWithDamage(fmt.Sprintf("the index of table %d does not match a block", source.FieldByName("id").Uint()))
	}
}

// hasIndexEntry reports whether the entry at blockIndex has firstKey, and starts where the previous block ends.
func hasIndexEntry(index *fb.TableIndex, blockIndex int, firstKey []byte) bool {
	entry, expectedOffset := &fb.BlockOffset{}, uint32(0)
	if blockIndex > 0 && index.Offsets(entry, blockIndex-1) {
		expectedOffset = entry.Offset() + entry.Len()
	}
	return index.Offsets(entry, blockIndex) && entry.Offset() == expectedOffset && bytes.Equal(entry.KeyBytes(), firstKey)
}

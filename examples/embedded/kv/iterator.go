package kv

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"reflect"

	"github.com/dgraph-io/badger/v4"
	"github.com/dgraph-io/badger/v4/fb"
	"github.com/dgraph-io/badger/v4/pb"
	"github.com/dgraph-io/badger/v4/table"
	"github.com/dgraph-io/badger/v4/y"
	"google.golang.org/protobuf/proto"
)

// A badger.Iterator merges one iterator for each table, and takes a failed one for an exhausted one. The failure stays
// in an unexported field, which this file reads by reflection. If a new version of Badger renames a field, reads panic.

// SeekItems calls read with an iterator at the first key from start on. read must not seek again, which would clear a
// failure. If the read of any table has failed, the process exits before the caller can use a result.
func SeekItems(
	transaction *badger.Txn, options badger.IteratorOptions, start []byte, read func(*badger.Iterator) error,
) error {
	defer exitAfterPanic()
	iterator := transaction.NewIterator(options)
	defer iterator.Close()
	waitForCompactionCheck() // The iterator keeps the tables that it has now.
	root := reflect.ValueOf(iterator).Elem().FieldByName("iitr")
	// Iterator.Seek also reads ahead, so only a seek of the root shows which blocks the tables' indexes select.
	(*(*y.Iterator)(root.Addr().UnsafePointer())).Seek(y.KeyWithTs(start, transaction.ReadTs()))
	firstBlocks := map[uintptr]int{} // By the address of a table's iterator. One that starts later starts at block 0.
	visitTableIterators(root, func(leaf reflect.Value) {
		firstBlocks[leaf.UnsafeAddr()] = int(leaf.FieldByName("bi").FieldByName("blockID").Int())
		checkTableIterator(leaf, firstBlocks[leaf.UnsafeAddr()])
	})
	iterator.Seek(start)
	err := read(iterator)
	visitTableIterators(root, func(leaf reflect.Value) { checkTableIterator(leaf, firstBlocks[leaf.UnsafeAddr()]) })
	return err
}

// visitTableIterators calls visit for each table.Iterator in the tree of iterators at node.
func visitTableIterators(node reflect.Value, visit func(leaf reflect.Value)) {
	for node.Kind() == reflect.Interface || node.Kind() == reflect.Pointer {
		node = node.Elem()
	}
	if !node.IsValid() {
		return
	}
	switch node.Type() {
	case reflect.TypeFor[table.MergeIterator]():
		visitTableIterators(node.FieldByName("left").FieldByName("iter"), visit)
		visitTableIterators(node.FieldByName("right").FieldByName("iter"), visit)
	case reflect.TypeFor[table.ConcatIterator]():
		children := node.FieldByName("iters")
		for index := range children.Len() {
			visitTableIterators(children.Index(index), visit)
		}
	case reflect.TypeFor[table.Iterator]():
		visit(node)
	}
}

// checkTableIterator exits if a table.Iterator has failed, or if the table's index has a wrong entry for a block from
// firstBlock to the current one. Badger verifies an index only when it opens the table.
func checkTableIterator(iterator reflect.Value, firstBlock int) {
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
	lastBlock := int(block.FieldByName("blockID").Int())
	if index.OffsetsLength() != blockCount || !hasIndexEntries(index, min(firstBlock, lastBlock), lastBlock, firstKey) {
		exitWithDamage(fmt.Sprintf("the index of table %d does not match a block", source.FieldByName("id").Uint()))
	}
}

// hasIndexEntries reports whether each entry from firstBlock through lastBlock starts where the previous block ends,
// and the last one has lastKey.
func hasIndexEntries(index *fb.TableIndex, firstBlock, lastBlock int, lastKey []byte) bool {
	entry, expectedOffset := &fb.BlockOffset{}, uint32(0)
	for blockIndex := max(firstBlock-1, 0); blockIndex <= lastBlock; blockIndex++ {
		if !index.Offsets(entry, blockIndex) || blockIndex >= firstBlock && entry.Offset() != expectedOffset {
			return false
		}
		expectedOffset = entry.Offset() + entry.Len()
	}
	return bytes.Equal(entry.KeyBytes(), lastKey)
}

// checkTableIndex exits unless the index of source matches its checksum.
func checkTableIndex(source *table.Table) {
	// A table ends with its index and that index's checksum, each followed by its length.
	remainder := source.Data
	cutLastField := func() (field []byte) {
		end := len(remainder) - 4
		start := end - int(binary.BigEndian.Uint32(remainder[end:]))
		remainder, field = remainder[:start], remainder[start:end]
		return field
	}
	checksum := &pb.Checksum{}
	if proto.Unmarshal(cutLastField(), checksum) != nil || y.VerifyChecksum(cutLastField(), checksum) != nil {
		exitWithDamage(fmt.Sprintf("the index of table %d has no valid checksum", source.ID()))
	}
}

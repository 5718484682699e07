package partition

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"reflect"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/block/blockkind"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
)

// A Pebble iterator fails as soon as any level needs a damaged block for its next key. That can be long before the
// scan reaches the keys of that block: the rest of a run of deleted keys, or of a sparse level, lies in between. No
// replica might then export those keys, although all have them intact. A tolerant scan instead ends that one table at
// the failure, and takes from the table's index which keys the block can hold.

// unreadableBlock is a block of a table, or all of it, that a scan has failed to read.
type unreadableBlock struct {
	location blockLocation
	// The block holds only stored keys in [start, end).
	start, end []byte
	// maxSequenceNumber is that of the newest record in the table.
	maxSequenceNumber pebble.SeqNum
}

// damageTolerance makes one scan end where damage begins to affect it, instead of failing.
type damageTolerance struct {
	// The scan omits these blocks, even if it could read them, and the tables with only records below minSequenceNumber.
	omittedBlocks     blockSet
	minSequenceNumber pebble.SeqNum

	// The scan sets the remaining fields. It has passed every stored key below position, and passes none from limit
	// on. limit is nil or at least position. It is the start of a failed block, or a bound of an omitted one.
	position, limit []byte
	failedBlocks    []unreadableBlock
	iterator        *pebble.Iterator
}

func (t *damageTolerance) isBelowLimit(storedKey []byte) bool {
	return t.limit == nil || bytes.Compare(storedKey, t.limit) < 0
}

// admitKey reports whether the scan may pass storedKey, and then records that it has.
func (t *damageTolerance) admitKey(storedKey []byte) bool {
	if !t.isBelowLimit(storedKey) {
		return false
	}
	t.position = append(append(t.position[:0], storedKey...), 0)
	return true
}

func (t *damageTolerance) lowerLimit(storedKey []byte) {
	if storedKey = getHigherKey(storedKey, t.position); t.isBelowLimit(storedKey) {
		t.limit = storedKey
	}
}

// getHigherKey returns a copy of a or b.
func getHigherKey(a, b []byte) []byte { return []byte(max(string(a), string(b))) }

// omitsTable reports whether the scan begins in table within an omitted block. It lowers the limit to the next bound of
// such a block, so the answer holds for the rest of the scan.
func (t *damageTolerance) omitsTable(table pebble.TableInfo, path string) (isOmitted bool) {
	if table.LargestSeqNum < t.minSequenceNumber {
		return true
	}
	start := getHigherKey(table.Smallest.UserKey, t.position)
	switch omitted := t.omittedBlocks.findNextRange(path, start); {
	case omitted == nil:
	case bytes.Compare(omitted.Start, start) <= 0:
		isOmitted = true
		t.lowerLimit(omitted.End)
	default:
		t.lowerLimit(omitted.Start)
	}
	return isOmitted
}

// absorbError returns nil for a failed read of table, after which the scan must read no more of that table.
func (t *damageTolerance) absorbError(view *View, table pebble.TableInfo, err error) error {
	failure, isReadFailure := errors.AsType[*tableReadError](err)
	if info := pebble.ExtractDataCorruptionInfo(err); info != nil && !isReadFailure {
		// Pebble itself verifies the footer.
		failure, isReadFailure = &tableReadError{location: blockLocation{info.Path, wholeFileOffset}}, true
	}
	// The versions of one key can span two blocks. Only the first matters, unless the snapshot is too old to see it.
	if !isReadFailure || table.LargestSeqNum >= view.getSnapshotNumber() {
		return err
	}
	failed := unreadableBlock{
		location: failure.location, maxSequenceNumber: table.LargestSeqNum,
		start: table.Smallest.UserKey, end: getTableUpperBound(table),
	}
	view.store.engine.narrowToBlock(&failed)
	// The block can lie beyond the end of a table that a range repair has cut.
	if bytes.Compare(failed.start, getTableUpperBound(table)) < 0 && t.isBelowLimit(failed.start) {
		t.failedBlocks = append(t.failedBlocks, failed)
		t.lowerLimit(failed.start)
	}
	return nil
}

// openTable wraps open, the private function with which a Pebble iterator opens a table.
func (t *damageTolerance) openTable(view *View, open reflect.Value, arguments []reflect.Value) []reflect.Value {
	table, fileNumber := describeTable(arguments[tableMetadataIndex])
	// Pebble opens the tables of a level until one has a key, so each scan would fail again in every table of a damaged run.
	isSkipped := !t.isBelowLimit(table.Smallest.UserKey) && view.store.isTableDamaged(fileNumber.Uint())
	// The zero value of the iterators is an empty table.
	iterators := reflect.New(open.Type().Out(0)).Elem()
	var err error
	if !isSkipped && !t.omitsTable(table, view.store.getTableFilePath(fileNumber.Interface().(fmt.Stringer))) {
		results := open.Call(arguments)
		iterators.Set(results[0])
		err, _ = results[1].Interface().(error)
	}
	absorbError := func(err error) error { return t.absorbError(view, table, err) }
	if err != nil {
		err = absorbError(err)
	}
	field := getPrivateField(iterators, "point")
	if iterator, isOpen := field.Interface().(sstable.Iterator); isOpen {
		field.Set(reflect.ValueOf(&tolerantIterator{Iterator: iterator, absorbError: absorbError}))
	}
	return []reflect.Value{iterators, reflect.ValueOf(&err).Elem()}
}

// tolerantIterator makes a table appear to end at a failed read.
type tolerantIterator struct {
	sstable.Iterator
	absorbError func(error) error
	// absorbed is the error that absorbError has accepted.
	absorbed error
}

func (i *tolerantIterator) Error() error { return i.filterError(i.Iterator.Error()) }
func (i *tolerantIterator) Close() error { return i.filterError(i.Iterator.Close()) }

func (i *tolerantIterator) filterError(err error) error {
	if err == nil || errors.Is(err, i.absorbed) {
		return nil
	}
	if i.absorbError(err) != nil {
		return err
	}
	i.absorbed = err
	return nil
}

// narrowToBlock narrows the bounds of unreadable, which are those of its table, to those of its block. They stay as they
// are if the table's index cannot be read or does not list the block.
func (e *Engine) narrowToBlock(unreadable *unreadableBlock) {
	file, err := e.fs.Open(unreadable.location.path)
	if err != nil {
		return
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return
	}
	reader, err := e.openTableReader(tableInput{file, info.Size()})
	if err != nil {
		return
	}
	defer reader.Close()
	// Reader.Layout returns this handle too, but fails if any part of a divided index is damaged.
	topIndex := getPrivateField(reflect.ValueOf(reader).Elem(), "indexBH").Interface().(block.Handle)
	unreadable.searchIndex(reader, topIndex, reader.Attributes.Has(sstable.AttributeTwoLevelIndex), nil)
}

// searchIndex narrows the bounds if the index block at handle, whose keys begin at start, leads to the block.
func (b *unreadableBlock) searchIndex(
	reader *sstable.Reader, handle block.Handle, listsIndexBlocks bool, start []byte,
) (isFound bool) {
	content, err := reader.BlockReader().Read(context.Background(), block.NoReadEnv, nil, handle, blockkind.SSTableIndex,
		func(*block.Metadata, []byte) error { return nil })
	if err != nil {
		return false
	}
	defer content.Release()
	var entries colblk.IndexIter
	if entries.Init(reader.Comparer, content.BlockData(), sstable.NoTransforms) != nil {
		return false
	}
	for hasEntry := entries.First(); hasEntry; hasEntry = entries.Next() {
		// A separator is at or above the last key of its block, and below every other key of the next.
		end := getNextKey(entries.Separator())
		child, err := entries.BlockHandleWithProperties()
		switch {
		case err != nil:
			return false
		case int64(child.Offset) == b.location.offset:
			b.start, b.end = []byte(max(string(b.start), string(start))), []byte(min(string(b.end), string(end)))
			return true
		case listsIndexBlocks && b.searchIndex(reader, child.Handle, false, start):
			return true
		}
		start = end
	}
	return false
}

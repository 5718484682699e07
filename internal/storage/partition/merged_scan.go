package partition

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/porchester-graph/bulkmover/internal/storage/blocktable"
	"github.com/porchester-graph/bulkmover/move/filesystem"
)

// A merged scan reads the memtables through Pebble, and merges the tables' blocks itself, at a third of the CPU time.
// It is only a fast path: at anything unexpected, damage included, it ends, and Pebble's iterator continues from that key.
//
// It relies on two facts. A memtable has a newer version of a key than any table, because an ingest first flushes an
// overlapping one. And no memtable has a range deletion of records.

// maxMergedTableCount bounds the tables that one merge lists, which are otherwise all that remain in the store.
const maxMergedTableCount = 256

var errTooManyTables = errors.New("the key range has too many tables for one merge")

// scanRecords visits the live records within bounds, and charges meter for them. The bounds must not be empty. The
// caller must check tolerance.limit.
func (v *View) scanRecords(bounds *pebble.IterOptions, tolerance *damageTolerance, meter *pacingMeter, visitor blocktable.Visitor) error {
	if v.iterator == nil {
		return ErrClosed
	}
	start := bounds.LowerBound
	if len(tolerance.omittedBlocks) == 0 {
		var err error
		if start, err = v.mergeRecords(bounds, meter, visitor); start == nil {
			return err
		}
	}
	if v.readsFromDisk {
		return errBlocksNotRead
	}
	return v.scanUncached(&pebble.IterOptions{LowerBound: start, UpperBound: bounds.UpperBound}, tolerance, meter,
		func(storedKey, value []byte) (bool, error) {
			if err := meter.addBytes(len(value)); err != nil {
				return false, err
			}
			return visitor.VisitRecord(storedKey, value)
		})
}

// mergeRecords visits the records within bounds, which are not empty, as far as merges can. It returns the stored key from
// which Pebble must continue, or nil if the scan has ended.
func (v *View) mergeRecords(bounds *pebble.IterOptions, meter *pacingMeter, visitor blocktable.Visitor) (nextStart []byte, _ error) {
	nextStart = bounds.LowerBound
	for canMerge := true; canMerge; {
		scan := &mergedScan{view: v, meter: meter, visitor: visitor, start: nextStart, end: bounds.UpperBound}
		if canMerge = scan.mergeFirstTables(); scan.isStopped || bytes.Equal(scan.start, bounds.UpperBound) {
			return nil, scan.err
		}
		nextStart = scan.start
	}
	return nextStart, nil
}

// mergedScan is one merge of a view's memtables and tables.
type mergedScan struct {
	view    *View
	meter   *pacingMeter
	visitor blocktable.Visitor
	// The stored keys in [start, end) remain to be scanned.
	start, end []byte
	// isStopped means that the visitor or the meter has ended the scan, with err.
	isStopped bool
	err       error
}

// mergeFirstTables scans up to the end of the first maxMergedTableCount tables, and raises start as far as it gets. It
// returns false if it could not get that far.
func (s *mergedScan) mergeFirstTables() bool {
	tables, err := s.listTables()
	for errors.Is(err, errTooManyTables) {
		tables, err = s.listTables()
	}
	if err != nil {
		return false
	}
	merger := blocktable.NewMerger(blocktable.MergeConfig{
		Tables: tables, SnapshotNumber: s.view.getSnapshotNumber(), Visitor: s.visitor,
		OnBlock: func(contentBytes int) error { return s.recordMeterError(s.meter.addWork(contentBytes)) },
	})
	defer merger.Close()
	mergeUntil := func(end []byte) bool {
		canContinue, err := merger.MergeUntil(end)
		if !canContinue && merger.GetReadError() == nil {
			s.isStopped, s.err = true, err
		}
		return canContinue
	}
	canContinue, admittedKey := true, []byte(nil)
	// A key that the iterator admits and does not visit is deleted.
	admit := func(storedKey []byte) bool {
		if canContinue && !bytes.Equal(storedKey, admittedKey) {
			if canContinue = s.recordMeterError(s.meter.addBytes(len(storedKey))) == nil && mergeUntil(storedKey); canContinue {
				admittedKey = append(admittedKey[:0], storedKey...)
				merger.SupersedeKey(storedKey)
			}
		}
		return canContinue
	}
	err = s.view.scanMemtables(s.start, s.end, func(reflect.Value) error { return nil }, admit, func(storedKey, value []byte) (bool, error) {
		hasMore, err := s.visitor.VisitRecord(storedKey, value)
		if err = cmp.Or(err, s.meter.addBytes(len(value))); !hasMore || err != nil {
			s.isStopped = true
		}
		return hasMore, err
	})
	switch {
	case err != nil:
		s.isStopped, s.err = true, err
	case canContinue && !s.isStopped && mergeUntil(s.end):
		s.start = s.end
		return true
	case len(merger.GetPassedKey()) > 0:
		s.start = getNextKey(merger.GetPassedKey())
	}
	return false
}

func (s *mergedScan) recordMeterError(err error) error {
	if err != nil {
		s.isStopped, s.err = true, err
	}
	return err
}

// listTables returns the view's tables that overlap the scan. With errTooManyTables, it has lowered the scan's end.
func (s *mergedScan) listTables() (tables []blocktable.Table, listError error) {
	var laterStarts [][]byte
	addTable := func(metadata reflect.Value) error {
		info, fileNumber := describeTable(metadata)
		store := s.view.store
		path := store.getTableFilePath(fileNumber.Interface().(fmt.Stringer))
		// A rejected file can be another table, with valid checksums. It counts as damaged only until it is replaced.
		if store.isTableDamaged(fileNumber.Uint()) || store.rejectedTables[path] != nil {
			return ErrRangeDamaged
		}
		table := blocktable.Table{
			File:  &mergedFile{scan: s, path: path},
			Start: getHigherKey(info.Smallest.UserKey, s.start), End: []byte(min(string(getTableUpperBound(info)), string(s.end))),
		}
		if info.SmallestSeqNum == info.LargestSeqNum {
			table.SequenceNumber = info.LargestSeqNum
		}
		if bytes.Compare(table.Start, table.End) >= 0 {
			return nil
		}
		if tables = append(tables, table); !bytes.Equal(table.Start, s.start) {
			laterStarts = append(laterStarts, table.Start)
		}
		if len(laterStarts) >= maxMergedTableCount {
			return errTooManyTables
		}
		return nil
	}
	// Each table appears empty, so the first seek opens all of them.
	err := s.view.scanMemtables(s.start, s.end, func(metadata reflect.Value) error {
		if listError == nil {
			listError = addTable(metadata)
		}
		return listError
	}, func([]byte) bool { return false }, nil)
	if errors.Is(listError, errTooManyTables) {
		slices.SortFunc(laterStarts, bytes.Compare)
		s.end = laterStarts[len(laterStarts)/2]
	}
	return tables, cmp.Or(listError, err)
}

// scanMemtables is scanAdmitted for the memtables alone. It passes the metadata of each table in bounds to skipTable.
func (v *View) scanMemtables(
	start, end []byte, skipTable func(metadata reflect.Value) error, admit func(storedKey []byte) bool,
	visit func(storedKey, value []byte) (bool, error),
) error {
	bounds := &pebble.IterOptions{LowerBound: start, UpperBound: end}
	gate := newKeyGate(bounds, admit)
	iterator, err := v.cloneIterator(bounds, func(open reflect.Value, arguments []reflect.Value) []reflect.Value {
		err := skipTable(arguments[tableMetadataIndex])
		return []reflect.Value{reflect.Zero(open.Type().Out(0)), reflect.ValueOf(&err).Elem()}
	})
	if err != nil {
		return err
	}
	return drainIterator(iterator, gate, visit)
}

// mergedFile is the blocktable.File of a merged scan. It holds a descriptor only during a call.
type mergedFile struct {
	scan *mergedScan
	path string
}

func (f *mergedFile) GetSize() (int64, error) {
	info, err := f.scan.view.store.engine.fs.Stat(f.path)
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (f *mergedFile) ReadRange(memory *[]byte, offset int64, sizeBytes, nextBytes int) ([]byte, error) {
	if err := f.scan.recordMeterError(f.scan.meter.addRead(sizeBytes)); err != nil {
		return nil, err
	}
	// The kernel would otherwise read ahead by up to twice the device's read_ahead_kb.
	file, err := f.scan.view.store.engine.fs.Open(f.path, vfs.RandomReadsOption)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if f.scan.view.readsFromDisk {
		return readFromDisk(file, memory, offset, sizeBytes)
	}
	*memory = slices.Grow((*memory)[:0], sizeBytes)[:sizeBytes]
	if _, err := file.ReadAt(*memory, offset); err != nil {
		return nil, err
	}
	if nextBytes > 0 {
		_ = file.Prefetch(offset+int64(sizeBytes), int64(min(nextBytes, scrubReadBytes))) // It is only a hint.
	}
	return *memory, nil
}

// readFromDisk is ReadRange with direct I/O.
func readFromDisk(file vfs.File, memory *[]byte, offset int64, sizeBytes int) ([]byte, error) {
	paddingBytes := int(offset % directAlignmentBytes)
	alignedBytes := (paddingBytes + sizeBytes + directAlignmentBytes - 1) / directAlignmentBytes * directAlignmentBytes
	// Go aligns an allocation of at least scrubReadBytes to a page.
	if minBytes := max(alignedBytes, scrubReadBytes); cap(*memory) < minBytes {
		*memory = make([]byte, minBytes)
	}
	window := (*memory)[:alignedBytes]
	_ = filesystem.SetDirectIO(file, true) // It fails on a file system in memory, which has no disk to read.
	// A read that reaches the end of the file returns an error together with the last bytes.
	if byteCount, err := file.ReadAt(window, offset-int64(paddingBytes)); byteCount < paddingBytes+sizeBytes {
		return nil, err
	}
	return window[paddingBytes:][:sizeBytes], nil
}

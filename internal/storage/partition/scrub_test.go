package partition

import (
	"context"
	"errors"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/porchester-graph/bulkmover/move/keyrange"
	"github.com/porchester-graph/bulkmover/move/pacing"
)

const (
	scrubbedRecordCount, scrubbedValueBytes = 1000, 1000
	// scrubbedTableBytes gives 8 tables of 8 blocks.
	scrubbedTableBytes = 128 << 10
)

// testRecordCheck scans one table per step. A test's goroutine is its store's mutator.
var testRecordCheck = &RecordCheckOptions{
	StepBytes: scrubbedTableBytes / 2, RunMutation: func(mutate func() error) error { return mutate() },
}

// byteCounter is a pacer that counts its bytes.
type byteCounter struct{ byteCount int }

func (c *byteCounter) Wait(_ context.Context, byteCount int) error {
	c.byteCount += byteCount
	return nil
}

func newScrubbedSource(t *testing.T) *testStore {
	source, random := newSource(t), newRandom(1)
	for keyIndex := range scrubbedRecordCount {
		source.write(newPut(formatKey(keyIndex), generateBytes(random, scrubbedValueBytes)))
	}
	return source
}

// receiveTables fills a store with the records of source, as ingested tables that no read has cached.
func (s *testStore) receiveTables(source *testStore) *testStore {
	for !keyrange.IsFull(s.GetState().Coverage) {
		s.receive(
			source.exportChunk(keyrange.Subtract(keyrange.NewFull(), s.GetState().Coverage...)[0], scrubbedTableBytes),
		)
	}
	s.catchUp(source)
	s.model = source.model.clone()
	return s
}

// findOldestTable returns the first table that was written of those that span storedKey.
func (s *testStore) findOldestTable(storedKey []byte) pebble.SSTableInfo {
	tables, err := s.listTables(pebble.WithKeyRangeFilter(storedKey, getNextKey(storedKey)))
	requireNoError(s.t, err)
	return slices.MinFunc(tables, func(a, b pebble.SSTableInfo) int { return int(a.FileNum) - int(b.FileNum) })
}

// runScrubPass continues the running pass, or else a new one, until it completes or fails.
func (s *testStore) runScrubPass(pacer pacing.Pacer) error {
	for {
		if err := s.AdvanceScrub(s.t.Context(), 0, testRecordCheck, pacer); err != nil ||
			s.GetScrubProgress().Running.StartIndex == 0 {
			return err
		}
	}
}

func TestScrubFindsEveryKindOfDamage(t *testing.T) {
	source, damagedKey := newScrubbedSource(t), []byte(formatKey(scrubbedRecordCount/2))
	for name, damage := range damages {
		t.Run(name, func(t *testing.T) {
			store := newDestination(source).receiveTables(source)
			store.requireContent(source.model)
			table := store.findOldestTable(encodeDataKey(damagedKey))
			damageFile(t, store.fs, store.getTablePath(table), damage)
			requireError(t, store.runScrubPass(unpaced), ErrRangeDamaged)
			found, err := store.ListDamage()
			requireNoError(t, err)
			if len(found.Ranges) != 1 || !keyrange.ContainsKey(found.Ranges, damagedKey) ||
				keyrange.ContainsKey(found.Ranges, []byte(formatKey(0))) {
				t.Errorf("the damage is %v; expected the range of one table", found)
			}
			if progress := store.GetScrubProgress(); progress.Completed.StartIndex != 0 || store.IsDamaged() {
				t.Errorf(
					"the progress is %+v and IsDamaged is %t; expected neither a completed pass nor a damaged store",
					progress,
					store.IsDamaged(),
				)
			}
		})
	}
}

func TestConsecutiveDamagedTablesFormOneRange(t *testing.T) {
	source := newScrubbedSource(t)
	store := newDestination(source).receiveTables(source)
	// The first three keys are in consecutive tables.
	for _, keyIndex := range []int{200, 330, 450, 950} {
		damageFile(
			t,
			store.fs,
			store.getTablePath(store.findOldestTable(encodeDataKey([]byte(formatKey(keyIndex))))),
			damages["middle-byte"],
		)
	}
	requireError(t, store.runScrubPass(unpaced), ErrRangeDamaged)
	found, err := store.ListDamage()
	requireNoError(t, err)
	if !keyrange.Contains(found.Ranges, newRange(formatKey(200), formatKey(450))) ||
		keyrange.ContainsKey(found.Ranges, []byte(formatKey(700))) {
		t.Errorf("the damage is %v; expected one range of three tables", found)
	}
}

// The table has a filter and an index, unlike a chunk.
func TestScrubChecksEveryByteOfFlushedTable(t *testing.T) {
	store := newSource(t)
	store.write(newPut("a", []byte("value")), newDelete("b"))
	requireNoError(t, store.Flush())
	table, window := store.findOldestTable(encodeDataKey([]byte("a"))), make([]byte, scrubReadBytes)
	path := store.getTablePath(table)
	requireNoError(t, store.engine.checkTableFile(t.Context(), path, window, unpaced))
	for offset := range int(table.Size) {
		flip := func(content []byte) []byte { return flipBit(content, offset) }
		damageFile(t, store.fs, path, flip)
		if err := store.engine.checkTableFile(
			t.Context(),
			path,
			window,
			unpaced,
		); err == nil ||
			errors.Is(err, errCheckInterrupted) {
			t.Errorf("a flipped bit at offset %d of %d gave the error %v", offset, table.Size, err)
		}
		damageFile(t, store.fs, path, flip)
	}
}

func TestUnreadableSectorDamagesOnlyItsTable(t *testing.T) {
	source := newScrubbedSource(t)
	original := newDestination(source).receiveTables(source)
	damagedKey := []byte(formatKey(scrubbedRecordCount / 2))
	damagedPath := original.getTablePath(original.findOldestTable(encodeDataKey(damagedKey)))
	requireNoError(t, original.Flush())
	requireNoError(t, original.Close())
	for name, read := range map[string]func(*testStore) error{
		"scrub": func(s *testStore) error { return s.runScrubPass(unpaced) },
		"get":   func(s *testStore) error { _, _, err := s.Get(damagedKey); return err },
	} {
		t.Run(name, func(t *testing.T) {
			store := openTestStore(t, errorfs.Wrap(original.fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpFileReadAt && operation.Path == damagedPath {
					return &os.PathError{Op: "read", Path: damagedPath, Err: syscall.EIO}
				}
				return nil
			})))
			requireError(t, read(store), ErrRangeDamaged)
			if damage, err := store.ListDamage(); err != nil || !keyrange.ContainsKey(damage.Ranges, damagedKey) ||
				store.IsDamaged() {
				t.Errorf("the damage is %v with error %v, and IsDamaged is %t", damage, err, store.IsDamaged())
			}
		})
	}
}

func TestScrubResumesAfterPowerLoss(t *testing.T) {
	source := newScrubbedSource(t)
	store := newDestination(source).receiveTables(source)
	var complete, resumed byteCounter
	requireNoError(t, store.Flush())
	requireNoError(t, store.cloneAfterPowerLoss().runScrubPass(&complete))
	for store.GetScrubProgress().Running.StartIndex == 0 ||
		store.GetScrubProgress().RemainingBytes > 2*scrubbedTableBytes {
		store.scrub.savedAt = time.Time{} // Makes the next save due.
		requireNoError(t, store.AdvanceScrub(t.Context(), 0, testRecordCheck, unpaced))
	}
	restarted := store.cloneAfterPowerLoss()
	requireNoError(t, restarted.runScrubPass(&resumed))
	// Both passes end with a scan of all records.
	recordBytes := int(store.GetState().Summary.LogicalBytes)
	if tableBytes := resumed.byteCount - recordBytes; tableBytes <= 0 || tableBytes > (complete.byteCount-recordBytes)/2 {
		t.Errorf("the resumed pass read %d bytes, and a whole one %d", resumed.byteCount, complete.byteCount)
	}
	if completed := restarted.cloneAfterPowerLoss().
		GetScrubProgress().
		Completed; completed.StartIndex != store.getIndex() {
		t.Errorf("the completed pass is %+v after another power loss; expected index %d", completed, store.getIndex())
	}
}

func TestScrubStartsAgainForLaterMove(t *testing.T) {
	store := newScrubbedSource(t)
	requireNoError(t, store.AdvanceScrub(t.Context(), 0, testRecordCheck, unpaced))
	store.write(newPut("later", nil))
	requireNoError(t, store.AdvanceScrub(t.Context(), store.getIndex(), testRecordCheck, unpaced))
	requireNoError(t, store.runScrubPass(unpaced))
	if completed := store.GetScrubProgress().Completed; completed.StartIndex != store.getIndex() {
		t.Errorf("the completed pass is %+v; expected index %d", completed, store.getIndex())
	}
}

func TestScrubReadsTheTablesThatReplaceCompactedOnes(t *testing.T) {
	source := newScrubbedSource(t)
	store := newDestination(source).receiveTables(source)
	store.write(newPut(formatKey(0), nil), newPut(formatKey(scrubbedRecordCount-1), nil))
	requireNoError(t, store.AdvanceScrub(t.Context(), 0, testRecordCheck, unpaced))
	store.compactAll()
	lastKey := encodeDataKey([]byte(formatKey(scrubbedRecordCount - 1)))
	waitUntil(
		t,
		"the compacted tables are deleted",
		func() bool { return store.database.Metrics().Table.ObsoleteCount == 0 },
	)
	damageFile(t, store.fs, store.getTablePath(store.findOldestTable(lastKey)), damages["middle-byte"])
	requireError(t, store.runScrubPass(unpaced), ErrRangeDamaged)
}

func TestChangeIndexIsRetainedUntilTheReadBack(t *testing.T) {
	source := newScrubbedSource(t)
	store := newDestination(source).receiveTables(source)
	if limit := store.cloneAfterPowerLoss().GetChangeIndexLimit(); limit != RetainedChangeIndexBytes {
		t.Errorf("the change index limit is %d before the read-back", limit)
	}
	requireNoError(t, store.runScrubPass(unpaced))
	if limit := store.GetChangeIndexLimit(); limit != minChangeIndexBytes {
		t.Errorf("the change index limit is %d after the read-back", limit)
	}
}

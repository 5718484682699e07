package kv

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"testing"

	"github.com/dgraph-io/badger/v4"
	"github.com/dgraph-io/badger/v4/fb"
	"github.com/dgraph-io/badger/v4/table"
)

// requireExit calls run in a child process, which must exit with an error and print each of expectedTexts.
func requireExit(t *testing.T, run func(), expectedTexts ...string) {
	const childVariable = "KV_TEST_IS_CHILD"
	if os.Getenv(childVariable) != "" {
		run()
		// The rest of the test would fail for another reason, and so hide that the injection has missed.
		t.Skip("the process has not exited")
	}
	child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), childVariable+"=1", "TMPDIR="+t.TempDir())
	output, err := child.CombinedOutput()
	for _, expected := range expectedTexts {
		if err == nil || !bytes.Contains(output, []byte(expected)) {
			t.Fatalf("the child process ended with %v, expected an exit with %q:\n%s", err, expected, output)
		}
	}
}

// compactLevelZero flushes the memtables, and compacts level 0.
func compactLevelZero(t *testing.T, database *badger.DB) {
	markerKey := []byte("marker")
	requireNoError(t, database.Update(func(update *badger.Txn) error { return update.Set(markerKey, nil) }))
	requireNoError(t, database.DropPrefix(markerKey))
}

// overwritePage damages a block's checksum length, for which Badger formats no error.
func (f tableFixture) overwritePage(t *testing.T) {
	f.overwriteBytes(t, 4096, bytes.Repeat([]byte{0x7f}, 4096))
}

// redirectIndexEntry makes the index's pointer to the entry of block 2 point to the entry of block 1.
func (f tableFixture) redirectIndexEntry(t *testing.T) {
	const offsetsField, pointerBytes = 4, 4
	indexStart := len(f.content)
	for range 2 {
		indexStart -= 4 + int(binary.BigEndian.Uint32(f.content[indexStart-4:]))
	}
	index := fb.GetRootAsTableIndex(f.content[indexStart:], 0).Table()
	fieldOffset := indexStart + int(index.Pos) + int(index.Offset(offsetsField))
	// The pointers follow their count, and each is relative to its own offset.
	pointersOffset := fieldOffset + int(binary.LittleEndian.Uint32(f.content[fieldOffset:])) + 4
	pointer := binary.LittleEndian.Uint32(f.content[pointersOffset+pointerBytes:]) - pointerBytes
	f.overwriteBytes(t, pointersOffset+2*pointerBytes, binary.LittleEndian.AppendUint32(nil, pointer))
}

func TestCompactionOfADamagedBlockEndsTheProcess(t *testing.T) {
	requireExit(t, func() {
		fixture := openTableFixture(t)
		fixture.overwritePage(t)
		compactLevelZero(t, fixture.database)
	}, "a block of table 1 cannot be read", restorationSteps)
}

func TestCompactionWithADamagedIndexEndsTheProcess(t *testing.T) {
	requireExit(t, func() {
		fixture := openTableFixture(t)
		fixture.redirectIndexEntry(t)
		compactLevelZero(t, fixture.database)
	}, "a checksum does not match", restorationSteps)
}

func TestCompactionThatCannotCreateATableEndsTheProcess(t *testing.T) {
	requireExit(t, func() {
		fixture := openTableFixture(t)
		// The flush takes table ID 2.
		requireNoError(t, os.Mkdir(table.NewFilename(3, fixture.database.Opts().Dir), 0o700))
		compactLevelZero(t, fixture.database)
	}, "a compaction has failed to write", restorationSteps)
}

func TestScanPastARedirectedIndexEntryEndsTheProcess(t *testing.T) {
	requireExit(t, func() {
		fixture := openTableFixture(t)
		fixture.redirectIndexEntry(t)
		requireNoError(t, fixture.database.View(func(transaction *badger.Txn) error {
			_, err := readPage(transaction, nil, nil)
			return err
		}))
	}, "does not match a block", restorationSteps)
}

func TestSnapshotOfADamagedTableEndsTheProcess(t *testing.T) {
	for name, damageTable := range map[string]func(tableFixture, *testing.T){
		"block": tableFixture.overwritePage, "index": tableFixture.redirectIndexEntry,
	} {
		t.Run(name, func(t *testing.T) {
			requireExit(t, func() {
				fixture := openTableFixture(t)
				damageTable(fixture, t)
				snapshot, err := StateMachine{Node: &Node{Database: fixture.database}}.Snapshot()
				requireNoError(t, err)
				requireNoError(t, snapshot.(SnapshotFunc)(io.Discard))
			}, restorationSteps)
		})
	}
}

// The later compactions have enough input tables to run in parallel parts, and skip overwritten and deleted entries.
func TestCompactionsOfIntactTablesPassTheCheck(t *testing.T) {
	database, err := OpenDatabase(t.TempDir())
	requireNoError(t, err)
	defer database.Close()
	source, expectedValues := rand.NewChaCha8([32]byte{}), map[string][]byte{}
	random := rand.New(source)
	for range 4 {
		requireNoError(t, database.Update(func(update *badger.Txn) error {
			for range 2000 {
				record := Record{Key: fmt.Append(nil, random.IntN(4000)), IsDeleted: random.IntN(4) == 0}
				if !record.IsDeleted {
					record.Value = make([]byte, 8<<10)
					_, _ = source.Read(record.Value) // It never fails.
				}
				expectedValues[string(record.Key)] = record.Value
				requireNoError(t, WriteRecord(update, nil, record))
			}
			return nil
		}))
		compactLevelZero(t, database)
	}
	transaction := database.NewTransaction(false)
	defer transaction.Discard()
	for key, expected := range expectedValues {
		if record, err := ReadRecord(transaction, nil, []byte(key)); err != nil || !bytes.Equal(record.Value, expected) {
			t.Fatalf("key %s has %d bytes and the error %v, expected %d bytes", key, len(record.Value), err, len(expected))
		}
	}
}

// A kill at the end of a flush leaves the same entries in two tables.
func TestCompactionOfDuplicateEntriesPassesTheCheck(t *testing.T) {
	fixture, backup := openTableFixture(t), &bytes.Buffer{}
	requireNoError(t, fixture.database.View(func(transaction *badger.Txn) error { return writeBackup(transaction, backup) }))
	for range 2 { // The second compaction has its duplicates in two levels.
		requireNoError(t, fixture.database.Load(bytes.NewReader(backup.Bytes()), 1))
		compactLevelZero(t, fixture.database)
	}
	if wrongCount, failureCount := fixture.countWrongResults(); wrongCount+failureCount > 0 {
		t.Errorf("the compacted table gave %d wrong results and %d failures", wrongCount, failureCount)
	}
}

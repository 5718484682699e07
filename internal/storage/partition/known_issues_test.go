package partition

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/testing/knownissue"
	"github.com/porchester-graph/bulkmover/move/keyrange"
)

func TestKnownIssueStoreWithDamagedStateSuppliesNoRecords(t *testing.T) {
	store := newScrubbedSource(t)
	store.compactAll()
	path := store.getTablePath(store.findOldestTable(stateKey))
	store.closeDurably()
	damageFile(t, store.fs, path, damages["zeroed"])
	_, err := newTestEngine(t, store.fs).Open(store.directory)
	knownissue.ExpectFailure(t, err)
}

func TestKnownIssueWriteThatNeedsDamagedResultsStopsItsStore(t *testing.T) {
	store := newSource(t)
	client := newResendingClient(store, 1, 2000)
	client.sendWrites(store, 1000, 0.5)
	store = store.damageResults()
	_, err := store.ApplyWrites([]IndexedWrite{{Index: store.getIndex() + 1, Write: client.sent[0]}})
	knownissue.ExpectFailure(t, err)
}

// Each replica has lost a block of overwrites and an older block, and the other replica has both intact.
func TestKnownIssueCrosswiseDamageInTwoLevelsLeavesKeysUnreadable(t *testing.T) {
	var readable keyrange.Set
	var replicas []*testStore
	for _, keyIndexes := range [][2]int{{10, 230}, {290, 70}} {
		original, random := openLayeredStore(t, vfs.NewCrashableMem()), newRandom(1)
		requireNoError(t, original.Create(1))
		for keyIndex := range layeredKeyCount {
			original.write(newPut(formatKey(keyIndex), generateBytes(random, 200)))
		}
		original.compactAll()
		bottomPath := original.getRecordPath(0)
		for _, keyIndex := range []int{10, 140, 160, 290} {
			original.write(newPut(formatKey(keyIndex), generateBytes(random, 450)))
		}
		original.closeDurably()
		paths := original.listFiles(tableSuffix)
		original.flipValueBit(paths[len(paths)-1], original.model.records[formatKey(keyIndexes[0])])
		original.flipValueBit(bottomPath, original.model.records[formatKey(keyIndexes[1])])
		replica := openLayeredStore(t, original.fs)
		replica.model, replicas = original.model, append(replicas, replica)
	}
	for position, replica := range replicas {
		peer := replicas[1-position]
		for _, keyRange := range peer.exportReadableRanges() {
			requireNoError(t, replica.fetchRange(keyRange, peer, replica).Apply())
		}
	}
	for _, replica := range replicas {
		_, err := replica.CheckDamageIsObsolete(t.Context(), unpaced)
		requireNoError(t, err)
		for _, keyRange := range replica.exportReadableRanges() {
			readable = keyrange.Add(readable, keyRange)
		}
	}
	var violation error
	if !keyrange.IsFull(readable) {
		violation = fmt.Errorf("the replicas can export only %v", readable)
	}
	knownissue.ExpectFailure(t, violation)
}

func TestKnownIssueOverwritesExceedRequiredDiskBytes(t *testing.T) {
	source := newScrubbedSource(t)
	summary := source.GetState().Summary
	requiredBytes := bulkmoverpb.GetRequiredDiskBytes(source.GetStoredBytes(), summary.LogicalBytes, summary.KeyCount)
	destination := openLayeredStore(t, vfs.NewCrashableMem()) // A move defers its compactions too.
	requireNoError(t, destination.BeginMove(1, source.getIndex()))
	destination.receiveTables(source)
	random := newRandom(2)
	for keyIndex := range scrubbedRecordCount {
		source.write(newPut(formatKey(keyIndex), generateBytes(random, scrubbedValueBytes)))
	}
	destination.catchUp(source)
	requireNoError(t, destination.Flush())
	var violation error
	if storedBytes := destination.GetStoredBytes(); storedBytes > requiredBytes {
		violation = fmt.Errorf("the destination stores %d bytes, and the move required %d", storedBytes, requiredBytes)
	}
	knownissue.ExpectFailure(t, violation)
}

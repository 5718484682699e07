package kv

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/dgraph-io/badger/v4"
)

// This test is expected to show its bug, and fails once that is fixed. See journal/bug-example-compacts-damaged-table.md.
func TestKnownIssueCompactionOfADamagedTableDropsRecords(t *testing.T) {
	fixture, markerKey := openTableFixture(t), []byte("marker")
	fixture.overwriteBytes(t, 4096, bytes.Repeat([]byte{0x7f}, 4096))
	// DropPrefix compacts level 0.
	requireNoError(t, fixture.database.Update(func(update *badger.Txn) error { return update.Set(markerKey, nil) }))
	requireNoError(t, fixture.database.DropPrefix(markerKey))
	if wrongCount, _ := fixture.countWrongResults(); wrongCount == 0 {
		t.Fatal("the known issue did not show; if it is fixed, assert that here and remove it from the README")
	}
	t.Log("expected failure: records are missing, and no read reports an error")
}

// This test is expected to show its bug. See journal/bug-example-exit-without-recovery-steps.md.
func TestKnownIssueTruncatedTableEndsTheNodeWithoutRecoverySteps(t *testing.T) {
	const directoryVariable = "KV_TEST_DIRECTORY"
	config := Config{Directory: os.Getenv(directoryVariable)}
	if config.Directory == "" {
		child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), directoryVariable+"="+t.TempDir())
		output, _ := child.CombinedOutput()
		if !bytes.Contains(output, []byte("initIndex crash")) || bytes.Contains(output, []byte(restorationSteps)) {
			t.Fatalf("the known issue did not show; if it is fixed, assert that here:\n%s", output)
		}
		t.Log("expected failure: Badger panics, and the node prints no steps")
		return
	}
	database, err := OpenDatabase(filepath.Join(config.Directory, "data"))
	requireNoError(t, err)
	requireNoError(t, database.Update(func(update *badger.Txn) error { return update.Set([]byte("key"), nil) }))
	requireNoError(t, database.Close())
	requireNoError(t, os.Truncate(filepath.Join(config.Directory, "data", "000001.sst"), 2))
	// Badger reports the table as opened while its goroutine is still panicking.
	_, err = OpenNode(config)
	time.Sleep(time.Minute)
	t.Fatal(err)
}

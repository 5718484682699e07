package kv

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"testing"

	"github.com/dgraph-io/badger/v4"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A value in the value log would need the garbage collection that brings deleted keys back.
func TestLargestValueStaysOutOfTheValueLog(t *testing.T) {
	directory, value := t.TempDir(), make([]byte, MaxValueBytes)
	_, _ = rand.Read(value) // It never fails.
	database, err := OpenDatabase(directory)
	requireNoError(t, err)
	requireNoError(t, database.Update(func(update *badger.Txn) error { return update.Set([]byte("key"), value) }))
	requireNoError(t, database.Close())
	info, err := os.Stat(filepath.Join(directory, "000001.vlog"))
	if requireNoError(t, err); info.Size() >= MaxValueBytes {
		t.Errorf("the value log has %d bytes after a write of %d", info.Size(), len(value))
	}
}

func TestDatabaseOpensAfterACrashHasLeftEmptyFiles(t *testing.T) {
	for _, name := range []string{"00001.mem", "000001.vlog"} {
		directory := t.TempDir()
		requireNoError(t, os.WriteFile(filepath.Join(directory, name), nil, 0o600))
		database, err := OpenDatabase(directory)
		requireNoError(t, err)
		requireNoError(t, database.Close())
	}
}

package kv

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"

	"github.com/dgraph-io/badger/v4"
	"github.com/dgraph-io/badger/v4/fb"
)

// This test is expected to show its bug, and fails once that is fixed. See journal/bug-example-serves-damaged-table.md.
func TestKnownIssueDamagedIndexOfAnOpenTableHidesARecord(t *testing.T) {
	directory, key := t.TempDir(), []byte("key")
	database, err := OpenDatabase(directory)
	requireNoError(t, err)
	requireNoError(t, database.Update(func(update *badger.Txn) error { return update.Set(key, key) }))
	requireNoError(t, database.Close())
	database, err = OpenDatabase(directory)
	requireNoError(t, err)
	defer database.Close()

	// A table ends with its index and a checksum, each followed by its length.
	path := filepath.Join(directory, "000001.sst")
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	indexStart := len(content)
	for range 2 {
		indexStart -= 4 + int(binary.BigEndian.Uint32(content[indexStart-4:]))
	}
	filter := fb.GetRootAsTableIndex(content[indexStart:], 0).BloomFilterBytes()
	clear(filter[:len(filter)-1])
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	requireNoError(t, err)
	defer file.Close()
	_, err = file.Write(content)
	requireNoError(t, err)

	transaction := database.NewTransaction(false)
	defer transaction.Discard()
	if record, err := ReadRecord(transaction, nil, key); err != nil || !record.IsDeleted {
		t.Fatal("the known issue did not show; if it is fixed, assert that here and remove it from the README")
	}
	t.Log("expected failure: the key has no value, and the read reports no error")
}

package kv

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/dgraph-io/badger/v4"
)

// An earlier release kept large values in the value log. A node that stayed up would keep leading, and fail that read.
func TestReadOfADamagedValueLogEndsTheProcess(t *testing.T) {
	requireExit(t, func() {
		directory, key, value := t.TempDir(), []byte("key"), bytes.Repeat([]byte("value"), 400)
		database, err := badger.Open(badger.DefaultOptions(directory).WithValueThreshold(1 << 10))
		requireNoError(t, err)
		requireNoError(t, errors.Join(database.Update(func(update *badger.Txn) error { return update.Set(key, value) }), database.Close()))
		database, err = OpenDatabase(directory)
		requireNoError(t, err)
		file, err := os.OpenFile(filepath.Join(directory, "000001.vlog"), os.O_WRONLY, 0)
		requireNoError(t, err)
		_, err = file.WriteAt([]byte("damage"), int64(len(value)/2))
		requireNoError(t, errors.Join(err, file.Close()))
		t.Log(database.View(func(transaction *badger.Txn) error {
			_, err := ReadRecord(transaction, nil, key)
			return err
		}))
	}, "the database is damaged")
}

package kv

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/dgraph-io/badger/v4"
)

// tableFixture is an open database whose records are all in one table.
type tableFixture struct {
	database *badger.DB
	records  []Record
	file     *os.File
	content  []byte
}

func openTableFixture(t *testing.T) tableFixture {
	directory, random, fixture := t.TempDir(), rand.NewChaCha8([32]byte{}), tableFixture{}
	database, err := OpenDatabase(directory)
	requireNoError(t, err)
	requireNoError(t, database.Update(func(update *badger.Txn) error {
		for index := range 12 {
			record := Record{Key: fmt.Appendf(nil, "key-%02d", index), Value: make([]byte, 1500)}
			_, _ = random.Read(record.Value) // It never fails.
			fixture.records = append(fixture.records, record)
			requireNoError(t, WriteRecord(update, nil, record))
		}
		return nil
	}))
	requireNoError(t, database.Close())
	fixture.database, err = OpenDatabase(directory)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, fixture.database.Close()) })
	path := filepath.Join(directory, "000001.sst")
	fixture.content, err = os.ReadFile(path)
	requireNoError(t, err)
	fixture.file, err = os.OpenFile(path, os.O_WRONLY, 0)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, fixture.file.Close()) })
	return fixture
}

func (f tableFixture) overwriteBytes(t *testing.T, offset int, content []byte) {
	_, err := f.file.WriteAt(content, int64(offset))
	requireNoError(t, err)
}

// countWrongResults reads, and scans from, each key. It counts the wrong results, and the errors and exits.
func (f tableFixture) countWrongResults() (wrongCount, failureCount int) {
	checkRead := func(expected []byte, read func(*badger.Txn) ([]byte, error)) {
		transaction := f.database.NewTransaction(false)
		defer transaction.Discard()
		defer func() {
			// Only the panic of panickingWriter stands for an exit. net/http would recover from any other.
			switch recover().(type) {
			case nil:
			case string:
				failureCount++
			default:
				wrongCount++
			}
		}()
		if actual, err := read(transaction); err != nil {
			failureCount++
		} else if !bytes.Equal(actual, expected) {
			wrongCount++
		}
	}
	var expectedPage []byte
	for _, record := range slices.Backward(f.records) {
		checkRead(record.Value, func(transaction *badger.Txn) ([]byte, error) {
			actual, err := ReadRecord(transaction, nil, record.Key)
			return actual.Value, err
		})
		expectedPage = append(AppendRecord(nil, record), expectedPage...)
		checkRead(expectedPage, func(transaction *badger.Txn) ([]byte, error) {
			return readPage(transaction, nil, record.Key)
		})
	}
	return wrongCount, failureCount
}

// panickingWriter makes log.Fatal panic before it can end the process.
type panickingWriter struct{}

func (panickingWriter) Write(message []byte) (int, error) { panic(string(message)) }

func TestDamageToAnOpenTableGivesNoWrongResult(t *testing.T) {
	fixture := openTableFixture(t)
	defer log.SetOutput(log.Writer())
	log.SetOutput(panickingWriter{})
	checkDamage := func(offset int, damage []byte) {
		fixture.overwriteBytes(t, offset, damage)
		if wrongCount, _ := fixture.countWrongResults(); wrongCount > 0 {
			t.Errorf("%x at offset %d of %d gave %d wrong results", damage, offset, len(fixture.content), wrongCount)
		}
		fixture.overwriteBytes(t, offset, fixture.content[offset:offset+len(damage)])
	}
	// A table ends with its index and a checksum, each followed by its length.
	indexStart := len(fixture.content)
	for range 2 {
		indexStart -= 4 + int(binary.BigEndian.Uint32(fixture.content[indexStart-4:]))
	}
	const damageBytes = 256
	for offset := 0; offset+damageBytes < len(fixture.content); offset += damageBytes {
		checkDamage(offset, bytes.Repeat([]byte{0x7f}, damageBytes))
	}
	for offset := indexStart; offset < len(fixture.content); offset++ {
		for bit := range 8 {
			checkDamage(offset, []byte{fixture.content[offset] ^ 1<<bit})
		}
	}
	if wrongCount, failureCount := fixture.countWrongResults(); wrongCount+failureCount > 0 {
		t.Errorf("the intact table gave %d wrong results and %d failures", wrongCount, failureCount)
	}
}

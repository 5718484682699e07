package kv

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/dgraph-io/badger/v4"
)

// maxPageBytes ends the response to a scan.
const maxPageBytes = 4 << 20

// ErrUnreadableValue means that the value log, in which an earlier release kept large values, is damaged.
var ErrUnreadableValue = errors.New("the value cannot be read")

// VisitItems visits the items whose keys are prefix followed by a key in [start, end), in order, until visit returns
// false. An empty end is no bound. The key that visit receives lacks the prefix, and is valid until visit returns.
func VisitItems(
	transaction *badger.Txn, prefix, start, end []byte, visit func(key []byte, item *badger.Item) (bool, error),
) error {
	options := badger.IteratorOptions{Prefix: prefix}
	return SeekItems(transaction, options, slices.Concat(prefix, start), func(iterator *badger.Iterator) error {
		for ; iterator.Valid(); iterator.Next() {
			key := iterator.Item().Key()[len(prefix):]
			if len(end) > 0 && bytes.Compare(key, end) >= 0 {
				break
			}
			if shouldContinue, err := visit(key, iterator.Item()); err != nil || !shouldContinue {
				return err
			}
		}
		return nil
	})
}

// VisitValue calls visit with the value of item, which is valid until visit returns.
func VisitValue(item *badger.Item, visit func(value []byte)) error {
	return item.Value(func(value []byte) error {
		// Badger only logs a failed read of its value log, and supplies no value.
		if len(value) == 0 && item.ValueSize() > 0 {
			return fmt.Errorf("key %q: %w", item.Key(), ErrUnreadableValue)
		}
		visit(value)
		return nil
	})
}

// ReadRecord returns the record at prefix followed by key, which is a deletion if there is none.
// It avoids Txn.Get, which hides a failed read. Each call sorts the transaction's own writes, so prefer a read-only one.
func ReadRecord(transaction *badger.Txn, prefix, key []byte) (Record, error) {
	record, fullKey := Record{Key: key, IsDeleted: true}, slices.Concat(prefix, key)
	// The newest version comes first. Without AllVersions, the iterator would read past all older ones.
	options := badger.IteratorOptions{Prefix: fullKey, AllVersions: true}
	err := SeekItems(transaction, options, fullKey, func(iterator *badger.Iterator) error {
		if !iterator.Valid() || !bytes.Equal(iterator.Item().Key(), fullKey) || iterator.Item().IsDeletedOrExpired() {
			return nil
		}
		record.IsDeleted = false
		return VisitValue(iterator.Item(), func(value []byte) { record.Value = bytes.Clone(value) })
	})
	return record, err
}

// WriteRecord sets or deletes the item at prefix followed by the record's key.
func WriteRecord(transaction *badger.Txn, prefix []byte, record Record) error {
	if record.IsDeleted {
		return transaction.Delete(slices.Concat(prefix, record.Key))
	}
	return transaction.Set(slices.Concat(prefix, record.Key), record.Value)
}

// readPage returns the encoded records from start on, until they reach maxPageBytes.
func readPage(transaction *badger.Txn, prefix, start []byte) (page []byte, err error) {
	err = VisitItems(transaction, prefix, start, nil, func(key []byte, item *badger.Item) (bool, error) {
		err := VisitValue(item, func(value []byte) { page = AppendRecord(page, Record{Key: key, Value: value}) })
		return len(page) < maxPageBytes, err
	})
	return page, err
}

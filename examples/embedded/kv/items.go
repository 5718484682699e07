package kv

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/dgraph-io/badger/v4"
)

const (
	// maxPageBytes ends the response to a scan.
	maxPageBytes = 4 << 20
	// keysPerSeek is how many keys the range of one seek spans at least. A wider range makes it open more tables.
	keysPerSeek = 32
)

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

// ReadRecord is VisitRecords for one key.
func ReadRecord(transaction *badger.Txn, prefix, key []byte) (record Record, err error) {
	err = VisitRecords(transaction, prefix, [][]byte{key}, func(found Record) { record = found })
	return record, err
}

// VisitRecords visits the record at prefix followed by each of sortedKeys, which is a deletion if there is none.
// It avoids Txn.Get, which hides a failed read. Each seek sorts the transaction's own writes, so prefer a read-only one.
func VisitRecords(transaction *badger.Txn, prefix []byte, sortedKeys [][]byte, visit func(Record)) error {
	for len(sortedKeys) > 0 {
		// A seek can read megabytes of neighboring values. Its result answers for every key up to the item that it finds.
		sharedPrefix := sortedKeys[0]
		for !bytes.HasPrefix(sortedKeys[min(len(sortedKeys), keysPerSeek)-1], sharedPrefix) {
			sharedPrefix = sharedPrefix[:len(sharedPrefix)-1]
		}
		next, err := findNextRecord(transaction, prefix, sharedPrefix, sortedKeys)
		if err != nil {
			return err
		}
		for ; len(sortedKeys) > 0 && bytes.HasPrefix(sortedKeys[0], sharedPrefix); sortedKeys = sortedKeys[1:] {
			if next == nil || bytes.Compare(sortedKeys[0], next.Key) < 0 {
				visit(Record{Key: sortedKeys[0], IsDeleted: true})
			} else if bytes.Equal(sortedKeys[0], next.Key) {
				visit(*next)
			} else {
				break
			}
		}
	}
	return nil
}

// findNextRecord returns the first record or deletion from sortedKeys[0] on whose key has sharedPrefix, or nil. It has
// its value only if its key is one of sortedKeys.
func findNextRecord(transaction *badger.Txn, prefix, sharedPrefix []byte, sortedKeys [][]byte) (next *Record, err error) {
	// The newest version comes first. Without AllVersions, the iterator would read past all older ones.
	options := badger.IteratorOptions{Prefix: slices.Concat(prefix, sharedPrefix), AllVersions: true}
	err = SeekItems(transaction, options, slices.Concat(prefix, sortedKeys[0]), func(iterator *badger.Iterator) error {
		if !iterator.Valid() {
			return nil
		}
		item := iterator.Item()
		next = &Record{Key: item.KeyCopy(nil)[len(prefix):], IsDeleted: item.IsDeletedOrExpired()}
		if _, isRequested := slices.BinarySearchFunc(sortedKeys, next.Key, bytes.Compare); !isRequested || next.IsDeleted {
			return nil
		}
		return VisitValue(item, func(value []byte) { next.Value = bytes.Clone(value) })
	})
	return next, err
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

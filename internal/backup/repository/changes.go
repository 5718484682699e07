package repository

import (
	"bytes"
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/keyrange"
)

// A value of a changeSet is one of these bytes, and then the record's value.
const deletionTag, recordTag = 0, 1

// changeSet holds the latest change to each key, sorted, in a temporary database. A chain of backups can have
// thousands of change batches, and each has keys in every chunk.
type changeSet struct {
	directory string
	database  *pebble.DB
}

// silentLogger omits Pebble's reports of its normal work.
type silentLogger struct{ pebble.Logger }

func (silentLogger) Infof(string, ...any) {}

func newChangeSet() (*changeSet, error) {
	directory, err := os.MkdirTemp("", "bulkmover-changes-")
	if err != nil {
		return nil, err
	}
	database, err := pebble.Open(directory, &pebble.Options{
		DisableWAL: true, MemTableSize: 64 << 20, FormatMajorVersion: pebble.FormatNewest, Logger: silentLogger{pebble.DefaultLogger},
	})
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(directory))
	}
	return &changeSet{directory, database}, nil
}

func (c *changeSet) close() error { return errors.Join(c.database.Close(), os.RemoveAll(c.directory)) }

// addBatch applies the changes in content to the keys in coverage.
func (c *changeSet) addBatch(name string, content *move.Buffer, coverage keyrange.Set) error {
	batch := c.database.NewBatch()
	defer batch.Close()
	var tagged []byte
	err := partition.ScanExternalTable(content, content.Size(), func(key, value []byte, isDeleted bool) error {
		if !keyrange.ContainsKey(coverage, key) {
			return nil
		}
		if tagged = append(append(tagged[:0], recordTag), value...); isDeleted {
			tagged[0] = deletionTag
		}
		return batch.Set(key, tagged, nil)
	})
	if err != nil {
		return newDamageError("file %s: %w", name, err)
	}
	return batch.Commit(pebble.NoSync)
}

func (c *changeSet) newIterator(keyRange *clusterpb.KeyRange) (*pebble.Iterator, error) {
	options := &pebble.IterOptions{}
	if len(keyRange.Start) > 0 {
		options.LowerBound = keyRange.Start
	}
	if len(keyRange.End) > 0 {
		options.UpperBound = keyRange.End
	}
	return c.database.NewIter(options)
}

// divideRange returns contiguous parts of keyRange with about maxBytes of changes each, or nil if it has no change.
func (c *changeSet) divideRange(keyRange *clusterpb.KeyRange, maxBytes int) (parts []*clusterpb.KeyRange, _ error) {
	iterator, err := c.newIterator(keyRange)
	if err != nil {
		return nil, err
	}
	start, partBytes := keyRange.Start, 0
	for iterator.First(); iterator.Valid(); iterator.Next() {
		if partBytes >= maxBytes {
			end := bytes.Clone(iterator.Key())
			parts, start, partBytes = append(parts, &clusterpb.KeyRange{Start: start, End: end}), end, 0
		}
		partBytes += len(iterator.Key()) + len(iterator.Value())
	}
	if partBytes > 0 {
		parts = append(parts, &clusterpb.KeyRange{Start: start, End: keyRange.End})
	}
	return parts, iterator.Close()
}

// mergeRecords visits the records of keyRange that result from those of scanBase and the changes, in key order.
func (c *changeSet) mergeRecords(keyRange *clusterpb.KeyRange, scanBase func(recordVisitor) error, visit recordVisitor) error {
	changes, err := c.newIterator(keyRange)
	if err != nil {
		return err
	}
	// visitChanges visits the changes through lastKey, or all if that is nil.
	visitChanges := func(lastKey []byte) (isReplaced bool, err error) {
		for ; err == nil && changes.Valid() && (lastKey == nil || bytes.Compare(changes.Key(), lastKey) <= 0); changes.Next() {
			var tagged []byte
			if tagged, err = changes.ValueAndErr(); err == nil && tagged[0] == recordTag {
				err = visit(changes.Key(), tagged[1:])
			}
			isReplaced = bytes.Equal(changes.Key(), lastKey)
		}
		return isReplaced, err
	}
	changes.First()
	err = scanBase(func(key, value []byte) error {
		if isReplaced, err := visitChanges(key); isReplaced || err != nil {
			return err
		}
		return visit(key, value)
	})
	if err == nil {
		_, err = visitChanges(nil)
	}
	return errors.Join(err, changes.Close())
}

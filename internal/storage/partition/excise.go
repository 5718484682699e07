package partition

import (
	"bytes"
	"context"
	"slices"
	_ "unsafe" // For go:linkname.

	"github.com/cockroachdb/pebble/v2"
)

// Pebble's public functions must never cut a table. They seek in it for the bounds of each remainder, take a failed
// read for "no keys", and then drop that remainder with its records. Its private DB.ingest has a second mode, meant
// for remote tables, which takes the span's edges as those bounds and reads nothing. That mode can also cut a table
// that is damaged or missing. TestExciseMatchesPebbleVersion fails when Pebble is upgraded.

// pebbleIngestArguments must have the memory layout of Pebble's ingestArgs.
type pebbleIngestArguments struct {
	paths        []string
	_            []pebble.SharedSSTMeta
	_            []pebble.ExternalFile
	span         pebble.KeyRange
	boundsPolicy uint8
}

// looseExciseBounds is the value of Pebble's constant of that name.
const looseExciseBounds = 1

//go:linkname runPebbleIngest github.com/cockroachdb/pebble/v2.(*DB).ingest
func runPebbleIngest(*pebble.DB, context.Context, pebbleIngestArguments) (pebble.IngestOperationStats, error)

// ingestAndExcise atomically removes every stored key of span, and ingests the tables at paths. It reads no table that
// overlaps span. It fails, and changes nothing, if span ends at the last key of a table; see findExciseEnd.
func ingestAndExcise(database *pebble.DB, paths []string, span pebble.KeyRange) error {
	_, err := runPebbleIngest(database, context.Background(),
		pebbleIngestArguments{paths: paths, span: span, boundsPolicy: looseExciseBounds})
	return err
}

// findExciseEnd returns the first record key from end on at which a span can end. Pebble refuses a remainder that
// begins at its own last key, because the first bound then has a lower sequence number than the last.
func (s *Store) findExciseEnd(end []byte) []byte {
	storedEnd := encodeDataKey(end)
	listTablesAtEnd := func() []pebble.SSTableInfo {
		// It fails only if the store is closed, and then so does the excise.
		tables, _ := s.listTables(pebble.WithKeyRangeFilter(storedEnd, getNextKey(storedEnd)))
		return tables
	}
	for len(end) > 0 && slices.ContainsFunc(listTablesAtEnd(), func(table pebble.SSTableInfo) bool {
		return bytes.Equal(table.Largest.UserKey, storedEnd) && !table.Largest.IsExclusiveSentinel() &&
			!bytes.Equal(table.Smallest.UserKey, storedEnd)
	}) {
		storedEnd = getNextKey(storedEnd)
	}
	return decodeDataKey(storedEnd)
}

// getTableUpperBound returns the lowest stored key above those that table can hold.
func getTableUpperBound(table pebble.TableInfo) []byte {
	if table.Largest.IsExclusiveSentinel() {
		return table.Largest.UserKey
	}
	return getNextKey(table.Largest.UserKey)
}

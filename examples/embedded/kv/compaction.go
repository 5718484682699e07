package kv

import (
	"context"
	"fmt"
	"log"
	"maps"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dgraph-io/badger/v4"
	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/trace"
	"go.opentelemetry.io/otel/trace/noop"
)

// Badger commits a compaction even if it has failed to read an input table or to write an output table. This file ends
// the process before a read can return a result from such a compaction. The next start finds or replaces the lost
// records: movingkv compares each store with its digest, and plainkv rebuilds its database from its snapshot and log.
//
// Badger has no callback for compactions. It does enclose each in a tracing span, and log its counts of entries.

// databaseOpenTimeout ends a compaction's wait for badger.Open, which itself waits for compactions after a failure.
const databaseOpenTimeout = 5 * time.Minute

var (
	// compactionMutex lets one compaction run at a time, so that each logged count belongs to runningCompaction.
	compactionMutex   sync.Mutex
	runningCompaction atomic.Pointer[compaction]
)

func init() { otel.SetTracerProvider(compactionTracerProvider{}) }

type compactionTracerProvider struct{ noop.TracerProvider }

func (compactionTracerProvider) Tracer(string, ...trace.TracerOption) trace.Tracer {
	return compactionTracer{}
}

type compactionTracer struct{ noop.Tracer }

func (compactionTracer) Start(ctx context.Context, name string, _ ...trace.SpanStartOption) (context.Context, trace.Span) {
	if name != "Badger.Compaction" {
		return ctx, noop.Span{}
	}
	compactionMutex.Lock()
	started := &compaction{verified: make(chan struct{})}
	runningCompaction.Store(started)
	return ctx, started
}

// compaction is the span of one compaction. Its parts run in parallel, and all end before it is committed.
type compaction struct {
	noop.Span
	// verified is closed once the compaction is known to have lost no entry.
	verified chan struct{}
	// tablesBefore is set before the commit.
	tablesBefore atomic.Pointer[tableSet]

	countsMutex sync.Mutex
	// readCount counts the entries that were read, and outputCounts those of each table that was built.
	readCount    uint64
	outputCounts []uint64
}

// tableSet holds the number of entries in each table of a database, by table ID.
type tableSet struct {
	database    *badger.DB
	entryCounts map[uint64]uint64
}

func listTables(database *badger.DB) *tableSet {
	tables := &tableSet{database, map[uint64]uint64{}}
	for _, info := range database.Tables() {
		tables.entryCounts[info.ID] = uint64(info.KeyCount)
	}
	return tables
}

// countChanges returns the number of entries in all tables that have been removed since, and in each added table.
func (s *tableSet) countChanges() (removedCount uint64, addedCounts []uint64) {
	if s == nil {
		return 0, nil
	}
	current := listTables(s.database).entryCounts
	for id, entryCount := range s.entryCounts {
		removedCount += entryCount - current[id]
		delete(current, id)
	}
	return removedCount, slices.Collect(maps.Values(current))
}

// End exits unless the compaction has read every table that it has removed, and added every table that it has built.
func (c *compaction) End(...trace.SpanEndOption) {
	defer exitAfterPanic()
	if removedCount, addedCounts := c.tablesBefore.Load().countChanges(); removedCount > 0 {
		if c.readCount != removedCount {
			exitWithDamage(fmt.Sprintf("a compaction has read %d of %d entries", c.readCount, removedCount))
		}
		for _, outputCount := range c.outputCounts {
			index := slices.Index(addedCounts, outputCount)
			if index < 0 {
				exitWithDamage(fmt.Sprintf("a compaction has failed to write a table of %d entries", outputCount))
			}
			addedCounts = slices.Delete(addedCounts, index, index+1)
		}
	}
	runningCompaction.Store(nil)
	close(c.verified)
	compactionMutex.Unlock()
}

// waitForCompactionCheck returns once every compaction that has removed a table is verified.
func waitForCompactionCheck() {
	if running := runningCompaction.Load(); running != nil {
		if removedCount, _ := running.tablesBefore.Load().countChanges(); removedCount > 0 {
			<-running.verified
		}
	}
}

// compactionLogger is the logger of one database. It passes the debug messages of a compaction to runningCompaction.
type compactionLogger struct {
	badger.Logger
	// opened is closed once database is set.
	opened   chan struct{}
	database *badger.DB
}

func (l *compactionLogger) Debugf(format string, arguments ...any) {
	defer exitAfterPanic()
	switch {
	case strings.Contains(format, "Added %d keys. Skipped %d keys."): // A part has filled one table.
		running, addedCount, skippedCount := getRunningCompaction(), arguments[1].(uint64), arguments[2].(uint64)
		running.countsMutex.Lock()
		defer running.countsMutex.Unlock()
		if running.readCount += addedCount + skippedCount; addedCount > 0 {
			running.outputCounts = append(running.outputCounts, addedCount)
		}
	case strings.HasPrefix(format, "Discard stats"): // A part has finished reading.
		select {
		case <-l.opened:
		case <-time.After(databaseOpenTimeout):
			exitWithDamage("it has started a compaction, but does not open")
		}
		getRunningCompaction().tablesBefore.Store(listTables(l.database))
		// With a damaged index, the part can have read one block twice and another not at all.
		inputIDs := reflect.ValueOf(l.database).Elem().FieldByName("lc").Elem().FieldByName("cstatus").FieldByName("tables")
		for _, id := range inputIDs.MapKeys() {
			checkTableIndex(l.database, id.Uint())
		}
	}
}

func getRunningCompaction() *compaction {
	running := runningCompaction.Load()
	if running == nil {
		log.Fatal("a compaction cannot be verified, because the global tracer provider has been replaced")
	}
	return running
}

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
	"github.com/dgraph-io/badger/v4/table"
	"github.com/dgraph-io/badger/v4/y"
	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/trace"
	"go.opentelemetry.io/otel/trace/noop"
)

// Badger commits a compaction even if it has failed to read an input table or to write an output table. This file ends
// the process before a read can return a result from such a compaction. The next start undoes it: see undoFileName.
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
	// tablesBefore and inputs are set before the commit.
	tablesBefore atomic.Pointer[tableSet]
	inputs       []*table.Table
	inputsOnce   sync.Once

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
	if tablesBefore := c.tablesBefore.Load(); tablesBefore != nil {
		removedCount, addedCounts := tablesBefore.countChanges()
		if removedCount == 0 { // Badger has deleted the outputs, which the manifest may list.
			exitAfterFailedWrite("a compaction has failed to commit")
		}
		if c.readCount != removedCount && c.readCount != countDistinctEntries(c.inputs) {
			exitWithDamage(fmt.Sprintf("a compaction has read %d of %d entries", c.readCount, removedCount))
		}
		for _, outputCount := range c.outputCounts {
			index := slices.Index(addedCounts, outputCount)
			if index < 0 {
				exitAfterFailedWrite(fmt.Sprintf("a compaction has failed to write a table of %d entries", outputCount))
			}
			addedCounts = slices.Delete(addedCounts, index, index+1)
		}
		if err := removeUndoFile(tablesBefore.database.Opts().Dir); err != nil {
			exitAfterFailedWrite(fmt.Sprintf("finish a compaction: %v", err))
		}
	}
	runningCompaction.Store(nil)
	close(c.verified)
	for _, input := range c.inputs {
		if err := input.DecrRef(); err != nil {
			log.Printf("delete table %d: %v", input.ID(), err)
		}
	}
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
		running := getRunningCompaction()
		running.inputsOnce.Do(func() {
			running.inputs = retainInputTables(l.database)
			if err := writeUndoFile(l.database.Opts().Dir); err != nil {
				exitAfterFailedWrite(fmt.Sprintf("copy the manifest before a compaction: %v", err))
			}
		})
		running.tablesBefore.Store(listTables(l.database))
		// With a damaged index, the part can have read one block twice and another not at all.
		for _, input := range running.inputs {
			checkTableIndex(input)
		}
	}
}

// retainInputTables returns the tables that are being compacted. Each stays readable until its DecrRef.
// If DropPrefix rewrites tables within a level, Badger does not list them, and this returns every table.
func retainInputTables(database *badger.DB) (inputs []*table.Table) {
	controller := reflect.ValueOf(database).Elem().FieldByName("lc").Elem()
	inputIDs, levels := controller.FieldByName("cstatus").FieldByName("tables"), controller.FieldByName("levels")
	for index := range levels.Len() {
		level := levels.Index(index).Elem()
		mutex := (*sync.RWMutex)(level.FieldByName("RWMutex").Addr().UnsafePointer())
		mutex.RLock()
		for _, candidate := range *(*[]*table.Table)(level.FieldByName("tables").Addr().UnsafePointer()) {
			if inputIDs.Len() == 0 || inputIDs.MapIndex(reflect.ValueOf(candidate.ID())).IsValid() {
				candidate.IncrRef()
				inputs = append(inputs, candidate)
			}
		}
		mutex.RUnlock()
	}
	return inputs
}

// countDistinctEntries reads tables as a compaction does, which takes entries of the same key and version for one.
// Two tables share entries after a kill at the end of a flush, or after an earlier release's collection of its value log.
func countDistinctEntries(tables []*table.Table) (entryCount uint64) {
	var iterators []y.Iterator
	for _, source := range tables {
		iterators = append(iterators, source.NewIterator(table.NOCACHE))
	}
	merged := table.NewMergeIterator(iterators, false)
	defer merged.Close()
	for merged.Rewind(); merged.Valid(); merged.Next() {
		entryCount++
	}
	visitTableIterators(reflect.ValueOf(merged), func(leaf reflect.Value) { checkTableIterator(leaf, 0) })
	return entryCount
}

func getRunningCompaction() *compaction {
	running := runningCompaction.Load()
	if running == nil {
		log.Fatal("a compaction cannot be verified, because the global tracer provider has been replaced")
	}
	return running
}

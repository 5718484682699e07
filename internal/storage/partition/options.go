package partition

import (
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// The measurements behind these values are in journal/partition-store.md.
const (
	// pebbleFormat is pinned: transfer files of one node must be readable by every other.
	pebbleFormat = pebble.FormatValueSeparation
	bottomLevel  = 6

	tableBlockBytes = 16 << 10
	// indexBlockBytes divides a table's index, so that a store whose indexes exceed the block cache reads only one part
	// after a miss. See journal/many-tables.md.
	indexBlockBytes                         = 8 << 10
	maxMemtableBytes, maxSweepMemtableBytes = 32 << 20, 128 << 20
	// baseLevelBytes is the target size of the level below L0. unlimitedLevelBytes makes that the bottom level.
	baseLevelBytes, unlimitedLevelBytes = 256 << 20, 1 << 50
	// maxStoreCompactions bounds the concurrent compactions of one store.
	maxStoreCompactions = 4
	// A store's backlog is counted in steps of L0 sublevels or of compaction debt. Each step raises the urgency
	// of its compactions by one, unless they are deferred. It reaches maxUrgency long before writes stall.
	backlogStepSublevels, backlogStepDebtBytes = 2, 512 << 20
	maxUrgency                                 = 6
)

// newBaseOptions returns the options that are equal for every store of the engine.
func (e *Engine) newBaseOptions() *pebble.Options {
	options := &pebble.Options{
		FS:                 e.fs,
		Cache:              e.blockCache,
		FileCache:          e.fileCache,
		LoadBlockSema:      e.blockReads,
		FormatMajorVersion: pebbleFormat,
		DisableWAL:         true,

		MemTableSize:                e.getMemtableBytes(maxMemtableBytes),
		MemTableStopWritesThreshold: 4,
		L0CompactionThreshold:       4,
		// A write stall blocks the store's queue, whose writes then exhaust the group's proposal budget.
		L0StopWritesThreshold:      1000,
		LBaseMaxBytes:              baseLevelBytes,
		MaxManifestFileSize:        16 << 20,
		CompactionConcurrencyRange: func() (lower, upper int) { return 1, 1 + maxUrgency*deferredStepsPerUrgency },
	}
	for level := range options.Levels {
		options.Levels[level] = pebble.LevelOptions{
			BlockSize:      tableBlockBytes,
			IndexBlockSize: indexBlockBytes,
			Compression:    func() *sstable.CompressionProfile { return sstable.MinLZCompression },
			FilterPolicy:   bloom.FilterPolicy(10),
		}
		// Half of a chunk, so that SplitRange finds a table boundary near its target.
		options.TargetFileSizes[level] = 16 << 20
	}
	// An ingest that is queued as a flushable is durable only through the write-ahead log.
	options.Experimental.DisableIngestAsFlushable = func() bool { return true }
	// Both would cut tables, which loses records after a failed read. See excise.go.
	options.Experimental.IngestSplit = func() bool { return false }
	options.Experimental.EnableDeleteOnlyCompactionExcises = func() bool { return false }
	options.Experimental.EnableValueBlocks = func() bool { return false }
	options.Experimental.L0CompactionConcurrency = backlogStepSublevels
	options.Experimental.CompactionDebtConcurrency = backlogStepDebtBytes
	// Exports read every key once, which must not trigger compactions.
	options.Experimental.ReadSamplingMultiplier = -1
	// Pebble's default hands sequential reads to the kernel, which reads up to twice the device's
	// read_ahead_kb at once. This mode reads at most 256 KiB ahead.
	options.Local.ReadaheadConfig = objstorageprovider.NewReadaheadConfig()
	options.Local.ReadaheadConfig.Set(objstorageprovider.SysReadahead, objstorageprovider.SysReadahead)
	// Trimming a small store's change index makes much of it garbage, which is no backlog.
	options.Experimental.CompactionGarbageFractionForMaxConcurrency = func() float64 { return 0 }
	options.EnsureDefaults()
	return options
}

// getMemtableBytes returns the size of a full memtable, which is at most maxBytes.
func (e *Engine) getMemtableBytes(maxBytes int64) uint64 {
	return uint64(min(max(e.memtableLimitBytes/8, 1<<20), maxBytes))
}

// splitTablesAtData ends each output table before the first data key. Every flush and ingest writes
// the state key; in a shared table it would pull data into each of its compactions.
func splitTablesAtData(startKey []byte) (policy pebble.SpanPolicy, endKey []byte, err error) {
	// EnableValueBlocks has no effect on columnar tables, which would keep a key's older versions in value blocks.
	policy.DisableValueSeparationBySuffix = true
	if len(startKey) == 0 || startKey[0] < dataPrefix {
		endKey = dataLowerBound
	}
	return policy, endKey, nil
}

// pebbleLogger adapts slog to pebble.Logger.
type pebbleLogger struct{ logger *slog.Logger }

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.logger.Debug(fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error(fmt.Sprintf(format, arguments...))
}

// Fatalf panics. Pebble calls it after a violated invariant or a failed manifest update; if it
// returned, Pebble would delete tables that the manifest may list.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	l.Errorf(format, arguments...)
	panic(fmt.Sprintf(format, arguments...))
}

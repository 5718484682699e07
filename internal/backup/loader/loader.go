// Package loader builds a backup from records in any order. A bulk load is the restore of such a backup.
package loader

import (
	"bytes"
	"context"
	"runtime"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/backup/repository"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/internal/storage/recordsort"
	"github.com/porchester-graph/bulkmover/move/storemachine"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

const (
	// DefaultMemoryBytes and MinMemoryBytes concern the whole process. Half is for buffers, and half for input in
	// flight and for the garbage collector.
	DefaultMemoryBytes, MinMemoryBytes = 1 << 30, 512 << 20
	// maxChunkLogicalBytes bounds the time for which a node checks one chunk of compressible records.
	maxChunkLogicalBytes = 8 * transfer.ChunkBytes
	// rangesPerWorker evens out the workers' shares. Each range costs a seek in every run, and a short last chunk.
	rangesPerWorker = 4
)

// Loader sorts records and writes them as chunks. Its owner must call Close.
type Loader struct {
	sorter      *recordsort.Sorter
	bufferBytes int
	// longBlockMutex lets one file at a time hold a long block that the sorter has not taken. One can need 200 MB.
	longBlockMutex sync.Mutex
	// inputBytes counts the bytes that AddFiles has read, writtenBytes the keys and values in chunks, and sortedBytes
	// those in the sort, once it is finished.
	inputBytes, writtenBytes, sortedBytes atomic.Int64
}

// New returns a loader that keeps its process within memoryBytes, and its files in temporaryDirectory.
func New(ctx context.Context, temporaryDirectory string, memoryBytes int) (*Loader, error) {
	sorter, err := recordsort.New(ctx, recordsort.Options{Directory: temporaryDirectory, MemoryBytes: memoryBytes / 2})
	if err != nil {
		return nil, err
	}
	return &Loader{sorter: sorter, bufferBytes: memoryBytes / 2}, nil
}

// NewAppender returns the input of a caller that does not use AddFiles. Its records must be valid.
func (l *Loader) NewAppender() *recordsort.Appender { return l.sorter.NewAppender() }

// Close frees the temporary files.
func (l *Loader) Close() error { return l.sorter.Close() }

// Progress is the work of a Loader so far.
type Progress struct {
	// InputBytes is the bytes that have been read from files, before decompression.
	InputBytes int64
	// SortedBytes is the size of all keys and values, or 0 until the input has ended. WrittenBytes ends below it if
	// keys are repeated.
	SortedBytes, WrittenBytes int64
}

// GetProgress is safe for concurrent use.
func (l *Loader) GetProgress() Progress {
	return Progress{InputBytes: l.inputBytes.Load(), SortedBytes: l.sortedBytes.Load(), WrittenBytes: l.writtenBytes.Load()}
}

// WriteChunks ends the input, and adds the latest record of each key to writer.
func (l *Loader) WriteChunks(ctx context.Context, writer *repository.Writer) error {
	if err := l.sorter.Finish(); err != nil {
		return err
	}
	// The sort's buffers would otherwise count as live, and let the heap grow to twice their size.
	runtime.GC()
	workerBytes := l.sorter.GetMergeMemoryBytes() + transfer.ChunkBytes
	workerCount := max(1, min(runtime.GOMAXPROCS(0), l.bufferBytes/workerBytes))
	ranges := l.sorter.GetRanges(workerCount*rangesPerWorker, transfer.ChunkBytes)
	for _, sortedRange := range ranges {
		l.sortedBytes.Add(sortedRange.LogicalBytes)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(workerCount)
	for _, sortedRange := range ranges {
		group.Go(func() error { return l.writeRange(ctx, sortedRange, writer) })
	}
	return group.Wait()
}

func (l *Loader) writeRange(ctx context.Context, sortedRange recordsort.Range, writer *repository.Writer) error {
	builder, start := partition.NewChunkBuilder(), sortedRange.Start
	defer func() { builder.Discard() }()
	// sizeBound is an upper bound on the file's size, refreshed only when it reaches the limit.
	var sizeBound, logicalBytes int
	finishChunk := func(end []byte) error {
		chunk, buffer, err := builder.Finish(&clusterpb.KeyRange{Start: start, End: end})
		if err != nil || buffer == nil {
			return err
		}
		defer buffer.Release()
		l.writtenBytes.Add(int64(logicalBytes))
		builder, start, sizeBound, logicalBytes = partition.NewChunkBuilder(), end, 0, 0
		return writer.AddChunk(ctx, chunk, buffer)
	}
	err := sortedRange.VisitRecords(ctx, func(key, value []byte) error {
		recordBound := len(key) + len(value) + storemachine.RecordOverheadBytes
		if sizeBound+recordBound > transfer.ChunkBytes {
			sizeBound = int(builder.EstimateFileBytes())
		}
		if sizeBound+recordBound > transfer.ChunkBytes || logicalBytes > maxChunkLogicalBytes {
			if err := finishChunk(bytes.Clone(key)); err != nil {
				return err
			}
		}
		sizeBound, logicalBytes = sizeBound+recordBound, logicalBytes+len(key)+len(value)
		return builder.AddRecord(key, value)
	})
	if err != nil {
		return err
	}
	return finishChunk(sortedRange.End)
}

// Package bulkload lets another database's exporter write a bulkmover backup from records in any order. It needs no
// cluster. The command
//
//	bulkmover backup restore LOCATION PARTITION --group G
//
// then creates the partition, atomically and at the speed of a move.
package bulkload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/internal/backup/loader"
	"github.com/porchester-graph/bulkmover/internal/backup/location"
	"github.com/porchester-graph/bulkmover/internal/backup/repository"
	"github.com/porchester-graph/bulkmover/internal/recordfile"
	"github.com/porchester-graph/bulkmover/internal/storage/durablefs"
	"github.com/porchester-graph/bulkmover/internal/storage/recordsort"
)

var errFinished = errors.New("the writer is finished or closed")

// Options configure a Writer. The zero value has the defaults.
type Options struct {
	// AtomicPrefix permits splits of the partition: "bytes:N", "until:C" or "key". Empty permits none.
	AtomicPrefix string
	// TemporaryDirectory holds the sorted records until Close. The default is $TMPDIR, or else /var/tmp.
	TemporaryDirectory string
	// MemoryBytes is twice the size of the buffers, so that it includes Go's default garbage. The default is 1 GiB, and
	// the minimum 512 MiB. Each 64 MiB lets one more core sort.
	MemoryBytes int
}

// Summary describes the records of a finished backup, as "bulkmover partition show" will.
type Summary struct {
	KeyCount, LogicalBytes uint64
	// Digest is 32 hexadecimal digits.
	Digest string
}

// Writer writes one backup. One goroutine uses it, and must call Close, also after Finish.
type Writer struct {
	ctx          context.Context
	loader       *loader.Loader
	input        *recordsort.Appender
	output       *repository.Writer
	atomicPrefix *messagepb.AtomicPrefix
	// failure is the result of every further call, unless it is nil.
	failure error
}

// NewWriter returns a writer of a backup of partition to outputLocation, a directory or s3://BUCKET/PREFIX. Canceling
// ctx ends its work.
func NewWriter(ctx context.Context, outputLocation, partition string, options Options) (*Writer, error) {
	target, err := location.Open(outputLocation)
	if err = errors.Join(err, bulkmoverpb.ValidatePartitionName(partition)); err != nil {
		return nil, err
	}
	w := &Writer{ctx: ctx, output: repository.NewWriter(target, partition)}
	if options.AtomicPrefix != "" {
		if w.atomicPrefix, err = messagepb.ParseAtomicPrefix(options.AtomicPrefix); err != nil {
			return nil, err
		}
	}
	memoryBytes := cmp.Or(options.MemoryBytes, loader.DefaultMemoryBytes)
	if memoryBytes < loader.MinMemoryBytes {
		return nil, fmt.Errorf("MemoryBytes is %d; it must be at least %d", memoryBytes, loader.MinMemoryBytes)
	}
	if w.loader, err = loader.New(ctx, cmp.Or(options.TemporaryDirectory, durablefs.GetDefaultTemporaryDirectory()), memoryBytes); err != nil {
		return nil, err
	}
	w.input = w.loader.NewAppender()
	return w, nil
}

// Add copies a record, which replaces any earlier one with the same key. After an error, such as for a record outside
// the limits of a key or a value, Finish fails too.
func (w *Writer) Add(key, value []byte) error {
	if w.failure != nil {
		return w.failure
	}
	if err := recordfile.ValidateRecord(key, value); err != nil {
		w.failure = fmt.Errorf("record %d: %w", w.input.GetRecordCount()+1, err)
		return w.failure
	}
	w.failure = w.input.Add(key, value)
	return w.failure
}

// Finish sorts the records and makes the backup visible and durable.
func (w *Writer) Finish() (Summary, error) {
	if w.failure != nil {
		return Summary{}, w.failure
	}
	w.failure = errFinished
	if err := w.input.Flush(); err != nil {
		return Summary{}, err
	}
	if err := w.loader.WriteChunks(w.ctx, w.output); err != nil {
		return Summary{}, err
	}
	manifest, err := w.output.Finish(w.ctx, w.atomicPrefix)
	if err != nil {
		return Summary{}, err
	}
	summary := repository.GetSummary(manifest)
	return Summary{KeyCount: summary.KeyCount, LogicalBytes: summary.LogicalBytes, Digest: summary.FormatDigest()}, nil
}

// Close frees the temporary files. "bulkmover backup prune" removes the files of an unfinished backup.
func (w *Writer) Close() error {
	w.failure = errFinished
	if err := w.loader.Close(); !errors.Is(err, os.ErrClosed) {
		return err
	}
	return nil
}

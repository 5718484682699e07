package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/semaphore"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/base/textformat"
	"github.com/porchester-graph/bulkmover/internal/recordfile"
)

// The limit of batches in flight starts at 1. It rises by one with each batch that takes less than slowWriteDuration,
// up to maxImportWrites, and falls with any other. More would wait for a slow link until their retry timeout.
const (
	maxImportWrites   = 16
	slowWriteDuration = 3 * time.Second
)

type importView struct {
	Partition    string  `json:"partition"`
	RecordCount  uint64  `json:"record_count"`
	LogicalBytes uint64  `json:"logical_bytes"`
	DurationMs   float64 `json:"duration_ms"`
}

func newImportCommand() *cobra.Command {
	var format recordFormatFlags
	return format.addFlags(newClientCommand(&cobra.Command{
		Use:   "import PARTITION FILE",
		Short: "Write the records of a file to a partition that exists",
		Long: `Write the records of a file to a partition that exists.

` + recordFormatHelp + `

An import is not atomic: it stops at the first invalid line, with every record before it imported.`,
		Example: `  bulkmover import users users.jsonl
  bulkmover import users users.csv.gz --key-column id --value-column email
  echo '{"key": "alice", "value": "30"}' | bulkmover import users -`,
		Args: requireArguments("PARTITION", "FILE"),
	}, func(in *invocation) error { return runImport(in, format) }))
}

func runImport(in *invocation, format recordFormatFlags) error {
	partition := in.arguments[0]
	layout, err := format.getLayout(in.arguments[1], recordfile.JSONLines)
	if err != nil {
		return err
	}
	input, err := in.openInput(in.arguments[1])
	if err != nil {
		return err
	}
	defer input.Close()
	checkSamePartition, err := in.identifyPartition(partition)
	if err != nil {
		return err
	}
	// The fence stops the batches that an interrupted import left in flight from overwriting this one's.
	writer, err := in.client.NewSharedFencedWriter(in.ctx, partition)
	if err != nil {
		return err
	}
	startedAt := time.Now()
	progress := newProgressPrinter(in.stderr)
	pipeline := &importer{
		writeBatch: (&batchDivider{writer: writer}).writeBatch,
		onProgress: func(recordCount, logicalBytes uint64) {
			progress.update("", "Imported "+describeThroughput(recordCount, logicalBytes, time.Since(startedAt)))
		},
	}
	err = pipeline.run(in.ctx, input, layout)
	progress.clear()
	if err == nil {
		err = checkSamePartition()
	}
	if err != nil {
		return err
	}
	duration := time.Since(startedAt)
	view := importView{
		Partition: partition, RecordCount: pipeline.recordCount, LogicalBytes: pipeline.logicalBytes,
		DurationMs: duration.Seconds() * 1000,
	}
	return in.printResult(view, func(table *textTable) {
		table.addLine("Imported %s.", describeThroughput(view.RecordCount, view.LogicalBytes, duration))
	})
}

func describeThroughput(recordCount, logicalBytes uint64, duration time.Duration) string {
	return fmt.Sprintf("%s (%s at %s)", formatRecordCount(recordCount), formatByteCount(logicalBytes),
		textformat.FormatByteRate(float64(logicalBytes)/duration.Seconds()))
}

func formatRecordCount(count uint64) string {
	if count == 1 {
		return "1 record"
	}
	return fmt.Sprintf("%d records", count)
}

// importer writes batches concurrently, with the same result as writing them one after another:
// no two batches in flight share a key.
type importer struct {
	writeBatch func(context.Context, []*bulkmoverpb.Mutation) error
	onProgress func(recordCount, logicalBytes uint64)

	budget *semaphore.Weighted
	writes []*importWrite // in flight, in input order
	// extraWriteCount is the limit of batches in flight, minus 1.
	extraWriteCount int
	// pendingKeys maps the hash of each key in flight to its write. A collision only costs a wait.
	pendingKeys map[uint64]*importWrite

	// The totals of the longest prefix of the input that has been acknowledged.
	lineCount                 int
	recordCount, logicalBytes uint64
}

type importWrite struct {
	batch *importBatch
	done  chan struct{}
	// These are valid once done is closed.
	err      error
	duration time.Duration
}

func (m *importer) run(ctx context.Context, input io.Reader, layout recordfile.Layout) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	m.budget = semaphore.NewWeighted(importBudgetBytes)
	m.pendingKeys = make(map[uint64]*importWrite)
	inputError, writeError := m.writeBatches(ctx, readBatches(ctx, input, layout, m.budget))
	for len(m.writes) > 0 && writeError == nil {
		writeError = m.finishOldestWrite()
	}
	if writeError != nil {
		return fmt.Errorf("import stopped at line %d: %w; %s imported before it, and some later records may have "+
			"been; repeat the import to finish it",
			m.lineCount+1, writeError, formatRecordCount(m.recordCount))
	}
	if inputError != nil {
		return fmt.Errorf("%w; %s imported before it", inputError, formatRecordCount(m.recordCount))
	}
	return nil
}

// writeBatches starts a write for each batch, until the input ends or fails, or a write fails.
func (m *importer) writeBatches(ctx context.Context, batches <-chan *importBatch) (inputError, writeError error) {
	for {
		var oldestDone <-chan struct{}
		if len(m.writes) > 0 {
			oldestDone = m.writes[0].done
		}
		select {
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-oldestDone:
			if err := m.finishOldestWrite(); err != nil {
				return nil, err
			}
		case batch, ok := <-batches:
			if !ok {
				return nil, context.Cause(ctx)
			}
			<-batch.decoded
			if err := m.startWrite(ctx, batch); err != nil || batch.inputError != nil {
				return batch.inputError, err
			}
		}
	}
}

// startWrite waits for a free slot and for the writes that share a key with batch, then sends it.
func (m *importer) startWrite(ctx context.Context, batch *importBatch) error {
	for len(m.writes) > m.extraWriteCount {
		if err := m.finishOldestWrite(); err != nil {
			return err
		}
	}
	write := &importWrite{batch: batch, done: make(chan struct{})}
	for _, hash := range batch.keyHashes {
		for earlier := m.pendingKeys[hash]; earlier != nil && earlier != write; earlier = m.pendingKeys[hash] {
			if err := m.finishOldestWrite(); err != nil {
				return err
			}
		}
		m.pendingKeys[hash] = write
	}
	m.writes = append(m.writes, write)
	go func() {
		defer close(write.done)
		if len(batch.mutations) > 0 {
			startedAt := time.Now()
			write.err = m.writeBatch(ctx, batch.mutations)
			write.duration = time.Since(startedAt)
		}
	}()
	return nil
}

func (m *importer) finishOldestWrite() error {
	write := m.writes[0]
	<-write.done
	if write.err != nil {
		return write.err
	}
	if write.duration < slowWriteDuration {
		m.extraWriteCount = min(m.extraWriteCount+1, maxImportWrites-1)
	} else {
		m.extraWriteCount = max(m.extraWriteCount-1, 0)
	}
	m.writes[0], m.writes = nil, m.writes[1:]
	for _, hash := range write.batch.keyHashes {
		delete(m.pendingKeys, hash)
	}
	m.budget.Release(write.batch.budgetBytes)
	m.lineCount = write.batch.lastLine
	m.recordCount += uint64(len(write.batch.mutations))
	m.logicalBytes += write.batch.logicalBytes
	m.onProgress(m.recordCount, m.logicalBytes)
	return nil
}

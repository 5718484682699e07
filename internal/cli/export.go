package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"sync"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/client"
	"github.com/porchester-graph/bulkmover/internal/recordfile"
)

const (
	// exportBlockBytes is the size at which a block of records is passed to an encoder.
	exportBlockBytes = 256 << 10
	// maxExportBlocks bounds the blocks that are being encoded or wait to be written.
	maxExportBlocks = 6
)

func newExportCommand() *cobra.Command {
	var omitsSnapshot, omitsLostRanges bool
	var exceptedGroup uint64
	cmd := newClientCommand(&cobra.Command{
		Use:   "export PARTITION",
		Short: "Print a partition's records as JSON Lines, in key order",
		Long: `Print a partition's records as JSON Lines, in key order. A key or value that is not UTF-8 is
printed as "key_base64" or "value_base64". The records of each range are from one snapshot, also while
the partition is being written. If that snapshot is lost, as when its node restarts, the export fails.`,
		Example: "  bulkmover export users > users.jsonl",
		Args:    requireArguments("PARTITION"),
	}, func(in *invocation) error {
		name, scanAll := in.arguments[0], in.client.ScanAll
		if exceptedGroup != 0 || omitsLostRanges {
			return in.exportIntactRanges(name, exceptedGroup)
		}
		checkSamePartition, err := in.identifyPartition(name)
		if err != nil {
			return err
		}
		if !omitsSnapshot {
			snapshot, err := in.client.OpenSnapshot(in.ctx, name)
			if err != nil {
				return addExportAdvice(err)
			}
			defer snapshot.Close()
			scanAll = snapshot.ScanAll
		}
		output := &exportOutput{output: in.stdout}
		if err = exportRecords(in.ctx, scanAll(in.ctx, &bulkmoverpb.ScanRequest{Partition: name}), output); err == nil {
			err = checkSamePartition()
		}
		return output.finishExport(addExportAdvice(err))
	})
	cmd.Flags().BoolVar(&omitsSnapshot, "no-snapshot", false,
		"read each page at its own version, which survives a node's failure but can split a concurrent batch")
	cmd.Flags().Uint64Var(&exceptedGroup, "except-group", 0, "omit the ranges of the lost group `G`, except those that it serves")
	cmd.Flags().BoolVar(&omitsLostRanges, "except-lost-ranges", false, "omit each range that its rebuilt or restored group reports as missing")
	cmd.MarkFlagsMutuallyExclusive("no-snapshot", "except-group", "except-lost-ranges")
	return cmd
}

// addExportAdvice returns err, with the next step if it concerns the snapshot.
func addExportAdvice(err error) error {
	switch {
	case errors.Is(err, client.ErrSnapshotsUnsupported):
		return fmt.Errorf("%w (--no-snapshot, which can split a concurrent batch)", err)
	case errors.Is(err, client.ErrSnapshotLost):
		return fmt.Errorf("%w; repeat the export, with --no-snapshot if nothing writes to the partition", err)
	}
	return err
}

// exportRecords encodes blocks of records in parallel, and writes them to output in order.
func exportRecords(ctx context.Context, records iter.Seq2[*bulkmoverpb.Record, error], output io.Writer) error {
	tasks, ctx := errgroup.WithContext(ctx)
	encodedBlocks := make(chan chan []byte, maxExportBlocks)
	buffers := sync.Pool{New: func() any { return new([]byte) }}
	tasks.Go(func() error {
		for encoded := range encodedBlocks {
			lines := <-encoded
			if _, err := output.Write(lines); err != nil {
				return fmt.Errorf("write the export: %w", err)
			}
			buffers.Put(&lines)
		}
		return nil
	})
	tasks.Go(func() error {
		defer close(encodedBlocks)
		return splitRecords(records, func(block []*bulkmoverpb.Record, blockBytes int) error {
			encoded := make(chan []byte, 1)
			select {
			case encodedBlocks <- encoded:
			case <-ctx.Done():
				return context.Cause(ctx)
			}
			go func() {
				lines := slices.Grow((*buffers.Get().(*[]byte))[:0], blockBytes*4/3+48*len(block))
				for _, record := range block {
					lines = recordfile.AppendRecordLine(lines, record.Key, record.Value)
				}
				encoded <- lines
			}()
			return nil
		})
	})
	return tasks.Wait()
}

// splitRecords passes records to visit in blocks of about exportBlockBytes.
func splitRecords(
	records iter.Seq2[*bulkmoverpb.Record, error], visit func(block []*bulkmoverpb.Record, blockBytes int) error,
) error {
	var block []*bulkmoverpb.Record
	blockBytes, visitedCount := 0, uint64(0)
	for record, err := range records {
		if err != nil && visitedCount > 0 {
			return fmt.Errorf("the export is incomplete after %s: %w", formatRecordCount(visitedCount), err)
		} else if err != nil {
			return err
		}
		block = append(block, record)
		blockBytes += len(record.Key) + len(record.Value)
		if blockBytes >= exportBlockBytes {
			if err := visit(block, blockBytes); err != nil {
				return err
			}
			visitedCount += uint64(len(block))
			block, blockBytes = make([]*bulkmoverpb.Record, 0, len(block)), 0
		}
	}
	if len(block) == 0 {
		return nil
	}
	return visit(block, blockBytes)
}

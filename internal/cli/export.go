package cli

import (
	"context"
	"fmt"
	"io"
	"iter"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

const (
	// exportBlockBytes is the size at which a block of records is passed to an encoder.
	exportBlockBytes = 256 << 10
	// maxExportBlocks bounds the blocks that are being encoded or wait to be written.
	maxExportBlocks = 6
)

func newExportCommand() *cobra.Command {
	return newClientCommand(&cobra.Command{
		Use:   "export PARTITION",
		Short: "Print a partition's records as JSON Lines, in key order",
		Long: `Print a partition's records as JSON Lines, in key order. A key or value that is not UTF-8 is
printed as "key_base64" or "value_base64". An export of a partition that is being written is not a
snapshot: each page of records is one linearizable read.`,
		Example: "  bulkmover export users > users.jsonl",
		Args:    requireArguments("PARTITION"),
	}, func(in *invocation) error {
		checkSamePartition, err := in.identifyPartition(in.arguments[0])
		if err != nil {
			return err
		}
		records := in.client.ScanAll(in.ctx, &bulkmoverpb.ScanRequest{Partition: in.arguments[0]})
		output := &exportOutput{output: in.stdout}
		if err = exportRecords(in.ctx, records, output); err == nil {
			err = checkSamePartition()
		}
		return output.finishExport(err)
	})
}

// exportRecords encodes blocks of records in parallel, and writes them to output in order.
func exportRecords(ctx context.Context, records iter.Seq2[*bulkmoverpb.Record, error], output io.Writer) error {
	tasks, ctx := errgroup.WithContext(ctx)
	encodedBlocks := make(chan chan []byte, maxExportBlocks)
	tasks.Go(func() error {
		for encoded := range encodedBlocks {
			if _, err := output.Write(<-encoded); err != nil {
				return fmt.Errorf("write the export: %w", err)
			}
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
				lines := make([]byte, 0, blockBytes*4/3+48*len(block))
				for _, record := range block {
					lines = appendRecordLine(lines, record.Key, record.Value)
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

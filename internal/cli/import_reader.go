package cli

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"hash/maphash"
	"io"

	"golang.org/x/sync/semaphore"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/recordfile"
)

// importBudgetBytes bounds the input between decoding and acknowledgement. A larger block takes the whole budget.
const importBudgetBytes = 16 << 20

var keyHashSeed = maphash.MakeSeed()

// importBatch is the records of consecutive input lines.
type importBatch struct {
	budgetBytes int64
	// decoded is closed once the fields below are final.
	decoded      chan struct{}
	mutations    []*bulkmoverpb.Mutation
	keyHashes    []uint64
	logicalBytes uint64
	// lineCount is the number of lines decoded. If inputError is set, it concerns the next line.
	lineCount  int
	inputError error
}

// readBatches splits input into batches, which are decoded in parallel. The receiver gets them in
// order, and releases the budgetBytes of each. The channel is closed at the end of input or ctx.
func readBatches(ctx context.Context, input io.Reader, budget *semaphore.Weighted) <-chan *importBatch {
	batches := make(chan *importBatch, importBudgetBytes/recordfile.BlockBytes)
	go func() {
		defer close(batches)
		reader := bufio.NewReaderSize(input, 16<<10)
		for {
			block, err := recordfile.ReadLines(reader)
			batch := &importBatch{budgetBytes: min(int64(len(block)), importBudgetBytes), decoded: make(chan struct{})}
			if !errors.Is(err, io.EOF) {
				batch.inputError = err
			}
			if budget.Acquire(ctx, batch.budgetBytes) != nil {
				return
			}
			go batch.decode(block)
			select {
			case batches <- batch:
			case <-ctx.Done():
				return
			}
			if err != nil {
				return
			}
		}
	}()
	return batches
}

// decode fills in the batch from block, up to its first invalid line.
func (b *importBatch) decode(block []byte) {
	defer close(b.decoded)
	decoder := recordfile.NewLineDecoder(min(len(block), bulkmoverpb.MaxBatchBytes))
	for line := range bytes.Lines(block) {
		mutation, err := decoder.DecodeLine(bytes.TrimRight(line, "\r\n"))
		if err != nil {
			b.inputError = err
			return
		}
		b.lineCount++
		if mutation != nil {
			b.mutations = append(b.mutations, mutation)
			b.keyHashes = append(b.keyHashes, maphash.Bytes(keyHashSeed, mutation.Key))
			b.logicalBytes += uint64(len(mutation.Key) + len(mutation.Value))
		}
	}
}

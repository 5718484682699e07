package cli

import (
	"cmp"
	"context"
	"errors"
	"hash/maphash"
	"io"
	"slices"

	"golang.org/x/sync/semaphore"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/recordfile"
)

// importBudgetBytes bounds the input between decoding and acknowledgement. A larger block takes the whole budget.
const importBudgetBytes = 16 << 20

// minLineBudgetBytes is the shortest JSON Lines record. A shorter row of a CSV file needs as much memory once it is decoded.
const minLineBudgetBytes = 23

var keyHashSeed = maphash.MakeSeed()

// importBatch is the records of consecutive input lines.
type importBatch struct {
	budgetBytes int64
	// lastLine is the number of the last line that ends in the batch.
	lastLine int
	// decoded is closed once the fields below are final.
	decoded      chan struct{}
	mutations    []*bulkmoverpb.Mutation
	keyHashes    []uint64
	logicalBytes uint64
	// inputError names its line, which follows the records.
	inputError error
}

// readBatches splits input into batches, which are decoded in parallel. The receiver gets them in
// order, and releases the budgetBytes of each. The channel is closed at the end of input or ctx.
func readBatches(ctx context.Context, input io.Reader, layout recordfile.Layout, budget *semaphore.Weighted) <-chan *importBatch {
	batches := make(chan *importBatch, importBudgetBytes/recordfile.BlockBytes)
	go func() {
		defer close(batches)
		reader, err := recordfile.NewReader(input, layout)
		for {
			var block recordfile.Block
			if err == nil {
				block, err = reader.ReadBlock(nil)
			}
			batch := &importBatch{
				budgetBytes: int64(min(max(block.GetSize(), block.GetLineCount()*minLineBudgetBytes), importBudgetBytes)),
				lastLine:    block.GetFirstLine() + block.GetLineCount() - 1, decoded: make(chan struct{}),
			}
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
func (b *importBatch) decode(block recordfile.Block) {
	defer close(b.decoded)
	content := make([]byte, 0, min(block.GetSize(), bulkmoverpb.MaxBatchBytes))
	err := block.VisitRecords(func(key, value []byte) error {
		content = append(append(content, key...), value...)
		record := slices.Clip(content[len(content)-len(key)-len(value):])
		b.mutations = append(b.mutations, &bulkmoverpb.Mutation{Key: slices.Clip(record[:len(key)]), Value: record[len(key):]})
		b.keyHashes = append(b.keyHashes, maphash.Bytes(keyHashSeed, key))
		return nil
	})
	b.logicalBytes, b.inputError = uint64(len(content)), cmp.Or(err, b.inputError)
}

package cli

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"io"

	"golang.org/x/sync/semaphore"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

const (
	// importBlockBytes is the input of one batch, less the rest of its last line. Even a block of
	// the shortest records, or one that ends with the longest, is within the limits of a batch.
	importBlockBytes = 512 << 10
	// importBudgetBytes bounds the input between decoding and acknowledgement. A larger block
	// takes the whole budget.
	importBudgetBytes = 16 << 20
)

var (
	errLineTooLong = fmt.Errorf("the line is longer than %d bytes, which no valid record needs", maxLineBytes)
	keyHashSeed    = maphash.MakeSeed()
)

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
	batches := make(chan *importBatch, importBudgetBytes/importBlockBytes)
	go func() {
		defer close(batches)
		reader := bufio.NewReaderSize(input, 16<<10)
		for {
			block, err := readBlock(reader)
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

// readBlock returns the next whole lines, with io.EOF if they are the last. With any other error,
// it returns the whole lines before it.
func readBlock(reader *bufio.Reader) ([]byte, error) {
	block := make([]byte, 0, importBlockBytes+(8<<10))
	var err error
	for len(block) < importBlockBytes && err == nil {
		var count int
		count, err = reader.Read(block[len(block):importBlockBytes])
		block = block[:len(block)+count]
	}
	lastLineStart := bytes.LastIndexByte(block, '\n') + 1
	if err == nil {
		block, err = appendRestOfLine(block, reader, maxLineBytes-(len(block)-lastLineStart))
	}
	if err != nil && !errors.Is(err, io.EOF) {
		return block[:lastLineStart], err
	}
	return block, err
}

// appendRestOfLine collects fragments before it copies them, so that an endless line costs at most
// maxBytes of memory.
func appendRestOfLine(block []byte, reader *bufio.Reader, maxBytes int) ([]byte, error) {
	fragments := [][]byte{block}
	for {
		fragment, err := reader.ReadSlice('\n')
		maxBytes -= len(fragment)
		if maxBytes < 0 {
			return block, errLineTooLong
		}
		if errors.Is(err, bufio.ErrBufferFull) {
			fragments = append(fragments, bytes.Clone(fragment))
		} else if len(fragments) == 1 {
			return append(block, fragment...), err
		} else {
			return bytes.Join(append(fragments, fragment), nil), err
		}
	}
}

// decode fills in the batch from block, up to its first invalid line.
func (b *importBatch) decode(block []byte) {
	defer close(b.decoded)
	decoder := lineDecoder{decoded: make([]byte, 0, min(len(block), bulkmoverpb.MaxBatchBytes))}
	for line := range bytes.Lines(block) {
		mutation, err := decoder.decodeLine(bytes.TrimRight(line, "\r\n"))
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

package recordfile

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
)

// BlockBytes is the input of one block, less the rest of its last record. Even a block that ends with the longest
// record is within the byte limit of a batch.
const BlockBytes = 512 << 10

var errLineTooLong = fmt.Errorf("the line is longer than %d bytes, which no valid record needs", maxLineBytes)

// readLines returns the next whole lines, with io.EOF if they are the last. With any other error,
// it returns the whole lines before it.
func readLines(reader *bufio.Reader) ([]byte, error) {
	block := make([]byte, 0, BlockBytes+(8<<10))
	var err error
	for len(block) < BlockBytes && err == nil {
		var count int
		count, err = reader.Read(block[len(block):BlockBytes])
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

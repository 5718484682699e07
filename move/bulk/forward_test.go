package bulk

import (
	"bytes"
	"io"
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

func TestForwardedFileUsesOnlyItsReserveWhileExportsHaveTheRest(t *testing.T) {
	const exportBytes, reservedBytes, blockBytes = 4096, 2048, 1024
	exports := newExports(exportBytes, 0)
	requireNoError(t, exports.reserveBytes(t.Context(), &exports.chunkBudget, exportBytes, clusterpb.Priority_PRIORITY_MOVE))
	files, file := newForwardedFiles(exports, reservedBytes), &clusterpb.File{Size: 2 * reservedBytes}
	offered := files.offerFile(file, 0)
	for range file.Size / blockBytes {
		offered.appendBlock(newBlock(blockBytes))
	}
	reader := files.openFile(t.Context(), file)
	if content, err := io.ReadAll(reader); err != nil || len(content) != reservedBytes {
		t.Errorf("the reader got %d bytes and %v; expected the first %d", len(content), err, reservedBytes)
	}
	requireNoError(t, reader.Close())
	if offered.release(); exports.chunkBudget.availableBytes != 0 {
		t.Errorf("%d bytes are available after the release; expected 0", exports.chunkBudget.availableBytes)
	}
}

func TestForwardedBlockIsFreedAfterItsWriteAndItsExpectedReaders(t *testing.T) {
	const blockBytes, blockCount = 1024, 4
	exports := newExports(0, 0)
	files, file := newForwardedFiles(exports, blockCount*blockBytes), &clusterpb.File{Size: blockCount * blockBytes}
	offered := files.offerFile(file, 2)
	var content []byte
	for index := range byte(blockCount) {
		b := newBlock(blockBytes)
		copy(b.data, bytes.Repeat([]byte{index}, blockBytes))
		content = append(content, b.data...)
		offered.appendBlock(b)
	}
	offered.endContent()
	requireHeldBlocks := func(expectedCount int64) {
		t.Helper()
		if heldBytes := -exports.chunkBudget.availableBytes; heldBytes != expectedCount*blockBytes {
			t.Fatalf("%d bytes are held; expected %d blocks", heldBytes, expectedCount)
		}
	}
	requireRead := func(reader io.Reader, start, end int) {
		t.Helper()
		actual := make([]byte, end-start)
		if _, err := io.ReadFull(reader, actual); err != nil || !bytes.Equal(actual, content[start:end]) {
			t.Fatalf("the read of bytes %d to %d returned other content, or %v", start, end, err)
		}
	}
	first := files.openFile(t.Context(), file)
	requireRead(first, 0, len(content))
	offered.recordWrittenBlock()
	offered.recordWrittenBlock()
	requireHeldBlocks(4)
	second := files.openFile(t.Context(), file)
	requireRead(second, 0, blockBytes+1)
	if requireHeldBlocks(3); files.openFile(t.Context(), file) != nil {
		t.Fatal("a third reader has opened a file whose first block is freed")
	}
	requireRead(second, blockBytes+1, len(content))
	requireHeldBlocks(2)
	requireNoError(t, first.Close())
	offered.release()
	requireHeldBlocks(2)
	requireNoError(t, second.Close())
	if requireHeldBlocks(0); len(files.files) != 0 {
		t.Error("the file is offered after its download and its readers have been closed")
	}
}

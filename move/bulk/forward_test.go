package bulk

import (
	"io"
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

func TestForwardedFileUsesOnlyItsReserveWhileExportsHaveTheRest(t *testing.T) {
	const exportBytes, reservedBytes, blockBytes = 4096, 2048, 1024
	exports := newExports(exportBytes, 0)
	requireNoError(t, exports.reserveBytes(t.Context(), &exports.chunkBudget, exportBytes, clusterpb.Priority_PRIORITY_MOVE))
	files, file := newForwardedFiles(exports, reservedBytes), &clusterpb.File{Size: 2 * reservedBytes}
	offered := files.offerFile(file)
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

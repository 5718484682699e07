package bulk

import (
	"context"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/pacing"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

func TestCopiesLeaveMemoryForAnExport(t *testing.T) {
	block := make([]byte, 1<<20)
	for _, memoryBytes := range []int64{64 << 20, 128 << 20, 192 << 20, 512 << 20} {
		service := NewService(Config{MemoryBytes: memoryBytes, ComputeChunkSummary: summarizeAsOneRecord})
		check := service.newChunkCheck(&clusterpb.StageFileRequest{Chunk: &clusterpb.Chunk{}})
		_, err := check.teeContent(func() (io.ReadCloser, error) { return io.NopCloser(nil), nil })()
		requireNoError(t, err)
		for check.content != nil {
			_, err := check.Write(block)
			requireNoError(t, err)
			if availableBytes := service.chunkBudget.availableBytes; availableBytes < transfer.MaxChunkFileBytes {
				t.Errorf("with MemoryBytes %d, a copy of %d bytes leaves %d bytes; expected at least %d",
					memoryBytes, check.reservedBytes, availableBytes, transfer.MaxChunkFileBytes)
				check.releaseCopy()
			}
		}
		service.Close()
	}
}

func TestRepairDoesNotWaitForTheRereadOfAMove(t *testing.T) {
	holder, receiver := startNode(t, 1, nil), startNode(t, 2, nil)
	receiver.copyHeadroomBytes = receiver.chunkBudget.availableBytes // Every check rereads its file.
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	stageChunk := func(file testFile, priority clusterpb.Priority) error {
		holder.holdFile(file)
		request := holder.newRequest(file)
		request.Priority, request.Chunk = priority, &clusterpb.Chunk{File: file.File, Summary: summarizeValue(file.content)}
		return receiver.StageFile(ctx, request, new(atomic.Uint64))
	}
	// The repair runs inside the move's check, which holds its reread slot.
	checkCount := 0
	receiver.config.ComputeChunkSummary = func(
		ctx context.Context, content *move.Buffer, keyRange *clusterpb.KeyRange, pacer pacing.Pacer,
	) (*clusterpb.Summary, error) {
		if checkCount++; checkCount == 1 {
			requireNoError(t, stageChunk(newTestFile(2, 100), clusterpb.Priority_PRIORITY_REPAIR))
		}
		return summarizeAsOneRecord(ctx, content, keyRange, pacer)
	}
	requireNoError(t, stageChunk(newTestFile(1, 100), clusterpb.Priority_PRIORITY_MOVE))
	if checkCount != 2 {
		t.Errorf("checkCount is %d; expected 2", checkCount)
	}
}

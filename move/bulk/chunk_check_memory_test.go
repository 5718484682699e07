package bulk

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/pacing"
)

func TestCheckOfADownloadNeedsNeitherExportMemoryNorAReread(t *testing.T) {
	holder, receiver, file := startNode(t, 1, nil), startNode(t, 2, nil), newTestFile(1, 3*rereadStepBytes)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	requireNoError(t, receiver.moveRereadSlot.Acquire(ctx, 1))
	initialBytes := receiver.chunkBudget.availableBytes
	receiver.config.ComputeChunkSummary = func(
		ctx context.Context, content move.Content, blockSizes []uint32, keyRange *clusterpb.KeyRange, pacer pacing.Pacer,
	) (*clusterpb.Summary, error) {
		summary, err := summarizeAsOneRecord(ctx, content, blockSizes, keyRange, pacer)
		if availableBytes := receiver.chunkBudget.availableBytes; availableBytes != initialBytes {
			t.Errorf("the check leaves %d of %d bytes to exports", availableBytes, initialBytes)
		}
		return summary, err
	}
	holder.holdFile(file)
	request := holder.newRequest(file)
	request.Chunk = &clusterpb.Chunk{File: file.File, Summary: summarizeValue(file.content)}
	request.BlockSizes = []uint32{rereadStepBytes, rereadStepBytes}
	requireNoError(t, receiver.StageFile(ctx, request, new(atomic.Uint64)))
}

func TestRepairDoesNotWaitForTheRereadOfAMove(t *testing.T) {
	holder, receiver := startNode(t, 1, nil), startNode(t, 2, nil)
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
		ctx context.Context, content move.Content, blockSizes []uint32, keyRange *clusterpb.KeyRange, pacer pacing.Pacer,
	) (*clusterpb.Summary, error) {
		if checkCount++; checkCount == 1 {
			requireNoError(t, stageChunk(newTestFile(2, 100), clusterpb.Priority_PRIORITY_REPAIR))
		}
		return summarizeAsOneRecord(ctx, content, blockSizes, keyRange, pacer)
	}
	requireNoError(t, stageChunk(newTestFile(1, 100), clusterpb.Priority_PRIORITY_MOVE))
	if checkCount != 2 {
		t.Errorf("checkCount is %d; expected 2", checkCount)
	}
}

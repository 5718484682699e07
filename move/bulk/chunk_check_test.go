package bulk

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/digest"
	"github.com/porchester-graph/bulkmover/move/pacing"
)

// summarizeAsOneRecord takes the whole content for the value of one record. It reads the bytes after the blocks backwards.
func summarizeAsOneRecord(
	_ context.Context, content move.Content, blockSizes []uint32, _ *clusterpb.KeyRange, _ pacing.Pacer,
) (*clusterpb.Summary, error) {
	value, offset := make([]byte, content.Size()), int64(0)
	for _, sizeBytes := range blockSizes {
		if _, err := content.ReadAt(value[offset:][:sizeBytes], offset); err != nil {
			return nil, err
		}
		offset += int64(sizeBytes)
	}
	middle := (offset + content.Size()) / 2
	_, endError := content.ReadAt(value[middle:], middle)
	_, err := content.ReadAt(value[offset:middle], offset)
	return summarizeValue(value), errors.Join(endError, err)
}

func summarizeValue(value []byte) *clusterpb.Summary {
	summary := &clusterpb.Summary{}
	digest.HashRecord([]byte("key"), value).AddTo(summary)
	return summary
}

func TestStagingRecomputesTheSummaryOfAChunk(t *testing.T) {
	const fileBytes = 3*rereadStepBytes + 5
	for name, blockSizes := range map[string][]uint32{
		"without blocks": nil, "small blocks": {1, 7, 100}, "blocks that span writes": {rereadStepBytes + 1, 2*rereadStepBytes - 100},
	} {
		t.Run(name, func(t *testing.T) {
			holder, receiver := startNode(t, 1, nil), startNode(t, 2, nil)
			receiver.config.ComputeChunkSummary = summarizeAsOneRecord
			stageChunk := func(file testFile, hashedValue []byte) error {
				holder.holdFile(file)
				request := holder.newRequest(file)
				request.Chunk, request.BlockSizes = &clusterpb.Chunk{File: file.File, Summary: summarizeValue(hashedValue)}, blockSizes
				return receiver.stageFile(request)
			}
			correct, altered := newTestFile(1, fileBytes), newTestFile(2, fileBytes)
			// The second attempt finds each file in the staging area.
			for attemptIndex := range 2 {
				if err := stageChunk(altered, correct.content); err == nil || !strings.Contains(err.Error(), "the exporter has reported") {
					t.Errorf("attempt %d for a file with other records returned %v; expected a refusal", attemptIndex, err)
				}
				requireNoError(t, stageChunk(correct, correct.content))
			}
			receiver.requireStaged(correct)
		})
	}
}

func TestStagingRefusesAChunkThatCannotBeDecoded(t *testing.T) {
	holder, receiver, malformed := startNode(t, 1, nil), startNode(t, 2, nil), errors.New("malformed")
	receiver.config.ComputeChunkSummary = func(context.Context, move.Content, []uint32, *clusterpb.KeyRange, pacing.Pacer) (*clusterpb.Summary, error) {
		return nil, malformed
	}
	for index, blockSizes := range [][]uint32{nil, {10}} {
		file := newTestFile(byte(index), 100)
		holder.holdFile(file)
		request := holder.newRequest(file)
		request.Chunk, request.BlockSizes = &clusterpb.Chunk{File: file.File}, blockSizes
		if err := receiver.stageFile(request); !errors.Is(err, malformed) {
			t.Errorf("with blockSizes %v, staging returned %v; expected %v", blockSizes, err, malformed)
		}
	}
}

func TestChunkStreamRefusesReadsThatItCannotServe(t *testing.T) {
	type read struct{ offset, sizeBytes int64 }
	for name, test := range map[string]struct {
		reads         []read
		writtenBytes  int
		expectedError string
	}{
		"skipped byte":       {[]read{{1, 4}}, 20, "out of order"},
		"repeated block":     {[]read{{0, 5}, {0, 5}}, 20, "out of order"},
		"past the blocks":    {[]read{{0, 11}}, 20, "out of order"},
		"rest before blocks": {[]read{{0, 5}, {10, 10}}, 20, "out of order"},
		"incomplete block":   {[]read{{0, 5}}, 4, "unexpected EOF"},
		"incomplete rest":    {[]read{{0, 10}, {10, 1}}, 19, "unexpected EOF"},
	} {
		stream := newChunkStream(20, []uint32{5, 5}, func(content move.Content) (err error) {
			for _, next := range test.reads {
				_, err = content.ReadAt(make([]byte, next.sizeBytes), next.offset)
			}
			return err
		})
		_, _ = stream.Write(make([]byte, test.writtenBytes))
		if err := stream.finish(); err == nil || !strings.Contains(err.Error(), test.expectedError) {
			t.Errorf("%s: the reader returned %v; expected %q", name, err, test.expectedError)
		}
	}
}

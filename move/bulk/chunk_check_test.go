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

// summarizeAsOneRecord takes the whole content for the value of one record.
func summarizeAsOneRecord(_ context.Context, content *move.Buffer, _ *clusterpb.KeyRange, _ pacing.Pacer) (*clusterpb.Summary, error) {
	value := make([]byte, content.Size())
	_, err := content.ReadAt(value, 0)
	return summarizeValue(value), err
}

func summarizeValue(value []byte) *clusterpb.Summary {
	summary := &clusterpb.Summary{}
	digest.HashRecord([]byte("key"), value).AddTo(summary)
	return summary
}

func TestStagingRecomputesTheSummaryOfAChunk(t *testing.T) {
	const fileBytes = 3*rereadStepBytes + 5
	for name, freeBytes := range map[string]int64{"copy in memory": fileBytes, "memory for a part": fileBytes / 2, "no memory": 0} {
		t.Run(name, func(t *testing.T) {
			holder, receiver := startNode(t, 1, nil), startNode(t, 2, nil)
			receiver.config.ComputeChunkSummary = summarizeAsOneRecord
			receiver.copyHeadroomBytes = receiver.chunkBudget.availableBytes - freeBytes
			stageChunk := func(file testFile, hashedValue []byte) error {
				holder.holdFile(file)
				request := holder.newRequest(file)
				request.Chunk = &clusterpb.Chunk{File: file.File, Summary: summarizeValue(hashedValue)}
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
	holder, receiver, file, malformed := startNode(t, 1, nil), startNode(t, 2, nil), newTestFile(1, 100), errors.New("malformed")
	receiver.config.ComputeChunkSummary = func(context.Context, *move.Buffer, *clusterpb.KeyRange, pacing.Pacer) (*clusterpb.Summary, error) {
		return nil, malformed
	}
	holder.holdFile(file)
	request := holder.newRequest(file)
	request.Chunk = &clusterpb.Chunk{File: file.File}
	if err := receiver.stageFile(request); !errors.Is(err, malformed) {
		t.Errorf("staging returned %v; expected %v", err, malformed)
	}
}

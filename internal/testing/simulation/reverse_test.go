package simulation

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// completeKeptMove returns a completed move whose source keeps its copy.
func (s *simulation) completeKeptMove() *moveRecord {
	move := s.startFirstMove(&bulkmoverpb.MoveOptions{KeepSourceMs: 3_600_000})
	s.waitForCommit(move, time.Minute)
	return move
}

func (s *simulation) startReverseMove(reversed *moveRecord, options *bulkmoverpb.MoveOptions) *moveRecord {
	return s.startMove(reversed.model, reversed.source, options, reversed.spec.Id)
}

// Each cancelled move has advanced the kept copy. The writes in all exceed the change index, so the last move
// copies nothing only if it continues from that checkpoint.
func TestReverseMoveResumesAfterCancellations(t *testing.T) {
	config := newConfig(1, 30)
	config.retainedChangeIndexLimit = 2000
	runScenario(t, config, requestInterval, func(s *simulation) {
		first := s.completeKeptMove()
		chunkCount := s.counts["chunk exported"]
		owner := first.destination.references[first.destinationStoreID]
		for activatedIndex := owner.state.AppliedIndex; owner.state.ChangeIndexFloor <= activatedIndex; {
			cancelled := s.startReverseMove(first, &bulkmoverpb.MoveOptions{HoldCutover: true})
			s.runFor(5 * time.Second)
			cancelled.isCancelled = true
			s.waitForAbort(cancelled, operatorAbortReason)
		}
		s.waitForCommit(s.startReverseMove(first, &bulkmoverpb.MoveOptions{}), time.Minute)
		if count := s.counts["chunk exported"] - chunkCount; count > 0 {
			s.failf("the reverse moves exported %d chunks", count)
		}
	})
}

func TestReverseMoveCopiesInFullIfTheKeptCopyIsUnusable(t *testing.T) {
	causes := map[string]func(*simulation){
		"full change index": func(s *simulation) { s.runFor(time.Minute) },
		"digest mismatch": func(s *simulation) {
			s.holdCalls(func(_ *node, request proto.Message) bool {
				if changes := asCommand(request).GetIngest().GetTransfer().GetChanges(); changes != nil &&
					s.counts["copy restarted"] == 0 {
					changes.ExporterSummary = proto.CloneOf(changes.ExporterSummary)
					changes.ExporterSummary.DigestHigh++
				}
				return false
			})
		},
	}
	for _, name := range listKeys(causes) {
		t.Run(name, func(t *testing.T) {
			config := newConfig(1, 30)
			config.retainedChangeIndexLimit = 2000
			runScenario(t, config, requestInterval, func(s *simulation) {
				first := s.completeKeptMove()
				causes[name](s)
				s.waitForCommit(s.startReverseMove(first, &bulkmoverpb.MoveOptions{}), time.Minute)
				s.requireRestartCount(1)
			})
		})
	}
}

func TestReverseMoveCopiesInFullIfTheKeptCopyIsGone(t *testing.T) {
	runScenario(t, newConfig(1, 30), requestInterval, func(s *simulation) {
		first := s.completeKeptMove()
		first.editOptions(func(options *bulkmoverpb.MoveOptions) { options.KeepSourceMs = 0 })
		s.waitUntil("the kept copy is released", time.Minute, func() bool { return first.isFinished })
		s.waitForCommit(s.startReverseMove(first, &bulkmoverpb.MoveOptions{}), time.Minute)
	})
}

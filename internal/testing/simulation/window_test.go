package simulation

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

const windowTestChunks = 48

// commitWindowPrefix starts a move, and stops it with a full window of chunks staged and prefixLength of
// them committed. It returns the withheld calls: the proposal of the rest, and later exports.
func (s *simulation) commitWindowPrefix(prefixLength int) (*moveRecord, *[]heldCall) {
	stages := s.holdCalls(isRequestOf[*clusterpb.StageFileRequest])
	move := s.startFirstMove(&bulkmoverpb.MoveOptions{})
	s.runFor(1500 * time.Millisecond)
	if len(*stages) != windowChunks*groupSize || s.counts["chunk exported"] != windowChunks {
		s.failf("%d exports led to %d stage calls, expected a full window of %d",
			s.counts["chunk exported"], len(*stages), windowChunks)
	}
	isPrefixCommitted := false
	held := s.holdCalls(func(_ *node, request proto.Message) bool {
		return asExport(request) != nil || isPrefixCommitted && asCommand(request).GetIngest() != nil
	})
	deliverCalls((*stages)[:prefixLength*groupSize])
	s.runFor(time.Second)
	isPrefixCommitted = true
	deliverCalls((*stages)[prefixLength*groupSize:])
	s.runFor(time.Second)
	if count := move.getIncomingState().Summary.LogicalBytes / chunkRecordBytes; count != uint64(prefixLength) {
		s.failf("%d chunks are committed, expected %d", count, prefixLength)
	}
	return move, held
}

// The oracle fails a run in which a chunk is applied twice, skipped or applied in part.
func TestLeaderChangeWithFullWindow(t *testing.T) {
	leaderChanges := map[string]func(s *simulation, move *moveRecord, held []heldCall, prefixLength int){
		// The old mover's calls arrive while the new mover is sending the same ranges.
		"source": func(s *simulation, move *moveRecord, held []heldCall, _ int) {
			leader := move.source.getLeader()
			leader.crashProcess(true)
			s.waitUntil("the source has a new leader", time.Second,
				func() bool { return move.source.getLeader() != nil })
			s.runFor(s.drawDuration(0, 2*time.Second))
			deliverCalls(held)
			leader.startProcess()
		},
		// The rest of the window is proposed to a leader that cannot replicate it.
		"destination": func(s *simulation, move *moveRecord, held []heldCall, prefixLength int) {
			leader := move.destination.getLeader()
			heal := s.cutLinks([]*node{leader}, move.destination.nodes, true)
			deliverCalls(held)
			s.waitUntil("the destination has a new leader", time.Second, func() bool {
				return move.destination.getLeader() != nil && move.destination.getLeader() != leader
			})
			heal()
			s.runFor(time.Second)
			if prefixLength < windowChunks {
				s.requireEvents("uncommitted tail lost")
			}
		},
	}
	for _, side := range listKeys(leaderChanges) {
		for prefixLength := range windowChunks + 1 {
			t.Run(fmt.Sprintf("%s/prefix=%d", side, prefixLength), func(t *testing.T) {
				for seed := range uint64(3) {
					// The steps of commitWindowPrefix need a full window to arrive within a second.
					config := newConfig(seed, windowTestChunks)
					config.bytesPerSecond *= 2
					s := runScenario(t, config, 20*time.Millisecond, func(s *simulation) {
						move, held := s.commitWindowPrefix(prefixLength)
						s.interceptCall = nil
						leaderChanges[side](s, move, *held, prefixLength)
						s.waitForCommit(move, time.Minute)
					})
					if count := s.counts["chunk exported"]; count > windowTestChunks+windowChunks {
						t.Errorf("seed %d: %d exports for %d chunks; at most one window may be repeated",
							seed, count, windowTestChunks)
					}
					for _, n := range s.groups[1].nodes {
						if count := n.receivedBytes / chunkRecordBytes; count > windowTestChunks+windowChunks {
							t.Errorf("seed %d: %v received %d of %d chunks; at most one window may be repeated",
								seed, n, count, windowTestChunks)
						}
					}
				}
			})
		}
	}
}

func TestLeaderChangeExportsAtMostEightChunksAgain(t *testing.T) {
	const maxRepeatedCount = 8
	config := newConfig(1, windowTestChunks)
	config.bytesPerSecond *= 2
	s := runScenario(t, config, 20*time.Millisecond, func(s *simulation) {
		s.holdCalls(func(_ *node, request proto.Message) bool { return asCommand(request).GetIngest() != nil })
		move := s.startFirstMove(&bulkmoverpb.MoveOptions{})
		s.runFor(3 * time.Second)
		s.interceptCall = nil
		leader := move.source.getLeader()
		leader.crashProcess(false)
		leader.startProcess()
		s.waitForCommit(move, time.Minute)
	})
	if count := s.counts["chunk exported"] - windowTestChunks; count == 0 || count > maxRepeatedCount {
		t.Errorf("%d chunks were exported again; expected 1 to %d", count, maxRepeatedCount)
	}
}

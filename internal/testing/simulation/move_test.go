package simulation

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/move/keyrange"
)

// The fault lasts for the whole move, which needs about 9 s without it.
func TestMoveCompletesAroundOneFaultyNode(t *testing.T) {
	faults := map[string]nodeFault{
		"down":   func(n *node) func() { n.crashProcess(true); return n.startProcess },
		"paused": func(n *node) func() { n.pauseProcess(); return n.resumeProcess },
		"slow transfer": func(n *node) func() {
			n.rateDivisor = 100
			return func() { n.rateDivisor = 1 }
		},
		"slow apply": func(n *node) func() {
			n.applyDelay = 100 * time.Millisecond
			return func() { n.applyDelay = 0 }
		},
		"cut off from its group": func(n *node) func() { return n.cutLinks([]*node{n}, n.group.nodes, true) },
	}
	for _, name := range listKeys(faults) {
		for position := range 2 * groupSize {
			t.Run(fmt.Sprintf("%s/node %d", name, position), func(t *testing.T) {
				s := runScenario(t, newConfig(uint64(position), 100), 20*time.Millisecond, func(s *simulation) {
					move := s.startFirstMove(&bulkmoverpb.MoveOptions{})
					s.waitForCopiedBytes(move, 1)
					faultyNode := s.getNodeByRole(position)
					undo := faults[name](faultyNode)
					s.waitUntil("the coverage is full", time.Minute, func() bool { return keyrange.IsFull(move.getIncomingState().Coverage) })
					// The cutover waits for a live destination replica, however slowly it receives.
					if faultyNode.rateDivisor > 1 && faultyNode.group == move.destination {
						undo()
					}
					s.waitForCommit(move, time.Minute)
					undo()
				})
				checkWriteGap(t, s)
			})
		}
	}
}

func TestMaxRateLimitsTheCopy(t *testing.T) {
	const maxRate = 20e6
	config := newConfig(1, 1000)
	config.partitions[0].largeRecordBytes = 1e6
	runScenario(t, config, requestInterval, func(s *simulation) {
		startedAt := s.now
		s.waitForCommit(s.startFirstMove(&bulkmoverpb.MoveOptions{MaxRate: maxRate}), time.Hour)
		if rate := 1e9 / (s.now - startedAt).Seconds(); rate > 1.01*maxRate || rate < 0.9*maxRate {
			s.failf("the move ran at %.0f bytes per second, expected %.0f", rate, maxRate)
		}
	})
}

func TestReverseMoveSendsOnlyChanges(t *testing.T) {
	runScenario(t, newConfig(1, 30), requestInterval, func(s *simulation) {
		first := s.startFirstMove(&bulkmoverpb.MoveOptions{KeepSourceMs: 3_600_000})
		s.waitForCommit(first, time.Minute)
		// More writes than the change index holds without the move's retention.
		s.runFor(30 * time.Second)
		chunkCount := s.counts["chunk exported"]
		s.waitForCommit(s.startMove(first.model, first.source, &bulkmoverpb.MoveOptions{}, first.spec.Id), time.Minute)
		if count := s.counts["chunk exported"] - chunkCount; count > 0 {
			s.failf("the reverse move exported %d chunks", count)
		}
	})
}

// The only holders of a committed file lose it, and the third replica, wiped, cannot rejoin meanwhile.
func TestMoveStartsAgainWhenAFileIsLostEverywhere(t *testing.T) {
	runScenario(t, newConfig(1, 30), requestInterval, func(s *simulation) {
		held := s.holdCalls(func(_ *node, request proto.Message) bool {
			return len(asCommand(request).GetIngest().GetTransfer().GetChunks()) > 0
		})
		move := s.startFirstMove(&bulkmoverpb.MoveOptions{})
		s.runFor(3 * time.Second)
		for _, n := range move.destination.nodes {
			clear(n.staging)
		}
		restart := move.destination.listFollowers()[0].wipeDisk()
		s.interceptCall = nil
		deliverCalls(*held)
		s.runFor(time.Second)
		restart()
		s.waitForCommit(move, 3*time.Minute)
	})
}

func TestMoveStartsAgainWhenAFileIsLostEverywhereAlthoughItsMoverChanges(t *testing.T) {
	runScenario(t, newConfig(1, 30), 100*time.Millisecond, func(s *simulation) {
		held := s.holdCalls(func(_ *node, request proto.Message) bool {
			return len(asCommand(request).GetIngest().GetTransfer().GetChunks()) > 0
		})
		move := s.startFirstMove(&bulkmoverpb.MoveOptions{})
		s.runFor(3 * time.Second)
		for _, n := range move.destination.nodes {
			clear(n.staging)
		}
		s.interceptCall = nil
		deliverCalls(*held)
		for range 3 {
			if s.runFor(19 * time.Second); move.hasEnded {
				s.failf("the move has ended within a minute: %s", move.abortReason)
			}
			move.source.getLeader().transferLeadership()
		}
		s.waitForCommit(move, 10*time.Second)
	})
}

func TestMoveAbortsWhenAFileIsLostEverywhereTwice(t *testing.T) {
	runScenario(t, newConfig(1, 30), requestInterval, func(s *simulation) {
		var move *moveRecord
		for attempt := range 2 {
			held := s.holdCalls(func(_ *node, request proto.Message) bool {
				ingest := asCommand(request).GetIngest()
				return len(ingest.GetTransfer().GetChunks()) > 0 && (attempt == 0 || ingest.StoreId != move.spec.Id)
			})
			if attempt == 0 {
				move = s.startFirstMove(&bulkmoverpb.MoveOptions{})
			}
			s.waitUntil("a chunk is proposed", 2*time.Minute, func() bool { return len(*held) > 0 })
			s.runFor(time.Second)
			for _, n := range move.destination.nodes {
				clear(n.staging)
			}
			s.interceptCall = nil
			deliverCalls(*held)
		}
		s.waitForAbort(move, "a staged file is lost")
	})
}

// The source is gone for good, one destination replica is destroyed, and the others lose power.
func TestCompletedMoveSurvivesTheLossOfAMinority(t *testing.T) {
	for position := range groupSize {
		runScenario(t, newConfig(uint64(position), 8), requestInterval, func(s *simulation) {
			move := s.startFirstMove(&bulkmoverpb.MoveOptions{})
			s.waitForCommand(&s.onCommit, cutoverCommands["MarkDelivered"])
			move.destination.nodes[position].wipeDisk()
			for _, n := range s.nodes {
				n.crashProcess(true)
			}
			for _, n := range move.destination.nodes {
				n.startProcess()
			}
			readCount := s.counts["read served"]
			s.waitUntil("the destination serves reads", 5*time.Second, func() bool { return s.counts["read served"] > readCount+10 })
			s.requireEvents("wipe", "unflushed state lost")
			for _, n := range move.source.nodes {
				n.startProcess()
			}
		})
	}
}

// The follower repairs slowly and reaches only the leader, so it cannot see a durable majority itself.
func TestLogOfACutOffRepairingFollowerIsBounded(t *testing.T) {
	config := newConfig(1, 30)
	config.changeIndexLimit = 100_000
	s := runScenario(t, config, requestInterval, func(s *simulation) {
		s.runFor(15 * time.Second)
		followers := s.groups[0].listFollowers()
		heal := s.cutLinks(followers[:1], followers[1:], true)
		followers[0].rateDivisor = 100
		followers[0].wipeDisk()()
		s.runFor(2 * time.Minute)
		if s.requireEvents("repair from an empty store"); s.counts["repair finished"] > 0 {
			s.failf("the repair ended before the log could grow")
		}
		followers[0].rateDivisor = 1
		heal()
	})
	checkFlatResources(t, s, 2*s.logRetention)
}

// The move's batches omit the keys that are written again, so its backlog levels off, at about 2,300 writes.
func TestNoFreezeWhileWritesOutrunTheMove(t *testing.T) {
	for name, finish := range map[string]func(*simulation, *moveRecord, *workload){
		"it commits once the writes stop": func(s *simulation, move *moveRecord, overwrites *workload) {
			overwrites.isStopped = true
			s.waitForCommit(move, progressTimeout)
		},
		"it waits while the writes continue": func(s *simulation, move *moveRecord, overwrites *workload) {
			s.requireOutrunThenCommit(move, func() { overwrites.isStopped = true })
		},
		"it aborts if the backlog exceeds the change index": func(s *simulation, move *moveRecord, overwrites *workload) {
			s.retainedChangeIndexLimit = 1000
			s.waitForAbort(move, "no longer reaches back")
			if overwrites.isStopped = true; move.frozenAt != 0 {
				s.failf("the move froze at %s", move.frozenAt)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			config := newConfig(1, 1000)
			config.partitions[0].largeRecordBytes, config.retainedChangeIndexLimit = 4<<20, 10_000
			runScenario(t, config, requestInterval, func(s *simulation) {
				overwrites := &workload{interval: 5 * time.Millisecond, largeKeyProbability: 1}
				s.startWorkload(s.models[0], overwrites)
				move := s.startFirstMove(&bulkmoverpb.MoveOptions{})
				s.runFor(45 * time.Second)
				move.editOptions(func(options *bulkmoverpb.MoveOptions) { options.HoldCutover = true })
				s.runFor(2 * time.Second)
				move.editOptions(func(options *bulkmoverpb.MoveOptions) { options.HoldCutover = false })
				s.runFor(45 * time.Second)
				s.requireEvents("rewritten key omitted from a change batch")
				if move.frozenAt != 0 || !keyrange.IsFull(move.getIncomingState().Coverage) {
					s.failf("the move froze at %s, or has not received its last chunk", move.frozenAt)
				}
				finish(s, move, overwrites)
			})
		})
	}
}

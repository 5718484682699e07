package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

var expectedSplitEvents = []string{
	"split", "split of a provisional store", "store cloned", "clone installed", "clone discarded", "store narrowed",
	"store narrowed by a repair", "digest scanned", "write repeated at another range", "crash at a sync of a split",
	"move committed", "reverse move committed", "snapshot installed", "wipe", "group power loss", "read served",
}

// TestRandomSplits is TestRandomFaults with splits, and with crashes after their durable steps.
func TestRandomSplits(t *testing.T) {
	t.Parallel()
	runSeeds(t, *seedCount*2/3, expectedSplitEvents, runRandomSplits)
}

// With seed 627, stale movers once filled the log of a slow leader past its bound. See journal/move-overhead.md.
func TestRandomSplitsWithASlowDestinationLeader(t *testing.T) {
	t.Parallel()
	if _, err := runRandomSplits(627); err != nil {
		t.Fatal(err)
	}
}

func runRandomSplits(seed uint64) (*simulation, error) {
	drawn := drawConfig(seed)
	drawn.partitions, drawn.isAtVersion4, drawn.splitProbability = drawn.partitions[:1], false, 0.4
	return runSimulation(drawn, runRandomScenario)
}

func newSplitConfig(seed uint64) config {
	configured := newConfig(seed, 20)
	configured.generationSize, configured.splitProbability, configured.logRetention = 1000, 1, 100
	return configured
}

// splitAndWait returns the upper range.
func (s *simulation) splitAndWait(model *partitionModel, key int) *partitionModel {
	s.startSplit(model, key)
	s.waitUntil("the split has committed", time.Minute, func() bool { return !model.isChangingBounds })
	return model.nextRange
}

func TestSplitSurvivesPowerLossAtEverySync(t *testing.T) {
	t.Parallel()
	// Each of three replicas clones, installs, and narrows two stores.
	const syncCount = 4 * groupSize
	for crashedSync := 1; crashedSync <= syncCount; crashedSync++ {
		for _, isWholeGroup := range []bool{false, true} {
			t.Run(fmt.Sprintf("sync=%d,group=%t", crashedSync, isWholeGroup), func(t *testing.T) {
				runScenario(t, newSplitConfig(uint64(crashedSync)), 5*time.Millisecond, func(s *simulation) {
					remainingCount := crashedSync
					s.onSplitSync = func(n *node) {
						if remainingCount--; remainingCount != 0 {
							return
						}
						for _, member := range n.group.nodes {
							if member == n || isWholeGroup {
								s.schedule(0, func() { member.crashProcess(true) })
								s.schedule(time.Second, member.startProcess)
							}
						}
					}
					s.runFor(200 * time.Millisecond)
					upper := s.splitAndWait(s.models[0], 20)
					s.waitForCommit(s.startMove(upper, s.groups[1], &bulkmoverpb.MoveOptions{}, 0), time.Minute)
					if s.requireEvents("crash"); s.counts["repair from an empty store"] > 0 {
						s.failf("a crash made a replica copy a whole store")
					}
				})
			})
		}
	}
}

func TestFollowerThatMissedSplitsCopiesNoChunk(t *testing.T) {
	t.Parallel()
	for _, movesLowerRange := range []bool{false, true} {
		runScenario(t, newSplitConfig(1), 20*time.Millisecond, func(s *simulation) {
			lower, follower := s.models[0], s.groups[0].listFollowers()[0]
			s.runFor(time.Second)
			follower.crashProcess(false)
			s.splitAndWait(s.splitAndWait(lower, 10), 30)
			if s.splitAndWait(lower, 4); movesLowerRange {
				move := s.startFirstMove(&bulkmoverpb.MoveOptions{})
				s.waitUntil("the source has released its copy", time.Minute, func() bool { return move.isFinished })
			}
			chunkCount := s.counts["chunk exported"]
			s.missTruncatedWrites(follower)
			if s.requireEvents("store narrowed by a repair"); s.counts["chunk exported"] > chunkCount {
				s.failf("the follower's repairs exported %d chunks", s.counts["chunk exported"]-chunkCount)
			}
		})
	}
}

func TestOnlyTheCutoverWaitsForTheDigest(t *testing.T) {
	t.Parallel()
	runScenario(t, newSplitConfig(1), 20*time.Millisecond, func(s *simulation) {
		s.digestScanDelay = time.Minute
		upper := s.splitAndWait(s.models[0], 20)
		move := s.startMove(upper, s.groups[1], &bulkmoverpb.MoveOptions{}, 0)
		s.runFor(10 * time.Second)
		if copiedBytes := move.getIncomingState().GetSummary().GetLogicalBytes(); copiedBytes < 9*chunkRecordBytes || move.frozenAt != 0 {
			s.failf("before the scan, the move has copied %d bytes and frozen at %s", copiedBytes, move.frozenAt)
		}
		s.waitForCommit(move, 51*time.Second)
		if s.counts["digest scanned"] != 2 || s.models[0].longestWriteGap > time.Second {
			s.failf("%d replicas scanned, and writes paused for %s", s.counts["digest scanned"], s.models[0].longestWriteGap)
		}
	})
}

func TestSourceKeepsItsCopyUntilEveryDerivedRangeIsReadBack(t *testing.T) {
	t.Parallel()
	runScenario(t, newSplitConfig(1), 20*time.Millisecond, func(s *simulation) {
		lower, move := s.models[0], s.startFirstMove(&bulkmoverpb.MoveOptions{})
		s.unreadStoreIDs = map[uint64]bool{move.spec.Id: true}
		s.waitForCommit(move, time.Minute)
		upper := s.splitAndWait(lower, 20)
		s.unreadStoreIDs = map[uint64]bool{move.destination.reference.GetPartition(upper.name).StoreId: true}
		// The reverse move must not use the kept copy, which has the upper range's keys too.
		s.waitForCommit(s.startMove(lower, move.source, &bulkmoverpb.MoveOptions{}, move.spec.Id), time.Minute)
		if s.runFor(time.Minute); move.isFinished {
			s.failf("the source has released its copy before %s was read back", upper.name)
		}
		s.unreadStoreIDs = nil
	})
}

func TestWrongRecordsOfOneReplicaDoNotBecomeTheDigest(t *testing.T) {
	t.Parallel()
	if _, err := runSimulation(newSplitConfig(1), func(s *simulation) {
		s.digestScanDelay = time.Second
		s.splitAndWait(s.models[0], 20)
		s.runFor(100 * time.Millisecond)
		// The summary stays unchanged, so only a scan can see this. The oracle checks the AdjustDigest.
		for _, local := range s.groups[0].listFollowers()[0].stores {
			local.values[slices.IndexFunc(local.values, func(value uint64) bool { return value != 0 })]++
		}
		s.waitUntil("the digests are exact", time.Minute, func() bool { return len(s.groups[0].reference.GetProvisionalStores()) == 0 })
	}); err != nil {
		t.Fatal(err)
	}
}

// The mover of an aborted move can outlive it, and must not send the changes of a store that has been split since.
func TestChangeBatchOfAMoveDoesNotPassASplit(t *testing.T) {
	t.Parallel()
	runScenario(t, newSplitConfig(1), 20*time.Millisecond, func(s *simulation) {
		move := s.startFirstMove(&bulkmoverpb.MoveOptions{HoldCutover: true})
		s.waitForCopiedBytes(move, 20*chunkRecordBytes)
		formerLeader := move.source.getLeader()
		formerLeader.staleDuration = time.Minute
		formerLeader.transferLeadership()
		// The destination learns of the abort only afterwards.
		s.holdCalls(func(_ *node, request proto.Message) bool { return asCommand(request).GetDiscardIncoming() != nil })
		move.isCancelled = true
		s.waitForAbort(move, operatorAbortReason)
		s.splitAndWait(s.models[0], 20)
		s.runFor(5 * time.Second)
	})
}

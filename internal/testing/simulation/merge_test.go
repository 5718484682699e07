package simulation

import (
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

var expectedMergeEvents = []string{
	"split", "merge", "stores merged", "merge waits for the repair of its source",
	"source of a merge released", "write repeated after a merge", "crash at a sync of a split", "move committed",
	"snapshot installed", "wipe", "group power loss", "read served",
}

// TestRandomMerges is TestRandomSplits with merges.
func TestRandomMerges(t *testing.T) {
	t.Parallel()
	runSeeds(t, *seedCount*2/3, expectedMergeEvents, func(seed uint64) (*simulation, error) {
		drawn := drawConfig(seed)
		drawn.partitions, drawn.isAtVersion4, drawn.splitProbability, drawn.mergeProbability = drawn.partitions[:1], false, 0.7, 0.7
		// Small ranges move quickly, which leaves time for more merges.
		drawn.partitions[0].largeRecordBytes = min(drawn.partitions[0].largeRecordBytes, 1<<20)
		return runSimulation(drawn, runRandomScenario)
	})
}

func (s *simulation) mergeAndWait(lower *partitionModel) {
	s.startMerge(lower)
	s.waitUntil("the merge has committed", time.Minute, func() bool { return !lower.isChangingBounds })
}

func TestMergeSurvivesPowerLossAfterEachReplica(t *testing.T) {
	t.Parallel()
	for crashedSync := 1; crashedSync <= groupSize; crashedSync++ {
		runScenario(t, newSplitConfig(uint64(crashedSync)), 5*time.Millisecond, func(s *simulation) {
			lower := s.models[0]
			s.startWorkload(s.splitAndWait(lower, 20), &workload{interval: 5 * time.Millisecond})
			s.runFor(time.Second)
			remainingCount := crashedSync
			s.onSplitSync = func(n *node) {
				if remainingCount--; remainingCount == 0 {
					for _, member := range n.group.nodes {
						s.schedule(0, func() { member.crashProcess(true) })
						s.schedule(time.Second, member.startProcess)
					}
				}
			}
			s.mergeAndWait(lower)
			s.waitForCommit(s.startMove(lower, s.groups[1], &bulkmoverpb.MoveOptions{}, 0), time.Minute)
			if s.requireEvents("crash"); s.counts["repair from an empty store"] > 0 {
				s.failf("a crash made a replica copy a whole store")
			}
		})
	}
}

// The bounds are the same before the split and after the merge, and the lower store's change index lacks the upper one's writes.
func TestFollowerThatMissedASplitAndItsMergeGetsTheUpperWrites(t *testing.T) {
	t.Parallel()
	runScenario(t, newSplitConfig(1), 20*time.Millisecond, func(s *simulation) {
		lower, follower := s.models[0], s.groups[0].listFollowers()[0]
		s.runFor(time.Second)
		follower.crashProcess(false)
		s.startWorkload(s.splitAndWait(lower, 20), &workload{interval: 20 * time.Millisecond})
		s.runFor(time.Second)
		s.mergeAndWait(lower)
		s.missTruncatedWrites(follower)
		s.requireEvents("repair finished")
	})
}

func TestReturningFollowerMergesItsOwnStoresUntilTheSourceIsReleased(t *testing.T) {
	t.Parallel()
	configured := newSplitConfig(1)
	configured.logRetention = 10_000
	for outage, expectedMergeCount := range map[time.Duration]int{10 * time.Second: groupSize, 25 * time.Second: groupSize - 1} {
		runScenario(t, configured, 20*time.Millisecond, func(s *simulation) {
			lower, follower := s.models[0], s.groups[0].listFollowers()[0]
			s.splitAndWait(lower, 20)
			s.runFor(time.Second)
			follower.crashProcess(false)
			s.mergeAndWait(lower)
			s.runFor(outage)
			follower.startProcess()
			s.runFor(10 * time.Second)
			if s.requireEvents("source of a merge released"); s.counts["stores merged"] != expectedMergeCount ||
				s.counts["merge dropped for a repair"] != groupSize-expectedMergeCount {
				s.failf("after an outage of %s, %d replicas have merged their stores; expected %d", outage, s.counts["stores merged"], expectedMergeCount)
			}
		})
	}
}

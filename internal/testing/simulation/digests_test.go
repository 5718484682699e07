package simulation

import (
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move"
)

const (
	divergenceSeedCount = 30
	// coldKey is large, so the workload never overwrites it.
	coldKey = 0
	// maxDetectionDelay is the bound in the guarantees.
	maxDetectionDelay = move.DigestSampleInterval + move.DigestComparisonInterval + 100*time.Millisecond
)

// The oracle fails the run if any read returns the corrupted record.
func TestReplicaThatDiffersAtActivationNeverServes(t *testing.T) {
	t.Parallel()
	for seed := range uint64(divergenceSeedCount) {
		runScenario(t, newConfig(seed, 4), 2*time.Millisecond, func(s *simulation) {
			move := s.startFirstMove(&bulkmoverpb.MoveOptions{})
			var divergent *node
			s.onCommit = func(_ *group, command *clusterpb.Command) {
				if command.GetCommitMove() != nil {
					divergent = drawElement(s.random, move.destination.nodes...)
					divergent.stores[move.destinationStoreID].corruptRecord(coldKey)
					s.schedule(s.drawDuration(0, 2*maxLatency), func() { divergent.runElection(true) })
				}
			}
			s.waitForCommit(move, time.Minute)
			if s.drawChance(0.5) {
				s.runFor(s.drawDuration(0, 300*time.Millisecond))
				divergent.crashProcess(true)
				divergent.startProcess()
			}
			s.pollUntil("the source has released its copy", time.Minute, func() bool { return move.isFinished })
			if divergent.stores[move.destinationStoreID].isCorrupted {
				s.failf("the source released its copy before %v was repaired", divergent)
			}
			s.requireEvents("activation rejected", "repair from an empty store")
		})
	}
}

func TestDivergentReplicaIsRepairedUnderWrites(t *testing.T) {
	t.Parallel()
	for seed := range uint64(divergenceSeedCount) {
		runScenario(t, newConfig(seed, 4), 5*time.Millisecond, func(s *simulation) {
			s.runFor(s.drawDuration(time.Second, 10*time.Second))
			model := s.models[0]
			divergent, id := drawElement(s.random, model.owner.nodes...),
				model.owner.reference.GetPartition(model.name).StoreId
			// Reads are wrong until the divergence is found, so the oracle checks only the later ones.
			divergent.stores[id].corruptRecord(coldKey)
			divergent.stores[id].isReadUnchecked = true
			s.runFor(maxDetectionDelay)
			divergent.stores[id].isReadUnchecked = false
			s.pollUntil("the copy is repaired", time.Minute, func() bool { return !divergent.stores[id].isCorrupted })
			s.requireEvents("copy found divergent", "repair from an empty store")
		})
	}
}

func TestTwoReplicasThatDifferServeNothingUntilTheThirdReturns(t *testing.T) {
	t.Parallel()
	for seed := range uint64(divergenceSeedCount) {
		runScenario(t, newConfig(seed, 4), 50*time.Millisecond, func(s *simulation) {
			s.runFor(time.Second)
			model := s.models[0]
			absent, id := model.owner.listFollowers()[0], model.owner.reference.GetPartition(model.name).StoreId
			absent.crashProcess(false)
			divergent := drawElement(s.random, absent.listPeers()...)
			divergent.stores[id].corruptRecord(coldKey)
			divergent.stores[id].isReadUnchecked = true
			s.runFor(maxDetectionDelay)
			divergent.stores[id].isReadUnchecked = false
			readCount := s.counts["read served"]
			if s.runFor(time.Minute); s.counts["read served"] > readCount || s.counts["copy disputed"] != 2 {
				s.failf("%d copies are disputed and served %d reads; expected 2 and 0",
					s.counts["copy disputed"], s.counts["read served"]-readCount)
			}
			absent.startProcess()
			s.pollUntil("the copy is repaired and reads resume", time.Minute, func() bool {
				return !divergent.stores[id].isCorrupted && s.counts["read served"] > readCount
			})
		})
	}
}

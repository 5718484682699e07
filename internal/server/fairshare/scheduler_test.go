package fairshare

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/messagepb"
)

const warmupDuration = 4 * time.Second

var (
	neighborSource = source{partition: "neighbor", kind: KindGet, cost: 200 * time.Microsecond, load: 0.05}
	hotScans       = source{partition: "hot", kind: KindScan, cost: 2 * time.Millisecond, load: 5}
	hotWrites      = source{partition: "hot", kind: KindWrite, requestBytes: 16 << 10, cost: 3 * time.Millisecond, load: 5}
	hotGets        = source{partition: "hot", kind: KindGet, cost: time.Millisecond, load: 5}
)

func runWithSeeds(t *testing.T, test func(t *testing.T, s *simulation)) {
	t.Parallel()
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) { test(t, newSimulation(seed)) })
	}
}

// startNeighbor returns a light partition that has run alone for warmupDuration, and its p99 in that time.
func (s *simulation) startNeighbor() (*source, time.Duration) {
	neighbor := s.startSource(neighborSource)
	s.runFor(warmupDuration)
	return neighbor, neighbor.takeResults().getP99()
}

func requireProtected(t *testing.T, neighbor *source, baselineP99 time.Duration) {
	t.Helper()
	if actual := neighbor.takeResults(); actual.getP99() > 2*baselineP99 || actual.refusalCount > 0 {
		t.Errorf("the neighbor had a p99 of %v and %d refusals; expected at most twice %v, and none",
			actual.getP99(), actual.refusalCount, baselineP99)
	}
}

// The hot partition is new to the node, as after a cutover, and its onset counts.
func TestOverloadedPartitionIsRefusedAndItsNeighborKeepsItsLatency(t *testing.T) {
	for name, overload := range map[string]source{"gets": hotGets, "scans": hotScans, "writes": hotWrites} {
		t.Run(name, func(t *testing.T) {
			runWithSeeds(t, func(t *testing.T, s *simulation) {
				const duration = time.Minute
				neighbor, baselineP99 := s.startNeighbor()
				hot := s.startSource(overload)
				s.runFor(duration)
				requireProtected(t, neighbor, baselineP99)
				actual := hot.takeResults()
				if served := hot.computeServedLoad(actual, duration); served < 0.5 || actual.refusalCount == 0 {
					t.Errorf("the hot partition used %.2f of the node, with %d refusals; expected over half, and some",
						served, actual.refusalCount)
				}
			})
		})
	}
}

func TestIdleShareIsLent(t *testing.T) {
	runWithSeeds(t, func(t *testing.T, s *simulation) {
		neighbor, _ := s.startNeighbor()
		hot := s.startSource(hotScans)
		s.runFor(2 * time.Second)
		neighbor.load = 0
		s.runFor(2 * activeDuration)
		hot.takeResults()
		s.runFor(5 * time.Second)
		actual := hot.takeResults()
		if served := hot.computeServedLoad(actual, 5*time.Second); served < 0.99 || actual.refusalCount > 0 {
			t.Errorf("a partition alone used %.2f of the node, with %d refusals; expected all, and none", served, actual.refusalCount)
		}
	})
}

func TestNeighborThatStartsDuringAnOverloadIsProtected(t *testing.T) {
	runWithSeeds(t, func(t *testing.T, s *simulation) {
		_, baselineP99 := newSimulation(0).startNeighbor()
		s.startSource(hotScans)
		s.runFor(10 * time.Second)
		neighbor := s.startSource(neighborSource)
		s.runFor(30 * time.Second)
		requireProtected(t, neighbor, baselineP99)
	})
}

func TestOverloadedPartitionsGetEqualTime(t *testing.T) {
	runWithSeeds(t, func(t *testing.T, s *simulation) {
		const duration = 30 * time.Second
		neighbor, baselineP99 := s.startNeighbor()
		first, late := s.startSource(hotScans), hotGets
		s.runFor(10 * time.Second)
		late.partition = "late"
		second := s.startSource(late)
		s.runFor(10 * time.Second)
		first.takeResults()
		second.takeResults()
		s.runFor(duration)
		requireProtected(t, neighbor, baselineP99)
		firstLoad, secondLoad := first.computeServedLoad(first.takeResults(), duration), second.computeServedLoad(second.takeResults(), duration)
		if math.Abs(firstLoad-secondLoad) > 0.03 || firstLoad < 0.25 {
			t.Errorf("the partitions used %.2f and %.2f of the node; expected equal parts over a quarter", firstLoad, secondLoad)
		}
	})
}

func TestOtherFlowsOfAnOverloadedPartitionAreNotRefused(t *testing.T) {
	for name, overload := range map[string]source{"reads": hotScans, "large writes": hotWrites} {
		t.Run(name, func(t *testing.T) {
			runWithSeeds(t, func(t *testing.T, s *simulation) {
				s.startNeighbor()
				s.startSource(overload)
				s.runFor(time.Second)
				probe := s.startSource(source{partition: "hot", kind: KindWrite, requestBytes: 50, cost: 3 * time.Millisecond, load: 0.005})
				s.runFor(10 * time.Second)
				if actual := probe.takeResults(); actual.refusalCount > 0 || actual.getP99() > 80*time.Millisecond {
					t.Errorf("the small writes had %d refusals and a p99 of %v", actual.refusalCount, actual.getP99())
				}
			})
		})
	}
}

func TestLatencyWithAnotherCauseRefusesNoNormalTraffic(t *testing.T) {
	runWithSeeds(t, func(t *testing.T, s *simulation) {
		busy := hotGets
		busy.load = 0.5
		hot := s.startSource(busy)
		s.startNeighbor()
		for _, s.addedLatency = range []time.Duration{50 * time.Millisecond, 0, 20 * time.Millisecond, 0} {
			s.runFor(2 * time.Second)
		}
		if refusalCount := hot.takeResults().refusalCount; refusalCount > 0 {
			t.Errorf("%d calls were refused at the partition's normal rate", refusalCount)
		}
	})
}

func TestLimitRecoversFromLatencyWithAnotherCause(t *testing.T) {
	runWithSeeds(t, func(t *testing.T, s *simulation) {
		s.startNeighbor()
		hot := s.startSource(hotScans)
		s.addedLatency = 10 * time.Millisecond
		s.runFor(20 * time.Second)
		hot.takeResults()
		s.runFor(10 * time.Second)
		if served := hot.computeServedLoad(hot.takeResults(), 10*time.Second); served < 0.5 {
			t.Errorf("the hot partition used %.2f of the node; expected over half", served)
		}
	})
}

func TestLimitAndShareEndAfterTheOverload(t *testing.T) {
	s := newSimulation(0)
	neighbor, _ := s.startNeighbor()
	hot := s.startSource(hotScans)
	s.runFor(time.Second)
	if found := s.scheduler.getShare("hot"); !found.isLimited() || found.refusalCount != uint64(hot.results.refusalCount) {
		t.Errorf("isLimited is %t after %d refusals; expected true and %d", found.isLimited(), found.refusalCount, hot.results.refusalCount)
	}
	hot.load, neighbor.load = 0, 0.001
	s.runFor(2 * time.Second)
	if found := s.scheduler.getShare("hot"); found.isLimited() || found.queuedBytes != 0 || found.startedCost != 0 {
		t.Errorf("the share is not empty: %+v", found)
	}
	s.runFor(shareIdleTimeout)
	if statuses := s.scheduler.ListStatuses(s.getTime()); len(statuses) != 1 {
		t.Errorf("the statuses are %+v; expected only the neighbor's", statuses)
	}
}

func TestWaitingBytesOfAPartitionAreBounded(t *testing.T) {
	const requestBytes = 1 << 20
	s := newSimulation(0)
	s.startNeighbor()
	counts := map[Admission]int{}
	for range 100 {
		_, admission := s.scheduler.Admit(s.getTime(), Call{RangeName: "hot", Kind: KindWrite, RequestBytes: requestBytes})
		counts[admission]++
	}
	if expected := maxQueuedBytes / (requestBytes + queuedCallOverheadBytes); counts[Started] != 1 || counts[Queued] != expected {
		t.Errorf("%d writes of %d bytes have started, and %d wait; expected 1 and %d", counts[Started], requestBytes, counts[Queued], expected)
	}
}

func TestRangesOfAPartitionHaveOneShare(t *testing.T) {
	runWithSeeds(t, func(t *testing.T, s *simulation) {
		upper := neighborSource
		upper.partition = messagepb.FormatRangeName("hot", []byte("m"))
		s.startSource(upper)
		s.startSource(hotScans)
		s.runFor(time.Second)
		if statuses := s.scheduler.ListStatuses(s.getTime()); len(statuses) != 1 || statuses[0] != (Status{Partition: "hot"}) {
			t.Errorf("the statuses are %+v; expected one partition without a window", statuses)
		}
		if workTimes := s.scheduler.TakeWorkTimes(); workTimes[upper.partition] == 0 || workTimes["hot"] == 0 {
			t.Errorf("the work times are %v; expected one for each range", workTimes)
		}
	})
}

func TestUnknownPartitionGetsNoShare(t *testing.T) {
	s := newSimulation(0)
	ticket, admission := s.scheduler.Admit(s.getTime(), Call{RangeName: "unknown"})
	isAdmitted := admission == Started
	ticket.Finish()
	if s.scheduler.RecordFailure("unknown", true); !isAdmitted || len(s.scheduler.ListStatuses(s.getTime())) != 0 {
		t.Errorf("isAdmitted is %t, and the statuses are %+v; expected true and none", isAdmitted, s.scheduler.ListStatuses(s.getTime()))
	}
}

func TestOnlyReadsAndSmallWritesOfAnotherPartitionAreInteractive(t *testing.T) {
	s := newSimulation(0)
	load := hotWrites
	load.load = 0.1
	s.startSource(load)
	neighbor, _ := s.startNeighbor()
	if !s.scheduler.HasLightNeighbor("hot") || s.scheduler.HasLightNeighbor("neighbor") {
		t.Error("expected an interactive neighbor only for the partition with large writes")
	}
	neighbor.load = 0
	s.runFor(2 * activeDuration)
	if s.scheduler.HasLightNeighbor("hot") {
		t.Error("an idle partition counts as an interactive neighbor")
	}
}

func TestOnsetOfAnOverloadDelaysTheNeighborBriefly(t *testing.T) {
	runWithSeeds(t, func(t *testing.T, s *simulation) {
		neighbor, _ := s.startNeighbor()
		s.startSource(hotScans)
		s.runFor(time.Second)
		// Without a window, the 256 scans of the first wave would take 128 ms. With one, their cost is first underestimated tenfold.
		if actual := slices.Max(neighbor.takeResults().latencies); actual > 30*time.Millisecond {
			t.Errorf("a call of the neighbor took %v; expected at most 30 ms", actual)
		}
	})
}

// A former leader is in this state: its calls stop succeeding while a limit is in force.
func TestLimitEndsWithoutSuccessfulCalls(t *testing.T) {
	s := newSimulation(0)
	neighbor, _ := s.startNeighbor()
	hot := s.startSource(hotScans)
	s.runFor(2 * time.Second)
	hot.load, neighbor.load = 0, 0
	s.runFor(time.Minute)
	for index := range 500 {
		if _, admission := s.scheduler.Admit(s.getTime(), Call{RangeName: "hot", Kind: KindScan}); admission != Started {
			t.Fatalf("call %d has admission %d; expected no limit", index, admission)
		}
	}
}

func TestOneSlowWriteDoesNotBlockLaterBatches(t *testing.T) {
	s := newSimulation(0)
	s.startNeighbor()
	s.scheduler.addShare(s.getTime(), "hot").kinds[KindWrite].costSeconds = 1
	for index := range 2 {
		ticket, admission := s.scheduler.Admit(s.getTime(), Call{RangeName: "hot", Kind: KindWrite, RequestBytes: 1 << 20})
		if ticket.Finish(); admission != Started {
			t.Errorf("batch %d has admission %d; expected each to start after the previous one", index, admission)
		}
	}
}

// The partition brings the calls that its cutover has held back, and its cold cache triples their cost.
func TestArrivingPartitionWithItsNeighborsRateIsNotHeldBack(t *testing.T) {
	runWithSeeds(t, func(t *testing.T, s *simulation) {
		s.startSource(source{partition: "neighbor", kind: KindGet, cost: 100 * time.Microsecond, load: 0.1})
		s.runFor(warmupDuration)
		s.addedLatency = 5 * time.Millisecond // Twice the traffic makes every call slower.
		arrived := s.startSource(source{partition: "arrived", kind: KindGet, cost: 300 * time.Microsecond, load: 0.3})
		for range maxSourceCalls {
			s.sendCall(arrived)
		}
		s.runFor(time.Second / 2)
		percent := s.scheduler.GetFollowerReadPercent("arrived")
		arrived.takeResults()
		s.runFor(3 * time.Second)
		if actual := arrived.takeResults(); actual.getP99() > 15*time.Millisecond || actual.refusalCount > 0 || percent > 0 {
			t.Errorf("the partition had a p99 of %v, %d refusals and %d%% follower reads; expected at most 15 ms, and none",
				actual.getP99(), actual.refusalCount, percent)
		}
	})
}

// A read's measured time includes its wait for the disk or a core, so it can exceed what the node seems to have to spare.
func TestCallsAtTheNeighborsRateHaveCreditWhateverTheirMeasuredTime(t *testing.T) {
	s := newSimulation(0)
	arrived := s.scheduler.addShare(s.getTime(), "arrived")
	arrived.kinds[KindGet].costSeconds = 0.001
	rates := [kindCount]float64{KindGet: 5000}
	own := observation{isHeavy: true, unitRates: rates, usage: 5, readUsage: 5}
	arrived.updateCreditRate(&own, &decision{limitedCount: 1, neighbors: neighborSummary{usage: 2, unitRates: rates}})
	if arrived.creditRate <= own.usage || own.isBusy(own.usage, true, arrived.equalUsage) {
		t.Errorf("the credit rate is %v; expected over %v, and no follower reads", arrived.creditRate, own.usage)
	}
}

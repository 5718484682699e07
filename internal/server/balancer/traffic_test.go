package balancer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// These tests run the balancer on simulated hours of traffic.

const (
	// maxDeviation is how far from the mean a balanced group may be.
	maxDeviation = 0.15
	groupBytes   = 100 * gigabyte
	groupRate    = 5000
)

// newEvenSimulation has groupCount groups with equal sizes and loads, whose balancer has measured them.
func newEvenSimulation(t *testing.T, seed uint64, groupCount, partitionCount int, spread float64) *simulation {
	s := newSimulation(t, seed, groupCount)
	for _, group := range s.groups {
		s.fillGroup(group, partitionCount, groupBytes, groupRate, spread)
	}
	s.runUntil(2*DefaultWindow, "the cluster is balanced", s.isBalanced)
	if s.moveCount > 0 {
		t.Fatalf("the balancer has started %d moves in an even cluster", s.moveCount)
	}
	return s
}

func (s *simulation) permitSplits() {
	for _, each := range s.ranges {
		each.listSpans = listEvenSpans
	}
}

func (s *simulation) listRanges(groupIndex int) []*simulatedRange {
	return slices.DeleteFunc(slices.Clone(s.ranges), func(each *simulatedRange) bool { return each.group != s.groups[groupIndex] })
}

func (s *simulation) requireRest(duration time.Duration) {
	s.t.Helper()
	moveCount, splitCount, mergeCount := s.moveCount, s.splitCount, s.mergeCount
	if s.runFor(duration); s.moveCount != moveCount || s.splitCount != splitCount || s.mergeCount != mergeCount {
		s.t.Fatalf("within %v, the balancer has made %d moves, %d splits and %d merges; expected none",
			duration, s.moveCount-moveCount, s.splitCount-splitCount, s.mergeCount-mergeCount)
	}
}

func runSeeds(t *testing.T, seedCount uint64, run func(t *testing.T, seed uint64)) {
	for seed := range seedCount {
		t.Run(fmt.Sprint("seed_", seed), func(t *testing.T) {
			t.Parallel()
			run(t, seed)
		})
	}
}

func TestHotGroupIsRelievedInTime(t *testing.T) {
	const groupCount = 8
	for name, test := range map[string]struct {
		partitionCount, hotCount int
		permitsSplits            bool
	}{
		"every partition":           {partitionCount: 20, hotCount: 20},
		"more than a poll reports":  {partitionCount: 60, hotCount: 60},
		"one that may be split":     {partitionCount: 10, hotCount: 1, permitsSplits: true},
		"the only one of its group": {partitionCount: 1, hotCount: 1, permitsSplits: true},
	} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, 2, func(t *testing.T, seed uint64) {
				s := newEvenSimulation(t, seed, groupCount, test.partitionCount, 0.5)
				if test.permitsSplits {
					s.permitSplits()
				}
				// The group gets four times the mean, and must shed three quarters of that.
				const hotRate = 4 * groupRate * (groupCount - 1) / (groupCount - 4)
				earlierRate, hotBytes := 0.0, 0.0
				for _, each := range s.ranges[:test.hotCount] {
					earlierRate, hotBytes = earlierRate+each.getRate(0), hotBytes+each.bytes
				}
				laterRate := earlierRate + hotRate - groupRate
				multiplyRates(s.ranges[:test.hotCount], newConstantRate(laterRate/earlierRate))
				s.requireRest(DefaultWindow)
				copySeconds := hotBytes * 0.75 * hotRate / laterRate / (float64(s.maxGroupMoveCount) * s.copyRate)
				s.runUntil(time.Minute+time.Duration(1.3*copySeconds)*time.Second, "the group is relieved",
					func() bool { return s.listLoadRatios()[0] <= 1+maxDeviation })
				s.runUntil(time.Hour, "the cluster is balanced", s.isBalanced)
				if deviation := getMaxDeviation(s.listLoadRatios()); deviation > maxDeviation {
					t.Errorf("the loads end at %.2f", s.listLoadRatios())
				}
			})
		})
	}
}

// requireBalancedGrowth adds 5 groups to 20, and changes the control leader after the first move has started. It
// checks the cluster settlingTime after the balancer has first reported a balance.
func (s *simulation) requireBalancedGrowth(settlingTime time.Duration) {
	s.t.Helper()
	for range 5 {
		s.addGroup()
	}
	s.runUntil(DefaultWindow, "a move has started", func() bool { return s.moveCount > 0 })
	s.changeControlLeader()
	s.runUntil(2*time.Hour, "the cluster is balanced", s.isBalanced)
	s.runFor(settlingTime)
	loads, sizes, necessaryBytes := s.listLoadRatios(), s.listSizeRatios(), s.getTotalBytes()/5
	if max(getMaxDeviation(loads), getMaxDeviation(sizes)) > maxDeviation || s.movedBytes > 1.2*necessaryBytes {
		s.t.Errorf("%.2f times the necessary bytes have moved; the loads are %.2f, and the sizes %.2f", s.movedBytes/necessaryBytes, loads, sizes)
	}
}

// The total bytes must not depend on the number of concurrent moves: open moves count at their destinations.
func TestNewGroupsAreFilledWithoutOvershoot(t *testing.T) {
	for name, test := range map[string]struct {
		partitionCount, maxMoveCount, maxGroupMoveCount int
		permitsSplits                                   bool
	}{
		"one move at a time":      {partitionCount: 12, maxMoveCount: 1, maxGroupMoveCount: 1},
		"the default limits":      {partitionCount: 12, maxMoveCount: DefaultMaxMoveCount, maxGroupMoveCount: 2},
		"every move at once":      {partitionCount: 12, maxMoveCount: 128, maxGroupMoveCount: 128},
		"one partition per group": {partitionCount: 1, maxMoveCount: DefaultMaxMoveCount, maxGroupMoveCount: 2, permitsSplits: true},
	} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, 2, func(t *testing.T, seed uint64) {
				s := newEvenSimulation(t, seed, 20, test.partitionCount, 0.5)
				if s.maxGroupMoveCount, s.copyRate = test.maxGroupMoveCount, 300e6; test.permitsSplits {
					s.permitSplits()
				}
				s.updateSettings(&bulkmoverpb.UpdateBalancerRequest{MaxMoveCount: new(uint32(test.maxMoveCount))})
				s.requireBalancedGrowth(0)
			})
		})
	}
}

// With a short window and little traffic, random arrivals hide an imbalance in some period. With more traffic, the new
// groups reach their load before their size, so that only a swap fills them.
func TestGrowthEndsBalancedWithAShortWindow(t *testing.T) {
	for _, rate := range []float64{100, groupRate} {
		t.Run(fmt.Sprint(rate, "_requests_per_second"), func(t *testing.T) {
			runSeeds(t, 8, func(t *testing.T, seed uint64) {
				s := newSimulation(t, seed, 20)
				s.updateSettings(&bulkmoverpb.UpdateBalancerRequest{WindowMs: new(uint64(30_000))})
				for _, group := range s.groups {
					s.fillGroup(group, 12, 0.2*gigabyte, rate, 0.5)
				}
				s.requireRest(time.Minute)
				s.requireBalancedGrowth(time.Minute)
			})
		})
	}
}

func TestGroupsSwapPartitionsIfNoSingleMoveHelps(t *testing.T) {
	for _, maxMoveCount := range []uint32{1, DefaultMaxMoveCount} {
		t.Run(fmt.Sprint(maxMoveCount, "_moves_at_once"), func(t *testing.T) {
			t.Parallel()
			s := newSimulation(t, 0, 2)
			s.updateSettings(&bulkmoverpb.UpdateBalancerRequest{MaxMoveCount: &maxMoveCount})
			for index, gigabytes := range []float64{70, 70, 30, 30} {
				s.addPartition(s.groups[index/2], simulatedPartition{bytes: gigabytes * gigabyte, getRate: newConstantRate(groupRate / 2)})
			}
			s.runUntil(time.Hour, "the cluster is balanced", func() bool { return s.moveCount > 0 && s.isBalanced() })
			if loads, sizes := s.listLoadRatios(), s.listSizeRatios(); s.moveCount != 2 || max(getMaxDeviation(loads), getMaxDeviation(sizes)) > 0.01 {
				t.Errorf("after %d moves, the loads are %.2f, and the sizes %.2f; expected 2 moves and 1.00", s.moveCount, loads, sizes)
			}
			s.requireRest(time.Hour)
		})
	}
}

// newHeatedSimulation has a small partition that has just made group 1 of six four times as hot as the mean.
func newHeatedSimulation(t *testing.T, seed uint64) (s *simulation, hot *simulatedPartition) {
	s = newEvenSimulation(t, seed, 6, 10, 0.5)
	s.permitSplits()
	hot = s.addPartition(s.groups[0], simulatedPartition{bytes: gigabyte, getRate: newConstantRate(9 * groupRate), listSpans: listEvenSpans}).simulatedPartition
	return s, hot
}

func (s *simulation) requireCheapRelief() {
	s.t.Helper()
	s.runUntil(time.Hour, "the load is even", func() bool { return getMaxDeviation(s.listLoadRatios()) <= maxDeviation && s.isBalanced() })
	if s.movedBytes > s.getTotalBytes()/20 {
		s.t.Errorf("%.0f GB have moved to spread a partition of 1 GB", s.movedBytes/gigabyte)
	}
}

func TestSlowGroupsDoNotMakeAHotOneShedItsColdBytes(t *testing.T) {
	runSeeds(t, 2, func(t *testing.T, seed uint64) {
		s, _ := newHeatedSimulation(t, seed)
		s.groups[4].latencyMs, s.groups[5].latencyMs = 500, 500
		s.runFor(2 * DefaultWindow)
		s.requireNote("Group 5 has room for more, but it is slow")
		s.groups[4].latencyMs, s.groups[5].latencyMs = 0, 0
		s.requireCheapRelief()
	})
}

func TestOneStallDoesNotHideALoad(t *testing.T) {
	runSeeds(t, 2, func(t *testing.T, seed uint64) {
		s, hot := newHeatedSimulation(t, seed)
		period := time.Duration(s.balancer.loads.samplesPerPeriod) * bulkmoverpb.LoadInterval
		stallStart := (s.elapsed + DefaultWindow/2).Truncate(period)
		hot.getRate = func(elapsed time.Duration) float64 {
			if elapsed >= stallStart && elapsed < stallStart+period {
				return 3 * groupRate
			}
			return 9 * groupRate
		}
		s.runUntil(DefaultWindow+time.Minute+10*time.Second, "group 1 is relieved", func() bool { return s.listLoadRatios()[0] <= 1+maxDeviation })
		s.requireCheapRelief()
	})
}

func TestCostlyRequestsAreSpreadByTheirCPUTime(t *testing.T) {
	t.Parallel()
	s := newEvenSimulation(t, 0, 4, 10, 0)
	for _, each := range s.listRanges(0) {
		each.cpuFactor = 0.85 * 16 / (groupRate * coresPerRequest)
	}
	s.runUntil(time.Hour, "group 1 uses at most 60% of its cores", func() bool {
		return s.sumRanges(func(r *simulatedRange) float64 { return r.describe().Load.UsedCores })[0] <= 0.6*16 && s.moveCount > 0 && s.isBalanced()
	})
	s.requireRest(time.Hour)
}

func TestNegligiblePartitionDoesNotMoveForSize(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 0, 2)
	for _, byteCount := range []float64{gigabyte, gigabyte, 6} {
		s.addPartition(s.groups[0], simulatedPartition{bytes: byteCount, getRate: newConstantRate(0)})
	}
	s.updateSettings(&bulkmoverpb.UpdateBalancerRequest{Pin: []string{"p0", "p1"}})
	s.requireRest(2 * DefaultWindow)
	s.requireNote("is pinned")
}

func TestManyIdlePartitionsAreSpread(t *testing.T) {
	t.Parallel()
	s := newEvenSimulation(t, 0, 3, 4, 0)
	s.fillGroup(s.groups[0], 90, 0, 0, 0)
	s.runFor(DefaultWindow)
	if counts := divideByMean(s.sumRanges(func(*simulatedRange) float64 { return 1 })); getMaxDeviation(counts) > 0.5 || s.movedBytes > 0 {
		t.Errorf("the partition counts are %.2f times the mean, and %.0f bytes have moved; expected 0.5 to 1.5, and none", counts, s.movedBytes)
	}
}

// newSplitSimulation has a small partition whose load has made the balancer split it. isHot switches that load.
func newSplitSimulation(t *testing.T, isHot func(time.Duration) bool) *simulation {
	t.Parallel()
	s := newEvenSimulation(t, 0, 4, 4, 0)
	s.addPartition(s.groups[0], simulatedPartition{bytes: 0.5 * gigabyte, listSpans: listEvenSpans, getRate: func(elapsed time.Duration) float64 {
		if isHot(elapsed) {
			return 4 * groupRate
		}
		return 0
	}})
	s.runUntil(3*DefaultWindow, "the partition is split and spread", func() bool { return s.splitCount > 0 && s.isBalanced() })
	return s
}

func TestSplitOutlastsAPauseAndIsMergedOnceIdle(t *testing.T) {
	isHot := true
	s := newSplitSimulation(t, func(time.Duration) bool { return isHot })
	for range 3 {
		isHot = false
		s.requireRest(10 * DefaultWindow)
		isHot = true
		s.requireRest(DefaultWindow)
	}
	isHot = false
	s.changeControlLeader()
	s.requireRest(idleFactor * DefaultWindow)
	s.runUntil(2*DefaultWindow, "the partition is whole", func() bool { return s.mergeCount == s.splitCount })
	s.requireRest(6 * time.Hour)
}

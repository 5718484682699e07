//go:build !race

package balancer

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// These tests simulate days of traffic. The race detector would take minutes for them, and the shorter ones run the same goroutines.

const day = 24 * time.Hour

func (s *simulation) requireNoReturns() {
	s.t.Helper()
	for _, each := range s.ranges {
		if ids := each.visitedGroupIDs; len(slices.Compact(slices.Sorted(slices.Values(ids)))) != len(ids) {
			s.t.Errorf("range %s has returned to a group: %v", each.rangeName, ids)
		}
	}
}

func TestJumpingHotSpotMovesLittle(t *testing.T) {
	for _, dwellTime := range []time.Duration{DefaultWindow / 10, DefaultWindow / 2, DefaultWindow * 19 / 20} {
		t.Run(dwellTime.String(), func(t *testing.T) {
			t.Parallel()
			s := newEvenSimulation(t, uint64(dwellTime), 4, 6, 0.5)
			s.permitSplits()
			// The hot spot can stay in a group, but never in a partition.
			hotIndex, jumpCount := 0, 0
			s.observe = func() {
				if count := int(s.elapsed / dwellTime); count != jumpCount {
					hotIndex, jumpCount = (hotIndex+1+s.random.IntN(len(s.ranges)-1))%len(s.ranges), count
				}
			}
			for index, each := range s.ranges {
				rate := each.getRate(0)
				each.getRate = func(time.Duration) float64 {
					if index == hotIndex {
						return rate + 10*groupRate
					}
					return rate
				}
			}
			s.requireRest(12 * time.Hour)
		})
	}
}

func TestSplitsStopWithTheirCause(t *testing.T) {
	for name, test := range map[string]struct {
		listSpans     func(time.Duration) []keySpan
		maxSplitCount int
		expectedNote  string
	}{
		"one hot key": {
			func(time.Duration) []keySpan { return []keySpan{{500, 501, 0.95}, {0, keyCount, 0.05}} }, 0, `key "0000500" gets`,
		},
		"one hot key among warm ones": {
			func(time.Duration) []keySpan { return []keySpan{{500, 501, 0.6}, {0, keyCount, 0.4}} }, 8, `key "0000500" gets`,
		},
		"appends": {
			func(elapsed time.Duration) []keySpan {
				key := 10 * int(elapsed.Seconds())
				return []keySpan{{key, key + 10, 1}}
			}, 0, "as with appends at one end",
		},
		"keys that advance too slowly for two samples": {
			func(elapsed time.Duration) []keySpan {
				key := 10 * int(elapsed.Seconds())
				return []keySpan{{key, key + 10_000, 1}}
			}, 30, "its hot keys may be changing",
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newEvenSimulation(t, 0, 4, 3, 0.5)
			s.addPartition(s.groups[0], simulatedPartition{bytes: gigabyte, getRate: newConstantRate(6 * groupRate), listSpans: test.listSpans})
			if s.runFor(day); s.splitCount > test.maxSplitCount || s.isBalanced() {
				t.Errorf("after a day there are %d splits, and is_balanced is %t; expected at most %d, and false", s.splitCount, s.isBalanced(), test.maxSplitCount)
			}
			s.requireNote(test.expectedNote)
		})
	}
}

func TestMoveThatAlwaysAbortsIsRarelyRepeated(t *testing.T) {
	t.Parallel()
	s := newEvenSimulation(t, 0, 3, 6, 0)
	multiplyRates(s.listRanges(0), newConstantRate(1.5))
	// The best candidate is small and hot.
	outrunning := s.addPartition(s.groups[0], simulatedPartition{bytes: 5 * gigabyte, getRate: newConstantRate(groupRate / 4)})
	abortCount := 0
	s.abortsMove = func(move *bulkmoverpb.Move) bool {
		if move.Partition == outrunning.name {
			abortCount++
			s.changeControlLeader()
		}
		return move.Partition == outrunning.name
	}
	s.runUntil(time.Hour, "other moves have relieved the group", func() bool { return s.listLoadRatios()[0] <= 1+maxDeviation })
	if s.runFor(day); abortCount != 1 {
		t.Errorf("%d moves were aborted; expected 1", abortCount)
	}
}

func TestAbortsWithoutAlternativeCopyBoundedBytes(t *testing.T) {
	t.Parallel()
	s := newEvenSimulation(t, 0, 2, 10, 0)
	s.abortsMove = func(*bulkmoverpb.Move) bool { return true }
	s.addGroup()
	s.runFor(3 * DefaultWindow)
	s.requireNote("the writes outrun the move")
	for range 48 {
		s.runFor(time.Hour)
		s.changeControlLeader()
	}
	if s.runFor(2 * DefaultWindow); s.moveCount < 2 || s.movedBytes > s.getTotalBytes() {
		t.Errorf("in two days, %d moves have copied %.1f times the cluster's bytes in vain", s.moveCount, s.movedBytes/s.getTotalBytes())
	}
}

// Each group runs a batch job in turn. A job outlasts the window, but not a move.
func TestAlternatingLoadCausesBoundedMoves(t *testing.T) {
	for _, groupCount := range []int{2, 3} {
		t.Run(fmt.Sprint(groupCount, "_groups"), func(t *testing.T) {
			t.Parallel()
			const jobDuration = 20 * time.Minute
			s := newEvenSimulation(t, 0, groupCount, 8, 0.5)
			s.copyRate = 3e6
			for index := range s.groups {
				multiplyRates(s.listRanges(index), func(elapsed time.Duration) float64 {
					if int(elapsed/jobDuration)%groupCount == index {
						return 4
					}
					return 1
				})
			}
			if s.runFor(2 * day); s.moveCount > 2*len(s.ranges) {
				t.Errorf("the %d partitions have made %d moves", len(s.ranges), s.moveCount)
			}
			s.requireNoReturns()
			s.requireRest(day)
		})
	}
}

func TestDailyCycleAndNoiseMoveNothing(t *testing.T) {
	t.Parallel()
	s := newEvenSimulation(t, 0, 4, 6, 1)
	s.permitSplits()
	multiplyRates(s.ranges, func(elapsed time.Duration) float64 {
		return 0.01 + float64(min(elapsed%day, day-elapsed%day))/float64(day)
	})
	s.requireRest(day)
}

func TestSmallDisksAreFilledInProportionAndKeepRoom(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 0, 4)
	for _, group := range s.groups {
		group.diskBytes = groupBytes / 0.88
		s.fillGroup(group, 40, groupBytes, groupRate, 0.5)
	}
	s.runFor(2 * DefaultWindow)
	small := s.addGroup()
	small.diskBytes = groupBytes / 5
	highestFullness := 0.0
	s.observe = func() { highestFullness = max(highestFullness, s.listUsedBytes()[small.id-1]/small.diskBytes) }
	if s.runFor(3 * time.Hour); highestFullness < 0.6 || highestFullness > 0.82 {
		t.Errorf("the small disks were at most %.0f%% full; expected 60 to 82%%", 100*highestFullness)
	}
	s.requireRest(3 * time.Hour)
}

func TestFullDiskIsRelievedAtTheCostOfEvenLoad(t *testing.T) {
	t.Parallel()
	s := newEvenSimulation(t, 0, 3, 10, 0)
	s.groups[0].diskBytes, s.groups[1].diskBytes, s.groups[2].diskBytes = groupBytes/0.95, 3*groupBytes, 3*groupBytes
	if s.runFor(3 * time.Hour); s.listUsedBytes()[0] > 0.8*s.groups[0].diskBytes {
		t.Errorf("the disks of group 1 stay %.0f%% full", 100*s.listUsedBytes()[0]/s.groups[0].diskBytes)
	}
	s.requireRest(3 * time.Hour)
}

func TestRecurringLoadEndsWithItsSplitsInPlace(t *testing.T) {
	s := newSplitSimulation(t, func(elapsed time.Duration) bool { return elapsed%(3*time.Hour) < time.Hour })
	if s.runFor(7 * time.Hour); s.mergeCount == 0 {
		t.Fatal("no range was merged in the first pause")
	}
	s.requireRest(18 * time.Hour)
}

func (s *simulation) requirePause(expected string) {
	s.t.Helper()
	s.requireRest(2 * DefaultWindow)
	if status := s.getStatus(); !strings.Contains(status.PauseReason, expected) || status.IsBalanced {
		s.t.Fatalf("the pause reason is %q, and is_balanced %t; expected %q and false", status.PauseReason, status.IsBalanced, expected)
	}
}

func TestBalancerPausesForOutagesUpgradesAndHours(t *testing.T) {
	s := newGrownSimulation(t)
	s.pauseReason = "group 9 is unavailable"
	s.requirePause("group 9 is unavailable")
	s.pauseReason, s.groups[1].nodes[2].Version = "", "2"
	s.requirePause("an upgrade is in progress")
	s.groups[1].nodes[2].Version = "1"
	s.updateSettings(&bulkmoverpb.UpdateBalancerRequest{Hours: &bulkmoverpb.DailyPeriod{StartMinute: 23 * 60, EndMinute: 10}})
	s.requirePause("only during 23:00-00:10 UTC")
	s.requireRest(23*time.Hour - s.elapsed)
	s.waitForMove()
}

func TestBytesPerDayAreBoundedAcrossLeaders(t *testing.T) {
	s := newGrownSimulation(t)
	s.updateSettings(&bulkmoverpb.UpdateBalancerRequest{MaxBytesPerDay: new(uint64(25 * gigabyte))})
	s.runFor(time.Hour)
	s.changeControlLeader()
	s.requireRest(22 * time.Hour)
	s.requireNote("the limit of 25 GB per day, of which 20 GB are used")
	if s.runFor(2 * time.Hour); s.moveCount != 4 {
		t.Errorf("%d moves of 10 GB have started on two days; expected 4", s.moveCount)
	}
}

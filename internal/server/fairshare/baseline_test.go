package fairshare

import (
	"testing"
	"time"
)

// raiseLoad multiplies the load of c by factor after each interval, until it has reached finalLoad.
func (s *simulation) raiseLoad(c *source, factor float64, interval time.Duration, finalLoad float64) {
	for ; c.load < finalLoad; c.load *= factor {
		s.runFor(interval)
	}
}

func TestGradualOverloadDoesNotDelayTheNeighbor(t *testing.T) {
	// With cheap calls, the latency hardly rises before the node is saturated.
	cheapGets := source{partition: "hot", kind: KindGet, cost: 250 * time.Microsecond}
	for name, test := range map[string]struct {
		overload    source
		initialLoad float64
		factor      float64
	}{
		"gets": {hotGets, 0.2, 1.1}, "slowly growing gets": {hotGets, 0.5, 1.01}, "scans": {hotScans, 0.02, 1.1},
		"writes": {hotWrites, 0.02, 1.1}, "cheap gets": {cheapGets, 0.6, 1.1}, "slowly growing cheap gets": {cheapGets, 0.8, 1.03},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const duration = 20 * time.Second
			s := newSimulation(0)
			neighbor, baselineP99 := s.startNeighbor()
			gradual := test.overload
			gradual.load = test.initialLoad
			hot := s.startSource(gradual)
			s.raiseLoad(hot, test.factor, 5*time.Second, 1.2)
			neighbor.takeResults()
			hot.takeResults()
			s.runFor(duration)
			requireProtected(t, neighbor, baselineP99)
			if served := hot.computeServedLoad(hot.takeResults(), duration); served < 0.5 {
				t.Errorf("the hot partition used %.2f of the node; expected over half", served)
			}
		})
	}
}

// Even the lowest window leaves the neighbor slow. That latency must not become its baseline, which would widen the window.
func TestLastingOverloadDoesNotRaiseTheBaseline(t *testing.T) {
	runWithSeeds(t, func(t *testing.T, s *simulation) {
		neighbor, _ := s.startNeighbor()
		s.unmeasuredCostFactor = 4
		s.startSource(hotScans)
		s.runFor(time.Second)
		neighbor.takeResults()
		s.runFor(4 * time.Second)
		initialP99 := neighbor.takeResults().getP99()
		s.runFor(2 * time.Minute)
		neighbor.takeResults()
		s.runFor(10 * time.Second)
		if finalP99 := neighbor.takeResults().getP99(); finalP99 > initialP99*5/4 {
			t.Errorf("the neighbor's p99 rose from %v to %v under one overload", initialP99, finalP99)
		}
	})
}

// startBusyPartition returns a partition that has grown to half of the node beside a neighbor, without a refusal.
func (s *simulation) startBusyPartition(t *testing.T) *source {
	s.startNeighbor()
	busy := hotGets
	busy.load = 0.1
	hot := s.startSource(busy)
	s.raiseLoad(hot, 1.1, 2*time.Second, 0.5)
	s.runFor(10 * time.Second)
	if refusalCount := hot.takeResults().refusalCount; refusalCount > 0 {
		t.Fatalf("%d calls were refused at a load of at most %.2f", refusalCount, hot.load)
	}
	return hot
}

func TestLastingStallsRefuseNoNormalTraffic(t *testing.T) {
	runWithSeeds(t, func(t *testing.T, s *simulation) {
		hot := s.startBusyPartition(t)
		s.stallProbability = 0.2
		s.runFor(time.Minute)
		if actual := hot.takeResults(); actual.refusalCount > len(actual.latencies)/100 {
			t.Errorf("%d calls were refused and %d served; expected at most 1%%", actual.refusalCount, len(actual.latencies))
		}
	})
}

func TestLastingDelayWithAnotherCauseLimitsNormalTrafficBriefly(t *testing.T) {
	runWithSeeds(t, func(t *testing.T, s *simulation) {
		hot := s.startBusyPartition(t)
		s.addedLatency = 20 * time.Millisecond
		s.runFor(15 * time.Second)
		if actual := hot.takeResults(); actual.refusalCount > len(actual.latencies)/10 {
			t.Errorf("%d calls were refused and %d served; expected at most 10%%", actual.refusalCount, len(actual.latencies))
		}
		s.runFor(time.Minute)
		if refusalCount := hot.takeResults().refusalCount; refusalCount > 0 {
			t.Errorf("%d calls were refused after 15 s of the delay", refusalCount)
		}
	})
}

func TestLimitRecoversFromStallsWithAnotherCause(t *testing.T) {
	runWithSeeds(t, func(t *testing.T, s *simulation) {
		s.startNeighbor()
		hot := s.startSource(hotScans)
		s.stallProbability = 0.2
		s.runFor(25 * time.Second)
		hot.takeResults()
		s.runFor(10 * time.Second)
		if served := hot.computeServedLoad(hot.takeResults(), 10*time.Second); served < 0.5 {
			t.Errorf("the hot partition used %.2f of the node; expected over half", served)
		}
	})
}

// Each write is measured with its wait for a core, and the partition is new, so it has no normal rate.
func TestFewWritesAreNotRefusedOnASaturatedMachine(t *testing.T) {
	runWithSeeds(t, func(t *testing.T, s *simulation) {
		s.startNeighbor()
		s.addedLatency, s.unmeasuredCostFactor = 300*time.Millisecond, -0.99
		writer := s.startSource(source{partition: "writer", kind: KindWrite, requestBytes: 100, cost: 10 * time.Millisecond, load: 0.5})
		s.runFor(5 * time.Second)
		writer.takeResults()
		s.runFor(10 * time.Second)
		if actual := writer.takeResults(); actual.refusalCount > 0 {
			t.Errorf("%d writes were refused and %d served; expected no refusal", actual.refusalCount, len(actual.latencies))
		}
	})
}

func TestNeighborRegainsItsLatencyAfterADelayWithAnotherCause(t *testing.T) {
	runWithSeeds(t, func(t *testing.T, s *simulation) {
		neighbor, baselineP99 := s.startNeighbor()
		s.startSource(hotScans)
		s.addedLatency = 10 * time.Millisecond
		s.runFor(20 * time.Second)
		s.addedLatency = 0
		s.runFor(maxDelayPeriodCount * periodDuration)
		neighbor.takeResults()
		s.runFor(10 * time.Second)
		requireProtected(t, neighbor, baselineP99)
	})
}

func TestFollowerCreditStopsGrowingWhileTheLeadersNeighborsAreSlow(t *testing.T) {
	leader, follower := newSimulation(0), newSimulation(0)
	leader.startBusyPartition(t)
	gradual := hotGets
	gradual.load = 0.5
	hot := follower.startSource(gradual)
	for _, leader.stallProbability = range []float64{0, 0.2} {
		leader.runFor(10 * time.Second)
		follower.scheduler.SetLeaderReport(follower.getTime(), leader.scheduler.GetLeaderReport(leader.getTime()))
		follower.runFor(10 * time.Second)
	}
	follower.raiseLoad(hot, 1.1, 5*time.Second, 1.5)
	if share := follower.scheduler.getShare("hot"); share.creditRate > 0.55*simulatedCoreCount {
		t.Errorf("the credit is %.2f cores; expected about the earlier %.2f", share.creditRate, gradual.load*simulatedCoreCount)
	}
}

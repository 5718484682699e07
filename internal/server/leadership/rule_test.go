package leadership

import (
	"math/rand/v2"
	"testing"
	"time"
)

const samplesPerSecond = int(time.Second / SampleInterval)

// modelGroup is three replicas that apply the rule, and whose handovers take effect at the next sample.
type modelGroup struct {
	histories [3]History
	judges    [3]Judge
	leaderID  uint64
	// handoverTimes has the time of each handover since the start of the latest run.
	handoverTimes         []time.Duration
	isRequested, isFrozen bool
}

// sampleFunc returns the sample of nodeID at a time since the start of a run.
type sampleFunc func(nodeID uint64, isLeader bool, elapsed time.Duration) Sample

func newModelGroup() *modelGroup {
	g := &modelGroup{leaderID: 1}
	g.run(20*time.Second, func(uint64, bool, time.Duration) Sample { return Sample{} })
	return g
}

func (g *modelGroup) run(duration time.Duration, getSample sampleFunc) {
	g.handoverTimes = nil
	for elapsed := time.Duration(0); elapsed < duration; elapsed += SampleInterval {
		var members []Member
		for index := range g.histories {
			nodeID := uint64(index + 1)
			g.histories[index].Add(getSample(nodeID, nodeID == g.leaderID, elapsed))
			members = append(members, Member{NodeID: nodeID, Delay: g.histories[index].NewReport(), CanLead: true,
				IsCaughtUp: true})
		}
		leaderID := g.leaderID
		for index, member := range members {
			view := View{NodeID: member.NodeID, LeaderID: leaderID, Members: members, IsRequested: g.isRequested,
				IsFrozen: g.isFrozen}
			if successorID, _ := g.judges[index].Decide(&view); successorID != 0 && member.NodeID == leaderID {
				g.leaderID, g.handoverTimes = successorID, append(g.handoverTimes, elapsed+SampleInterval)
			}
		}
	}
}

// newSteadySamples gives each node the delay at its index, for one cause.
func newSteadySamples(cause Cause, milliseconds ...time.Duration) sampleFunc {
	return func(nodeID uint64, _ bool, _ time.Duration) (sample Sample) {
		sample[cause] = milliseconds[nodeID-1] * time.Millisecond
		return sample
	}
}

func (g *modelGroup) requireOneHandover(t *testing.T, expectedID uint64, timeout time.Duration) {
	t.Helper()
	if len(g.handoverTimes) != 1 || g.handoverTimes[0] > timeout || g.leaderID != expectedID {
		t.Errorf("node %d leads after handovers at %v; expected one to node %d within %v", g.leaderID, g.handoverTimes,
			expectedID, timeout)
	}
}

func (g *modelGroup) requireHandoverCount(t *testing.T, maxCount int) {
	t.Helper()
	if len(g.handoverTimes) > maxCount {
		t.Errorf("there were handovers at %v; expected at most %d", g.handoverTimes, maxCount)
	}
}

func TestLeaderIsReplacedByTheBestReplicaSoonerTheSlowerItIs(t *testing.T) {
	for name, test := range map[string]struct {
		getSample sampleFunc
		timeout   time.Duration
	}{
		"syncs of 150 ms":       {newSteadySamples(LogSync, 150, 3, 1), time.Second},
		"a fifth of CPU stolen": {newSteadySamples(StealTime, 20, 4, 0), 5 * time.Second},
		"a slow link":           {newSteadySamples(Network, 20, 3, 2), 5 * time.Second},
		"a tenfold slow link":   {newSteadySamples(Network, 40, 5, 4), time.Second},
		"most CPU time stolen":  {newSteadySamples(StealTime, 90, 4, 0), time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			g := newModelGroup()
			g.run(10*time.Minute, test.getSample)
			g.requireOneHandover(t, 3, test.timeout)
		})
	}
}

func TestGroupThatKeepsASlowLeaderReplacesADegradedOne(t *testing.T) {
	g := newModelGroup()
	for index := range g.judges {
		g.judges[index].KeepsSlowLeader = true
	}
	g.run(10*time.Minute, newSteadySamples(StealTime, 40, 6, 4))
	g.requireHandoverCount(t, 0)
	g.run(time.Minute, newSteadySamples(Network, 40, 5, 4))
	g.requireOneHandover(t, 3, 10*time.Second)
}

func TestLeaderStays(t *testing.T) {
	for name, getSample := range map[string]sampleFunc{
		"the difference is small":        newSteadySamples(StealTime, 3, 0, 0),
		"all three are slow":             newSteadySamples(LogSync, 180, 150, 140),
		"the followers do the bulk work": newSteadySamples(LogSync, 2, 40, 90),
		"it pauses for half a second": func(_ uint64, isLeader bool, elapsed time.Duration) (sample Sample) {
			if phase := elapsed % (3 * time.Second); isLeader && phase <= time.Second/2 {
				sample[LogSync] = phase
			}
			return sample
		},
		"steal time comes in bursts": func(_ uint64, isLeader bool, elapsed time.Duration) (sample Sample) {
			if isLeader && elapsed%(10*time.Second) < 2*time.Second {
				sample[StealTime] = 40 * time.Millisecond
			}
			return sample
		},
		"a shared disk hangs": func(nodeID uint64, _ bool, elapsed time.Duration) Sample {
			// A follower's report reaches the leader late.
			return Sample{LogSync: max(0, elapsed-time.Duration(nodeID-1)*200*time.Millisecond)}
		},
	} {
		t.Run(name, func(t *testing.T) {
			g := newModelGroup()
			g.run(5*time.Minute, getSample)
			g.requireHandoverCount(t, 0)
		})
	}
}

func TestRequestedOrFrozenLeaderStaysUnlessItIsFarSlower(t *testing.T) {
	for _, isFrozen := range []bool{false, true} {
		g := newModelGroup()
		g.isRequested, g.isFrozen = !isFrozen, isFrozen
		g.run(time.Minute, newSteadySamples(StealTime, 30, 0, 1))
		g.requireHandoverCount(t, 0)
		g.run(time.Minute, newSteadySamples(DiskRead, 500, 0, 1))
		g.requireOneHandover(t, 2, time.Second)
	}
}

func TestRequestedLeaderIsReplacedOnlyIfItDegradesAfterTheRequest(t *testing.T) {
	distant := newModelGroup()
	distant.isFrozen = true
	distant.run(time.Minute, newSteadySamples(Network, 40, 2, 3))
	distant.isFrozen, distant.isRequested = false, true
	distant.run(time.Minute, newSteadySamples(Network, 40, 2, 3))
	distant.requireHandoverCount(t, 0)

	degraded := newModelGroup()
	degraded.isRequested = true
	degraded.run(time.Minute, newSteadySamples(Network, 2, 2, 3))
	degraded.run(time.Minute, newSteadySamples(Network, 40, 2, 3))
	degraded.requireOneHandover(t, 2, time.Second)
}

// Whichever replica leads gets the delay, so one handover is needed to learn that, and no other can help.
func TestDelayThatFollowsTheLeadershipCausesOneHandover(t *testing.T) {
	for _, delay := range []time.Duration{10 * time.Millisecond, 100 * time.Millisecond, 2 * time.Second} {
		random, g := rand.New(rand.NewPCG(1, uint64(delay))), newModelGroup()
		g.run(30*time.Minute, func(_ uint64, isLeader bool, _ time.Duration) (sample Sample) {
			if isLeader {
				sample[DiskRead] = time.Duration(float64(delay) * (0.5 + random.Float64()))
			}
			return sample
		})
		g.requireHandoverCount(t, 1)
	}
}

func TestEquallyNoisyReplicasKeepTheirLeader(t *testing.T) {
	random, g := rand.New(rand.NewPCG(2, 2)), newModelGroup()
	g.run(30*time.Minute, func(uint64, bool, time.Duration) Sample {
		return Sample{LogSync: time.Duration(random.ExpFloat64() * float64(20*time.Millisecond))}
	})
	g.requireHandoverCount(t, 0)
}

func TestLeadershipFollowsDriftingStealTime(t *testing.T) {
	const period = 30 * time.Second
	g, slowSampleCount := newModelGroup(), 0
	g.run(20*period, func(nodeID uint64, isLeader bool, elapsed time.Duration) (sample Sample) {
		if goodID := uint64(elapsed/period)%3 + 1; nodeID != goodID {
			sample[StealTime] = 25 * time.Millisecond
		}
		if isLeader && sample[StealTime] > 0 {
			slowSampleCount++
		}
		return sample
	})
	if len(g.handoverTimes) != 19 || slowSampleCount > 19*5*samplesPerSecond {
		t.Errorf("%d handovers and %d samples with a slow leader; expected 19, each within 5 s", len(g.handoverTimes),
			slowSampleCount)
	}
}

func TestSuccessorThatHangsIsReplacedToo(t *testing.T) {
	g := newModelGroup()
	g.run(time.Minute, func(nodeID uint64, _ bool, elapsed time.Duration) Sample {
		hungFor := map[uint64]time.Duration{1: elapsed, 2: max(0, elapsed-3*time.Second)}
		return Sample{LogSync: hungFor[nodeID]}
	})
	if len(g.handoverTimes) != 2 || g.handoverTimes[1] > 6*time.Second || g.leaderID != 3 {
		t.Errorf("node %d leads after handovers at %v; expected node 3 within 6 s", g.leaderID, g.handoverTimes)
	}
}

func TestLeaderThatDegradesSoonAfterAHandoverIsReplaced(t *testing.T) {
	g := newModelGroup()
	g.run(8*time.Second, newSteadySamples(StealTime, 10, 0, 1))
	g.requireOneHandover(t, 2, 5*time.Second)
	g.run(time.Minute, newSteadySamples(Scheduling, 10, 60, 7))
	g.requireOneHandover(t, 3, time.Second)
}

// Node 1 has the best machine, but cannot commit, which only shows while it leads.
func TestReplicaThatStalledGetsNoPlannedHandover(t *testing.T) {
	g := newModelGroup()
	g.run(4*time.Minute, func(nodeID uint64, isLeader bool, _ time.Duration) Sample {
		switch {
		case nodeID != 1:
			return Sample{StealTime: 20 * time.Millisecond}
		case isLeader:
			return Sample{Commit: time.Second}
		}
		return Sample{}
	})
	g.requireOneHandover(t, 2, time.Second)
}

func TestReplicaThatHasRecoveredFromAHungLogLeadsAgain(t *testing.T) {
	g := newModelGroup()
	g.run(5*time.Second, newSteadySamples(LogSync, 1000, 0, 1))
	g.run(20*time.Second, newSteadySamples(LogSync, 0, 0, 0))
	g.run(time.Minute, newSteadySamples(StealTime, 0, 20, 20))
	g.requireOneHandover(t, 1, 5*time.Second)
}

func TestHungLeaderIsReplacedByAReplicaWithADamagedTable(t *testing.T) {
	g := newModelGroup()
	g.run(time.Minute, func(nodeID uint64, _ bool, elapsed time.Duration) (sample Sample) {
		if nodeID == 1 {
			sample[LogSync] = elapsed
		}
		sample.SetFault(DamagedTable, nodeID == 2)
		sample.SetFault(FullDisk, nodeID == 3)
		return sample
	})
	g.requireOneHandover(t, 2, 7*time.Second)
}

func TestReportNamesTheLargestCause(t *testing.T) {
	var history History
	for range LongWindow {
		history.Add(Sample{StealTime: 5 * time.Millisecond, LogSync: 9 * time.Millisecond})
	}
	report := history.NewReport()
	if report.Cause != "log_sync" || GetExpectedDelay(report) != 14*time.Millisecond || report.LoadDependentNs != 9e6 {
		t.Errorf("the report is %v; expected 14 ms, of which 9 ms are log_sync", report)
	}
}

func TestRequestDoesNotAcceptADelayThatHasJustBegun(t *testing.T) {
	g := newModelGroup()
	// The leader learns of the request through a status exchange, which takes a few samples.
	g.run(4*SampleInterval, newSteadySamples(LogSync, 50, 0, 1))
	g.isRequested = true
	g.run(time.Minute, newSteadySamples(LogSync, 50, 0, 1))
	g.requireOneHandover(t, 2, time.Second)
}

func TestCauseOfADifferenceIgnoresTheDelayThatBothReplicasHave(t *testing.T) {
	var slow, other History
	for range LongWindow {
		slow.Add(Sample{StealTime: 55 * time.Millisecond, LogSync: 45 * time.Millisecond})
		other.Add(Sample{StealTime: 55 * time.Millisecond})
	}
	if cause := FindCauseOfDifference(slow.NewReport(), other.NewReport()); cause != "log_sync" {
		t.Errorf("the cause is %q; expected log_sync", cause)
	}
}

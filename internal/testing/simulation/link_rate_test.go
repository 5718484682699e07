package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// hardware has the rates that pacing leaves to moves on a profile of the benchmark. On "fast", the cores limit exports.
type hardware struct{ diskBytesPerSecond, linkBytesPerSecond float64 }

var profiles = map[string]hardware{"reference": {250e6, 290e6}, "fast": {1000e6, 1160e6}}

// newLinkConfig returns partitionCount partitions that each last duration at the disk's rate.
func newLinkConfig(profile hardware, partitionCount int, duration time.Duration) config {
	config := newConfig(1, getChunkCount(uint64(profile.diskBytesPerSecond*duration.Seconds())))
	config.bytesPerSecond, config.linkBytesPerSecond = profile.diskBytesPerSecond, profile.linkBytesPerSecond
	config.partitions = slices.Repeat(config.partitions, partitionCount)
	return config
}

func TestMoveFillsTheDiskAndItsSourceSendsOneCopy(t *testing.T) {
	for name, profile := range profiles {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runScenario(t, newLinkConfig(profile, 1, 20*time.Second), 100*time.Millisecond, func(s *simulation) {
				move := s.startFirstMove(&bulkmoverpb.MoveOptions{})
				s.runFor(2 * time.Second)
				rate := s.measureCopyRate(move, 15*time.Second)
				var copyCounts []float64
				for role := range 2 * groupSize {
					copyCounts = append(copyCounts, float64(s.getNodeByRole(role).sentBytes)/float64(s.getNodeByRole(groupSize).receivedBytes))
				}
				t.Logf("%.0f MB/s; the nodes have sent %.2f copies", rate/1e6, copyCounts)
				if rate < 0.96*profile.diskBytesPerSecond || copyCounts[1]+copyCounts[2] > 1.1 || copyCounts[0]+copyCounts[groupSize] > 0.01 {
					t.Error("expected 96% of the disk's rate, one copy from the source's followers, and none from a leader")
				}
			})
		})
	}
}

func TestOppositeMovesFillTheDisks(t *testing.T) {
	t.Parallel()
	profile := profiles["reference"]
	runScenario(t, newLinkConfig(profile, 4, 15*time.Second), 100*time.Millisecond, func(s *simulation) {
		var moves []*moveRecord
		for _, model := range s.models {
			moves = append(moves, s.startMove(model, s.drawOtherGroup(model.owner), &bulkmoverpb.MoveOptions{}, 0))
		}
		const duration = 25 * time.Second
		s.runFor(duration)
		for _, move := range moves {
			rate := float64(move.getIncomingState().GetSummary().GetLogicalBytes()) / duration.Seconds()
			t.Logf("%.0f MB/s; the destination's leader has sent %.0f MB/s, and a follower %.0f", rate/1e6,
				float64(move.destination.getLeader().sentBytes)/duration.Seconds()/1e6,
				float64(move.destination.listFollowers()[0].sentBytes)/duration.Seconds()/1e6)
			if rate < 0.9*profile.diskBytesPerSecond/2 {
				t.Error("expected 90% of half of the disk's rate")
			}
			for _, n := range move.destination.nodes {
				if share := float64(n.sentBytes) / float64(n.receivedBytes); share > 1.1 {
					t.Errorf("%v has sent %.2f times what it has received; expected at most 1.1", n, share)
				}
			}
		}
	})
}

// stallPeriodically pauses the node for duration once in each period, until the returned function is called.
func (n *node) stallPeriodically(duration, period time.Duration) (stop func()) {
	isStopped := false
	var stall func()
	stall = func() {
		if !isStopped {
			n.pauseProcess()
			n.schedule(duration, n.resumeProcess)
			n.schedule(period, stall)
		}
	}
	stall()
	return func() { isStopped = true }
}

// listNodeFaults returns functions that start a fault, and return one that ends it.
func listNodeFaults() map[string]func(*node) func() {
	faults := map[string]func(*node) func(){
		"down":           func(n *node) func() { n.crashProcess(true); return n.startProcess },
		"stalls for 15%": func(n *node) func() { return n.stallPeriodically(300*time.Millisecond, 2*time.Second) },
		"stalls for 40%": func(n *node) func() { return n.stallPeriodically(400*time.Millisecond, time.Second) },
	}
	for _, divisor := range []float64{1.4, 30} {
		faults[fmt.Sprintf("disk %g times as slow", divisor)] = func(n *node) func() {
			n.rateDivisor = divisor
			return func() { n.rateDivisor = 1 }
		}
		faults[fmt.Sprintf("sends %g times as slow", divisor)] = func(n *node) func() {
			n.sendBytesPerSecond = n.linkBytesPerSecond / divisor
			return func() { n.sendBytesPerSecond = 0 }
		}
	}
	return faults
}

func TestMoveKeepsFourFifthsOfItsRateAroundAnyFollower(t *testing.T) {
	for profileName, profile := range profiles {
		for side, role := range map[string]int{"source": 1, "destination": groupSize + 1} {
			for faultName, startFault := range listNodeFaults() {
				t.Run(fmt.Sprintf("%s/%s/%s", profileName, side, faultName), func(t *testing.T) {
					if t.Parallel(); testing.Short() && profileName == "fast" {
						t.Skip("-short: the profile has four times the chunks")
					}
					runScenario(t, newLinkConfig(profile, 1, 90*time.Second), 100*time.Millisecond, func(s *simulation) {
						move := s.startFirstMove(&bulkmoverpb.MoveOptions{})
						s.runFor(4 * time.Second)
						endFault := startFault(s.getNodeByRole(role))
						share := s.measureCopyRate(move, 30*time.Second) / profile.diskBytesPerSecond
						endFault()
						if t.Logf("the move has kept %.2f of the disk's rate", share); share < 0.8 {
							t.Error("expected 0.8")
						}
					})
				})
			}
		}
	}
}

func TestLeaderHelpsTheOnlyFollowerWhileExportsLimitTheRate(t *testing.T) {
	t.Parallel()
	runScenario(t, newLinkConfig(hardware{120e6, 290e6}, 1, 40*time.Second), 100*time.Millisecond, func(s *simulation) {
		for _, n := range s.groups[0].nodes {
			n.rateDivisor = 2.5
		}
		move := s.startFirstMove(&bulkmoverpb.MoveOptions{})
		s.runFor(3 * time.Second)
		rateBefore, follower := s.measureCopyRate(move, 10*time.Second), move.source.listFollowers()[0]
		follower.crashProcess(true)
		s.runFor(3 * time.Second)
		share := s.measureCopyRate(move, 15*time.Second) / rateBefore
		if t.Logf("the move has kept %.2f of %.0f MB/s", share, rateBefore/1e6); share < 0.8 {
			t.Error("expected 0.8")
		}
		follower.startProcess()
	})
}

package benchmark

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/porchester-graph/bulkmover/internal/bench/workload"
	"github.com/porchester-graph/bulkmover/internal/testing/localcluster"
)

const (
	// MinStallShare is the lowest share of its time that a node with stalls loses.
	MinStallShare = 0.03
	// The share changes in each stallLevelPeriod: to a new level with stallJumpProbability, and otherwise by a factor
	// whose logarithm has the standard deviation stallDriftSigma.
	stallLevelPeriod     = time.Second
	stallJumpProbability = 0.125
	stallDriftSigma      = 0.2
	// One stall is log-normal, around the time slice of a host's scheduler.
	medianStallDuration = 4 * time.Millisecond
	stallDurationSigma  = 0.9
	maxStallDuration    = 100 * time.Millisecond
)

// stallSchedule draws the stalls of one node, which resemble the steal time of a shared host. It reads no clock.
type stallSchedule struct {
	random          *rand.Rand
	share, maxShare float64
	// untilLevelChange is the scheduled time for which share still holds.
	untilLevelChange time.Duration
}

func newStallSchedule(seed uint64, maxShare float64) *stallSchedule {
	s := &stallSchedule{random: rand.New(rand.NewPCG(seed, 0)), maxShare: maxShare}
	s.drawLevel()
	return s
}

// drawLevel draws a log-uniform share, so that low levels are more common than high ones.
func (s *stallSchedule) drawLevel() {
	s.share = MinStallShare * math.Pow(s.maxShare/MinStallShare, s.random.Float64())
}

// drawStall returns the time for which the node runs, and the stall that follows.
func (s *stallSchedule) drawStall() (running, stalled time.Duration) {
	for ; s.untilLevelChange <= 0; s.untilLevelChange += stallLevelPeriod {
		if s.random.Float64() < stallJumpProbability {
			s.drawLevel()
		}
		s.share = min(max(s.share*math.Exp(stallDriftSigma*s.random.NormFloat64()), MinStallShare), s.maxShare)
	}
	stalled = min(time.Duration(float64(medianStallDuration)*math.Exp(stallDurationSigma*s.random.NormFloat64())),
		maxStallDuration)
	running = time.Duration(float64(stalled) * (1 - s.share) / s.share * s.random.ExpFloat64())
	s.untilLevelChange -= running + stalled
	return running, stalled
}

// NodeStalls is the measured time for which the benchmark stopped one node.
type NodeStalls struct {
	NodeID uint64 `json:"node_id"`
	// SecondsByUnixSecond has each stall in the second in which it began.
	SecondsByUnixSecond map[int64]float64 `json:"seconds_by_unix_second"`
	BaselinePercent     Number            `json:"baseline_percent"`
	MovePercent         Number            `json:"move_percent"`
}

func (s *NodeStalls) computePercent(start, end int64) Number {
	var total float64
	for second := start; second < end; second++ {
		total += s.SecondsByUnixSecond[second]
	}
	return Number(100 * total / float64(end-start))
}

func (c *Config) validateStalls() error {
	switch nodeCount := replicaCount * len(c.GroupIDs); {
	case c.StalledNodeCount == 0:
		return nil
	case c.StalledNodeCount < 0 || c.StalledNodeCount > nodeCount:
		return fmt.Errorf("stalled node count is %d; it must be 0 to %d", c.StalledNodeCount, nodeCount)
	case !(c.MaxStallShare >= MinStallShare && c.MaxStallShare <= 0.95):
		return fmt.Errorf("highest stall share is %v; it must be %v to 0.95", c.MaxStallShare, MinStallShare)
	case !c.isLocal() || c.Kill != "":
		return errors.New("stalls need a local cluster without another fault")
	}
	return nil
}

// startStalls stalls StalledNodeCount data nodes until stop, which completes r.result.Stalls.
func (r *run) startStalls(ctx context.Context) (stop func() error) {
	if r.StalledNodeCount == 0 {
		return func() error { return nil }
	}
	seed := workload.DeriveSeed(workload.DeriveSeed(r.Seed, math.MaxUint32), uint64(r.round))
	nodes := slices.DeleteFunc(r.local.GetNodes(), func(node localcluster.Node) bool { return node.Group == 0 })
	// The order is by role, so that a move in the other direction meets the same stalls.
	if r.result.Moves[0].SourceGroup > r.result.Moves[0].DestinationGroup {
		slices.Reverse(nodes)
	}
	ctx, cancel := context.WithCancel(ctx)
	var group errgroup.Group
	for _, index := range rand.New(rand.NewPCG(seed, 0)).Perm(len(nodes))[:r.StalledNodeCount] {
		stalls := &NodeStalls{NodeID: nodes[index].ID, SecondsByUnixSecond: map[int64]float64{}}
		r.result.Stalls = append(r.result.Stalls, stalls)
		schedule := newStallSchedule(workload.DeriveSeed(seed, uint64(index)), r.MaxStallShare)
		group.Go(func() error { return stallNode(ctx, r.local, schedule, stalls) })
	}
	return func() error {
		cancel()
		return group.Wait()
	}
}

// stallNode follows schedule until ctx ends, and leaves the node running. A late wake-up shortens the next interval.
func stallNode(ctx context.Context, cluster *localcluster.Cluster, schedule *stallSchedule, stalls *NodeStalls) error {
	for deadline := time.Now(); ; {
		running, stalled := schedule.drawStall()
		if deadline = deadline.Add(running); sleepUntil(ctx, deadline) != nil {
			return nil //nolint:nilerr // The end of ctx is the normal end.
		}
		start := time.Now()
		if err := cluster.PauseNode(stalls.NodeID); err != nil {
			return err
		}
		deadline = deadline.Add(stalled)
		time.Sleep(time.Until(deadline))
		if err := cluster.ResumeNode(stalls.NodeID); err != nil {
			return err
		}
		stalls.SecondsByUnixSecond[start.Unix()] += time.Since(start).Seconds()
	}
}

package balancer

import (
	"cmp"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// The simulation runs a Balancer against a model of a cluster, with a virtual clock.

const (
	keyCount         = 1_000_000
	gigabyte         = 1e9
	coresPerRequest  = 1e-5
	defaultDiskBytes = 10_000 * gigabyte
)

var startTime = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// keySpan has share of a partition's requests, evenly over the keys [start, end).
type keySpan struct {
	start, end int
	share      float64
}

type simulatedPartition struct {
	name  string
	bytes float64
	// getRate returns the requests per second at a time since the start.
	getRate func(time.Duration) float64
	// listSpans is nil for a partition without an atomic prefix, whose requests are even.
	listSpans func(time.Duration) []keySpan
	// cpuFactor, unless it is 0, multiplies the CPU time of a request.
	cpuFactor float64
}

func listEvenSpans(time.Duration) []keySpan { return []keySpan{{0, keyCount, 1}} }

func newConstantRate(rate float64) func(time.Duration) float64 {
	return func(time.Duration) float64 { return rate }
}

type simulatedRange struct {
	*simulatedPartition
	rangeName  string
	start, end int
	group      *simulatedGroup
	// A range reports no load just after changedAt, and rate afterwards.
	changedAt time.Duration
	rate      float64
	// visitedGroupIDs lists the groups that have owned the range.
	visitedGroupIDs []uint64
}

func (r *simulatedRange) getBytes() float64 { return r.bytes * float64(r.end-r.start) / keyCount }

// listOwnSpans returns the parts of the partition's spans that are within r.
func (r *simulatedRange) listOwnSpans(elapsed time.Duration) (spans []keySpan) {
	for _, span := range r.listSpans(elapsed) {
		if start, end := max(span.start, r.start), min(span.end, r.end); start < end {
			spans = append(spans, keySpan{start, end, span.share * float64(end-start) / float64(span.end-span.start)})
		}
	}
	return spans
}

func (r *simulatedRange) getTrueRate(elapsed time.Duration) float64 {
	if r.listSpans == nil {
		return r.getRate(elapsed)
	}
	share := 0.0
	for _, span := range r.listOwnSpans(elapsed) {
		share += span.share
	}
	return share * r.getRate(elapsed)
}

func formatKey(key int) []byte {
	if key == 0 || key == keyCount {
		return nil
	}
	return fmt.Appendf(nil, "%07d", key)
}

func (r *simulatedRange) describe() *bulkmoverpb.Partition {
	described := &bulkmoverpb.Partition{
		Name: r.rangeName, Group: r.group.id, CreationId: 1, LogicalBytes: uint64(r.getBytes()), StoredBytes: uint64(r.getBytes()),
		Load: &bulkmoverpb.Load{ReadsPerSecond: r.rate, UsedCores: r.rate * coresPerRequest * cmp.Or(r.cpuFactor, 1)},
	}
	if r.end-r.start < keyCount {
		described.Bounds = &bulkmoverpb.RangeBounds{StartKey: formatKey(r.start), EndKey: formatKey(r.end)}
	}
	if r.listSpans != nil {
		described.AtomicPrefix = &bulkmoverpb.AtomicPrefix{}
	}
	return described
}

type simulatedGroup struct {
	id         uint64
	diskBytes  float64
	coreCount  uint32
	isDraining bool
	// isSilent makes the group answer no poll.
	isSilent  bool
	latencyMs float64
	// nodes has the leader first.
	nodes []*bulkmoverpb.NodeStatus
}

type simulatedMove struct {
	*bulkmoverpb.Move
	moved       *simulatedRange
	destination *simulatedGroup
	endsAt      time.Duration
}

type simulation struct {
	t        testing.TB
	random   *rand.Rand
	balancer *Balancer
	// copyRate is that of each move, in bytes per second.
	copyRate float64
	// abortsMove, unless it is nil, selects the moves that abort once they have copied everything.
	abortsMove func(*bulkmoverpb.Move) bool
	// refusedName is a range whose moves are refused.
	refusedName string
	// observe, unless it is nil, is called at each sample.
	observe func()

	// mutex serializes the concurrent calls of one round.
	mutex                             sync.Mutex
	elapsed, nextSample, nextRound    time.Duration
	settings                          *bulkmoverpb.BalancerSettings
	history                           []*bulkmoverpb.BalancerAction
	pauseReason                       string
	maxGroupMoveCount                 int
	groups                            []*simulatedGroup
	ranges                            []*simulatedRange
	openMoves                         []*simulatedMove
	endedMoves                        []*bulkmoverpb.Move
	keptCopyRestrictions              map[string]string
	moveCount, splitCount, mergeCount int
	movedBytes                        float64
}

// newSimulation has groupCount empty groups, and an enabled balancer with the default settings.
func newSimulation(t testing.TB, seed uint64, groupCount int) *simulation {
	s := &simulation{t: t, random: rand.New(rand.NewPCG(seed, 0)), copyRate: 100e6, settings: NewDefaultSettings(), maxGroupMoveCount: 2}
	s.settings.IsEnabled = true
	for range groupCount {
		s.addGroup()
	}
	s.changeControlLeader()
	return s
}

func (s *simulation) changeControlLeader() {
	s.balancer = New(s, slog.New(slog.DiscardHandler))
	s.balancer.getTime = s.getTime
}

func (s *simulation) getTime() time.Time { return startTime.Add(s.elapsed) }

func (s *simulation) updateSettings(request *bulkmoverpb.UpdateBalancerRequest) {
	updated, err := UpdateSettings(s.settings, request)
	if err != nil {
		s.t.Fatal(err)
	}
	s.settings = updated
}

// addGroup gives each node a host of its own.
func (s *simulation) addGroup() *simulatedGroup {
	group := &simulatedGroup{id: uint64(len(s.groups) + 1), diskBytes: defaultDiskBytes, coreCount: 16}
	for index := range uint64(3) {
		id := 3*group.id + index
		group.nodes = append(group.nodes, &bulkmoverpb.NodeStatus{
			Id: id, Address: fmt.Sprintf("host-%d:7000", id), Live: true, Voter: true, Current: true, AppliedIndex: 1, Version: "1",
		})
	}
	s.groups = append(s.groups, group)
	return group
}

func (s *simulation) addPartition(group *simulatedGroup, partition simulatedPartition) *simulatedRange {
	partition.name = fmt.Sprintf("p%d", len(s.ranges))
	added := &simulatedRange{
		simulatedPartition: &partition, rangeName: partition.name, end: keyCount, group: group, changedAt: -time.Hour,
		visitedGroupIDs: []uint64{group.id},
	}
	s.ranges = append(s.ranges, added)
	return added
}

// fillGroup adds partitionCount partitions that sum to totalBytes and totalRate. Their sizes and rates are independent,
// and log-normal with spread.
func (s *simulation) fillGroup(group *simulatedGroup, partitionCount int, totalBytes, totalRate, spread float64) (added []*simulatedRange) {
	drawShares := func() []float64 {
		shares, sum := make([]float64, partitionCount), 0.0
		for index := range shares {
			shares[index] = math.Exp(spread * s.random.NormFloat64())
			sum += shares[index]
		}
		for index := range shares {
			shares[index] /= sum
		}
		return shares
	}
	sizes, rates := drawShares(), drawShares()
	for index := range partitionCount {
		added = append(added, s.addPartition(group, simulatedPartition{bytes: totalBytes * sizes[index], getRate: newConstantRate(totalRate * rates[index])}))
	}
	return added
}

// multiplyRates multiplies the rate of each of ranges by the result of getFactor.
func multiplyRates(ranges []*simulatedRange, getFactor func(time.Duration) float64) {
	for _, each := range ranges {
		getRate := each.getRate
		each.getRate = func(elapsed time.Duration) float64 { return getRate(elapsed) * getFactor(elapsed) }
	}
}

// runFor advances the clock by duration.
func (s *simulation) runFor(duration time.Duration) {
	for end := s.elapsed + duration; ; {
		if s.elapsed = min(s.nextSample, s.nextRound, end); s.elapsed == end {
			return
		}
		s.endMoves()
		if s.elapsed == s.nextSample {
			s.measureRanges()
			s.balancer.sampleLoads()
			if s.nextSample += bulkmoverpb.LoadInterval; s.observe != nil {
				s.observe()
			}
		} else {
			s.balancer.runRoundIfDue(s.t.Context())
			s.nextRound += minRoundInterval
		}
	}
}

// runUntil returns the time until condition holds, and fails the test after timeout.
func (s *simulation) runUntil(timeout time.Duration, description string, condition func() bool) time.Duration {
	s.t.Helper()
	start := s.elapsed
	for !condition() {
		if s.runFor(bulkmoverpb.LoadInterval); s.elapsed-start > timeout {
			s.t.Fatalf("after %v, it is not true that %s; the loads are %.2f, the sizes %.2f, and the notes %q",
				timeout, description, s.listLoadRatios(), s.listSizeRatios(), s.getStatus().Notes)
		}
	}
	return s.elapsed - start
}

func (s *simulation) getStatus() *bulkmoverpb.BalancerStatus {
	return s.balancer.GetStatus(s.t.Context())
}

func (s *simulation) isBalanced() bool { return s.balancer.GetCachedStatus().IsBalanced }

func (s *simulation) requireNote(expected string) {
	s.t.Helper()
	if notes := s.getStatus().Notes; !strings.Contains(strings.Join(notes, " "), expected) {
		s.t.Fatalf("the notes are %q; expected one with %q", notes, expected)
	}
}

// measureRanges adds the noise of random arrivals, and 3% more.
func (s *simulation) measureRanges() {
	for _, each := range s.ranges {
		rate := each.getTrueRate(s.elapsed)
		each.rate = max(0, rate+s.random.NormFloat64()*(0.03*rate+math.Sqrt(rate/bulkmoverpb.LoadInterval.Seconds())))
		if s.elapsed < each.changedAt+2*bulkmoverpb.LoadInterval {
			each.rate = 0
		}
	}
}

func (s *simulation) endMoves() {
	s.openMoves = slices.DeleteFunc(s.openMoves, func(move *simulatedMove) bool {
		if move.endsAt > s.elapsed {
			return false
		}
		if move.Progress.AbortReason == "" && s.abortsMove != nil && s.abortsMove(move.Move) {
			move.Progress.AbortReason = "the writes outrun the move"
		}
		move.EndedUnixMs, move.Progress.State = s.getTime().UnixMilli(), bulkmoverpb.MoveState_MOVE_STATE_ABORTED
		if move.Progress.AbortReason == "" {
			move.Progress.State = bulkmoverpb.MoveState_MOVE_STATE_COMPLETED
			move.moved.group, move.moved.changedAt, move.moved.rate = move.destination, s.elapsed, 0
			move.moved.visitedGroupIDs = append(move.moved.visitedGroupIDs, move.destination.id)
		}
		s.endedMoves = append(s.endedMoves, move.Move)
		return true
	})
}

func (s *simulation) sumRanges(getValue func(*simulatedRange) float64) []float64 {
	sums := make([]float64, len(s.groups))
	for _, each := range s.ranges {
		sums[each.group.id-1] += getValue(each)
	}
	return sums
}

func divideByMean(values []float64) []float64 {
	sum := 0.0
	for _, value := range values {
		sum += value
	}
	for index := range values {
		values[index] *= float64(len(values)) / sum
	}
	return values
}

func (s *simulation) listLoadRatios() []float64 {
	return divideByMean(s.sumRanges(func(r *simulatedRange) float64 { return r.getTrueRate(s.elapsed) }))
}

func (s *simulation) listSizeRatios() []float64 {
	return divideByMean(s.sumRanges((*simulatedRange).getBytes))
}

func getMaxDeviation(ratios []float64) float64 {
	return max(slices.Max(ratios)-1, 1-slices.Min(ratios))
}

func (s *simulation) getTotalBytes() (total float64) {
	for _, each := range s.ranges {
		total += each.getBytes()
	}
	return total
}

// listUsedBytes counts the whole of each incoming copy.
func (s *simulation) listUsedBytes() []float64 {
	usedBytes := s.sumRanges((*simulatedRange).getBytes)
	for _, move := range s.openMoves {
		usedBytes[move.destination.id-1] += move.moved.getBytes()
	}
	return usedBytes
}

func (s *simulation) findRange(name string) *simulatedRange {
	return s.ranges[slices.IndexFunc(s.ranges, func(each *simulatedRange) bool { return each.rangeName == name })]
}

func (s *simulation) startMove(moved *simulatedRange, destination *simulatedGroup, reason string) *simulatedMove {
	s.moveCount++
	move := &simulatedMove{
		moved: moved, destination: destination, endsAt: s.elapsed + time.Duration((0.5+moved.getBytes()/s.copyRate)*float64(time.Second)),
		Move: &bulkmoverpb.Move{
			Id: uint64(1 + s.moveCount), Partition: moved.rangeName, Bounds: moved.describe().Bounds, SourceGroup: moved.group.id,
			DestinationGroup: destination.id, BalancerReason: reason, CreatedUnixMs: s.getTime().UnixMilli(), StartedUnixMs: s.getTime().UnixMilli(),
			Progress: &bulkmoverpb.MoveProgress{State: bulkmoverpb.MoveState_MOVE_STATE_COPYING, CopiedBytes: 1, TotalBytes: uint64(moved.getBytes())},
		},
	}
	s.openMoves, s.movedBytes = append(s.openMoves, move), s.movedBytes+moved.getBytes()
	return move
}

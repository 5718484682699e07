// Package simulation runs the real catalog, mover, resolver, repair, divider, transfer and store state machines over
// modelled Raft groups, stores, staging areas and a modelled network.
//
// A run uses one goroutine and a virtual clock, and is a function of its configuration. Records have
// modelled sizes and no content, so terabytes move in seconds. An oracle checks every commit, apply,
// read and acknowledgement. Only tests use the package; see journal/simulation.md.
package simulation

import (
	"cmp"
	"container/heap"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

const groupSize = 3

var startTime = time.Unix(1_800_000_000, 0)

type config struct {
	seed       uint64
	groupCount int
	// Partition i is created in group i modulo groupCount.
	partitions []partitionShape
	// bytesPerSecond is the rate at which a node exports, and at which it downloads.
	bytesPerSecond float64
	// linkBytesPerSecond, unless it is 0, limits each direction of each node, and selects the model of links.go.
	linkBytesPerSecond float64
	// logRetention, changeIndexLimit and retainedChangeIndexLimit count log entries.
	logRetention, changeIndexLimit, retainedChangeIndexLimit int
	// generationSize is Write.GenerationSize. If it is 0, writes have no ID and are never repeated.
	generationSize uint32
	// forgetsResults makes every store miss its write results, to show that the oracle notices.
	forgetsResults bool
	// isAtVersion4 keeps the groups at that cluster version.
	isAtVersion4 bool
	// splitProbability is the share of an operator's moves that are splits instead. Unless it is 0, writes allow any prefixes.
	splitProbability float64
	// mergeProbability is the share of an operator's actions on an idle range that lead to its merge with the next one.
	mergeProbability float64
	// trace, if set, receives one line for each call, commit and fault.
	trace io.Writer
}

type event struct {
	at       time.Duration
	sequence uint64
	run      func()
}

type eventQueue []*event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *eventQueue) Push(x any)   { *q = append(*q, x.(*event)) }

func (q eventQueue) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].sequence < q[j].sequence
}

func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

type simulation struct {
	config
	random       *rand.Rand
	now          time.Duration
	events       eventQueue
	lastSequence uint64

	groups         []*group
	nodes          []*node
	nodesByAddress map[string]*node
	models         []*partitionModel
	network        network
	// flows is in the order of their start.
	flows []*flow
	// files holds the content of every exported file. A node can read only those that it holds.
	files       map[fileID][]record
	fileResults map[fileID][]storemachine.StoredResult
	// lastID is the latest ID given to a partition, move, replica or written value.
	lastID uint64

	// counts holds how often each fault and each noteworthy outcome occurred.
	counts map[string]int
	// peakLogLength and peakStagingBytes are the maxima over all nodes.
	peakLogLength    int
	peakStagingBytes uint64

	// onAppend and onCommit, if set, see each command that a leader appends and a group commits.
	onAppend, onCommit func(*group, *clusterpb.Command)
	// mergedModels has the ranges that merges have removed from models.
	mergedModels []*partitionModel
	// onSplit, if set, sees the upper range of each split, and onSplitSync the node of each durable step of one.
	onSplit     func(*partitionModel)
	onSplitSync func(*node)
	// digestScanDelay is added to each scan of a provisional store. No store in unreadStoreIDs is read back.
	digestScanDelay time.Duration
	unreadStoreIDs  map[uint64]bool
	// firstAttempts maps each attempt of a write that was sent to another range to the first one.
	firstAttempts map[*clusterpb.Write]*clusterpb.Write
	// interceptCall, if set, may return true to take a request over; deliver then sends it on.
	interceptCall func(to *node, request proto.Message, deliver func()) bool
}

// violation is the panic value that ends a run.
type violation string

// runSimulation starts a cluster with the configured partitions, runs scenario, and returns the first
// violation or panic.
func runSimulation(config config, scenario func(*simulation)) (s *simulation, err error) {
	s = &simulation{
		config: config, random: rand.New(rand.NewPCG(config.seed, 0)),
		nodesByAddress: map[string]*node{}, files: map[fileID][]record{}, counts: map[string]int{},
		fileResults: map[fileID][]storemachine.StoredResult{}, firstAttempts: map[*clusterpb.Write]*clusterpb.Write{},
	}
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case violation:
			err = fmt.Errorf("seed %d at %s: %s", s.seed, s.now, cause)
		default:
			err = fmt.Errorf("seed %d at %s: panic: %v\n%s", s.seed, s.now, cause, debug.Stack())
		}
	}()
	for range config.groupCount {
		s.addGroup()
	}
	if config.linkBytesPerSecond > 0 {
		s.tickLinks()
	}
	s.waitUntil("every group has a leader", 10*time.Second, func() bool {
		return !slices.ContainsFunc(s.groups, func(g *group) bool { return g.getLeader() == nil })
	})
	for index, shape := range config.partitions {
		s.createPartition(shape, s.groups[index%len(s.groups)])
	}
	s.runFor(100 * time.Millisecond)
	scenario(s)
	return s, nil
}

func (s *simulation) schedule(delay time.Duration, run func()) {
	s.lastSequence++
	heap.Push(&s.events, &event{at: s.now + delay, sequence: s.lastSequence, run: run})
}

// runUntil runs events until isDone holds after one, and returns false if timeout passes first.
func (s *simulation) runUntil(timeout time.Duration, isDone func() bool) bool {
	deadline := s.now + timeout
	for !isDone() {
		if len(s.events) == 0 || s.events[0].at > deadline {
			s.now = deadline
			return false
		}
		next := heap.Pop(&s.events).(*event)
		s.now = next.at
		next.run()
	}
	return true
}

func (s *simulation) runFor(duration time.Duration) {
	s.runUntil(duration, func() bool { return false })
}

func (s *simulation) waitUntil(description string, timeout time.Duration, isDone func() bool) {
	if !s.runUntil(timeout, isDone) {
		s.failf("timeout of %s while waiting until %s\n%s", timeout, description, s.describeCluster())
	}
}

func (s *simulation) failf(format string, arguments ...any) {
	panic(violation(fmt.Sprintf(format, arguments...)))
}

func (s *simulation) tracef(format string, arguments ...any) {
	if s.trace != nil {
		fmt.Fprintf(s.trace, "%.4f %s\n", s.now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

// countEvent counts one occurrence of name at subject.
func (s *simulation) countEvent(name string, subject any) {
	s.counts[name]++
	s.tracef("%s: %v", name, subject)
}

func (s *simulation) getTime() time.Time { return startTime.Add(s.now) }

func (s *simulation) allocateID() uint64 {
	s.lastID++
	return s.lastID
}

func (s *simulation) drawChance(probability float64) bool {
	return probability > 0 && s.random.Float64() < probability
}

func (s *simulation) drawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(s.random.Int64N(int64(high-low)+1))
}

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

// listKeys returns the keys in order, because the order of a map iteration is not seeded.
func listKeys[K cmp.Ordered, V any](elements map[K]V) []K {
	if len(elements) == 0 {
		return nil
	}
	return slices.Sorted(maps.Keys(elements))
}

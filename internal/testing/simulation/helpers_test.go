package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/keyrange"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

// chunkRecordBytes is the size of a large record that fills one chunk with its small neighbour.
const chunkRecordBytes = transfer.ChunkBytes - 1<<10

// newConfig returns two groups, and a partition in the first that has chunkCount chunks.
func newConfig(seed uint64, chunkCount int) config {
	return config{
		seed: seed, groupCount: 2, bytesPerSecond: 400e6, trace: getTraceWriter(),
		logRetention: 1000, changeIndexLimit: 1000, retainedChangeIndexLimit: 1_000_000,
		partitions: []partitionShape{
			{keyCount: 2 * chunkCount, largeRecordBytes: chunkRecordBytes, smallRecordBytes: 100},
		},
	}
}

// runScenario runs scenario with a workload on each partition, and then requires convergence.
func runScenario(t *testing.T, config config, requestInterval time.Duration, scenario func(*simulation)) *simulation {
	t.Helper()
	s, err := runSimulation(config, func(s *simulation) {
		load := &workload{interval: requestInterval}
		for _, model := range s.models {
			s.startWorkload(model, load)
		}
		scenario(s)
		load.isStopped, s.interceptCall = true, nil
		s.waitForConvergence()
	})
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// startFirstMove moves the first partition to the other group.
func (s *simulation) startFirstMove(options *bulkmoverpb.MoveOptions) *moveRecord {
	return s.startMove(s.models[0], s.drawOtherGroup(s.models[0].owner), options, 0)
}

// getIncomingState returns the reference's state of the move's store.
func (m *moveRecord) getIncomingState() *clusterpb.StoreState {
	if reference := m.destination.references[m.destinationStoreID]; reference != nil {
		return reference.state
	}
	return nil
}

func (s *simulation) waitForCopiedBytes(move *moveRecord, byteCount uint64) {
	s.waitUntil("the destination has the bytes", 24*time.Hour, func() bool {
		return move.getIncomingState().GetSummary().GetLogicalBytes() >= byteCount
	})
}

// waitForAbort fails the run unless move aborts with a reason that contains cause.
func (s *simulation) waitForAbort(move *moveRecord, cause string) {
	s.waitUntil("the move has ended", 5*time.Minute, func() bool { return move.hasEnded })
	if !strings.Contains(move.abortReason, cause) {
		s.failf("move %d ended with %v and reason %q, expected %q",
			move.spec.Id, move.decision, move.abortReason, cause)
	}
}

func (m *moveRecord) setPaused(isPaused bool) {
	m.editOptions(func(options *bulkmoverpb.MoveOptions) { options.Paused = isPaused })
}

// pauseInMidCopy starts a move, and returns once it is paused with partial coverage and an empty window.
func (s *simulation) pauseInMidCopy() *moveRecord {
	move := s.startFirstMove(&bulkmoverpb.MoveOptions{})
	s.waitForCopiedBytes(move, 1)
	move.setPaused(true)
	s.runFor(3 * time.Second)
	if keyrange.IsFull(move.getIncomingState().Coverage) {
		s.failf("the move paused only after its last chunk")
	}
	return move
}

// missTruncatedWrites stops follower until the log is truncated past it, and waits for its repair.
func (s *simulation) missTruncatedWrites(follower *node) {
	follower.crashProcess(false)
	s.pollUntil("the log is truncated", time.Hour, func() bool {
		return !slices.ContainsFunc(follower.listPeers(),
			func(peer *node) bool { return peer.snapshot.index <= follower.getLastIndex() })
	})
	finishedCount := s.counts["repair finished"]
	follower.startProcess()
	s.pollUntil("the repair has finished", time.Minute,
		func() bool { return s.counts["repair finished"] > finishedCount && follower.isCurrent(follower) })
}

func (g *group) listFollowers() []*node {
	return slices.DeleteFunc(slices.Clone(g.nodes), func(n *node) bool { return n == g.getLeader() })
}

func (s *simulation) requireEvents(names ...string) {
	for _, name := range names {
		if s.counts[name] == 0 {
			s.failf("%q did not occur", name)
		}
	}
}

type heldCall struct {
	request proto.Message
	deliver func()
}

// holdCalls withholds the requests that match, from now until interceptCall is replaced.
func (s *simulation) holdCalls(isMatch func(to *node, request proto.Message) bool) *[]heldCall {
	held := &[]heldCall{}
	s.interceptCall = func(to *node, request proto.Message, deliver func()) bool {
		if !isMatch(to, request) {
			return false
		}
		*held = append(*held, heldCall{request, deliver})
		return true
	}
	return held
}

func deliverCalls(held []heldCall) {
	for _, call := range held {
		call.deliver()
	}
}

// asCommand returns nil for another request, so that the getters of commands can follow.
func asCommand(request proto.Message) *clusterpb.Command {
	command, _ := request.(*clusterpb.Command)
	return command
}

func asExport(request proto.Message) *clusterpb.ExportRequest {
	export, _ := request.(*clusterpb.ExportRequest)
	return export
}

func isRequestOf[Request proto.Message](_ *node, request proto.Message) bool {
	_, isMatch := request.(Request)
	return isMatch
}

// getNodeByRole numbers the nodes group by group, each group's leader first.
func (s *simulation) getNodeByRole(position int) *node {
	g := s.groups[position/groupSize]
	return append([]*node{g.getLeader()}, g.listFollowers()...)[position%groupSize]
}

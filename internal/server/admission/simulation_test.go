package admission

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/storage/syncmarker"
)

var (
	seedCount    = flag.Uint64("seeds", 3000, "the number of seeds in TestRandomFaultsLoseNoAcknowledgedWrite")
	selectedSeed = flag.Uint64("seed", 0, "run only this seed, and print its steps")
)

const faultCount = 20

// simulation is one group, with a control group unless record is nil, in which case it is the control group.
type simulation struct {
	random   *rand.Rand
	mutation mutation
	nodes    []*node
	seeds    []*clusterpb.Member
	// record is the control group's, and is immutable.
	record        *clusterpb.GroupProgress
	isControlDown bool
	controlTokens TokenTable
	// isolatedID is a node that runs and can reach no other, as if it were paused; 0 if none.
	isolatedID  uint64
	lossPercent int
	// focusPercent of the faults hit node 1, because some rules matter only after several restarts of one node.
	focusPercent int
	// clock also supplies unique IDs. It advances faster than terms do.
	clock uint64

	// acknowledged has the ID of each acknowledged write, by index - 1, since the latest accepted restore.
	acknowledged         []uint64
	acceptedRestoreCount uint64
	// isExcused ends the run: an undetectable restore has taken the last copy of a write, which the assumptions exclude.
	isExcused        bool
	hasRestoredImage bool
	violation        string

	actionCounts                     map[Action]int
	tokenProofCount, acceptanceCount int
	isLogging                        bool
	steps                            []string
}

func newSimulation(seed uint64, voterCount uint64, isControlGroup bool) *simulation {
	s := &simulation{random: rand.New(rand.NewPCG(seed, 0)), actionCounts: map[Action]int{}, controlTokens: TokenTable{}}
	var members []*clusterpb.Member
	for id := uint64(1); id <= voterCount; id++ {
		s.seeds = append(s.seeds, &clusterpb.Member{NodeId: id})
		members = append(members, &clusterpb.Member{NodeId: id, ReplicaId: id << 32, Voter: true})
	}
	if !isControlGroup {
		s.record = &clusterpb.GroupProgress{Incarnation: GetIncarnation(members)}
	}
	for _, member := range members {
		n := &node{simulation: s, id: member.NodeId, marker: syncmarker.Position{Generation: 1}, disk: &disk{
			entries: []entry{{term: 1, members: members}}, term: 1, commitIndex: 1,
			metadata: &clusterpb.ReplicaMetadata{
				ReplicaId: member.ReplicaId, InitialMembers: members, Members: members, MembersIndex: 1, MembersTerm: 1, LogGeneration: 1,
			},
		}}
		n.startProcess()
		s.nodes = append(s.nodes, n)
	}
	return s
}

func (s *simulation) newID() uint64 { s.clock += 1000; return s.clock }

func (s *simulation) logStep(format string, arguments ...any) {
	if s.isLogging {
		s.steps = append(s.steps, fmt.Sprintf(format, arguments...))
	}
}

func (s *simulation) isAnswerLost() bool { return s.random.IntN(100) < s.lossPercent }

func (n *node) canReach(other *node) bool {
	return other.process != nil && n.isolatedID != n.id && n.isolatedID != other.id && !n.isAnswerLost()
}

// acknowledgeWrites checks the invariant: no index is committed again with another write.
func (s *simulation) acknowledgeWrites(leader *node) {
	if leader.metadata.RestoreCount < s.acceptedRestoreCount {
		return
	}
	for index, committed := range leader.entries[:leader.commitIndex] {
		if index == len(s.acknowledged) {
			s.acknowledged = append(s.acknowledged, committed.id)
		} else if s.acknowledged[index] != committed.id && s.violation == "" && !s.isExcused {
			s.violation = fmt.Sprintf("node %d has replaced the acknowledged write at index %d", leader.id, index+1)
		}
	}
}

// runRound lets each node in turn exchange its status, decide, and do its part in Raft.
func (s *simulation) runRound() {
	for _, index := range s.random.Perm(len(s.nodes)) {
		n := s.nodes[index]
		if n.process == nil {
			continue
		}
		n.exchangeWithAll(nil)
		if !IsStartChecked(n.metadata) || n.decision.IsReported {
			n.callControlGroup()
		}
		n.performDecision()
		switch {
		case n.isLeader():
			if n.proposeWrite(); n.isLeader() {
				n.promoteLearner()
			}
			if n.isLeader() && s.random.IntN(3) == 0 {
				s.recordProgress(n)
			}
		case !n.isRunning():
		case n.leaderID == 0 || !s.nodes[n.leaderID-1].isLeader() || !n.canReach(s.nodes[n.leaderID-1]):
			if n.leaderID = 0; s.random.IntN(2) == 0 && len(n.listReachableMembers()) > 0 {
				n.runElection()
			}
		}
	}
}

func (s *simulation) runRounds(count int) {
	for range count {
		s.runRound()
	}
}

// recordProgress is the control group's poll, which only a leader with a majority answers.
func (s *simulation) recordProgress(leader *node) {
	if s.record == nil || s.isControlDown || !IsStartChecked(leader.metadata) || leader.commitIndex < uint64(len(leader.entries)) ||
		!HasRecordedHistory(leader.metadata, s.record) || leader.commitIndex < s.record.MembersIndex {
		return
	}
	record := proto.CloneOf(s.record)
	record.MembersIndex, record.CommittedIndex = leader.commitIndex, leader.commitIndex
	record.AcknowledgedStates = map[uint64]*clusterpb.AcknowledgedState{}
	for _, member := range leader.getCommittedMembers() {
		state := &clusterpb.AcknowledgedState{}
		RaiseAcknowledgedState(state, s.record.AcknowledgedStates[member.ReplicaId])
		if n := s.nodes[member.NodeId-1]; n.isRunning() && n.metadata.ReplicaId == member.ReplicaId && n.term == leader.term && IsStartChecked(n.metadata) {
			RaiseAcknowledgedState(state, &clusterpb.AcknowledgedState{Term: n.term, MatchIndex: n.commitIndex})
		}
		record.AcknowledgedStates[member.ReplicaId] = state
	}
	s.record = record
}

// acceptRestore is the operator's command, after stopping any node that the others cannot reach.
func (s *simulation) acceptRestore() {
	if s.isolatedID != 0 {
		s.nodes[s.isolatedID-1].process, s.isolatedID = nil, 0
	}
	running := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return n.process == nil || len(n.entries) == 0 })
	if s.isControlDown || 2*len(running) <= len(s.nodes) || slices.ContainsFunc(running, (*node).isLeader) ||
		!slices.ContainsFunc(running, func(n *node) bool { return n.decision.IsReported }) {
		return
	}
	s.logStep("an operator accepts a restore")
	s.acceptedRestoreCount, s.acknowledged = s.newID(), nil
	s.acceptanceCount++
	if s.record != nil {
		s.record = &clusterpb.GroupProgress{Incarnation: s.record.Incarnation, RestoreCount: s.acceptedRestoreCount}
	}
	for _, n := range running {
		n.Recovery.Observe(Recovery{RestoreCount: s.acceptedRestoreCount, IsInProgress: true})
	}
	// The acceptance covers any disk until the command returns, which it does once the control group has recorded a leader.
	lossPercent := s.lossPercent
	s.lossPercent = 0
	s.runRounds(20)
	s.lossPercent = lossPercent
	s.isExcused = s.isExcused || len(s.acknowledged) == 0 || s.record != nil && s.record.MembersIndex == 0
}

// stopNode ends the process of n by a clean shutdown or a kill, with or without a reboot, and can take a backup.
func (s *simulation) stopNode(n *node) {
	isClean, isReboot := s.random.IntN(3) > 0, s.random.IntN(2) == 0
	s.logStep("node %d stops; clean: %t, reboot: %t, backup %d", n.id, isClean, isReboot, len(n.backups))
	if isClean {
		n.shutDown()
	}
	if n.process = nil; isReboot {
		n.marker = syncmarker.Position{}
	}
	n.backups = append(n.backups, n.clone())
}

type diskKind int

const (
	diskEmpty diskKind = iota
	diskFileCopy
	diskImage
)

// replaceDisk gives the stopped node n an empty disk, or a file copy or a block-level image of one of its latest backups.
func (s *simulation) replaceDisk(n *node, kind diskKind) {
	backupIndex := max(0, len(n.backups)-1-s.random.IntN(3))
	s.logStep("node %d gets backup %d as %s", n.id, backupIndex, []string{"an empty disk", "a file copy", "an image"}[kind])
	if n.disk = nil; kind != diskEmpty {
		n.disk = n.backups[backupIndex].clone()
		n.isCopied = n.isCopied || kind == diskFileCopy
	}
	s.hasRestoredImage = s.hasRestoredImage || kind == diskImage
	if s.random.IntN(4) > 0 {
		n.marker = syncmarker.Position{}
	}
	s.isExcused = s.isExcused || s.hasRestoredImage && slices.ContainsFunc(s.nodes, (*node).listsNoMemberWithLastWrite)
}

// listsNoMemberWithLastWrite reports whether every member that the disk of n lists has lost the last acknowledged write.
func (n *node) listsNoMemberWithLastWrite() bool {
	index := len(n.acknowledged) - 1
	return index >= 0 && n.disk != nil && len(n.entries) > 0 && !slices.ContainsFunc(n.metadata.Members, func(member *clusterpb.Member) bool {
		other := n.nodes[member.NodeId-1]
		return other.disk != nil && len(other.entries) > index && other.entries[index].id == n.acknowledged[index]
	})
}

func (s *simulation) injectFault() {
	n := s.nodes[s.random.IntN(len(s.nodes))]
	if s.random.IntN(100) < s.focusPercent {
		n = s.nodes[0]
	}
	switch choice := s.random.IntN(20); {
	case choice == 0:
		// The control group is only unreachable, or has an election too.
		if s.isControlDown = !s.isControlDown; s.random.IntN(3) == 0 {
			clear(s.controlTokens)
		}
		s.logStep("the control group is down: %t", s.isControlDown)
	case choice == 1:
		s.acceptRestore()
	case choice == 2:
		s.cutPower()
	case choice < 7:
		s.isolateRandomNode()
	case n.process != nil && choice < 9:
		s.stopNode(n)
	default:
		if n.process != nil {
			s.stopNode(n)
		}
		if s.random.IntN(2) == 0 {
			s.isolateRandomNode()
		}
		if choice < 14 && len(n.backups) > 0 {
			s.replaceDisk(n, diskKind(min(s.random.IntN(6), int(diskImage))))
		}
		s.logStep("node %d starts", n.id)
		n.startProcess()
	}
}

func (s *simulation) isolateRandomNode() {
	if s.isolatedID = s.random.Uint64N(uint64(len(s.nodes)) + 1); s.isolatedID == 1 && s.focusPercent > 0 {
		s.isolatedID = 2
	}
	s.logStep("node %d is isolated", s.isolatedID)
}

// cutPower reboots every node, and can restore the group from file copies meanwhile.
func (s *simulation) cutPower() {
	isRestore := s.random.IntN(3) == 0
	for _, n := range s.nodes {
		if n.process, n.marker = nil, (syncmarker.Position{}); isRestore && len(n.backups) > 0 {
			s.replaceDisk(n, diskFileCopy)
		}
		s.logStep("node %d starts after a power loss", n.id)
		n.startProcess()
	}
}

// runRandomFaults returns the simulation at its end, which is early after a violation.
func runRandomFaults(seed uint64, mutation mutation, isLogging bool) *simulation {
	s := newSimulation(seed, []uint64{3, 3, 3, 5}[seed%4], seed%3 == 0)
	s.mutation, s.isLogging = mutation, isLogging
	s.runRounds(4)
	s.lossPercent = []int{0, 0, 5, 20}[s.random.IntN(4)]
	s.focusPercent = []int{0, 90}[s.random.IntN(2)]
	for count := 0; count < faultCount && s.violation == "" && !s.isExcused; count++ {
		s.injectFault()
		s.runRounds(s.random.IntN(8))
	}
	s.logStep("all faults end")
	s.isolatedID, s.isControlDown, s.lossPercent = 0, false, 0
	for _, n := range s.nodes {
		if n.process == nil {
			n.startProcess()
		}
	}
	s.runRounds(10)
	return s
}

func TestRandomFaultsLoseNoAcknowledgedWrite(t *testing.T) {
	t.Parallel()
	firstSeed, lastSeed := uint64(1), *seedCount
	if *selectedSeed != 0 {
		firstSeed, lastSeed = *selectedSeed, *selectedSeed
	}
	actionCounts := map[Action]int{}
	var tokenProofCount, acceptanceCount, excusedCount, violationCount int
	for seed := firstSeed; seed <= lastSeed && violationCount < 10; seed++ {
		s := runRandomFaults(seed, mutation{}, *selectedSeed != 0)
		if s.violation != "" {
			violationCount++
			t.Errorf("seed %d: %s\n%s", seed, s.violation, strings.Join(s.steps, "\n"))
		}
		for action, count := range s.actionCounts {
			actionCounts[action] += count
		}
		if tokenProofCount, acceptanceCount = tokenProofCount+s.tokenProofCount, acceptanceCount+s.acceptanceCount; s.isExcused {
			excusedCount++
		}
	}
	t.Logf("%d proofs by token, %d accepted restores, %d runs ended early; actions: %v", tokenProofCount, acceptanceCount, excusedCount, actionCounts)
	for _, action := range []Action{ActionSpendToken, ActionMarkProven, ActionJoin, ActionExclude, ActionRejoin, ActionAdoptRecovery} {
		if actionCounts[action] == 0 && *selectedSeed == 0 {
			t.Errorf("no seed reached action %d", action)
		}
	}
}

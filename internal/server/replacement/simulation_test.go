package replacement

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/internal/base/failuredomain"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

var seedCount = flag.Uint64("seeds", 100, "the number of seeds of TestRandomFaults")

const (
	simulatedReplaceAfter = 10 * time.Second
	simulatedZoneCount    = 4
	// Each step takes a second.
	faultStepCount, healingStepCount = 300, 200
)

type simulatedNode struct {
	id   uint64
	zone string
	// downSince is zero while the node runs.
	downSince time.Time
	// group is what the node's disk is bound to.
	group uint64
	// isLost is set for a node that never returns.
	isLost bool
	// copySeconds is what its copy still needs.
	copySeconds int
	// joinedAt is when it was bound to group.
	joinedAt time.Time
}

// delayedAction is a call that has timed out, and can still apply.
type delayedAction struct {
	Action
	leaderTerm int
}

// simulation has real catalogs. Its groups change their members by the rules of package replica.
type simulation struct {
	t        *testing.T
	random   *rand.Rand
	now      time.Time
	version  uint32
	nodes    map[uint64]*simulatedNode
	catalogs []*catalog.Catalog
	// members has those of each catalog.
	members    [][]*clusterpb.Member
	planner    *Planner
	registry   *Registry
	leaderTerm int
	delayed    []delayedAction
	// hasStaleAction is set once an action of an earlier leader has applied, which no later leader could foresee.
	hasStaleAction bool
	counts         map[string]int
}

func newSimulation(t *testing.T, seed uint64, counts map[string]int) *simulation {
	s := &simulation{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), now: time.Unix(1, 0), version: clusterpb.ClusterVersion5,
		nodes: map[uint64]*simulatedNode{}, counts: counts,
	}
	for group := range 3 + s.random.Uint64N(8) {
		var members []*clusterpb.Member
		for _, zone := range s.random.Perm(simulatedZoneCount)[:3] {
			node := s.addNode(group, zone)
			members = append(members, &clusterpb.Member{NodeId: node.id, Address: formatAddress(node.id), ReplicaId: node.id, Voter: true})
		}
		s.catalogs, s.members = append(s.catalogs, catalog.New(members)), append(s.members, members)
	}
	s.electControlLeader()
	return s
}

func formatAddress(id uint64) string { return fmt.Sprintf("host%d:1", id) }

func (s *simulation) addNode(group uint64, zone int) *simulatedNode {
	node := &simulatedNode{id: uint64(len(s.nodes) + 1), zone: fmt.Sprint("zone", zone), group: group, copySeconds: 1 + s.random.IntN(15)}
	s.nodes[node.id] = node
	return node
}

func (s *simulation) listNodes() []*simulatedNode {
	return slices.SortedFunc(maps.Values(s.nodes), func(a, b *simulatedNode) int { return int(a.id) - int(b.id) })
}

func (s *simulation) electControlLeader() {
	s.leaderTerm++
	s.planner, s.registry = &Planner{Limits: Limits{ReplaceAfter: simulatedReplaceAfter, MaxRunningCount: 2}}, &Registry{}
}

// getDownDuration is the outage that group sees. A node that is bound to another group never answers it.
func (s *simulation) getDownDuration(group uint64, member *clusterpb.Member) time.Duration {
	switch node := s.nodes[member.NodeId]; {
	case node.group != group && node.group != clusterpb.NoGroup:
		return s.now.Sub(node.joinedAt) + time.Millisecond
	case !node.downSince.IsZero():
		return s.now.Sub(node.downSince) + time.Millisecond
	}
	return 0
}

func (s *simulation) hasQuorum(group uint64) bool {
	return catalog.HasMajority(s.members[group], func(member *clusterpb.Member) bool { return s.getDownDuration(group, member) == 0 })
}

func (s *simulation) describeGroup(group uint64) *messagepb.GroupStatus {
	status := &messagepb.GroupStatus{Id: group}
	if s.hasQuorum(group) {
		status.LeaderNodeId = 1
	}
	for _, member := range s.members[group] {
		status.Nodes = append(status.Nodes, &messagepb.NodeStatus{
			Id: member.NodeId, Address: member.Address, Zone: s.nodes[member.NodeId].zone, Voter: member.Voter, ReplicaId: member.ReplicaId,
			ReplacesNodeId: member.ReplacesNodeId, DownMs: uint64(s.getDownDuration(group, member).Milliseconds()),
		})
	}
	return status
}

func (s *simulation) applyCommand(group uint64, command *clusterpb.Command) error {
	_, err := s.catalogs[group].Apply(0, command)
	s.members[group] = s.catalogs[group].GetMembers()
	return err
}

func (s *simulation) changeMember(group uint64, action clusterpb.ChangeMember_Action, nodeID, replicaID uint64) {
	change := &clusterpb.ChangeMember{Action: action, NodeId: nodeID, ReplicaId: replicaID}
	if err := s.applyCommand(group, &clusterpb.Command{Kind: &clusterpb.Command_ChangeMember{ChangeMember: change}}); err != nil {
		s.t.Fatalf("group %d has refused %v: %v", group, change, err)
	}
}

// advanceGroup takes one step of each replacement.
func (s *simulation) advanceGroup(group uint64) {
	for _, member := range s.members[group] {
		members, node := s.members[group], s.nodes[member.NodeId]
		if member = catalog.FindMember(members, member.NodeId); member == nil || !s.hasQuorum(group) {
			continue
		}
		switch replaced := catalog.FindMember(members, member.ReplacesNodeId); {
		case !member.Voter && s.getDownDuration(group, member) > 0:
		case member.ReplicaId == 0:
			node.group, node.joinedAt = group, s.now
			s.changeMember(group, clusterpb.ChangeMember_ACTION_ADD_LEARNER, node.id, node.id)
		case !member.Voter && node.copySeconds > 0:
			node.copySeconds--
		case replaced != nil && (member.Voter || s.getDownDuration(group, replaced) > 0):
			s.changeMember(group, clusterpb.ChangeMember_ACTION_REMOVE_MEMBER, replaced.NodeId, replaced.ReplicaId)
		case !member.Voter:
			s.changeMember(group, clusterpb.ChangeMember_ACTION_PROMOTE, node.id, node.id)
			s.counts["completed replacements"]++
		}
	}
}

func (s *simulation) applyAction(action Action) {
	member := catalog.FindMember(s.members[action.Group], action.NodeID)
	if action.Spare != nil {
		expect := &clusterpb.ExpectMember{Node: &messagepb.NodeAddress{Id: action.Spare.Id, Address: action.Spare.Address}, ReplacesNodeId: action.NodeID}
		_ = s.applyCommand(action.Group, &clusterpb.Command{Kind: &clusterpb.Command_ExpectMember{ExpectMember: expect}}) // A late one is refused.
	} else if member != nil && !member.Voter {
		s.changeMember(action.Group, clusterpb.ChangeMember_ACTION_REMOVE_MEMBER, member.NodeId, member.ReplicaId)
		s.counts["removed learners"]++
	}
}

// runControlLeader makes one decision. With hasFaults, polls fail, and actions are lost or left in an uncommitted log.
func (s *simulation) runControlLeader(hasFaults bool) {
	var groups []*messagepb.GroupStatus
	for group := range uint64(len(s.catalogs)) {
		isAnswered := s.hasQuorum(group) && (!hasFaults || s.random.IntN(12) > 0)
		// A leader that answers has committed its log. Only an earlier control leader's call can still be in the network.
		s.delayed = slices.DeleteFunc(s.delayed, func(action delayedAction) bool {
			isStale := action.leaderTerm != s.leaderTerm
			isDue := action.Group == group && isAnswered && (!isStale || !hasFaults || s.random.IntN(4) == 0)
			if isDue {
				s.applyAction(action.Action)
				s.hasStaleAction = s.hasStaleAction || isStale
			}
			return isDue
		})
		if groups = append(groups, s.describeGroup(group)); !isAnswered {
			groups[group].LeaderNodeId = 0
		}
	}
	for _, node := range s.listNodes() {
		if node.group == clusterpb.NoGroup && node.downSince.IsZero() {
			spare := &messagepb.SpareStatus{Id: node.id, Address: formatAddress(node.id), Zone: node.zone, FreeDiskBytes: 1 << 40}
			if err := s.registry.RecordAnnouncement(spare, s.now); err != nil {
				s.t.Fatal(err)
			}
		}
	}
	plan := s.planner.Decide(Snapshot{Now: s.now, ClusterVersion: s.version, Groups: groups, Spares: s.registry.ListSpares(groups, s.now), IsFresh: true})
	for _, action := range plan.Actions {
		s.checkAction(action)
		switch outcome := s.random.IntN(4); {
		case hasFaults && outcome == 0:
			s.delayed = append(s.delayed, delayedAction{action, s.leaderTerm})
		case !hasFaults || outcome > 1:
			s.applyAction(action)
		}
	}
}

// checkAction compares action with the true state, not with the snapshot.
func (s *simulation) checkAction(action Action) {
	voterCount, downCount := 0, 0
	for group := range uint64(len(s.catalogs)) {
		for _, member := range s.members[group] {
			voterCount += convertFlag(member.Voter)
			downCount += convertFlag(member.Voter && s.getDownDuration(group, member) > 0)
		}
	}
	member := catalog.FindMember(s.members[action.Group], action.NodeID)
	switch boundGroup := s.nodes[action.NodeID].group; {
	case boundGroup != action.Group && boundGroup != clusterpb.NoGroup && action.Spare == nil && member.ReplicaId == 0:
		s.counts["removals from a second group"]++
	case s.version < clusterpb.ClusterVersion6 || !s.hasQuorum(action.Group) || downCount > 1 && 4*downCount > voterCount:
		s.t.Fatalf("action %+v at version %d, with %d of %d voters down", action, s.version, downCount, voterCount)
	case s.getDownDuration(action.Group, member) < simulatedReplaceAfter || action.Spare == nil && member.Voter:
		s.t.Fatalf("action %+v on member %v, which is down for %v", action, member, s.getDownDuration(action.Group, member))
	}
}

func (s *simulation) checkInvariants() {
	groupIDs, runningCount := map[uint64]uint64{}, 0
	for group := range uint64(len(s.catalogs)) {
		status := s.describeGroup(group)
		runningCount += convertFlag(slices.ContainsFunc(status.Nodes, func(node *messagepb.NodeStatus) bool {
			return node.ReplacesNodeId != 0 && node.DownMs == 0
		}))
		for _, node := range status.Nodes {
			if otherID, isListed := groupIDs[node.Id]; isListed && !s.hasStaleAction {
				s.t.Fatalf("node %d is a member of groups %d and %d", node.Id, otherID, group)
			}
			groupIDs[node.Id] = group
		}
		// For a moment, a node that has returned votes beside its replacement.
		isSettled := !slices.ContainsFunc(status.Nodes, func(node *messagepb.NodeStatus) bool { return node.Voter && node.ReplacesNodeId != 0 })
		if zone := failuredomain.Zone.FindCritical(status.Nodes); zone != "" && isSettled && !s.hasStaleAction {
			s.t.Fatalf("%s is critical for %v", zone, status)
		}
	}
	// A replacement that was taken for dead can return after another has started.
	if runningCount > s.planner.MaxRunningCount && !s.hasStaleAction && s.counts["returned replacements"] == 0 {
		s.t.Fatalf("%d replacements are running", runningCount)
	}
}

func (s *simulation) setRunning(node *simulatedNode, isRunning bool) {
	if !isRunning && node.downSince.IsZero() {
		node.downSince = s.now
	} else if isRunning && !node.isLost && !node.downSince.IsZero() {
		for group, members := range s.members {
			if member := catalog.FindMember(members, node.id); member.GetReplacesNodeId() != 0 &&
				s.getDownDuration(uint64(group), member) >= simulatedReplaceAfter {
				s.counts["returned replacements"]++
			}
		}
		node.downSince = time.Time{}
	}
}

// canLose reports whether the cluster can heal without node: its group keeps a majority, and the outage stays narrow.
func (s *simulation) canLose(node *simulatedNode) bool {
	lostCount := 0
	for _, members := range s.members {
		if !catalog.HasMajority(members, func(member *clusterpb.Member) bool { return member.NodeId != node.id && !s.nodes[member.NodeId].isLost }) {
			return false
		}
		for _, member := range members {
			lostCount += convertFlag(member.Voter && s.nodes[member.NodeId].isLost)
		}
	}
	return lostCount < 2
}

func (s *simulation) injectFault() {
	nodes := s.listNodes()
	node := nodes[s.random.IntN(len(nodes))]
	if s.random.IntN(3) == 0 {
		node = nodes[len(nodes)-1-s.random.IntN(3)] // The newest spares are often learners.
	}
	switch kind := s.random.IntN(100); {
	case kind < 5:
		s.setRunning(node, false)
	case kind < 12 && s.canLose(node):
		s.setRunning(node, false)
		node.isLost = true
	case kind == 12:
		for _, other := range nodes {
			if other.zone == node.zone {
				s.setRunning(other, false)
			}
		}
	case kind < 18:
		for _, other := range nodes {
			s.setRunning(other, other.downSince.IsZero() || s.random.IntN(4) > 0)
		}
	case kind < 26:
		s.electControlLeader()
	case kind < 40:
		s.addNode(clusterpb.NoGroup, s.random.IntN(simulatedZoneCount))
	case kind < 43:
		s.version = clusterpb.ClusterVersion6
	}
}

// checkNoSurplusMember follows a decision without faults, which must have removed a spare that has joined another group.
func (s *simulation) checkNoSurplusMember() {
	for group, members := range s.members {
		for _, member := range members {
			if boundGroup := s.nodes[member.NodeId].group; boundGroup != uint64(group) && boundGroup != clusterpb.NoGroup &&
				!s.nodes[member.NodeId].isLost && catalog.FindMember(s.members[boundGroup], member.NodeId).GetReplicaId() != 0 {
				s.t.Fatalf("group %d still lists node %d of group %d", group, member.NodeId, boundGroup)
			}
		}
	}
}

func (s *simulation) runStep(hasFaults bool) {
	s.now = s.now.Add(time.Second)
	for group := range uint64(len(s.catalogs)) {
		s.advanceGroup(group)
	}
	if s.hasQuorum(0) {
		s.runControlLeader(hasFaults)
	}
	if !hasFaults {
		s.checkNoSurplusMember()
	}
	s.checkInvariants()
}

func TestRandomFaults(t *testing.T) {
	totals := map[string]int{}
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := newSimulation(t, seed, map[string]int{})
			for range faultStepCount {
				s.injectFault()
				s.runStep(true)
			}
			s.version = clusterpb.ClusterVersion6
			for _, node := range s.listNodes() {
				s.setRunning(node, true)
			}
			for index := range 4 * simulatedZoneCount {
				s.addNode(clusterpb.NoGroup, index%simulatedZoneCount)
			}
			for range healingStepCount {
				s.runStep(false)
			}
			for group := range uint64(len(s.catalogs)) {
				// A replacement that never joined stays once its predecessor has returned. It has no part in Raft.
				status := s.describeGroup(group)
				joined := slices.DeleteFunc(slices.Clone(status.Nodes), func(node *messagepb.NodeStatus) bool { return node.ReplicaId == 0 })
				if len(joined) != 3 || slices.ContainsFunc(joined, func(node *messagepb.NodeStatus) bool { return !node.Voter || node.DownMs > 0 }) {
					t.Fatalf("group %d has not healed: %v", group, status)
				}
			}
			for name, count := range s.counts {
				totals[name] += count
			}
			totals["seeds with a stale action"] += convertFlag(s.hasStaleAction)
		})
	}
	if t.Log(totals); totals["completed replacements"] == 0 || totals["removed learners"] == 0 || totals["seeds with a stale action"] == 0 {
		t.Error("a kind of event has not happened")
	}
}

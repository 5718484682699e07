package replacement

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
)

const deadMs = 60_000

func newPlanner() *Planner {
	return &Planner{Limits: Limits{ReplaceAfter: deadMs * time.Millisecond, MaxRunningCount: 1}}
}

// newSnapshot has four groups with nodes 3g+1 to 3g+3 in the zones a, b and c, and spares from 101 in spareZones.
func newSnapshot(spareZones ...string) Snapshot {
	snapshot := Snapshot{Now: time.Unix(1, 0), ClusterVersion: clusterpb.ClusterVersion6, IsFresh: true}
	for groupID := range uint64(4) {
		group := &messagepb.GroupStatus{Id: groupID, LeaderNodeId: 3*groupID + 1}
		for index, zone := range []string{"a", "b", "c"} {
			id := 3*groupID + uint64(index) + 1
			group.Nodes = append(group.Nodes, &messagepb.NodeStatus{Id: id, ReplicaId: id, Address: formatAddress(id), Zone: zone, Voter: true})
		}
		snapshot.Groups = append(snapshot.Groups, group)
	}
	for index, zone := range spareZones {
		id := uint64(101 + index)
		snapshot.Spares = append(snapshot.Spares, &messagepb.SpareStatus{Id: id, Address: formatAddress(id), Zone: zone, FreeDiskBytes: 1 << 30})
	}
	return snapshot
}

func (s Snapshot) setDownMs(downMs uint64, ids ...uint64) {
	for _, id := range ids {
		s.Groups[(id-1)/3].Nodes[(id-1)%3].DownMs = downMs
	}
}

func requireReplacement(t *testing.T, plan Plan, nodeID, spareID uint64) {
	t.Helper()
	if len(plan.Actions) != 1 || plan.Actions[0].NodeID != nodeID || plan.Actions[0].Spare.GetId() != spareID {
		t.Fatalf("the plan is %+v; expected spare %d for node %d", plan, spareID, nodeID)
	}
}

func TestSpareOfTheDeadNodesZoneIsPreferred(t *testing.T) {
	snapshot := newSnapshot("a", "", "d", "c")
	snapshot.setDownMs(deadMs, 6)
	for _, expectedID := range []uint64{104, 103, 102} {
		requireReplacement(t, newPlanner().Decide(snapshot), 6, expectedID)
		snapshot.Spares = snapshot.Spares[:len(snapshot.Spares)-1]
	}
}

func TestWaitReasonsNameTheCause(t *testing.T) {
	for expectedText, change := range map[string]func(*Snapshot){
		"no spare is available":            func(s *Snapshot) { s.Spares[0].UnavailableReason = "stopped" },
		"if zone a failed":                 func(s *Snapshot) { s.Spares[0].Zone = "a" },
		"if host host4 failed":             func(s *Snapshot) { s.Spares[0].Address = "host4:2" },
		"of free disk space":               func(s *Snapshot) { s.Groups[1].ReplicaBytes = 1 << 30 },
		"not finalized":                    func(s *Snapshot) { s.ClusterVersion = clusterpb.ClusterVersion5 },
		"4 of the cluster's 12 voters":     func(s *Snapshot) { s.Groups[2].LeaderNodeId = 0 },
		"1 other replacements are running": func(s *Snapshot) { s.Groups[2].Nodes[2].ReplacesNodeId = 7 },
	} {
		snapshot := newSnapshot("c")
		snapshot.setDownMs(deadMs, 6)
		change(&snapshot)
		if plan := newPlanner().Decide(snapshot); len(plan.Actions) > 0 || !strings.Contains(plan.WaitReasons[1], expectedText) {
			t.Errorf("the plan is %+v; expected a wait with %q", plan, expectedText)
		}
	}
}

func TestControlGroupPrecedesTheLongestOutage(t *testing.T) {
	snapshot := newSnapshot("c", "c")
	snapshot.setDownMs(deadMs, 6)
	snapshot.setDownMs(2*deadMs, 9)
	requireReplacement(t, newPlanner().Decide(snapshot), 9, 101)
	snapshot.setDownMs(deadMs, 3)
	requireReplacement(t, newPlanner().Decide(snapshot), 3, 101)
}

func TestLastNodeOfAWideOutageGetsTimeToReturn(t *testing.T) {
	planner, snapshot := newPlanner(), newSnapshot("c")
	decideAfter := func(duration time.Duration) Plan {
		snapshot.Now = snapshot.Now.Add(duration)
		return planner.Decide(snapshot)
	}
	snapshot.setDownMs(deadMs, 3, 6, 9, 12)
	decideAfter(0)
	decideAfter(time.Hour)
	snapshot.setDownMs(0, 3, 9, 12)
	if plan := decideAfter(planner.ReplaceAfter - time.Second); len(plan.Actions) > 0 {
		t.Fatalf("the plan is %+v", plan)
	}
	requireReplacement(t, decideAfter(time.Second), 6, 101)
}

func TestLossOfOneHostIsNoWideOutage(t *testing.T) {
	snapshot := newSnapshot("c")
	snapshot.setDownMs(deadMs, 3, 6, 9, 12)
	for _, group := range snapshot.Groups {
		group.Nodes[2].Address = fmt.Sprint("lost:", group.Id+1)
	}
	requireReplacement(t, newPlanner().Decide(snapshot), 3, 101)
}

func TestNodeThatAnOperatorHasYetToStartStaysUnlessASpareIsNeeded(t *testing.T) {
	snapshot := newSnapshot("c")
	group := snapshot.Groups[1]
	group.Nodes = append(group.Nodes, &messagepb.NodeStatus{Id: 50, ReplacesNodeId: 6, DownMs: deadMs}, &messagepb.NodeStatus{Id: 51, DownMs: deadMs})
	if plan := newPlanner().Decide(snapshot); len(plan.Actions)+len(plan.WaitReasons) > 0 {
		t.Fatalf("while node 6 runs, the plan is %+v", plan)
	}
	snapshot.setDownMs(deadMs, 6)
	requireReplacement(t, newPlanner().Decide(snapshot), 50, 0)
}

func TestSpareDoesNotCountOnAReplacementThatHasNotJoined(t *testing.T) {
	snapshot := newSnapshot("a")
	group := snapshot.Groups[1]
	group.Nodes = append(group.Nodes, &messagepb.NodeStatus{Id: 50, Zone: "d", ReplacesNodeId: 4, DownMs: deadMs})
	snapshot.setDownMs(deadMs, 6)
	if plan := newPlanner().Decide(snapshot); !strings.Contains(plan.WaitReasons[1], "if zone a failed") {
		t.Fatalf("the plan is %+v", plan)
	}
}

func TestStatusHasNoWaitReasonForANodeThatHasReturned(t *testing.T) {
	planner, snapshot := newPlanner(), newSnapshot()
	snapshot.setDownMs(deadMs, 6, 9)
	worker := Worker{Limits: planner.Limits}
	worker.latestPlan.Store(new(planner.Decide(snapshot)))
	snapshot.setDownMs(0, 6)
	status := &messagepb.ClusterStatus{Groups: snapshot.Groups}
	if worker.AddToStatus(status); status.Groups[1].ReplacementWaitReason != "" || status.Groups[2].ReplacementWaitReason == "" {
		t.Fatalf("the status is %v; expected a wait reason only for node 9", status)
	}
}

func TestSparesOnOneFileSystemShareItsFreeSpace(t *testing.T) {
	for name, test := range map[string]struct {
		change              func(*Snapshot)
		expectedActionCount int
	}{
		"one decision":     {func(s *Snapshot) { s.setDownMs(deadMs, 9) }, 1},
		"two file systems": {func(s *Snapshot) { s.setDownMs(deadMs, 9); s.Spares[1].FileSystemId = "other" }, 2},
		"running copy":     {func(s *Snapshot) { s.addReplacement(&messagepb.NodeStatus{FileSystemId: "shared"}) }, 0},
		"complete copy": {func(s *Snapshot) {
			s.addReplacement(&messagepb.NodeStatus{FileSystemId: "shared", ReceivedRepairBytes: 6 << 30})
		}, 1},
		"copy on the host that has not joined": {func(s *Snapshot) { s.addReplacement(&messagepb.NodeStatus{Address: "spares:3"}) }, 0},
		"copy on another host":                 {func(s *Snapshot) { s.addReplacement(&messagepb.NodeStatus{Address: "other:3"}) }, 1},
		"incoming move": {func(s *Snapshot) {
			s.Groups[3].Nodes[0].FileSystemId, s.Groups[3].Nodes[0].ReservedDiskBytes = "shared", 6<<30
		}, 0},
	} {
		planner, snapshot := newPlanner(), newSnapshot("c", "c")
		planner.MaxRunningCount = 2
		for index, spare := range snapshot.Spares {
			spare.Address, spare.FileSystemId, spare.FreeDiskBytes = fmt.Sprint("spares:", index+1), "shared", 10<<30
		}
		for _, group := range snapshot.Groups {
			group.ReplicaBytes = 6 << 30
		}
		snapshot.setDownMs(deadMs, 6)
		test.change(&snapshot)
		if plan := planner.Decide(snapshot); len(plan.Actions) != test.expectedActionCount {
			t.Errorf("%s: the plan is %+v; expected %d actions", name, plan, test.expectedActionCount)
		}
	}
}

// addReplacement makes node the replacement of node 9.
func (s Snapshot) addReplacement(node *messagepb.NodeStatus) {
	node.Id, node.ReplacesNodeId = 50, 9
	s.Groups[2].Nodes = append(s.Groups[2].Nodes, node)
}

func TestSpareThatHasJoinedAGroupIsRemovedFromASecond(t *testing.T) {
	snapshot := newSnapshot()
	snapshot.addReplacement(&messagepb.NodeStatus{Address: "spare:1", DownMs: 1})
	joining := &messagepb.NodeStatus{Id: 50, Address: "spare:1", ReplacesNodeId: 6}
	snapshot.Groups[1].Nodes = append(snapshot.Groups[1].Nodes, joining)
	if plan := newPlanner().Decide(snapshot); len(plan.Actions) > 0 {
		t.Fatalf("before the spare has joined, the plan is %+v", plan)
	}
	joining.ReplicaId = 50
	if plan := newPlanner().Decide(snapshot); !slices.Equal(plan.Actions, []Action{{Group: 2, NodeID: 50}}) {
		t.Fatalf("the plan is %+v; expected a removal from group 2", plan)
	}
}

func TestVoterThatReachesADownNodeTakesOver(t *testing.T) {
	snapshot := newSnapshot("c")
	snapshot.setDownMs(deadMs, 6)
	snapshot.Groups[1].Nodes[2].ReachedByNodeId = 5
	if plan := newPlanner().Decide(snapshot); !slices.Equal(plan.Actions, []Action{{Group: 1, NodeID: 6, SuccessorID: 5}}) {
		t.Fatalf("the plan is %+v; expected a handover to node 5", plan)
	}
}

func TestCopiedRegistryKeepsTheAgesAndForgetsOtherSpares(t *testing.T) {
	var leader, follower Registry
	now := time.Unix(1, 0)
	err := errors.Join(follower.RecordAnnouncement(&messagepb.SpareStatus{Id: 1}, now), leader.RecordAnnouncement(&messagepb.SpareStatus{Id: 2}, now),
		leader.RecordAnnouncement(&messagepb.SpareStatus{Id: 3}, now.Add(announcementLifetime)))
	followerNow := now.Add(time.Minute)
	follower.SetAnnouncements(leader.ExportAnnouncements(now.Add(announcementLifetime)), followerNow)
	if spares := follower.ListSpares(nil, followerNow); err != nil || len(spares) != 2 || spares[0].UnavailableReason == "" || spares[1].UnavailableReason != "" {
		t.Fatalf("the spares are %v (error: %v); expected node 2 as silent, and node 3", spares, err)
	}
}

func TestRegistryRefusesASecondRunningSpareWithOneID(t *testing.T) {
	var registry Registry
	now := time.Unix(1, 0)
	first, second := &messagepb.SpareStatus{Id: 1, Address: "a:1"}, &messagepb.SpareStatus{Id: 1, Address: "b:1"}
	if registry.RecordAnnouncement(first, now) != nil || registry.RecordAnnouncement(second, now) == nil {
		t.Fatal("the registry has not refused only the second spare")
	}
	now = now.Add(announcementLifetime)
	if spares := registry.ListSpares(nil, now); spares[0].UnavailableReason == "" || registry.RecordAnnouncement(second, now) != nil {
		t.Fatalf("the silent spare is %v, or it has kept its ID", spares[0])
	}
}

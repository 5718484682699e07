package fairshare

import (
	"testing"
	"time"
)

func TestOnlyABusyPartitionBesideALightOneHasALowPriority(t *testing.T) {
	leader, follower := newSimulation(0), newSimulation(0)
	requirePriority := func(isLowExpected bool, description string) {
		t.Helper()
		leader.runFor(3 * time.Second)
		follower.scheduler.SetLeaderReport(follower.getTime(), leader.scheduler.GetLeaderReport(leader.getTime()))
		for _, s := range []*simulation{leader, follower} {
			if s.scheduler.HasLowPriority("hot") != isLowExpected || s.scheduler.HasLowPriority("neighbor") {
				t.Fatalf("%s: the partitions with a low priority are %q", description, *leader.scheduler.lowPriorityNames.Load())
			}
		}
	}
	hot := leader.startSource(hotGets)
	requirePriority(false, "an overload alone")
	neighbor := leader.startSource(neighborSource)
	requirePriority(true, "an overload beside a neighbor")
	hot.load = 0.4
	requirePriority(true, "a busy partition within its window")
	hot.load = 0.01
	requirePriority(false, "two light partitions")

	hot.load = 5
	requirePriority(true, "another overload")
	hot.load, neighbor.load = 0, 0
	for range 30 {
		leader.runFor(100 * time.Millisecond)
		leader.scheduler.SetLeaderReport(leader.getTime(), nil)
	}
	if leader.scheduler.HasLowPriority("hot") {
		t.Error("the low priority outlasts the node's last call")
	}
}

package fairshare

import (
	"fmt"
	"testing"
	"time"
)

func TestOnlyABusyPartitionWithReadsIsSentToFollowers(t *testing.T) {
	for expected, overload := range map[uint32]source{maxFollowerPercent: hotScans, 0: hotWrites} {
		s := newSimulation(0)
		s.startNeighbor()
		hot := s.startSource(overload)
		s.runFor(time.Second)
		if own, other := s.scheduler.GetFollowerReadPercent("hot"), s.scheduler.GetFollowerReadPercent("neighbor"); own != expected || other != 0 {
			t.Errorf("the percentages are %d and the neighbor's %d; expected %d and 0", own, other, expected)
		}
		hot.load = 0
		s.runFor((maxFollowerPercent/followerPercentDecrease + 1) * time.Second)
		if actual := s.scheduler.GetFollowerReadPercent("hot"); actual != 0 {
			t.Errorf("the percentage is %d after the overload; expected 0", actual)
		}
	}
}

func TestManyPartitionsThatSaturateANodeAreSentToFollowers(t *testing.T) {
	s := newSimulation(0)
	for index := range 100 {
		s.startSource(source{partition: fmt.Sprint(index), kind: KindGet, cost: 200 * time.Microsecond, load: 0.0102})
	}
	s.runFor(time.Second)
	if s.scheduler.GetFollowerReadPercent("0") == 0 {
		t.Error("no read is sent to a follower")
	}
}

func TestFollowerLimitsAnOverloadOnlyBesideALightPartitionOfItsLeader(t *testing.T) {
	for lightName, isLimitExpected := range map[string]bool{"neighbor": true, "hot": false} {
		leader, follower, light := newSimulation(0), newSimulation(0), neighborSource
		light.partition = lightName
		leader.startSource(light)
		leader.runFor(warmupDuration)
		follower.scheduler.SetLeaderReport(follower.getTime(), leader.scheduler.GetLeaderReport(leader.getTime()))
		hot := follower.startSource(hotScans)
		follower.runFor(time.Second)
		if refusalCount := hot.takeResults().refusalCount; (refusalCount > 0) != isLimitExpected {
			t.Errorf("with light partition %q at the leader, the follower refused %d calls", lightName, refusalCount)
		}
	}
}

func TestLeaderKeepsFewerReadsTheMoreItWrites(t *testing.T) {
	// The usages are those of all replicas' reads, and of the writes.
	for _, test := range []struct{ readUsage, writeUsage, minPercent, maxPercent float64 }{
		{1, 0, maxFollowerPercent, maxFollowerPercent}, {1, 0.25, 80, 85}, {1, 2, maxFollowerPercentWithWrites, maxFollowerPercentWithWrites},
		{1, 5, 0, 0}, {0, 0, 0, 0},
	} {
		busy := &share{}
		for range 100 {
			leaderReadUsage := test.readUsage * (1 - busy.exactFollowerPercent/100)
			busy.updateFollowerPercent(&observation{usage: leaderReadUsage + test.writeUsage, readUsage: leaderReadUsage}, true, updateInterval)
		}
		if percent := busy.exactFollowerPercent; percent < test.minPercent-0.2 || percent > test.maxPercent {
			t.Errorf("with %+v, followers get %.1f%% of the reads", test, percent)
		}
	}
}

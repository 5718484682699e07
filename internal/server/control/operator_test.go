package control

import (
	"fmt"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

func TestLongMoveIsListedOnceItEnds(t *testing.T) {
	c := startCluster(t, 2, Config{})
	c.createPartition("long", 1)
	c.createPartition("short", 1)
	long := c.startMove("long", 2, nil)
	short := c.completeMove(c.startMove("short", 2, nil))
	waitUntil(t, "the clock advances", func() bool { return time.Now().UnixMilli() > short.EndedUnixMs })
	c.completeMove(long)
	listed := mustCall(c, (*Service).ListMoves, &bulkmoverpb.ListMovesRequest{MaxEndedCount: 1})
	requireEqual(t, "the move that ended last", listed.Moves[0].Id, long.Id)
}

func TestPartitionListSelectsNamesAndFailsUnlessUnavailableGroupsAreAllowed(t *testing.T) {
	c := startCluster(t, 2, Config{})
	for index, name := range []string{"a", "b", "c", "d"} {
		c.createPartition(name, uint64(1+index%2))
	}
	c.groups[2].setLeader(0)
	request := &bulkmoverpb.ListPartitionsRequest{StartName: "b", MaxCount: 2}
	if _, err := c.getLeader().ListPartitions(newShortContext(t), request); err == nil {
		t.Fatal("a list without allow_unavailable omitted an owner's figures")
	}
	request.AllowUnavailable = true
	waitUntil(t, "the list has one unavailable partition", func() bool {
		listed := mustCall(c, (*Service).ListPartitions, request).Partitions
		requireEqual(t, "the names", fmt.Sprint(len(listed), listed[0].Name, listed[1].Name), "2bc")
		return listed[0].UnavailableReason != "" && listed[1].LogicalBytes == fakeLogicalBytes
	})
}

func TestLeaderOffersEvenOutTheHosts(t *testing.T) {
	var groups []*bulkmoverpb.GroupStatus
	for id := range uint64(7) {
		group := &bulkmoverpb.GroupStatus{Id: id, LeaderNodeId: 1}
		for index, host := range []string{"a", "b", "c"} {
			group.Nodes = append(group.Nodes, &bulkmoverpb.NodeStatus{
				Id: uint64(index + 1), Address: fmt.Sprintf("%s:%d", host, 7001+id), Voter: true, Current: true,
			})
		}
		groups = append(groups, group)
	}
	groups[1].Nodes[2].Current = false
	groups[2].Nodes[1].SlowReason = "steal_time"
	isExcluded, offerCount := map[uint64]bool{0: true}, 0
	for offer := selectLeaderOffer(groups, isExcluded); offer != nil; offer = selectLeaderOffer(groups, isExcluded) {
		groups[offer.Group].LeaderNodeId = offer.NodeId
		if offerCount++; offerCount > 4 {
			t.Fatal("there are more than the 4 necessary handovers")
		}
	}
	var leaderIDs []uint64
	for _, group := range groups {
		leaderIDs = append(leaderIDs, group.LeaderNodeId)
	}
	requireEqual(t, "the leaders", fmt.Sprint(leaderIDs), "[1 1 3 2 2 3 1]")
}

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

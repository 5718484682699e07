package control

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

func TestReplicaProgressFallsOnlyOnALiveReplicaOfALiveMajority(t *testing.T) {
	for liveCount, expected := range map[uint64][3]uint64{3: {0, 0, 0}, 2: {0, 0, 50}, 1: {50, 50, 50}} {
		var previous, latest []*bulkmoverpb.MoveProgress_Replica
		for id := range uint64(3) {
			previous = append(previous, &bulkmoverpb.MoveProgress_Replica{NodeId: id, Live: true, CopiedBytes: 50})
			latest = append(latest, &bulkmoverpb.MoveProgress_Replica{NodeId: id, Live: id < liveCount})
		}
		keepReplicaProgress(latest, previous)
		requireEqual(t, "the copied bytes", [3]uint64{latest[0].CopiedBytes, latest[1].CopiedBytes, latest[2].CopiedBytes}, expected)
	}
}

func TestRateIsNotShownBeforeTheOutageOfASilentSource(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, Config{})
	c.createPartition("p", 1)
	move := c.startMove("p", 2, nil)
	waitUntil(t, "the move has a rate", func() bool { return c.getMove(move.Id).Progress.Rate > 0 })
	c.groups[1].setLeader(0)
	var progress *bulkmoverpb.MoveProgress
	waitUntil(t, "the move has no rate", func() bool { progress = c.getMove(move.Id).Progress; return progress.Rate == 0 })
	requireEqual(t, "the limit when the rate ends", progress.LimitedBy, "")
}

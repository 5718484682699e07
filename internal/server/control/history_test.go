package control

import (
	"fmt"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

func TestHistoryKeepsLatestSamples(t *testing.T) {
	target := &group{
		latest: groupPoll{isAnswered: true, status: &bulkmoverpb.GroupStatus{Load: &bulkmoverpb.Load{WriteP99Ms: 3}}},
	}
	for index := range int64(2 * maxHistorySamples) {
		target.latest.isAnswered = index%2 == 0
		target.addSample(&bulkmoverpb.LoadSample{UnixMs: index})
	}
	requireEqual(t, "the sample count", len(target.history), maxHistorySamples)
	requireEqual(t, "the oldest sample", target.history[0].UnixMs, maxHistorySamples)
	requireEqual(t, "p99 with a leader", target.history[0].WriteP99Ms, 3)
	requireEqual(t, "p99 without a leader", target.history[1].WriteP99Ms, 0)
}

func TestCopyRateExcludesPausesLimitsAndRestarts(t *testing.T) {
	var meter copyRateMeter
	for _, report := range []struct {
		second, gigabytes, maxRate uint64
		state                      bulkmoverpb.MoveState
	}{
		{0, 1, 0, stateCopying}, {10, 3, 0, statePaused}, {1000, 3, 1e6, stateCopying}, {2000, 4, 0, stateCopying},
		{2001, 0, 0, stateCopying}, {2002, 4, 0, stateCopying}, {2012, 6, 0, bulkmoverpb.MoveState_MOVE_STATE_READY},
		{9000, 6, 0, stateCompleted},
	} {
		meter.observe(time.Unix(int64(report.second), 0), &bulkmoverpb.MoveOptions{MaxRate: report.maxRate},
			&bulkmoverpb.MoveProgress{State: report.state, CopiedBytes: report.gigabytes * 1e9})
	}
	requireEqual(t, "the rate", meter.getRate(), 200e6)
}

func TestDryRunReportsConcurrentMoves(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4, Config{MaxOutgoingMoves: 1})
	for name, groupID := range map[string]uint64{"running": 1, "same source": 1, "other source": 3} {
		c.createPartition(name, groupID)
	}
	running := c.startMove("running", 2, nil)
	for _, test := range []struct {
		partition   string
		destination uint64
		expected    string
	}{
		{"same source", 4, fmt.Sprintf("[%d] true", running.Id)},
		{"other source", 2, fmt.Sprintf("[%d] false", running.Id)},
		{"other source", 4, "[] false"},
	} {
		move := mustCall(c, (*Service).StartMove,
			&startRequest{Partition: test.partition, DestinationGroup: test.destination, DryRun: true})
		requireEqual(t, "concurrent_move_ids and would_queue", fmt.Sprint(move.ConcurrentMoveIds, move.WouldQueue),
			test.expected)
	}
}

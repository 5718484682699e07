package control

import (
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

func TestStatusOfLargeClusterCausesNoPolls(t *testing.T) {
	t.Parallel()
	c := startCluster(t, maxStatusPollsPerSecond, Config{})
	startTime, polled := time.Now(), c.groups[1]
	polled.runLocked(func() { polled.statusPollCount = 0 })
	for time.Since(startTime) < 2*groupPollInterval {
		mustCall(c, (*Service).GetStatus, nil)
		time.Sleep(maxPollAge / 10)
	}
	var pollCount int
	polled.runLocked(func() { pollCount = polled.statusPollCount })
	if limit := 1 + int(time.Since(startTime)/(groupPollInterval*9/10)); pollCount > limit+1 {
		t.Fatalf("group 1 was polled %d times; the periodic polls and one in flight explain %d", pollCount, limit+1)
	}
}

func TestOnlyMovesNearTheirEndArePolledOften(t *testing.T) {
	for progress, expected := range map[*bulkmoverpb.MoveProgress]bool{
		nil:                                    false,
		{State: stateCopying, TotalBytes: 1e9}: true,
		{State: stateCopying, TotalBytes: 1e9, Rate: 1e8}:                   true,
		{State: stateCopying, TotalBytes: 1e6}:                              false,
		{State: stateCopying, TotalBytes: 1e9, CopiedBytes: 8e8, Rate: 1e8}: false,
		{State: stateCopying, TotalBytes: 1e9, CopiedBytes: 2e9}:            false,
		{State: bulkmoverpb.MoveState_MOVE_STATE_CUTOVER, TotalBytes: 1e9}:  false,
	} {
		requireEqual(t, "isEndDistant of "+progress.String(), isEndDistant(progress), expected)
	}
}

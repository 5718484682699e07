package mover

import (
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

func TestOutrunIsReportedOnlyForALastingBacklogAtAComparableWriteRate(t *testing.T) {
	const sentBytesPerSecond, durationSeconds = 1000, 600
	isAlways := func(int) bool { return true }
	for name, test := range map[string]struct {
		hasBacklog                                          func(second int) bool
		writtenBytesPerSecond, batchSeconds, expectedSecond int
	}{
		"a level backlog":                    {isAlways, 1000, 1, 11},
		"a backlog that keeps returning":     {func(second int) bool { return second%5 != 0 }, 1100, 1, 11},
		"short backlogs with long intervals": {func(second int) bool { return second%50 < 5 }, 1000, 1, 0},
		"a slow gain":                        {isAlways, 800, 1, 0},
		"a slow gain in batches of 35 s":     {isAlways, 800, 35, 0},
	} {
		m := New(transfer.NewCalls(time.Unix(1, 0)), Config{}, &clusterpb.OutgoingMove{Spec: &clusterpb.MoveSpec{}})
		m.session = transfer.NewSession(m.calls, transfer.SessionConfig{})
		batch := &transfer.Item{Phase: transfer.Staging, Transfer: &clusterpb.Transfer{
			Changes: &clusterpb.ChangeBatch{LogicalBytes: uint64(sentBytesPerSecond * test.batchSeconds)},
		}}
		m.session.Items = []*transfer.Item{batch}
		actualSecond := 0
		for second := 1; second < durationSeconds && actualSecond == 0; second++ {
			if m.calls.Now = m.calls.Now.Add(time.Second); second%test.batchSeconds == 0 {
				m.copy.catchUp.sentBytes += float64(batch.GetLogicalBytes())
			}
			m.copy.catchUp.recordState(m.calls.Now, test.hasBacklog(second), uint64(test.writtenBytesPerSecond))
			if m.describeOutrun() != "" {
				actualSecond = second
			}
		}
		if actualSecond != test.expectedSecond {
			t.Errorf("%s: the move is outrun at second %d; expected %d, where 0 is never", name, actualSecond, test.expectedSecond)
		}
	}
}

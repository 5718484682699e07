package mover

import (
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

func TestRisingLagAbortsAMoveOnlyAtAComparableWriteRate(t *testing.T) {
	const sentBytesPerSecond = 200_000
	for writtenBytesPerSecond, isAbortExpected := range map[uint64]bool{150: false, sentBytesPerSecond: true} {
		m := newCatchingUpMover(time.Unix(1, 0), &clusterpb.StoreReport{
			State: &clusterpb.StoreState{}, WrittenBytesPerSecond: writtenBytesPerSecond,
		})
		for second := range uint64(200) {
			m.calls.Now = m.calls.Now.Add(time.Second)
			m.copy.catchUp.sentBytes += sentBytesPerSecond
			m.abortIfBacklogPersists(true, 300+7*second)
		}
		if (m.abortReason != "") != isAbortExpected {
			t.Errorf("at %d written bytes per second, the abort reason is %q; expected an abort: %t",
				writtenBytesPerSecond, m.abortReason, isAbortExpected)
		}
	}
}

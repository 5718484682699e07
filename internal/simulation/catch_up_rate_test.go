package simulation

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/keyrange"
)

func TestOnlySlowCatchUpRequestsTheMinimumRate(t *testing.T) {
	for pacingDelay, isMinimumExpected := range map[time.Duration]bool{0: false, 1500 * time.Millisecond: true} {
		runScenario(t, newConfig(1, 100), requestInterval, func(s *simulation) {
			move, hasUsedMinimum := s.startFirstMove(&bulkmoverpb.MoveOptions{}), false
			s.interceptCall = func(_ *node, request proto.Message, deliver func()) bool {
				switch asExport(request).GetPriority() {
				case clusterpb.Priority_PRIORITY_MOVE_CHANGES:
					s.schedule(pacingDelay, deliver)
					return true
				case clusterpb.Priority_PRIORITY_CATCH_UP:
					if hasUsedMinimum = true; !keyrange.IsFull(move.getIncomingState().Coverage) {
						s.failf("an export has PRIORITY_CATCH_UP before the last chunk")
					}
				}
				return false
			}
			s.runFor(30 * time.Second)
			if hasUsedMinimum != isMinimumExpected {
				s.failf("with a pacing delay of %s, use of PRIORITY_CATCH_UP is %t", pacingDelay, hasUsedMinimum)
			}
		})
	}
}

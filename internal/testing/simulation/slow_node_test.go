package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// measureCopyRate returns the bytes per second that move copies in the next duration.
func (s *simulation) measureCopyRate(move *moveRecord, duration time.Duration) float64 {
	copiedBytes := move.getIncomingState().GetSummary().GetLogicalBytes()
	s.runFor(duration)
	return float64(move.getIncomingState().GetSummary().GetLogicalBytes()-copiedBytes) / duration.Seconds()
}

func TestMoveKeepsItsRateAroundOneSlowFollower(t *testing.T) {
	// A simulated receiver divides its rate equally among its downloads, so a slow link also wastes their shares.
	const bytesPerSecond, minShare = 250e6, 0.75
	faults := map[string]func(source, destination *node, divisor float64){
		"source's exports": func(source, _ *node, divisor float64) { source.rateDivisor = divisor },
		"source's link": func(source, _ *node, divisor float64) {
			source.sendBytesPerSecond = bytesPerSecond / divisor
		},
		"destination's downloads": func(_, destination *node, divisor float64) { destination.rateDivisor = divisor },
	}
	for _, name := range listKeys(faults) {
		for _, divisor := range []float64{3, 10, 100} {
			t.Run(fmt.Sprintf("%s, %g times as slow", name, divisor), func(t *testing.T) {
				t.Parallel()
				config := newConfig(1, 500)
				config.bytesPerSecond = bytesPerSecond
				runScenario(t, config, 100*time.Millisecond, func(s *simulation) {
					source := s.models[0].owner.listFollowers()[0]
					move := s.startFirstMove(&bulkmoverpb.MoveOptions{})
					destination := move.destination.listFollowers()[0]
					s.runFor(5 * time.Second)
					rateBefore := s.measureCopyRate(move, 10*time.Second)
					faults[name](source, destination, divisor)
					rateDuring := s.measureCopyRate(move, 40*time.Second)
					source.rateDivisor, source.sendBytesPerSecond, destination.rateDivisor = 1, 0, 1
					t.Logf("the rate is %.0f MB/s before the fault, and %.0f during it", rateBefore/1e6, rateDuring/1e6)
					if rateDuring < minShare*rateBefore {
						s.failf("the move kept %.2f of its rate; expected %.2f", rateDuring/rateBefore, minShare)
					}
				})
			})
		}
	}
}

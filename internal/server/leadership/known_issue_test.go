package leadership

import (
	"fmt"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/internal/testing/knownissue"
)

func TestKnownIssueSecondStalledLeaderIsReplacedLate(t *testing.T) {
	g := newModelGroup()
	stallLeader := func(duration time.Duration) {
		stalledID := g.leaderID
		g.run(duration, func(nodeID uint64, _ bool, elapsed time.Duration) (sample Sample) {
			if nodeID == stalledID {
				sample[LogSync] = elapsed
			}
			return sample
		})
		if len(g.handoverTimes) != 1 {
			t.Fatalf("there were handovers at %v; expected one", g.handoverTimes)
		}
	}
	stallLeader(1500 * time.Millisecond)
	g.run(2*time.Second, newSteadySamples(LogSync, 0, 0, 0))
	stallLeader(10 * time.Second)
	var violation error
	if delay := g.handoverTimes[0]; delay > 2*time.Second {
		violation = fmt.Errorf("the second leader was replaced after %v", delay)
	}
	knownissue.ExpectFailure(t, violation)
}

package simulation

import (
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/internal/testing/knownissue"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

func TestKnownIssueFollowerThatMissedAMergeCopiesBothRanges(t *testing.T) {
	t.Parallel()
	_, err := runSimulation(newSplitConfig(1), func(s *simulation) {
		lower, follower := s.models[0], s.groups[0].listFollowers()[0]
		s.startWorkload(lower, &workload{interval: 20 * time.Millisecond})
		s.splitAndWait(lower, 38)
		s.runFor(time.Second)
		follower.crashProcess(false)
		s.mergeAndWait(lower)
		if s.missTruncatedWrites(follower); s.counts["repair from an empty store"] > 0 {
			s.failf("the follower has copied the lower range again")
		}
	})
	knownissue.ExpectFailure(t, err)
}

func TestKnownIssueWriteThatIsRepeatedAfterAMergeHasNoResult(t *testing.T) {
	t.Parallel()
	var outcome error
	if _, err := runSimulation(newSplitConfig(1), func(s *simulation) {
		lower := s.models[0]
		s.splitAndWait(lower, 20)
		write := s.newWrite(lower, []record{{key: 1, value: 7}})
		sendWrite := func() {
			s.sendAttempts(lower.owner.getLeader(), lower, write, 1, func(_ storemachine.Outcome, err error) { outcome = err })
			s.runFor(time.Second)
		}
		sendWrite()
		s.mergeAndWait(lower)
		if sendWrite(); lower.version != 1 {
			s.failf("the write has applied %d times", lower.version)
		}
	}); err != nil {
		t.Fatal(err)
	}
	knownissue.ExpectFailure(t, outcome)
}

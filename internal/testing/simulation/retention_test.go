package simulation

import (
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

func TestExtendedRetentionReachesTheDestination(t *testing.T) {
	runScenario(t, newConfig(1, 30), requestInterval, func(s *simulation) {
		move := s.completeKeptMove()
		getDeadline := func() int64 {
			return move.destination.reference.GetPartition(move.model.name).Incoming.RetainChangesUntilUnixMs
		}
		s.waitUntil("the move is activated", time.Minute, func() bool { return getDeadline() != 0 })
		expected := getDeadline() + 5000
		move.editOptions(func(options *bulkmoverpb.MoveOptions) { options.KeepSourceMs += 5000 })
		s.waitUntil("the destination has the new deadline", time.Minute, func() bool { return getDeadline() == expected })
	})
}

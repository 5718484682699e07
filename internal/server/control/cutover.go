package control

import (
	"context"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/server/ownership"
)

// waitUntilReady waits briefly for a running move to pass checkReady. A move that was ready reports
// another state for a moment after a burst of writes or a change of the source's leader.
func (s *session) waitUntilReady(ctx context.Context, id uint64) {
	s.waitUntil(ctx, stateChangeTimeout, func() bool {
		record := s.moves[id]
		return !ownership.IsRunning(record) || record.Move.Options.Paused || s.checkReady(record) == nil
	})
}

// checkReady refuses a manual cutover that would not happen now. Removing the hold of such a move would
// let it cut over later, at a time that nobody chose. It requires mutex.
func (s *session) checkReady(record *clusterpb.MoveRecord) error {
	move := s.buildMove(record)
	switch state := move.Progress.State; {
	case ownership.HasEnded(record):
		return nil
	case move.Options.Paused:
		return bulkmoverpb.NewInvalid(
			"move %d is paused, so it cannot cut over; run 'bulkmover move resume %[1]d' first", move.Id)
	case !move.Options.HoldCutover:
		return nil
	case s.outages.blocks(move):
		return bulkmoverpb.NewInvalid("move %d cannot cut over, and still holds its cutover: %s",
			move.Id, s.outages.describeMove(move))
	case state == bulkmoverpb.MoveState_MOVE_STATE_READY:
		return nil
	default:
		description := state.FormatName()
		if move.Progress.LimitedBy != "" {
			description += " (limited by " + move.Progress.LimitedBy + ")"
		}
		return bulkmoverpb.NewInvalid(
			"move %d is %s, not ready, and still holds its cutover; run 'bulkmover move wait %[1]d --ready' first",
			move.Id, description)
	}
}

package replica

import (
	"context"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/rpc/transport"
	"github.com/porchester-graph/bulkmover/internal/server/ownership"
)

// checkExpectedHistory refuses a command that was made before the group's latest rebuild or forced recovery. The catalog
// can have lost the end of its operation, and would start that again.
func (r *Replica) checkExpectedHistory(ctx context.Context) error {
	expected, err := transport.GetExpectedHistory(ctx)
	if err != nil {
		return bulkmoverpb.NewInvalid("%v", err)
	}
	if current := (ownership.History{Incarnation: r.getIncarnation(), RestoreCount: r.peers.restoreCount}); current.Supersedes(expected) {
		return bulkmoverpb.NewUnavailable("the command is for incarnation %d and restore count %d of group %d, which has %d and %d",
			expected.Incarnation, expected.RestoreCount, r.config.Group, current.Incarnation, current.RestoreCount)
	}
	return nil
}

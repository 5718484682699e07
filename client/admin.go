package client

import (
	"context"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
)

const movePollInterval = 100 * time.Millisecond

// Admin returns the administration API, routed to the control group's leader. Calls are repeated
// after an unknown outcome, except CreatePartition and DropPartition. A request whose request_id
// is empty gets a random one, which makes that safe.
func (c *Client) Admin() bulkmoverpb.AdminClient {
	return bulkmoverpb.NewAdminClient(c)
}

// WaitForMove polls the move until it has ended, and returns it. An aborted move is not an error:
// check its progress.state. onProgress, unless nil, receives every poll's result, the last included.
func (c *Client) WaitForMove(
	ctx context.Context, id uint64, onProgress func(*bulkmoverpb.Move),
) (*bulkmoverpb.Move, error) {
	for {
		move, err := c.Admin().GetMove(ctx, &bulkmoverpb.MoveRequest{Id: id})
		if err != nil {
			return nil, err
		}
		if onProgress != nil {
			onProgress(move)
		}
		if HasEnded(move) {
			return move, nil
		}
		if err := notify.Sleep(ctx, movePollInterval); err != nil {
			return nil, err
		}
	}
}

// HasEnded reports whether move is completed or aborted.
func HasEnded(move *bulkmoverpb.Move) bool {
	state := move.GetProgress().GetState()
	return state == bulkmoverpb.MoveState_MOVE_STATE_COMPLETED || state == bulkmoverpb.MoveState_MOVE_STATE_ABORTED
}

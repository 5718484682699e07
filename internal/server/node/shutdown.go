package node

import (
	"context"
	"fmt"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
)

const (
	// handoverTimeout bounds the transfer of leadership at shutdown, and drainTimeout the wait for the
	// calls in progress after it.
	handoverTimeout = 3 * time.Second
	drainTimeout    = 300 * time.Millisecond
	// shutdownTimeout bounds the whole shutdown. Pebble cannot cancel a write stall, nor the kernel a
	// stalled write. An exit without closing equals a crash, which loses nothing.
	shutdownTimeout = 10 * time.Second
)

// runWithShutdownTimeout returns the result of run, but abandons it shutdownTimeout after ctx has ended
// or run has called beginShutdown.
func runWithShutdownTimeout(ctx context.Context, run func(beginShutdown context.CancelCauseFunc) error) error {
	ctx, beginShutdown := context.WithCancelCause(ctx)
	defer beginShutdown(nil)
	result := make(chan error, 1)
	go func() {
		defer beginShutdown(nil)
		result <- run(beginShutdown)
	}()
	<-ctx.Done()
	select {
	case err := <-result:
		return err
	case <-time.After(shutdownTimeout):
		return fmt.Errorf(
			"the node did not close its files within %v, so its disk may have stalled; it was stopping because: %w",
			shutdownTimeout, context.Cause(ctx))
	}
}

// handOverLeadership lets the group continue without an election, and the calls in progress finish.
func (n *node) handOverLeadership(ctx context.Context) {
	if !n.replica.GetLeadership().IsLeader {
		return
	}
	n.warmSuccessor(ctx, 0, shutdownWarmingTimeout)
	ctx, cancel := context.WithTimeout(ctx, handoverTimeout)
	defer cancel()
	for n.replica.GetLeadership().IsLeader && ctx.Err() == nil {
		err := n.replica.TransferLeader(ctx, 0)
		if bulkmoverpb.GetRefusal(err).GetReason() == bulkmoverpb.Refusal_REASON_INVALID {
			return
		}
		if err != nil {
			_ = notify.Sleep(ctx, healthInterval)
		}
	}
	_ = notify.Sleep(ctx, drainTimeout)
}

package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/client"
	"github.com/porchester-graph/bulkmover/internal/base/textformat"
)

// maxMoveReportAge is how long a wait outlasts an outage of the control group, which does not stop a move.
const maxMoveReportAge = 5 * time.Minute

func newMoveWaitCommand() *cobra.Command {
	var untilReady bool
	cmd := newMoveIDCommand(&cobra.Command{
		Use:   "wait ID",
		Short: "Show a move's progress until it ends",
		Long: `Show a move's progress until it ends.
The exit code is 1 if it aborts. Ctrl-C does not stop the move.`,
		Example: "  bulkmover move wait 7\n  bulkmover move wait 7 --ready",
	}, func(in *invocation, id uint64) error {
		move, err := in.client.Admin().GetMove(in.ctx, &bulkmoverpb.MoveRequest{Id: id})
		if err != nil {
			return err
		}
		if move, err = in.watchMove(move,
			func(move *bulkmoverpb.Move) bool { return untilReady && isMoveReady(move) }); err != nil {
			return err
		}
		return in.printMoveOutcome(move)
	})
	cmd.Flags().BoolVar(&untilReady, "ready", false, "return once the move is ready for a manual cutover")
	return cmd
}

func isMoveReady(move *bulkmoverpb.Move) bool {
	return move.GetProgress().GetState() == bulkmoverpb.MoveState_MOVE_STATE_READY
}

// isMoveHeld reports whether move waits only for "move cutover".
func isMoveHeld(move *bulkmoverpb.Move) bool {
	return move.GetOptions().GetHoldCutover() && isMoveReady(move)
}

// watchMove shows the progress of move until it ends or isDone holds. It always returns the latest
// report, with an error if the wait stopped early.
func (in *invocation) watchMove(
	move *bulkmoverpb.Move, isDone func(*bulkmoverpb.Move) bool,
) (*bulkmoverpb.Move, error) {
	ctx, cancel := context.WithCancel(in.ctx)
	defer cancel()
	progress := newProgressPrinter(in.stderr)
	defer progress.clear()
	reportedAt := time.Now()
	for !client.HasEnded(move) && !isDone(move) {
		_, err := in.client.WaitForMove(ctx, move.Id, func(latest *bulkmoverpb.Move) {
			move, reportedAt = latest, time.Now()
			view := newMoveView(move)
			switch {
			case view.hasEnded || isDone(move):
				cancel()
			case progress.isTerminal:
				progress.update(view.State,
					formatProgressBar(view.progress.GetFraction(view.CopiedBytes))+" "+view.formatProgress())
			default:
				progress.update(view.State, fmt.Sprintf("Move %d: %s", view.ID, view.formatProgress()))
			}
		})
		switch {
		case client.HasEnded(move) || isDone(move):
		case in.ctx.Err() != nil:
			return move, fmt.Errorf(
				"detached from move %d, which continues; follow it with 'bulkmover move wait %[1]d'", move.Id)
		case errors.Is(err, client.ErrRetryable) && time.Since(reportedAt) < maxMoveReportAge:
			progress.update("unavailable",
				fmt.Sprintf("Move %d: no report: %s", move.Id, textformat.EscapeText(err.Error())))
			time.Sleep(terminalProgressInterval)
		default:
			return move, fmt.Errorf("get the state of move %d, which may still be running: %w", move.Id, err)
		}
	}
	return move, nil
}

// followMove waits for a move that this command has started or released, until it ends or is held
// for a manual cutover. A signal only detaches, as --detach does.
func (in *invocation) followMove(move *bulkmoverpb.Move, isDetached bool) error {
	if isDetached {
		return in.printMoveOutcome(move)
	}
	move, err := in.watchMove(move, isMoveHeld)
	if err != nil {
		if in.ctx.Err() == nil {
			return err
		}
		fmt.Fprintf(in.stderr, "bulkmover: %v\n", err)
	}
	return in.printMoveOutcome(move)
}

// printMoveOutcome prints move, and returns an error if it aborted.
func (in *invocation) printMoveOutcome(move *bulkmoverpb.Move) error {
	if err := in.printMove(move, nil); err != nil {
		return err
	}
	return getAbortError(move)
}

func getAbortError(move *bulkmoverpb.Move) error {
	if progress := move.GetProgress(); progress.GetState() == bulkmoverpb.MoveState_MOVE_STATE_ABORTED {
		return fmt.Errorf("move %d aborted: %s", move.Id, textformat.EscapeText(progress.AbortReason))
	}
	return nil
}

package transfer

import (
	"context"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// StepInterval is the longest time between two steps of a state machine that is not idle.
const StepInterval = 20 * time.Millisecond

// Executor performs one call: it passes the request to the move.PeerService at the call's address, which can be
// this node's own. A refusal must arrive as a *messagepb.RefusalError. Package grpcpeer has an implementation.
type Executor func(ctx context.Context, call Call) (proto.Message, error)

// Run drives a state machine until step returns true or ctx ends. It calls step after each result
// and every StepInterval. No call is running when it returns.
func Run(ctx context.Context, calls *Calls, execute Executor, step func() (isDone bool)) error {
	type result struct {
		id       uint64
		response proto.Message
		err      error
	}
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancelAll := context.WithCancel(ctx)
	defer cancelAll()
	type progress struct{ id, completedBytes uint64 }
	results, progressReports := make(chan result), make(chan progress)
	cancels := map[uint64]context.CancelFunc{}
	interval := StepInterval
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for calls.Now = time.Now(); !step(); {
		if interval != calls.GetStepInterval() {
			interval = calls.GetStepInterval()
			ticker.Reset(interval)
		}
		started, cancelled := calls.Drain()
		for _, call := range started {
			callContext, cancel := newCallContext(ctx, call.Timeout)
			cancels[call.ID] = cancel
			call.ReportProgress = func(completedBytes uint64) {
				select {
				case progressReports <- progress{call.ID, completedBytes}:
				case <-ctx.Done():
				}
			}
			running.Go(func() {
				defer cancel()
				response, err := execute(callContext, call)
				select {
				case results <- result{call.ID, response, err}:
				case <-ctx.Done():
				}
			})
		}
		for _, id := range cancelled {
			if cancel := cancels[id]; cancel != nil {
				cancel()
			}
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-ticker.C:
			calls.Now = time.Now()
		case received := <-progressReports:
			calls.Now = time.Now()
			calls.DeliverProgress(received.id, received.completedBytes)
		case received := <-results:
			calls.Now = time.Now()
			delete(cancels, received.id)
			calls.Deliver(received.id, received.response, received.err)
		}
	}
	return nil
}

func newCallContext(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	if timeout == 0 {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, timeout)
}

// CallOnce performs one call outside a state machine.
func CallOnce[Response proto.Message](
	ctx context.Context, execute Executor, address clusterpb.PeerAddress, request proto.Message, timeout time.Duration,
) (Response, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	response, err := execute(ctx, Call{Address: address, Request: request, ReportProgress: func(uint64) {}})
	typed, _ := response.(Response)
	return typed, err
}

package transfer

import (
	"context"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/internal/rpc/transport"
)

// StepInterval is the longest time between two steps of a state machine.
const StepInterval = 20 * time.Millisecond

// Executor performs one call.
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
	ticker := time.NewTicker(StepInterval)
	defer ticker.Stop()
	for calls.Now = time.Now(); !step(); {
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

// NewPeerExecutor returns an Executor that sends each call to its address.
func NewPeerExecutor(pool *transport.Pool) Executor {
	return func(ctx context.Context, call Call) (_ proto.Message, err error) {
		defer func() { err = bulkmoverpb.ConvertFromStatus(err) }()
		connection, err := pool.Get(call.Address, transport.ClassControl)
		if err != nil {
			return nil, err
		}
		if call.UnreachableLeaderID != 0 {
			ctx = transport.WithUnreachableNode(ctx, call.UnreachableLeaderID)
		}
		peer := clustergrpc.NewPeerClient(connection)
		switch request := call.Request.(type) {
		case *clusterpb.Command:
			return peer.Propose(ctx, request)
		case *clusterpb.WatchStoreRequest:
			return peer.WatchStore(ctx, request)
		case *clusterpb.SplitRangeRequest:
			return peer.SplitRange(ctx, request)
		case *clusterpb.ExportRequest:
			stream, err := peer.Export(ctx, request)
			if err != nil {
				return nil, err
			}
			return receiveProgress(stream, call.ReportProgress)
		case *clusterpb.ReleaseExportRequest:
			return peer.ReleaseExport(ctx, request)
		case *clusterpb.StageFileRequest:
			stream, err := peer.StageFile(ctx, request)
			if err == nil {
				_, err = receiveProgress(stream, call.ReportProgress)
			}
			return &messagepb.Empty{}, err
		case *clusterpb.LimitStagingRateRequest:
			return peer.LimitStagingRate(ctx, request)
		case *clusterpb.GetOutgoingMoveRequest:
			return peer.GetOutgoingMove(ctx, request)
		case *messagepb.TransferLeaderRequest:
			return peer.TransferLeader(ctx, request)
		default:
			return nil, fmt.Errorf("no peer method takes a %T", request)
		}
	}
}

// receiveProgress passes a call's progress to report until the call ends, and returns an export's result.
func receiveProgress(stream grpc.ServerStreamingClient[clusterpb.CallProgress], report func(uint64)) (*clusterpb.ExportResponse, error) {
	for {
		progress, err := stream.Recv()
		if err != nil {
			return nil, err
		}
		if report(progress.CompletedBytes); progress.IsFinished {
			return progress.Export, nil
		}
	}
}

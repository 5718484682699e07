package multiplex

import (
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/rpc/workerpool"
	"github.com/porchester-graph/bulkmover/internal/server/fairshare"
	"github.com/porchester-graph/bulkmover/internal/server/resources"
	"github.com/porchester-graph/bulkmover/move/pacing"
)

// workerBytes is charged to each call in progress for its stack.
const workerBytes = 8 << 10

// No window bounds the cost of queueing and refusing a burst of thousands of calls. A stream therefore lets the node's other
// work go first after each excessCallsPerYield.
const excessCallsPerYield = 64

// Handler serves the calls.
type Handler struct {
	// Serve returns ErrRequiresUnary for a method that it does not know, and in place of records over MaxPayloadBytes.
	Serve func(ctx context.Context, method Method, request []byte) (proto.Message, error)
	// PrepareReads, if set, does the waiting that several reads can share, and returns the context to serve them with.
	PrepareReads func(ctx context.Context, firstRequest []byte) context.Context
	// Shares, if set, can delay or refuse a call before it is decoded and gets a worker.
	Shares *fairshare.Scheduler
	// IsCPUBound, if set, reports that reads are waiting for a CPU, so that more workers would not end them sooner.
	IsCPUBound func() bool
}

// Server runs the calls of its streams concurrently: none waits for another for more than sharedWorkerTimeout,
// unless it would wait for a CPU anyway.
type Server struct {
	handler Handler
	workers *workerpool.Pool[task]
	// runningBytes counts the calls in progress on all streams, up to maxRunningBytes.
	runningBytes atomic.Int64
	// backlogBytes is the sum of the streams' backlogBytes. Reads are refused from maxBacklogBytes.
	backlogBytes atomic.Int64

	maxRunningBytes, maxBacklogBytes int64
	largeQueueLimitBytes             int
	// The statuses of an overloaded node are encoded once, so that a refusal costs less than a call.
	tooManyCallsStatus, tooManyResultsStatus, overShareStatus []byte
}

// NewServer returns a server that passes each call to handler, within the CallBytes and ResultBytes of budget.
// The caller bounds the number of streams.
func NewServer(handler Handler, budget *resources.Budget) *Server {
	s := &Server{handler: handler, maxRunningBytes: budget.CallBytes, maxBacklogBytes: budget.ResultBytes}
	s.largeQueueLimitBytes = maxLargeQueueBytes
	s.tooManyCallsStatus = encodeStatus(bulkmoverpb.NewRefusal(bulkmoverpb.Refusal_REASON_OVERLOADED, nil,
		"the node is at its limit of %d bytes of calls in progress (%v)", budget.CallBytes, budget))
	s.tooManyResultsStatus = encodeStatus(bulkmoverpb.NewRefusal(bulkmoverpb.Refusal_REASON_OVERLOADED, nil,
		"results that clients have not received are at the limit of %d bytes per stream or %d per node (%v)",
		maxQueuedResultBytes, budget.ResultBytes, budget))
	s.overShareStatus = encodeStatus(fairshare.ErrOverShare)
	s.workers = workerpool.New(s.runTask)
	return s
}

// Close ends the idle workers. Every call of Serve must have returned.
func (s *Server) Close() { s.workers.Close() }

// Serve implements KV.Multiplex. It returns after the handlers of the stream's calls have.
func (s *Server) Serve(stream bulkmoverpb.KV_MultiplexServer) error {
	if err := stream.SendHeader(nil); err != nil {
		return err
	}
	accepted := &serverStream{server: s, stream: stream, startedAt: time.Now()}
	accepted.hasResults.L, accepted.hasSpace.L = &accepted.mutex, &accepted.mutex
	var sender sync.WaitGroup
	sender.Go(accepted.sendResults)
	defer sender.Wait()
	defer accepted.close()
	for {
		accepted.waitForSpace()
		batch, err := stream.Recv()
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case len(batch.Calls) > bulkmoverpb.MaxMultiplexedCalls:
			return bulkmoverpb.NewInvalid("the message has more calls than the limit of %d",
				bulkmoverpb.MaxMultiplexedCalls)
		}
		ctx := accepted.newCallContext(batch.EchoedSentAtUs)
		for calls := range slices.Chunk(batch.Calls, maxGroupCalls) {
			s.startGroup(ctx, accepted, calls, time.Duration(batch.TimeoutMs)*time.Millisecond)
			if accepted.excessCount >= excessCallsPerYield {
				accepted.excessCount = 0
				pacing.YieldToRequests()
			}
		}
	}
}

// encodeStatus converts err as gRPC does the error of a unary handler.
func encodeStatus(err error) []byte {
	converted, isStatus := status.FromError(bulkmoverpb.ConvertToStatus(err))
	if !isStatus {
		converted = status.FromContextError(err)
	}
	message := converted.Proto()
	message.Message = strings.ToValidUTF8(message.Message, "\uFFFD")
	encoded, _ := proto.Marshal(message) // Only invalid UTF-8 can fail.
	return encoded
}

type serverStream struct {
	server    *Server
	stream    bulkmoverpb.KV_MultiplexServer
	startedAt time.Time
	// groups counts the call groups that have a call in progress.
	groups sync.WaitGroup
	// lastPartition is that of the latest call, which usually saves allocating its name. Only Serve's goroutine uses it.
	lastPartition string
	// excessCount is the number of calls that their share has queued or refused since the latest yield, likewise.
	excessCount int
	// roundTrip is the latest that the client has echoed, likewise.
	roundTrip time.Duration

	mutex                sync.Mutex
	hasResults, hasSpace sync.Cond
	// unsent exceeds its limit only by results without a value, of calls that began before it was full.
	unsent resultQueue
	// backlogBytes is what unsent holds beyond one message.
	backlogBytes int
	isClosed     bool
}

// isFullLocked is false for a stream without a backlog, so stalled clients do not stop the others.
func (s *serverStream) isFullLocked() bool {
	return s.unsent.byteCount >= maxQueuedResultBytes ||
		s.backlogBytes > 0 && s.server.backlogBytes.Load() >= s.server.maxBacklogBytes
}

func (s *serverStream) updateBacklogLocked() {
	if addedBytes := max(s.unsent.byteCount-targetBatchBytes, 0) - s.backlogBytes; addedBytes != 0 {
		s.backlogBytes += addedBytes
		s.server.backlogBytes.Add(int64(addedBytes))
	}
}

// waitForSpace stops the calls of a client that does not receive its results.
func (s *serverStream) waitForSpace() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.isFullLocked() {
		s.hasSpace.Wait()
	}
}

// enqueueResult releases result's response.
func (s *serverStream) enqueueResult(id uint64, result callResult, isRead bool) {
	defer result.response.release()
	isLarge := len(result.response.getBytes()) > maxSmallResponseBytes
	s.mutex.Lock()
	switch {
	case isRead && isLarge && (s.unsent.byteCount >= s.server.largeQueueLimitBytes || s.isFullLocked()):
		result = callResult{requiresUnary: true}
	case isRead && s.isFullLocked():
		result = callResult{status: s.server.tooManyResultsStatus}
	}
	s.unsent.pushResult(id, result)
	s.updateBacklogLocked()
	s.mutex.Unlock()
	s.hasResults.Signal()
}

// close waits for the calls in progress, and makes sendResults return after their results.
func (s *serverStream) close() {
	s.groups.Wait()
	s.mutex.Lock()
	s.isClosed = true
	s.mutex.Unlock()
	s.hasResults.Signal()
}

func (s *serverStream) sendResults() {
	for {
		s.mutex.Lock()
		for s.unsent.byteCount == 0 && !s.isClosed {
			s.hasResults.Wait()
		}
		message := s.unsent.popMessage()
		s.updateBacklogLocked()
		s.mutex.Unlock()
		if message == nil {
			return
		}
		s.hasSpace.Signal()
		// A failure ends the stream, which Serve reports. The queue must still be drained.
		_ = message.send(s.stream, s.getClockUs())
	}
}

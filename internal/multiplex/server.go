package multiplex

import (
	"context"
	"errors"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

const (
	// maxRunningBytes bounds the calls in progress on all streams, each counted with workerBytes for its stack.
	maxRunningBytes = 128 << 20
	workerBytes     = 8 << 10
	// A worker keeps its grown stack between calls.
	maxIdleWorkers = 512
)

// The statuses of an overloaded node are encoded once, so that a refusal costs less than a call.
var (
	tooManyCallsStatus = encodeStatus(bulkmoverpb.NewRefusal(bulkmoverpb.Refusal_REASON_OVERLOADED, nil,
		"the node has %d bytes of calls in progress", maxRunningBytes))
	tooManyResultsStatus = encodeStatus(bulkmoverpb.NewRefusal(bulkmoverpb.Refusal_REASON_OVERLOADED, nil,
		"the stream has %d bytes of results that the client has not received", maxQueuedBytes))
)

// Handler serves one call. It returns ErrRequiresUnary for a method that it does not know, and in
// place of a value over MaxPayloadBytes.
type Handler func(ctx context.Context, method Method, request []byte) (proto.Message, error)

// Server runs each call of its streams on a goroutine of its own, so that none waits for another.
type Server struct {
	handler Handler
	// tasks is unbuffered: a send succeeds only if a worker is idle.
	tasks           chan task
	idleWorkerCount atomic.Int64
	runningBytes    atomic.Int64
}

type task struct {
	batch *runningBatch
	call  *bulkmoverpb.CallBatch_Call
}

// runningBatch is what the calls of one message share.
type runningBatch struct {
	stream       *serverStream
	ctx          context.Context
	cancel       context.CancelFunc
	runningCount atomic.Int64
}

// NewServer returns a server that passes each call to handler.
func NewServer(handler Handler) *Server {
	return &Server{handler: handler, tasks: make(chan task)}
}

// Close ends the idle workers. Every call of Serve must have returned.
func (s *Server) Close() { close(s.tasks) }

// Serve implements KV.Multiplex. It returns after the handlers of the stream's calls have.
func (s *Server) Serve(stream bulkmoverpb.KV_MultiplexServer) error {
	if err := stream.SendHeader(nil); err != nil {
		return err
	}
	accepted := &serverStream{stream: stream}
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
			return bulkmoverpb.NewInvalid("the message has more calls than the limit of %d", bulkmoverpb.MaxMultiplexedCalls)
		case len(batch.Calls) > 0:
			s.startCalls(accepted, batch)
		}
	}
}

func computeCallBytes(call *bulkmoverpb.CallBatch_Call) int64 {
	return int64(len(call.Request)+len(call.ProtoReflect().GetUnknown())) + workerBytes
}

func (s *Server) startCalls(stream *serverStream, message *bulkmoverpb.CallBatch) {
	batch := &runningBatch{stream: stream, ctx: stream.stream.Context(), cancel: func() {}}
	if message.TimeoutMs > 0 {
		batch.ctx, batch.cancel = context.WithTimeout(batch.ctx, time.Duration(message.TimeoutMs)*time.Millisecond)
	}
	batch.runningCount.Store(int64(len(message.Calls)))
	stream.batches.Add(1)
	for _, call := range message.Calls {
		if len(call.Request) > MaxPayloadBytes {
			batch.finishCall(call, &bulkmoverpb.ResultBatch_Result{RequiresUnary: true})
			continue
		}
		if byteCount := computeCallBytes(call); s.runningBytes.Add(byteCount) > maxRunningBytes {
			s.runningBytes.Add(-byteCount)
			batch.finishCall(call, &bulkmoverpb.ResultBatch_Result{Status: tooManyCallsStatus})
			continue
		}
		select {
		case s.tasks <- task{batch, call}:
		default:
			go s.runWorker(task{batch, call})
		}
	}
}

func (s *Server) runWorker(next task) {
	for isOpen := true; isOpen; {
		result := encodeResult(s.handler(next.batch.ctx, next.call.Method, next.call.Request))
		s.runningBytes.Add(-computeCallBytes(next.call))
		next.batch.finishCall(next.call, result)
		if isOpen = s.idleWorkerCount.Add(1) <= maxIdleWorkers; isOpen {
			next, isOpen = <-s.tasks
		}
		s.idleWorkerCount.Add(-1)
	}
}

func (b *runningBatch) finishCall(call *bulkmoverpb.CallBatch_Call, result *bulkmoverpb.ResultBatch_Result) {
	result.Id = call.Id
	b.stream.enqueueResult(result, call.Method == bulkmoverpb.CallBatch_Call_METHOD_GET)
	if b.runningCount.Add(-1) == 0 {
		b.cancel()
		b.stream.batches.Done()
	}
}

func encodeResult(response proto.Message, err error) *bulkmoverpb.ResultBatch_Result {
	result := &bulkmoverpb.ResultBatch_Result{}
	if err == nil {
		result.Response, err = proto.Marshal(response)
	}
	if result.RequiresUnary = errors.Is(err, ErrRequiresUnary); err != nil && !result.RequiresUnary {
		result.Status = encodeStatus(err)
	}
	return result
}

// encodeStatus converts err as gRPC does the error of a unary handler.
func encodeStatus(err error) []byte {
	converted, isStatus := status.FromError(err)
	if !isStatus {
		converted = status.FromContextError(err)
	}
	message := converted.Proto()
	message.Message = strings.ToValidUTF8(message.Message, "\uFFFD")
	encoded, _ := proto.Marshal(message) // Only invalid UTF-8 can fail.
	return encoded
}

type serverStream struct {
	stream bulkmoverpb.KV_MultiplexServer
	// batches counts the messages that have a call in progress.
	batches sync.WaitGroup

	mutex                sync.Mutex
	hasResults, hasSpace sync.Cond
	// unsent exceeds its limit only by results without a value, of calls that began before it was full.
	unsent   queue[*bulkmoverpb.ResultBatch_Result]
	isClosed bool
}

// waitForSpace stops the calls of a client that does not receive its results.
func (s *serverStream) waitForSpace() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.unsent.isFull() {
		s.hasSpace.Wait()
	}
}

func (s *serverStream) enqueueResult(result *bulkmoverpb.ResultBatch_Result, isRead bool) {
	s.mutex.Lock()
	if isRead && s.unsent.isFull() {
		result = &bulkmoverpb.ResultBatch_Result{Id: result.Id, Status: tooManyResultsStatus}
	}
	s.unsent.push(result, len(result.Response)+len(result.Status))
	s.mutex.Unlock()
	s.hasResults.Signal()
}

// close waits for the calls in progress, and makes sendResults return after their results.
func (s *serverStream) close() {
	s.batches.Wait()
	s.mutex.Lock()
	s.isClosed = true
	s.mutex.Unlock()
	s.hasResults.Signal()
}

func (s *serverStream) sendResults() {
	for {
		s.mutex.Lock()
		for len(s.unsent.items) == 0 && !s.isClosed {
			s.hasResults.Wait()
		}
		results := s.unsent.popBatch(make([]*bulkmoverpb.ResultBatch_Result, 0, min(len(s.unsent.items), bulkmoverpb.MaxMultiplexedCalls)))
		s.mutex.Unlock()
		if len(results) == 0 {
			return
		}
		s.hasSpace.Signal()
		// A failure ends the stream, which Serve reports. The queue must still be drained.
		_ = s.stream.Send(&bulkmoverpb.ResultBatch{Results: results})
	}
}

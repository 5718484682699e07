package multiplex

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/server/resources"
)

const (
	methodGet = bulkmoverpb.CallBatch_Call_METHOD_GET
	methodPut = bulkmoverpb.CallBatch_Call_METHOD_PUT

	maxRunningBytes, maxBacklogBytes = 128 << 20, 128 << 20
)

var testBudget = &resources.Budget{CallBytes: maxRunningBytes, ResultBytes: maxBacklogBytes}

type serveFunction func(bulkmoverpb.KV_MultiplexServer) error

type callFunction = func(context.Context, Method, []byte) (proto.Message, error)

type testService struct {
	bulkmoverpb.UnimplementedKVServer
	serve serveFunction
}

func (s testService) Multiplex(stream bulkmoverpb.KV_MultiplexServer) error { return s.serve(stream) }

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting until %s", description)
		}
	}
}

func connectToService(t *testing.T, serve serveFunction) *grpc.ClientConn {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	server := grpc.NewServer(grpc.WaitForHandlers(true), grpc.StaticStreamWindowSize(1<<20))
	bulkmoverpb.RegisterKVServer(server, testService{serve: serve})
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	connection, err := grpc.NewClient(listener.Addr().String(),
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy(),
		grpc.WithStaticStreamWindowSize(1<<20))
	requireNoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func newTestServer(t *testing.T, handler callFunction) *Server {
	server := NewServer(Handler{Serve: handler}, testBudget)
	t.Cleanup(server.Close)
	return server
}

func openClient(t *testing.T, serve serveFunction) *Client {
	client := NewClient(t.Context(), connectToService(t, serve))
	if _, err := invokeWithValue(t.Context(), client, methodGet, nil); !errors.Is(err, ErrRequiresUnary) {
		t.Fatalf("the call before the stream is open returned %v, expected ErrRequiresUnary", err)
	}
	waitUntil(t, "the stream is open", client.IsOpen)
	return client
}

func invokeWithValue(ctx context.Context, client *Client, method Method, value []byte) ([]byte, error) {
	call, err := client.Start(ctx, method, &bulkmoverpb.Record{Value: value})
	if err != nil {
		return nil, err
	}
	response := &bulkmoverpb.Record{}
	err = call.Wait(ctx, response)
	return response.Value, err
}

// echoGetAndBlockPut counts each Put in putCount, and blocks it until its context ends.
func echoGetAndBlockPut(putCount *atomic.Int64) callFunction {
	return func(ctx context.Context, method Method, request []byte) (proto.Message, error) {
		if method == methodPut {
			putCount.Add(1)
			<-ctx.Done()
			return nil, ctx.Err()
		}
		response := &bulkmoverpb.Record{}
		return response, proto.Unmarshal(request, response)
	}
}

func TestCallsGetTheirOwnResultsWhileOneIsBlocked(t *testing.T) {
	var putCount atomic.Int64
	client := openClient(t, newTestServer(t, echoGetAndBlockPut(&putCount)).Serve)
	go func() { _, _ = invokeWithValue(t.Context(), client, methodPut, nil) }()
	waitUntil(t, "the Put is blocked", func() bool { return putCount.Load() == 1 })
	var callers sync.WaitGroup
	for callerIndex := range 64 {
		callers.Go(func() {
			for callIndex := range 100 {
				expected := bytes.Repeat(fmt.Appendf(nil, "%d/%d", callerIndex, callIndex), callIndex*10)
				if actual, err := invokeWithValue(t.Context(), client, methodGet, expected); err != nil ||
					!bytes.Equal(actual, expected) {
					t.Errorf("call %d of caller %d returned %d bytes and %v, expected its request",
						callIndex, callerIndex, len(actual), err)
				}
			}
		})
	}
	callers.Wait()
}

func TestDeadlineEndsTheCallAndItsHandler(t *testing.T) {
	var putCount atomic.Int64
	server := newTestServer(t, echoGetAndBlockPut(&putCount))
	client := openClient(t, server.Serve)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if _, err := invokeWithValue(ctx, client, methodPut, nil); status.Code(err) != codes.DeadlineExceeded {
		t.Fatalf("error is %v, expected DeadlineExceeded", err)
	}
	waitUntil(t, "the handler has returned", func() bool {
		return putCount.Load() == 1 && server.runningBytes.Load() == 0
	})
}

func TestStreamStatusIsNotTheRefusalOfASentCall(t *testing.T) {
	client := openClient(t, func(stream bulkmoverpb.KV_MultiplexServer) error {
		_ = stream.SendHeader(nil)
		_, _ = stream.Recv()
		return bulkmoverpb.NewUnavailable("mock refusal of the stream")
	})
	if _, err := invokeWithValue(t.Context(), client, methodPut, nil); status.Code(err) != codes.Unavailable ||
		bulkmoverpb.GetRefusal(err) != nil {
		t.Fatalf("error is %v, expected Unavailable without a refusal", err)
	}
}

func TestRejectedStreamLeavesCallsUnary(t *testing.T) {
	var rejectionCount atomic.Int64
	client := NewClient(t.Context(), connectToService(t, func(bulkmoverpb.KV_MultiplexServer) error {
		rejectionCount.Add(1)
		return status.Error(codes.Unimplemented, "mock node without KV.Multiplex")
	}))
	waitUntil(t, "two streams were rejected", func() bool {
		if _, err := invokeWithValue(t.Context(), client, methodPut, nil); !errors.Is(err, ErrRequiresUnary) {
			t.Fatalf("error is %v, expected ErrRequiresUnary", err)
		}
		return rejectionCount.Load() >= 2
	})
}

func TestCallsReportedAsUnsentNeverArrive(t *testing.T) {
	resume := make(chan struct{})
	var arrivedIndexes sync.Map
	client := openClient(t, func(stream bulkmoverpb.KV_MultiplexServer) error {
		_ = stream.SendHeader(nil)
		<-resume
		for {
			batch, err := stream.Recv()
			if err != nil {
				return err
			}
			for _, call := range batch.Calls {
				record := &bulkmoverpb.Record{}
				_ = proto.Unmarshal(call.Request, record)
				if call.Method == methodGet {
					_ = stream.Send(&bulkmoverpb.ResultBatch{Results: []*bulkmoverpb.ResultBatch_Result{{Id: call.Id}}})
				} else {
					arrivedIndexes.Store(int(record.Value[0])<<8|int(record.Value[1]), nil)
				}
			}
		}
	})
	var errs []error
	for index := 0; index == 0 || !errors.Is(errs[index-1], ErrQueueFull); index++ {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Millisecond)
		_, err := invokeWithValue(ctx, client, methodPut,
			append([]byte{byte(index >> 8), byte(index)}, make([]byte, 60<<10)...))
		cancel()
		errs = append(errs, err)
	}
	close(resume)
	waitUntil(t, "a later call is answered", func() bool {
		_, err := invokeWithValue(t.Context(), client, methodGet, nil)
		return err == nil
	})
	unsentCount := 0
	for index, err := range errs {
		isUnsent := errors.Is(err, ErrRequiresUnary) || errors.Is(err, ErrQueueFull)
		if _, hasArrived := arrivedIndexes.Load(index); hasArrived == isUnsent {
			t.Errorf("call %d returned %v, and its arrival is %t", index, err, hasArrived)
		}
		if isUnsent {
			unsentCount++
		}
	}
	if unsentCount < 2 || unsentCount == len(errs) {
		t.Fatalf("%d of %d calls were unsent, expected some of each kind", unsentCount, len(errs))
	}
}

func TestBurstWaitsInTheClient(t *testing.T) {
	resume := make(chan struct{})
	var callCount atomic.Int64
	client := openClient(t, newTestServer(t, func(context.Context, Method, []byte) (proto.Message, error) {
		callCount.Add(1)
		<-resume
		return &bulkmoverpb.Record{}, nil
	}).Serve)
	const maxArrivedCount = MaxSentCalls + bulkmoverpb.MaxMultiplexedCalls
	var callers sync.WaitGroup
	for range maxArrivedCount + 100 {
		callers.Go(func() {
			if _, err := invokeWithValue(t.Context(), client, methodGet, nil); err != nil {
				t.Error(err)
			}
		})
	}
	stream := client.stream.Load()
	waitUntil(t, "every call is sent or queued", func() bool {
		stream.mutex.Lock()
		defer stream.mutex.Unlock()
		return len(stream.pending) == maxArrivedCount+100 && !stream.canSendLocked() &&
			callCount.Load() == int64(stream.sentCount)
	})
	if actual := callCount.Load(); actual > maxArrivedCount {
		t.Errorf("%d calls arrived before any result, expected at most %d", actual, maxArrivedCount)
	}
	close(resume)
	callers.Wait()
}

func openStream(t *testing.T, server *Server) bulkmoverpb.KV_MultiplexClient {
	stream, err := bulkmoverpb.NewKVClient(connectToService(t, server.Serve)).Multiplex(t.Context())
	requireNoError(t, err)
	return stream
}

func newBatch(count int, method Method, request []byte) *bulkmoverpb.CallBatch {
	batch := &bulkmoverpb.CallBatch{}
	for range count {
		batch.Calls = append(batch.Calls, &bulkmoverpb.CallBatch_Call{Method: method, Request: request})
	}
	return batch
}

func TestReadsOfOneMessageSharePreparationButNotDelay(t *testing.T) {
	type preparedKey struct{}
	var prepareCount atomic.Int64
	server := NewServer(Handler{
		PrepareReads: func(ctx context.Context, _ []byte) context.Context {
			return context.WithValue(ctx, preparedKey{}, prepareCount.Add(1))
		},
		Serve: func(ctx context.Context, _ Method, request []byte) (proto.Message, error) {
			if len(request) > 0 {
				<-ctx.Done()
			}
			return &bulkmoverpb.WriteResponse{Version: uint64(ctx.Value(preparedKey{}).(int64))}, nil
		},
	}, testBudget)
	t.Cleanup(server.Close)
	stream, message := openStream(t, server), newBatch(maxGroupCalls, methodGet, nil)
	message.Calls[0].Request = []byte("block")
	for expected := range uint64(2) {
		requireNoError(t, stream.Send(message))
		for resultCount := 0; resultCount < maxGroupCalls-1; {
			batch, err := stream.Recv()
			requireNoError(t, err)
			for _, result := range batch.Results {
				response := &bulkmoverpb.WriteResponse{}
				requireNoError(t, proto.Unmarshal(result.Response, response))
				if resultCount++; response.Version != expected+1 {
					t.Fatalf("a read of message %d used preparation %d", expected+1, response.Version)
				}
			}
		}
	}
}

func TestServerRefusesCallsOverItsLimit(t *testing.T) {
	var putCount atomic.Int64
	server := newTestServer(t, echoGetAndBlockPut(&putCount))
	stream, client := openStream(t, server), openClient(t, server.Serve)
	const maxCallCount = maxRunningBytes / workerBytes
	for range maxCallCount / bulkmoverpb.MaxMultiplexedCalls {
		requireNoError(t, stream.Send(newBatch(bulkmoverpb.MaxMultiplexedCalls, methodPut, nil)))
	}
	waitUntil(t, "every Put is blocked", func() bool { return putCount.Load() == maxCallCount })
	if _, err := invokeWithValue(t.Context(), client, methodPut,
		nil); bulkmoverpb.GetRefusal(err).GetReason() != bulkmoverpb.Refusal_REASON_OVERLOADED {
		t.Fatalf("error is %v, expected REASON_OVERLOADED", err)
	}
}

func TestUnreceivedResultsAreBounded(t *testing.T) {
	var callCount atomic.Int64
	response := &bulkmoverpb.Record{Value: make([]byte, MaxPayloadBytes)}
	server := newTestServer(t, func(context.Context, Method, []byte) (proto.Message, error) {
		callCount.Add(1)
		return response, nil
	})
	stream := openStream(t, server)
	requireNoError(t, stream.Send(newBatch(bulkmoverpb.MaxMultiplexedCalls, methodGet, nil)))
	waitUntil(t, "every Get has returned", func() bool {
		return callCount.Load() == bulkmoverpb.MaxMultiplexedCalls && server.runningBytes.Load() == 0
	})
	if responseBytes := receiveResponseBytes(t, stream,
		bulkmoverpb.MaxMultiplexedCalls); responseBytes > 2*maxQueuedResultBytes {
		t.Fatalf("the server held %d bytes of responses, expected at most %d", responseBytes, 2*maxQueuedResultBytes)
	}
}

func TestLargeResultsNeitherFillTheStreamNorCauseRefusals(t *testing.T) {
	var callCount atomic.Int64
	large := &bulkmoverpb.Record{Value: make([]byte, MaxPayloadBytes)}
	server := newTestServer(t, func(_ context.Context, _ Method, request []byte) (proto.Message, error) {
		if callCount.Add(1); len(request) > 0 {
			return &bulkmoverpb.Record{Value: request}, nil
		}
		return large, nil
	})
	const largeCount, smallID = bulkmoverpb.MaxMultiplexedCalls, 1 << 20
	stream, small := openStream(t, server), newBatch(1, methodGet, []byte("small"))
	small.Calls[0].Id = smallID
	for index, message := range []*bulkmoverpb.CallBatch{newBatch(largeCount, methodGet, nil), small} {
		requireNoError(t, stream.Send(message))
		waitUntil(t, "every Get has returned", func() bool {
			return callCount.Load() == int64(largeCount+index) && server.runningBytes.Load() == 0
		})
	}
	for resultCount := 0; resultCount <= largeCount; {
		batch, err := stream.Recv()
		requireNoError(t, err)
		for _, result := range batch.Results {
			if resultCount++; len(result.Status) > 0 || result.Id == smallID && result.RequiresUnary {
				t.Fatalf("a call got the result {%v}", result)
			}
		}
	}
}

func TestServerChecksMessageLimits(t *testing.T) {
	var putCount atomic.Int64
	stream := openStream(t, newTestServer(t, echoGetAndBlockPut(&putCount)))
	requireNoError(t, stream.Send(newBatch(1, methodPut, make([]byte, MaxPayloadBytes+1))))
	if batch, err := stream.Recv(); err != nil || !batch.Results[0].RequiresUnary {
		t.Fatalf("a large request gave %v, %v; expected requires_unary", batch, err)
	}
	requireNoError(t, stream.Send(newBatch(bulkmoverpb.MaxMultiplexedCalls+1, methodPut, nil)))
	if _, err := stream.Recv(); status.Code(err) != codes.InvalidArgument || putCount.Load() != 0 {
		t.Fatalf("too many calls gave %v and %d handler calls; expected InvalidArgument and none", err, putCount.Load())
	}
}

func TestUnreceivedResultsOfAllStreamsAreBounded(t *testing.T) {
	const streamCount, callsPerStream = 3 * maxBacklogBytes /
		maxQueuedResultBytes, maxQueuedResultBytes / MaxPayloadBytes
	var callCount atomic.Int64
	response := &bulkmoverpb.Record{Value: make([]byte, MaxPayloadBytes)}
	server := newTestServer(t, func(context.Context, Method, []byte) (proto.Message, error) {
		callCount.Add(1)
		return response, nil
	})
	server.largeQueueLimitBytes = maxQueuedResultBytes // Otherwise each stream would stop before the node's limit.
	streams := make([]bulkmoverpb.KV_MultiplexClient, streamCount)
	for index := range streams {
		streams[index] = openStream(t, server)
		requireNoError(t, streams[index].Send(newBatch(callsPerStream, methodGet, nil)))
	}
	waitUntil(t, "every Get has returned", func() bool {
		return callCount.Load() == streamCount*callsPerStream && server.runningBytes.Load() == 0
	})
	if _, err := invokeWithValue(t.Context(), openClient(t, server.Serve), methodGet, nil); err != nil {
		t.Errorf("a client that receives its results got %v", err)
	}
	responseBytes := 0
	for _, stream := range streams {
		responseBytes += receiveResponseBytes(t, stream, callsPerStream)
	}
	// The clients' receive windows hold some of the responses.
	if responseBytes > 2*maxBacklogBytes || server.backlogBytes.Load() != 0 {
		t.Fatalf("%d bytes of responses were held and %d are still counted; expected at most %d and 0",
			responseBytes, server.backlogBytes.Load(), 2*maxBacklogBytes)
	}
}

func receiveResponseBytes(t *testing.T, stream bulkmoverpb.KV_MultiplexClient, resultCount int) (responseBytes int) {
	for resultCount > 0 {
		batch, err := stream.Recv()
		requireNoError(t, err)
		for _, result := range batch.Results {
			resultCount, responseBytes = resultCount-1, responseBytes+len(result.Response)
		}
	}
	return responseBytes
}

package transport

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"runtime"
	"slices"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

const (
	// callOverheadBytes is charged to each request for its goroutine, and covers a response of this size.
	callOverheadBytes = 8 << 10
	// A reservation over smallReservationBytes may fill only three quarters of a budget, so that large
	// messages never cause the refusal of small ones.
	smallReservationBytes = 128 << 10
)

// UnaryLimiter is a grpc.ServiceRegistrar that bounds the memory of its services' unary calls. A request
// counts from its length prefix until its handler returns, and a response until gRPC has sent it. A
// call over the limit is refused with REASON_OVERLOADED and has no effect. See journal/request-memory.md.
type UnaryLimiter struct {
	server *grpc.Server
	// The budgets are separate, so that stalled writes refuse no large read, nor unreceived responses a write.
	requests, responses byteBudget
}

// NewUnaryLimiter permits limitBytes of requests and as much of responses. server must come from NewServer.
func NewUnaryLimiter(server *grpc.Server, limitBytes int64) *UnaryLimiter {
	newRefusal := func(subject string) error {
		return bulkmoverpb.NewRefusal(bulkmoverpb.Refusal_REASON_OVERLOADED, nil, "the node is near its limit of %d bytes of %s", limitBytes, subject)
	}
	return &UnaryLimiter{
		server:    server,
		requests:  byteBudget{limitBytes: limitBytes, refusal: newRefusal("requests in progress")},
		responses: byteBudget{limitBytes: limitBytes, refusal: newRefusal("responses that clients have not received")},
	}
}

// GetUsedBytes returns the bytes that count against each limit.
func (l *UnaryLimiter) GetUsedBytes() (requestBytes, responseBytes int64) {
	return l.requests.usedBytes.Load(), l.responses.usedBytes.Load()
}

// RegisterService implements grpc.ServiceRegistrar.
func (l *UnaryLimiter) RegisterService(description *grpc.ServiceDesc, service any) {
	limited := *description
	limited.Methods = slices.Clone(description.Methods)
	for index, method := range limited.Methods {
		limited.Methods[index].Handler = l.wrapHandler(method.Handler)
	}
	l.server.RegisterService(&limited, service)
}

type responseReservationKey struct{}

func (l *UnaryLimiter) wrapHandler(handler grpc.MethodHandler) grpc.MethodHandler {
	return func(service any, ctx context.Context, _ func(any) error, interceptor grpc.UnaryServerInterceptor) (any, error) {
		forRequest, forResponse := &reservation{budget: &l.requests}, &reservation{budget: &l.responses}
		defer forRequest.release()
		response, err := handler(service, context.WithValue(ctx, responseReservationKey{}, forResponse),
			func(request any) error { return receiveRequest(ctx, request, forRequest) }, interceptor)
		if message, _ := response.(proto.Message); err == nil && proto.Size(message) > callOverheadBytes {
			return encodeResponse(message, forResponse)
		}
		forResponse.release()
		return response, err
	}
}

// ReserveResponse returns a refusal unless the response of the call that has ctx may grow to totalBytes.
// Only a call without an effect may ask for more than callOverheadBytes. It does nothing outside a
// UnaryLimiter's call.
func ReserveResponse(ctx context.Context, totalBytes int) error {
	if totalBytes <= callOverheadBytes {
		return nil
	}
	reserved, isLimited := ctx.Value(responseReservationKey{}).(*reservation)
	if !isLimited || int64(totalBytes) <= reserved.sizeBytes.Load() {
		return nil
	}
	// The excess saves a scan from updating the shared counter for each record.
	return reserved.tryGrow(int64(totalBytes + callOverheadBytes))
}

// messageReader is the part of gRPC's server stream that its own decoder uses. No public interface
// shows a message's length before the whole message is in memory.
type messageReader interface {
	ReadMessageHeader(header []byte) error
	Read(byteCount int) (mem.BufferSlice, error)
}

func receiveRequest(ctx context.Context, request any, reserved *reservation) error {
	stream := grpc.ServerTransportStreamFromContext(ctx).(messageReader)
	var header [5]byte // a compression flag and a length
	if err := stream.ReadMessageHeader(header[:]); err != nil {
		return bulkmoverpb.NewUnavailable("receive the request: %v", err)
	}
	length := int64(binary.BigEndian.Uint32(header[1:]))
	switch {
	case header[0] != 0:
		return bulkmoverpb.NewInvalid("the request is compressed, which is not supported")
	case length > maxMessageBytes:
		return bulkmoverpb.NewInvalid("the request is %d bytes; the limit is %d", length, bulkmoverpb.MaxMessageBytes)
	}
	if err := reserved.tryGrow(length + callOverheadBytes); err != nil {
		return err
	}
	data, err := stream.Read(int(length))
	defer data.Free()
	if err == nil {
		if err = stream.ReadMessageHeader(header[:]); err == nil {
			return bulkmoverpb.NewInvalid("the unary call has more than one request")
		}
	}
	if !errors.Is(err, io.EOF) || int64(data.Len()) != length {
		return bulkmoverpb.NewUnavailable("receive the request: %v", err)
	}
	if err := (codec{}).Unmarshal(data, request); err != nil {
		return bulkmoverpb.NewInvalid("decode the request: %v", err)
	}
	return nil
}

// encodeResponse keeps reserved until gRPC has sent response. It never refuses: the call may have had an effect.
func encodeResponse(response proto.Message, reserved *reservation) (mem.BufferSlice, error) {
	pool := &releasingPool{buffers, reserved}
	encoded, err := encodeMessage(response, pool)
	if err != nil {
		reserved.release()
		return nil, err
	}
	reserved.setSize(int64(encoded.Len()))
	// gRPC leaves the unsent buffers of a closed connection to the garbage collector.
	runtime.AddCleanup(pool, (*reservation).release, reserved)
	return encoded, nil
}

// releasingPool is the pool of one buffer, and ends a reservation when that buffer is freed.
type releasingPool struct {
	mem.BufferPool
	reserved *reservation
}

func (p *releasingPool) Put(buffer *[]byte) {
	p.BufferPool.Put(buffer)
	p.reserved.release()
}

type byteBudget struct {
	limitBytes int64
	refusal    error
	// usedBytes is the sum of the reservations. Only setSize takes it over limitBytes.
	usedBytes atomic.Int64
}

// reservation is one message's share of a budget. Only release is safe for concurrent use.
type reservation struct {
	budget    *byteBudget
	sizeBytes atomic.Int64
}

func (r *reservation) tryGrow(sizeBytes int64) error {
	limitBytes, addedBytes := r.budget.limitBytes, sizeBytes-r.sizeBytes.Load()
	if sizeBytes > smallReservationBytes {
		limitBytes -= limitBytes / 4
	}
	for {
		usedBytes := r.budget.usedBytes.Load()
		if usedBytes+addedBytes > limitBytes {
			return r.budget.refusal
		}
		if r.budget.usedBytes.CompareAndSwap(usedBytes, usedBytes+addedBytes) {
			r.sizeBytes.Store(sizeBytes)
			return nil
		}
	}
}

func (r *reservation) setSize(sizeBytes int64) {
	if addedBytes := sizeBytes - r.sizeBytes.Swap(sizeBytes); addedBytes != 0 {
		r.budget.usedBytes.Add(addedBytes)
	}
}

func (r *reservation) release() { r.setSize(0) }

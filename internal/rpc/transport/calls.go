package transport

import (
	"cmp"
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
	"github.com/porchester-graph/bulkmover/internal/rpc/security"
	"github.com/porchester-graph/bulkmover/internal/server/resources"
)

const (
	// requestOverheadBytes is charged to each request for its goroutine and its metadata.
	requestOverheadBytes = 8<<10 + maxHeaderBytes
	// smallResponseBytes is reserved for the response of each call before it runs.
	smallResponseBytes = 8 << 10
	// responseOverheadBytes is what gRPC holds for an unsent response beyond its buffer.
	responseOverheadBytes = 2 << 10
)

// CallLimiter is a grpc.ServiceRegistrar that bounds the memory of its services' calls. A request counts from
// its headers until its handler returns, and a unary response until gRPC has sent it. A call over the limit is
// refused with REASON_OVERLOADED and has no effect. See journal/request-memory.md.
type CallLimiter struct {
	*grpc.Server
	// callLimits applies to each caller whose role is not in limitsByRole.
	*callLimits
	limitsByRole    map[security.Role]*callLimits
	maxRequestBytes int
}

// NewCallLimiter applies the limits on calls of budget. server must come from NewServer.
func NewCallLimiter(server *grpc.Server, budget *resources.Budget) *CallLimiter {
	return &CallLimiter{
		Server: server, callLimits: newCallLimits(budget, 1), maxRequestBytes: bulkmoverpb.MaxMessageBytes,
	}
}

// NewControlLimiter is NewCallLimiter for services whose requests hold no records. It refuses a request over
// bulkmoverpb.MaxControlRequestBytes, and gives each role its own share, so that none can lock out another.
func NewControlLimiter(server *grpc.Server, budget *resources.Budget) *CallLimiter {
	l := NewCallLimiter(server, budget)
	l.maxRequestBytes, l.limitsByRole = bulkmoverpb.MaxControlRequestBytes, map[security.Role]*callLimits{}
	for _, role := range security.Roles {
		l.limitsByRole[role] = newCallLimits(budget, int64(len(security.Roles)))
	}
	return l
}

// GetUsedBytes returns the bytes that count against each limit.
func (l *CallLimiter) GetUsedBytes() (requestBytes, responseBytes int64) {
	return l.requests.usedBytes.Load(), l.responses.usedBytes.Load()
}

// RegisterService implements grpc.ServiceRegistrar.
func (l *CallLimiter) RegisterService(description *grpc.ServiceDesc, service any) {
	limited := *description
	limited.Methods, limited.Streams = slices.Clone(description.Methods), slices.Clone(description.Streams)
	for index, method := range limited.Methods {
		limited.Methods[index].Handler = l.wrapUnaryHandler(method.Handler)
	}
	for index, stream := range limited.Streams {
		limited.Streams[index].Handler = l.wrapStreamHandler(stream)
	}
	l.Server.RegisterService(&limited, service)
}

// callReservations is the memory of one call.
type callReservations struct {
	limits *callLimits
	// forwarded replaces request once the call waits for another node.
	request, forwarded, response reservation
	// lentBuffer, unless it is nil, is from BorrowBuffer.
	lentBuffer atomic.Pointer[[]byte]
}

func (l *CallLimiter) newReservations(ctx context.Context) *callReservations {
	limits := cmp.Or(l.limitsByRole[security.GetCaller(ctx).Role], l.callLimits)
	reserved := &callReservations{
		limits: limits, request: reservation{budget: &limits.requests},
		forwarded: reservation{budget: &limits.forwarded}, response: reservation{budget: &limits.responses},
	}
	if connection := getConnection(ctx); connection != nil {
		reserved.request.connection, reserved.request.connectionBytes = connection, &connection.requestBytes
		reserved.response.connection, reserved.response.connectionBytes = connection, &connection.responseBytes
	}
	return reserved
}

type callReservationsKey struct{}

func (l *CallLimiter) wrapUnaryHandler(handler grpc.MethodHandler) grpc.MethodHandler {
	return func(
		service any, ctx context.Context, _ func(any) error, interceptor grpc.UnaryServerInterceptor,
	) (any, error) {
		reserved := l.newReservations(ctx)
		defer reserved.request.release()
		defer reserved.forwarded.release()
		defer reserved.reclaimBuffer()
		receive := func(request any) error {
			if err := receiveOnlyRequest(ctx, request, &reserved.request, l.maxRequestBytes); err != nil {
				return err
			}
			return reserved.response.tryGrow(smallResponseBytes)
		}
		response, err := handler(service, context.WithValue(ctx, callReservationsKey{}, reserved),
			receive, interceptor)
		if err != nil {
			reserved.response.release()
			return nil, err
		}
		return encodeResponse(response.(proto.Message), &reserved.response)
	}
}

func (l *CallLimiter) wrapStreamHandler(description grpc.StreamDesc) grpc.StreamHandler {
	return func(service any, stream grpc.ServerStream) error {
		reserved := l.newReservations(stream.Context())
		streams := &reserved.limits.serverStreams
		if description.ClientStreams {
			streams = &reserved.limits.clientStreams
		}
		defer streams.count.Add(-1)
		if streams.count.Add(1) > streams.maxCount {
			return streams.refusal
		}
		return description.Handler(service,
			&limitedStream{stream, &reserved.request, l.maxRequestBytes, description.ClientStreams})
	}
}

// limitedStream reserves the memory of each message while it receives it.
type limitedStream struct {
	grpc.ServerStream
	reserved        *reservation
	maxRequestBytes int
	// isClientStream is true if the stream counts in clientStreams, which covers one message of clientWindowBytes.
	isClientStream bool
}

func (s *limitedStream) RecvMsg(message any) error {
	defer s.reserved.release()
	if !s.isClientStream {
		return receiveOnlyRequest(s.Context(), message, s.reserved, s.maxRequestBytes)
	}
	reader := getMessageReader(s.Context())
	length, err := receiveLength(reader, s.maxRequestBytes)
	if err != nil {
		return err
	}
	if length > clientWindowBytes {
		if err := s.reserved.tryGrow(int64(length)); err != nil {
			return err
		}
		s.reserved.connection.beginTransit()
		defer s.reserved.connection.endTransit()
	}
	body, err := receiveBody(reader, length)
	if err != nil {
		return err
	}
	defer body.Free()
	return decodeRequest(body, message)
}

// ReserveResponse returns a refusal unless the response of the call that has ctx may grow to totalBytes.
// Only a call without an effect may ask for more than smallResponseBytes. It does nothing outside a
// CallLimiter's unary call.
func ReserveResponse(ctx context.Context, totalBytes int) error {
	if totalBytes <= smallResponseBytes {
		return nil
	}
	reserved, isLimited := ctx.Value(callReservationsKey{}).(*callReservations)
	if !isLimited || int64(totalBytes) <= reserved.response.sizeBytes.Load() {
		return nil
	}
	// The excess saves a scan from updating the shared counter for each record.
	return reserved.response.tryGrow(int64(totalBytes + smallResponseBytes))
}

// BorrowBuffer returns an empty buffer of at least capacity bytes for the response of the call that has ctx. It is reused
// once that is encoded, so nothing else may refer to it.
func BorrowBuffer(ctx context.Context, capacity int) []byte {
	buffer := buffers.Get(capacity)
	if reserved, isLimited := ctx.Value(callReservationsKey{}).(*callReservations); isLimited {
		reserved.lentBuffer.Store(buffer)
	}
	return (*buffer)[:0]
}

func (r *callReservations) reclaimBuffer() {
	if buffer := r.lentBuffer.Load(); buffer != nil {
		buffers.Put(buffer)
	}
}

// ReserveForwarding moves the request of the call that has ctx to the budget of forwarded calls, or returns a refusal.
// partition is empty for a call to the control group. It does nothing outside a CallLimiter's unary call.
func ReserveForwarding(ctx context.Context, partition string) error {
	reserved, isLimited := ctx.Value(callReservationsKey{}).(*callReservations)
	if !isLimited {
		return nil
	}
	defer reserved.request.release()
	reserved.forwarded.connectionBytes = reserved.limits.getForwardedCounter(partition)
	return reserved.forwarded.tryGrow(reserved.request.sizeBytes.Load())
}

// messageReader is the part of gRPC's server stream that its own decoder uses. No public interface
// shows a message's length before the whole message is in memory.
type messageReader interface {
	ReadMessageHeader(header []byte) error
	Read(byteCount int) (mem.BufferSlice, error)
}

func getMessageReader(ctx context.Context) messageReader {
	return grpc.ServerTransportStreamFromContext(ctx).(messageReader)
}

// receiveOnlyRequest receives the request of a call that has exactly one.
func receiveOnlyRequest(ctx context.Context, request any, reserved *reservation, maxBytes int) error {
	if err := reserved.tryGrow(requestOverheadBytes); err != nil {
		return err
	}
	reserved.connection.beginTransit()
	defer reserved.connection.endTransit()
	reader := getMessageReader(ctx)
	length, err := receiveLength(reader, maxBytes)
	if errors.Is(err, io.EOF) {
		return bulkmoverpb.NewUnavailable("receive the request: %v", err)
	} else if err != nil {
		return err
	}
	if err := reserved.tryGrow(int64(length) + requestOverheadBytes); err != nil {
		return err
	}
	body, err := receiveBody(reader, length)
	if err != nil {
		return err
	}
	defer body.Free()
	// A batch of short records is many times larger once it is decoded. Only the larger of the two sizes is
	// reserved: with their sum, a node with the minimum memory would refuse the largest valid batch.
	elementBytes := bulkmoverpb.CountElements(body.ReadOnlyData(), request) * bulkmoverpb.DecodedElementBytes
	if elementBytes > length {
		if err := reserved.tryGrow(int64(elementBytes) + requestOverheadBytes); err != nil {
			return err
		}
	}
	if err := decodeRequest(body, request); err != nil {
		return err
	}
	if _, err = receiveLength(reader, maxBytes); err == nil {
		return bulkmoverpb.NewInvalid("the unary call has more than one request")
	} else if !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

// receiveLength reads the prefix of a message. It returns io.EOF if the client has sent its last message.
func receiveLength(reader messageReader, maxBytes int) (int, error) {
	var header [5]byte // a compression flag and a length
	err := reader.ReadMessageHeader(header[:])
	switch length := binary.BigEndian.Uint32(header[1:]); {
	case errors.Is(err, io.EOF):
		return 0, io.EOF
	case err != nil:
		return 0, bulkmoverpb.NewUnavailable("receive the request: %v", err)
	case header[0] != 0:
		return 0, bulkmoverpb.NewInvalid("the request is compressed, which is not supported")
	case length > uint32(maxBytes):
		return 0, bulkmoverpb.NewInvalid("the request is %d bytes; the limit is %d", length, maxBytes)
	default:
		return int(length), nil
	}
}

// receiveBody returns the message in one buffer, which the caller must free.
func receiveBody(reader messageReader, length int) (mem.Buffer, error) {
	data, err := reader.Read(length)
	defer data.Free()
	if err != nil {
		return nil, bulkmoverpb.NewUnavailable("receive the request: %v", err)
	}
	return data.MaterializeToBuffer(buffers), nil
}

// decodeRequest discards unknown fields: validation does not see them, and they would be copied into the log.
func decodeRequest(body mem.Buffer, message any) error {
	if err := (codec{discardsUnknown: true}).Unmarshal(mem.BufferSlice{body}, message); err != nil {
		return bulkmoverpb.NewInvalid("decode the request: %v", err)
	}
	return nil
}

// encodeResponse keeps reserved until gRPC has sent response. It never refuses: the call may have had an effect.
func encodeResponse(response proto.Message, reserved *reservation) (mem.BufferSlice, error) {
	pool := &responsePool{reserved: reserved}
	encoded, err := encodeMessage(response, pool)
	if err != nil {
		reserved.release()
		return nil, err
	}
	reserved.setSize(int64(max(encoded.Len(), 1<<minPoolExponent) + responseOverheadBytes))
	reserved.connection.beginTransit()
	// gRPC leaves the unsent buffers of a closed connection to the garbage collector.
	pool.cleanup = runtime.AddCleanup(pool, endResponse, reserved)
	return encoded, nil
}

func endResponse(reserved *reservation) {
	reserved.release()
	reserved.connection.endTransit()
}

// responsePool is the pool of one buffer, and ends a reservation when that buffer is freed.
type responsePool struct {
	reserved *reservation
	cleanup  runtime.Cleanup
}

// Get returns a buffer that is large enough for gRPC to pass it to Put.
func (*responsePool) Get(length int) *[]byte {
	buffer := buffers.Get(max(length, 1<<minPoolExponent))
	*buffer = (*buffer)[:length]
	return buffer
}

func (p *responsePool) Put(buffer *[]byte) {
	buffers.Put(buffer)
	p.cleanup.Stop()
	endResponse(p.reserved)
}

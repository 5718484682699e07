package node

import (
	"context"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/rpc/multiplex"
	"github.com/porchester-graph/bulkmover/internal/rpc/transport"
	"github.com/porchester-graph/bulkmover/internal/server/readlimit"
)

func (s kvServer) Multiplex(stream bulkmoverpb.KV_MultiplexServer) error {
	return s.multiplexer.Serve(stream)
}

func (s kvServer) newMultiplexer() *multiplex.Server {
	return multiplex.NewServer(multiplex.Handler{
		Serve:        s.serveMultiplexedCall,
		Shares:       s.shares,
		PrepareReads: s.prepareReads,
		IsCPUBound:   func() bool { return s.readSlots.HasWaiters() },
	}, s.resources)
}

// readStart describes how a read began. The reads of one multiplexed message share it through their context.
type readStart struct {
	startedAt time.Time
	// readIndex was confirmed between startedAt and confirmedAt. It and confirmedAt are zero otherwise.
	readIndex   uint64
	confirmedAt time.Time
}

type readStartKey struct{}

// prepareReads confirms the leadership once for several reads. That wait counts in the latency of each.
func (s kvServer) prepareReads(ctx context.Context, firstRequest []byte) context.Context {
	start := readStart{startedAt: time.Now()}
	// A follower that is asked to redirect must do so at once. After a failure, each read returns its own error.
	if s.replica.GetLeadership().IsLeader || allowsFollower(firstRequest) {
		if readIndex, err := s.replica.FetchReadIndex(ctx); err == nil {
			start.readIndex, start.confirmedAt = readIndex, time.Now()
		}
	}
	return context.WithValue(ctx, readStartKey{}, start)
}

// getReadStart returns what prepareReads has stored in ctx, or else a start at the current time.
func getReadStart(ctx context.Context) readStart {
	if start, isPrepared := ctx.Value(readStartKey{}).(readStart); isPrepared {
		return start
	}
	return readStart{startedAt: time.Now()}
}

func (s kvServer) serveMultiplexedCall(
	ctx context.Context, method multiplex.Method, request []byte,
) (proto.Message, error) {
	switch method {
	case bulkmoverpb.CallBatch_Call_METHOD_GET:
		return serveEncodedRequest(ctx, s.node, "KV/Get", request, &bulkmoverpb.GetRequest{}, s.getEncodedValue)
	case bulkmoverpb.CallBatch_Call_METHOD_MULTI_GET:
		return serveEncodedRequest(ctx, s.node, "KV/MultiGet", request, &bulkmoverpb.MultiGetRequest{}, s.MultiGet)
	case bulkmoverpb.CallBatch_Call_METHOD_SCAN:
		return serveEncodedRequest(ctx, s.node, "KV/Scan", request, &bulkmoverpb.ScanRequest{}, s.scanEncodedPage)
	case bulkmoverpb.CallBatch_Call_METHOD_BATCH:
		return serveEncodedRequest(ctx, s.node, "KV/Batch", request, &bulkmoverpb.BatchRequest{}, s.Batch)
	case bulkmoverpb.CallBatch_Call_METHOD_CONDITIONAL_BATCH:
		return serveEncodedRequest(ctx, s.node, "KV/ConditionalBatch", request,
			&bulkmoverpb.ConditionalBatchRequest{}, s.ConditionalBatch)
	case bulkmoverpb.CallBatch_Call_METHOD_PUT:
		return serveEncodedRequest(ctx, s.node, "KV/Put", request, &bulkmoverpb.PutRequest{}, s.Put)
	case bulkmoverpb.CallBatch_Call_METHOD_DELETE:
		return serveEncodedRequest(ctx, s.node, "KV/Delete", request, &bulkmoverpb.DeleteRequest{}, s.Delete)
	case bulkmoverpb.CallBatch_Call_METHOD_COMPARE_AND_SWAP:
		return serveEncodedRequest(ctx, s.node, "KV/CompareAndSwap", request,
			&bulkmoverpb.CompareAndSwapRequest{}, s.CompareAndSwap)
	case bulkmoverpb.CallBatch_Call_METHOD_GET_WRITE_POSITION:
		return serveEncodedRequest(ctx, s.node, "KV/GetWritePosition", request,
			&bulkmoverpb.GetWritePositionRequest{}, s.GetWritePosition)
	}
	return nil, multiplex.ErrRequiresUnary
}

// reserveResponse returns an error unless the response of the read that has ctx may grow to totalBytes.
func reserveResponse(ctx context.Context, totalBytes int) error {
	if totalBytes > multiplex.MaxPayloadBytes && multiplex.IsMultiplexed(ctx) {
		return multiplex.ErrRequiresUnary
	}
	return transport.ReserveResponse(ctx, totalBytes)
}

// serveEncodedRequest does for a multiplexed call what the interceptors do for a unary one, except forwarding.
func serveEncodedRequest[Request, Response proto.Message](
	ctx context.Context, n *node, method string, encoded []byte, request Request,
	handler func(context.Context, Request) (Response, error),
) (proto.Message, error) {
	if bulkmoverpb.CountElements(encoded, request) > multiplex.MaxCallKeys {
		return nil, multiplex.ErrRequiresUnary
	}
	if err := (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(encoded, request); err != nil {
		return nil, bulkmoverpb.NewInvalid("decode the request of %s: %v", method, err)
	}
	if err := n.router.checkRequest(request, true); err != nil {
		return nil, err
	}
	startedAt := getReadStart(ctx).startedAt
	response, err := handler(ctx, request)
	if !errors.Is(err, multiplex.ErrRequiresUnary) {
		n.requests.recordCall(method, startedAt, err)
	}
	return response, err
}

// acquireSlot queues the read that has ctx. Reads that share a worker take their slots one after another, and all of
// them keep the position in the queue that their confirmation gave them.
func acquireSlot(ctx context.Context, slots *readlimit.Limiter, name string) (readlimit.Slot, error) {
	start, _ := ctx.Value(readStartKey{}).(readStart)
	if start.confirmedAt.IsZero() {
		return slots.Acquire(ctx, name, time.Now())
	}
	return slots.Acquire(ctx, name, start.confirmedAt)
}

// acquireReadSlot waits until a read of the range name may use a core. That of a busy partition can have a low priority.
func (n *node) acquireReadSlot(ctx context.Context, name string) (readlimit.Slot, error) {
	slot, err := acquireSlot(ctx, n.readSlots, name)
	if err == nil && n.shares.HasLowPriority(name) {
		slot.YieldProcessorIfDue()
	}
	return slot, err
}

// writePriorities implements partition.Priorities with the slots of the clients' reads.
type writePriorities struct{ node *node }

func (p writePriorities) HasLowPriority(rangeName string) bool {
	return p.node.shares.HasLowPriority(rangeName)
}

func (p writePriorities) RunReads(rangeName string, isCommitted bool, read func()) {
	p.node.readSlots.RunForWrite(rangeName, isCommitted, read)
}

package node

import (
	"context"
	"fmt"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

const (
	// maxUnreservedResponseBytes is the largest response that the proxy receives before it has reserved the memory.
	maxUnreservedResponseBytes = 64 << 10
	// proxyStreamWindowBytes bounds what arrives of a larger response before the proxy has rejected it.
	proxyStreamWindowBytes = 2 * maxUnreservedResponseBytes
)

// responseLimit is in the context of a forwarded read. The parts of a MultiGet for several ranges run concurrently.
type responseLimit struct {
	maxBytes int
	// rejectedBytes is the size of a response that exceeded maxBytes, or 0.
	rejectedBytes atomic.Int64
}

type responseLimitKey struct{}

// applyResponseLimit intercepts the proxy's unary calls. A call option would keep small reads from being multiplexed.
func applyResponseLimit(
	ctx context.Context, method string, request, response any, connection *grpc.ClientConn,
	invoke grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	limit, hasLimit := ctx.Value(responseLimitKey{}).(*responseLimit)
	if !hasLimit {
		return invoke(ctx, method, request, response, connection, options...)
	}
	options = append(options[:len(options):len(options)], grpc.MaxCallRecvMsgSize(limit.maxBytes))
	err := invoke(ctx, method, request, response, connection, options...)
	if status.Code(err) == codes.ResourceExhausted {
		// gRPC reports the size only in this text. Any other text leaves rejectedBytes unchanged.
		var sizeBytes int64
		if _, err := fmt.Sscanf(status.Convert(err).Message(), "grpc: received message larger than max (%d", &sizeBytes); err == nil {
			limit.rejectedBytes.Store(sizeBytes)
		}
	}
	return err
}

// readWithReservation calls read, and repeats it after reserve has granted the memory of a response that was too large.
func readWithReservation(
	ctx context.Context, read func(context.Context) error, reserve func(ctx context.Context, totalBytes int) error,
) error {
	for maxBytes, hasRepeated := maxUnreservedResponseBytes, false; ; hasRepeated = true {
		limit := &responseLimit{maxBytes: maxBytes}
		err := read(context.WithValue(ctx, responseLimitKey{}, limit))
		rejectedBytes := int(limit.rejectedBytes.Load())
		if err == nil || rejectedBytes <= maxBytes || rejectedBytes > bulkmoverpb.MaxMessageBytes {
			return err
		}
		if maxBytes = rejectedBytes; hasRepeated {
			maxBytes = min(2*maxBytes, bulkmoverpb.MaxMessageBytes) // The response grows between the attempts.
		}
		if err := reserve(ctx, maxBytes); err != nil {
			return err
		}
	}
}

package node

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/zeebo/xxh3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

const (
	// maxUnreservedResponseBytes is the largest response that the proxy receives before it has reserved the memory.
	maxUnreservedResponseBytes = 64 << 10
	// proxyStreamWindowBytes bounds what arrives of a larger response before the proxy has rejected it.
	proxyStreamWindowBytes = 2 * maxUnreservedResponseBytes
	// maxPredictedBytes bounds the memory that is reserved for responses before their owner has answered. It is under a
	// third of the smallest ResponseBytes, so calls to a silent group leave the rest to other reads.
	maxPredictedBytes = 16 << 20
	// responseSizeCount bounds the remembered sizes. Reads whose hashes collide share one.
	responseSizeCount = 256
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

// listCallOptions keeps a forwarded read that expects a large response from being multiplexed.
func listCallOptions(ctx context.Context) []grpc.CallOption {
	if limit, hasLimit := ctx.Value(responseLimitKey{}).(*responseLimit); hasLimit && limit.maxBytes > maxUnreservedResponseBytes {
		return []grpc.CallOption{grpc.EmptyCallOption{}}
	}
	return nil
}

// responsePredictor remembers how large the responses of forwarded reads have lately been. A large response that is not
// predicted costs its owner the read twice, and its caller two round trips. It is safe for concurrent use.
type responsePredictor struct {
	// sizeBytes has a decaying maximum for each hash of a method and a partition.
	sizeBytes [responseSizeCount]atomic.Int64
	// reservedBytes is the sum of the predictions of the reads in progress, and at most maxPredictedBytes.
	reservedBytes atomic.Int64
}

// readResponse calls read until it has filled response, within the memory that reserve has granted.
func (p *responsePredictor) readResponse(
	ctx context.Context, method, partition string, response proto.Message, read func(context.Context) error,
	reserve func(ctx context.Context, totalBytes int) error,
) error {
	recentBytes := &p.sizeBytes[xxh3.HashStringSeed(partition, xxh3.HashString(method))%responseSizeCount]
	maxBytes := maxUnreservedResponseBytes
	if predictedBytes := recentBytes.Load() * 5 / 4; predictedBytes > maxUnreservedResponseBytes {
		if p.reservedBytes.Add(predictedBytes) <= maxPredictedBytes && reserve(ctx, int(predictedBytes)) == nil {
			maxBytes = int(predictedBytes)
			defer p.reservedBytes.Add(-predictedBytes)
		} else {
			p.reservedBytes.Add(-predictedBytes)
		}
	}
	if err := readWithReservation(ctx, maxBytes, read, reserve); err != nil {
		return err
	}
	sizeBytes := proto.Size(response)
	recentBytes.Store(max(int64(sizeBytes), recentBytes.Load()*7/8))
	return reserve(ctx, sizeBytes)
}

// readWithReservation calls read for a response of at most maxBytes. It repeats that after reserve has granted the
// memory of a response that was too large.
func readWithReservation(
	ctx context.Context, maxBytes int, read func(context.Context) error, reserve func(ctx context.Context, totalBytes int) error,
) error {
	for hasRepeated := false; ; hasRepeated = true {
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

package transport

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"
)

// A file's window is how far its sender runs ahead of a paced receiver. Each file starts with a burst of
// one window, which foreground packets queue behind, so the window is only as large as the link needs
// for bulkStreamBytesPerSecond. gRPC's dynamic window would grow to fit those bursts.
const (
	minBulkWindowBytes       = 256 << 10
	maxBulkWindowBytes       = 8 << 20
	bulkStreamBytesPerSecond = 64e6
	roundTripTimeout         = time.Second
)

// getBulkWindow returns a power of two, so that a peer has few distinct connections.
func getBulkWindow(roundTrip time.Duration) int32 {
	windowBytes := int32(minBulkWindowBytes)
	for windowBytes < maxBulkWindowBytes && float64(windowBytes) < bulkStreamBytesPerSecond*roundTrip.Seconds() {
		windowBytes *= 2
	}
	return windowBytes
}

// measureRoundTrip times an empty call. It does nothing once the smallest window is known to suffice.
func (p *Pool) measureRoundTrip(ctx context.Context, address string) {
	ctx, cancel := context.WithTimeout(ctx, roundTripTimeout)
	defer cancel()
	// The first call may include a dial.
	for range 2 {
		p.mutex.Lock()
		known, isKnown := p.roundTrips[address]
		p.mutex.Unlock()
		connection, err := p.Get(address, ClassControl)
		if err != nil || isKnown && getBulkWindow(known) == minBulkWindowBytes {
			return
		}
		startedAt := time.Now()
		_, err = grpc_health_v1.NewHealthClient(connection).Check(ctx, &grpc_health_v1.HealthCheckRequest{})
		if err != nil && status.Code(err) != codes.Unimplemented {
			return
		}
		measured := time.Since(startedAt)
		p.mutex.Lock()
		if known, ok := p.roundTrips[address]; !ok || measured < known {
			p.roundTrips[address] = measured
		}
		p.mutex.Unlock()
		if isKnown {
			return
		}
	}
}

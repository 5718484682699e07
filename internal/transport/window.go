package transport

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"
)

// A file's window is how far its sender runs ahead of a paced receiver. The windows of several senders can
// arrive at once, and foreground packets queue behind them, so each is only as large as the link needs for
// streamRateShare of the receiver's rate. gRPC's dynamic window would grow to fit those bursts.
const (
	minBulkWindowBytes = 256 << 10
	maxBulkWindowBytes = 8 << 20
	streamRateShare    = 0.2
	roundTripTimeout   = time.Second
)

// getBulkWindow returns a power of two, so that a peer has few distinct connections.
func getBulkWindow(roundTrip time.Duration, bytesPerSecond float64) int32 {
	windowBytes := int32(minBulkWindowBytes)
	for windowBytes < maxBulkWindowBytes && float64(windowBytes) < streamRateShare*bytesPerSecond*roundTrip.Seconds() {
		windowBytes *= 2
	}
	return windowBytes
}

// selectBulkConnection returns the next of the connections to address whose window suits bytesPerSecond.
func (p *Pool) selectBulkConnection(address string, bytesPerSecond float64) connectionKey {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index := p.nextBulkIndex[address]
	p.nextBulkIndex[address] = (index + 1) % bulkConnectionCount
	return connectionKey{address: address, class: classBulk, index: index, windowBytes: getBulkWindow(p.roundTrips[address], bytesPerSecond)}
}

// measureRoundTrip times an empty call. A failure is left for the file's own call to report.
func (p *Pool) measureRoundTrip(ctx context.Context, address string) {
	ctx, cancel := context.WithTimeout(ctx, roundTripTimeout)
	defer cancel()
	connection, err := p.Get(address, ClassControl)
	if err != nil {
		return
	}
	startedAt := time.Now()
	_, err = grpc_health_v1.NewHealthClient(connection).Check(ctx, &grpc_health_v1.HealthCheckRequest{})
	if err != nil && status.Code(err) != codes.Unimplemented {
		return
	}
	measured := time.Since(startedAt)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.roundTrips[address] = averageRoundTrip(p.roundTrips[address], measured)
}

// averageRoundTrip advances a moving average, which is 0 at first. A stall raises it little, and a first
// measurement that included a dial is soon forgotten.
func averageRoundTrip(average, measured time.Duration) time.Duration {
	average = min(cmp.Or(average, measured), 2*measured)
	return average + (min(measured, 2*average)-average)/4
}

package transport

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// A file's window is how far its sender runs ahead of a paced receiver. The windows of several senders can
// arrive at once, and foreground packets queue behind them, so each is only as large as the link needs for
// streamRateShare of the receiver's rate. gRPC's dynamic window would grow to fit those bursts.
const (
	minBulkWindowBytes = 256 << 10
	maxBulkWindowBytes = 8 << 20
	streamRateShare    = 0.2
	roundTripTimeout   = time.Second
	// A measurement delays its file by a round trip, so it is repeated only after roundTripLifetime.
	roundTripLifetime = time.Second
)

// bulkLink is the state of the downloads from one peer.
type bulkLink struct {
	// roundTrip is a moving average, last updated at measuredAt.
	roundTrip  time.Duration
	measuredAt time.Time
	// latestKey is the connection of the latest file, and is zero before the first.
	latestKey connectionKey
}

// getBulkWindow returns a power of two, so that a peer has few distinct connections.
func getBulkWindow(roundTrip time.Duration, bytesPerSecond float64) int32 {
	windowBytes := int32(minBulkWindowBytes)
	for windowBytes < maxBulkWindowBytes && float64(windowBytes) < streamRateShare*bytesPerSecond*roundTrip.Seconds() {
		windowBytes *= 2
	}
	return windowBytes
}

// selectBulkConnection returns the next of the connections to address whose window suits bytesPerSecond.
// gRPC fixes the window at the dial, which a cutover must not wait for, so a cutover reuses the latest connection.
func (p *Pool) selectBulkConnection(address clusterpb.PeerAddress, bytesPerSecond float64, isCutover bool) connectionKey {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	link := p.bulkLinks[address]
	if !isCutover || link.latestKey == (connectionKey{}) {
		index := (link.latestKey.index + 1) % bulkConnectionCount
		link.latestKey = connectionKey{address: address, class: classBulk, index: index, windowBytes: getBulkWindow(link.roundTrip, bytesPerSecond)}
		p.bulkLinks[address] = link
	}
	return link.latestKey
}

// measureRoundTripIfDue times an empty call. A failure is left for the file's own call to report.
func (p *Pool) measureRoundTripIfDue(ctx context.Context, address clusterpb.PeerAddress) {
	p.mutex.Lock()
	measuredAt := p.bulkLinks[address].measuredAt
	p.mutex.Unlock()
	if time.Since(measuredAt) < roundTripLifetime {
		return
	}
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
	link := p.bulkLinks[address]
	link.roundTrip, link.measuredAt = averageRoundTrip(link.roundTrip, measured), time.Now()
	p.bulkLinks[address] = link
}

// averageRoundTrip advances a moving average, which is 0 at first. A stall raises it little, and a first
// measurement that included a dial is soon forgotten.
func averageRoundTrip(average, measured time.Duration) time.Duration {
	average = min(cmp.Or(average, measured), 2*measured)
	return average + (min(measured, 2*average)-average)/4
}

package bulk

import (
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// runBottleneck keeps the window of l full on a path with one queue. It returns the delivered share of
// bytesPerSecond and the highest queueing delay, both for the second half of the time.
func runBottleneck(l *link, bytesPerSecond float64, roundTrip time.Duration) (deliveredShare float64, highestDelay time.Duration) {
	type pendingArrival struct{ arrivesAt, delay time.Duration }
	const duration, blockBytes = 2 * time.Second, minBlockBytes
	var arrivals []pendingArrival
	var now, idleAt time.Duration
	for now < duration || len(arrivals) > 0 {
		for now < duration && uint64(len(arrivals)*blockBytes) < min(l.getShareBytes(), 16<<20) {
			delay := max(idleAt-now, 0)
			idleAt = now + delay + time.Duration(blockBytes/bytesPerSecond*1e9)
			arrivals = append(arrivals, pendingArrival{idleAt + roundTrip, delay})
			l.addPendingBytes(blockBytes)
		}
		now = arrivals[0].arrivesAt
		l.recordDelay(clockOrigin.Add(now), blockBytes, arrivals[0].delay, maxQueueingDelay)
		l.addPendingBytes(-blockBytes)
		if now > duration/2 && now < duration {
			deliveredShare += blockBytes / bytesPerSecond / (duration / 2).Seconds()
			highestDelay = max(highestDelay, arrivals[0].delay)
		}
		arrivals = arrivals[1:]
	}
	return deliveredShare, highestDelay
}

func TestLinkStaysFullWithAShortQueueWhileItsCapacityChanges(t *testing.T) {
	for _, roundTrip := range []time.Duration{200 * time.Microsecond, 2 * time.Millisecond, 20 * time.Millisecond} {
		var all links
		l, endDownload := all.beginDownload(clusterpb.NewPeerAddress(1, 1, "sender:1"))
		for _, bytesPerSecond := range []float64{145e6, 37e6, 300e6} {
			share, delay := runBottleneck(l, bytesPerSecond, roundTrip)
			if share < 0.9 || delay > 2*maxQueueingDelay {
				t.Errorf("round trip %v, %.0f bytes/s: %.2f of the capacity with a queue of %v; expected 0.9 with at most %v",
					roundTrip, bytesPerSecond, share, delay, 2*maxQueueingDelay)
			}
		}
		if endDownload(); len(all.byAddress) > 0 {
			t.Error("the link is kept after its last download")
		}
	}
}

func TestStallsDoNotShrinkTheWindow(t *testing.T) {
	l := &link{windowBytes: 1 << 20, pendingBytes: 1 << 20, downloadCount: 1}
	for now := time.Duration(0); now < time.Second; now += time.Millisecond {
		// Every 50 ms, the blocks of the previous 40 ms arrive together.
		offset := now % (50 * time.Millisecond)
		delay := max(40*time.Millisecond-offset, 0)
		l.recordDelay(clockOrigin.Add(now+delay), minBlockBytes, delay, maxQueueingDelay)
		if l.getShareBytes() < 1<<20 {
			t.Fatalf("the window is %d bytes after %v; expected at least 1 MiB", l.getShareBytes(), now)
		}
	}
}

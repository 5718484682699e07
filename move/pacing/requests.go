package pacing

import "time"

const (
	// The nearest client's round trip counts as at most maxClientRoundTrip, which bounds the harm to a nearer one with few requests.
	maxClientRoundTrip = 5 * time.Millisecond
	// A request's own round trip counts as at most maxRoundTripFactor times the nearest client's, and at most
	// maxRequestRoundTrip. Far or slow clients therefore cannot hide the harm to a near one.
	maxRoundTripFactor, maxRequestRoundTrip = 10, 15 * time.Millisecond
)

// RecordRequest counts a foreground request of any size that began at startedAt and has just ended. isFailed is
// true if it timed out or was refused because of the load.
func (b *Budget) RecordRequest(signal Signal, startedAt time.Time, isFailed bool) {
	b.RecordRemoteRequest(signal, startedAt, 0, isFailed)
}

// RecordRemoteRequest is RecordRequest for a request whose messages spent roundTrip between this node and the client, or 0 if that is unknown.
func (b *Budget) RecordRemoteRequest(signal Signal, startedAt time.Time, roundTrip time.Duration, isFailed bool) {
	// The request has waited in this node's incoming link before startedAt, and its response will in the outgoing one.
	latency, queueDelay := time.Since(startedAt), b.receiveDelays.getCurrentDelay()+b.sendDelays.getCurrentDelay()
	b.latencyMutex.Lock()
	defer b.latencyMutex.Unlock()
	// The guard itself adds clientDelayMs.
	const coveredDelay = clientDelayMs * time.Millisecond
	estimatedDelay := queueDelay + max(min(b.nearestRoundTrip, maxClientRoundTrip)-coveredDelay, 0)
	latency += max(estimatedDelay, min(roundTrip, maxRoundTripFactor*b.nearestRoundTrip, maxRequestRoundTrip)-coveredDelay)
	requests := &b.input.requests[signal]
	if b.measuredPause.isSettledAt(b.clock.getTime(startedAt)) {
		requests = &b.input.pausedRequests[signal]
	}
	if isFailed {
		requests.FailureCount++
	} else {
		requests.Record(latency)
	}
}

// SetClientRoundTrip takes the time that the nearest client's requests spend in an idle network. It is part of their
// latency with and without bulk work, so the guard would otherwise hold them to a lower ratio than it promises.
func (b *Budget) SetClientRoundTrip(roundTrip time.Duration) {
	b.latencyMutex.Lock()
	defer b.latencyMutex.Unlock()
	b.nearestRoundTrip = roundTrip
}

package replica

import (
	"cmp"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// peer is the result of the status exchanges with one other member.
type peer struct {
	// status is the latest answer; nil until there is one.
	status     *clusterpb.ReplicaStatus
	answeredAt time.Time
	// failingSince is the end of the first exchange that has failed since; zero if none has.
	failingSince time.Time
	// isLive is true if the latest exchange was answered, and hasEnded once any exchange has ended.
	isLive, hasEnded bool
	isExchanging     bool
	lastError        string
	// roundTrip is the duration of the latest exchange that has ended, and startedAt the start of the latest.
	roundTrip time.Duration
	startedAt time.Time

	// The fields below compare the two replicas' progress. Invariant: they use no index from before a gap in the
	// exchanges, which is a failed exchange or a pause of this process, because the group may have gone on meanwhile.

	// expiresAt is the time by which the next exchange ends unless this process is paused.
	expiresAt time.Time
	// isRecent is true if no gap has followed the latest answer.
	isRecent bool
	// isCaughtUp is true if the latest answer had applied, in every store, what this replica had
	// applied one exchange earlier.
	isCaughtUp bool
	// isCatalogCurrent is isCaughtUp without regard to the stores.
	isCatalogCurrent bool
	// previousIndex is the applied index of this replica that the next answer must reach.
	previousIndex uint64
	// earlierIndex is the peer's applied index in the answer before the latest, or in the first answer after a gap.
	earlierIndex uint64
}

// getRoundTrip returns the duration of the latest exchange, or the age of the one in progress if that is more.
func (p *peer) getRoundTrip(now time.Time) time.Duration {
	if p.isExchanging {
		return max(p.roundTrip, now.Sub(p.startedAt))
	}
	return p.roundTrip
}

// expireProgress clears the comparisons of progress if this process has been paused since the latest answer.
func (p *peer) expireProgress(now time.Time) {
	if now.After(p.expiresAt) {
		p.isRecent, p.isCaughtUp, p.isCatalogCurrent = false, false, false
	}
}

// recordAnswer ends an exchange. This replica had applied startIndex when the exchange began, and has applied
// latestIndex since. The next exchange begins within interval.
func (p *peer) recordAnswer(answer *clusterpb.ReplicaStatus, startIndex, latestIndex uint64, interval time.Duration, now time.Time) {
	if p.expireProgress(now); p.isRecent {
		p.earlierIndex = p.status.AppliedIndex
	} else {
		startIndex = max(startIndex, latestIndex)
		p.earlierIndex, p.previousIndex = answer.AppliedIndex, startIndex
	}
	p.isCatalogCurrent = answer.LeaderNodeId != 0 && answer.AppliedIndex >= max(p.previousIndex, 1)
	p.isCaughtUp = p.isCatalogCurrent && len(answer.LaggingStoreIds) == 0 && answer.Node.GetAppliedIndex() >= p.previousIndex
	p.previousIndex, p.roundTrip = startIndex, now.Sub(p.startedAt)
	// An answer that was read after the timeout has waited through a pause of this process.
	p.expiresAt = p.startedAt.Add(min(p.roundTrip, exchangeTimeout) + interval + exchangeTimeout)
	p.isLive, p.isRecent, p.hasEnded, p.isExchanging = true, true, true, false
	p.status, p.answeredAt, p.failingSince, p.lastError = answer, now, time.Time{}, ""
}

// recordFailure ends an exchange that has no answer.
func (p *peer) recordFailure(now time.Time) {
	p.isLive, p.hasEnded, p.isExchanging = false, true, false
	p.isRecent, p.isCaughtUp, p.isCatalogCurrent = false, false, false
	p.roundTrip, p.failingSince = now.Sub(p.startedAt), cmp.Or(p.failingSince, now)
}

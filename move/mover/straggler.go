package mover

import "time"

const (
	// A slow replica is left behind when its download takes stragglerFactor times as long as the majority's, and at
	// least a timeout longer. That is stragglerTimeout for a replica that is minSlowness times as slow, and falls to
	// minStragglerTimeout for a slower one. windowBlock judges one that is less slow.
	stragglerFactor                       = 3
	minSlowness                           = 2
	stragglerTimeout, minStragglerTimeout = 6 * time.Second, 2 * time.Second
	// exclusionTime is the least time for which it then gets no files.
	exclusionTime = 3 * time.Second
	// A replica within those limits can still be slower than the partition's writes. These replace them
	// once the catch-up has not gained on its backlog for stallTimeout.
	strictStragglerFactor  = 2
	strictStragglerTimeout = 250 * time.Millisecond
)

// exclusion keeps new files from a straggler until endsAt, and until it has applied index, which the others had at that
// time. One that makes no progress would otherwise block the window after each exclusionTime.
type exclusion struct {
	endsAt time.Time
	index  uint64
}

// stragglerPolicy decides how long the window waits for the slowest replica.
type stragglerPolicy struct {
	// lowestLag, in entries of the source's log, is the lowest since the backlog began.
	lowestLag   uint64
	lowestLagAt time.Time
	// isStrict never returns to false: the same replica would cause the next backlog.
	isStrict bool
}

func (p *stragglerPolicy) recordLag(now time.Time, hasBacklog bool, lag uint64) {
	if !hasBacklog || lag < p.lowestLag || p.lowestLagAt.IsZero() {
		p.lowestLag, p.lowestLagAt = lag, now
	}
	p.isStrict = p.isStrict || now.Sub(p.lowestLagAt) > stallTimeout
}

// isStraggler reports whether to leave a replica behind whose download has outlasted that of the majority by lateness.
// The majority downloads slowness times as fast.
func (p *stragglerPolicy) isStraggler(lateness, majorityDuration time.Duration, slowness float64) bool {
	if p.isStrict {
		return lateness > max(strictStragglerTimeout, (strictStragglerFactor-1)*majorityDuration)
	}
	return slowness > minSlowness && lateness > max(
		time.Duration(float64(stragglerTimeout)/(slowness-1)), minStragglerTimeout,
		(stragglerFactor-1)*majorityDuration)
}

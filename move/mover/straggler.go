package mover

import "time"

const (
	// A slow replica is left behind when its download takes stragglerFactor times as long as the
	// majority's, and at least stragglerTimeout longer.
	stragglerFactor  = 3
	stragglerTimeout = 6 * time.Second
	// exclusionTime is how long it then gets no files.
	exclusionTime = 3 * time.Second
	// A replica within those limits can still be slower than the partition's writes. These replace them
	// once the catch-up has not gained on its backlog for stallTimeout.
	strictStragglerFactor  = 2
	strictStragglerTimeout = 250 * time.Millisecond
)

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

// getTimeout returns how long a download may outlast that of the majority.
func (p *stragglerPolicy) getTimeout(majorityDuration time.Duration) time.Duration {
	if p.isStrict {
		return max(strictStragglerTimeout, (strictStragglerFactor-1)*majorityDuration)
	}
	return max(stragglerTimeout, (stragglerFactor-1)*majorityDuration)
}

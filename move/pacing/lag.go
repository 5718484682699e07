package pacing

import (
	"sync"
	"time"
)

const (
	// A node lags once it has waited for minLagTime without a gap. The last replica to receive a file always waits briefly, so
	// both followers would otherwise fill their links at once.
	minLagTime = 500 * time.Millisecond
	// lagHoldTime then covers the gaps between the downloads of one repair.
	lagHoldTime = 200 * time.Millisecond
)

// lagTracker records whether this node lacks files that a majority of its group has. The zero value is ready to use, and it
// is safe for concurrent use.
type lagTracker struct {
	mutex sync.Mutex
	// downloadCount has been above 0 since startedAt, except for gaps while the node lagged. It last changed at changedAt.
	downloadCount        int
	startedAt, changedAt time.Time
}

func (l *lagTracker) addDownloads(count int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.downloadCount == 0 && !l.isLaggingLocked() {
		l.startedAt = time.Now()
	}
	l.downloadCount, l.changedAt = l.downloadCount+count, time.Now()
}

func (l *lagTracker) isLagging() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.isLaggingLocked()
}

func (l *lagTracker) isLaggingLocked() bool {
	if l.downloadCount > 0 {
		return time.Since(l.startedAt) >= minLagTime
	}
	return l.changedAt.Sub(l.startedAt) >= minLagTime && time.Since(l.changedAt) < lagHoldTime
}

// BeginLateDownload records that this node waits for a file whose records its group has committed. The caller must call end.
func (b *Budget) BeginLateDownload() (end func()) {
	b.lag.addDownloads(1)
	return func() { b.lag.addDownloads(-1) }
}

// isExemptFromGuard reports whether only its capacity and the pauses limit d. A lagging follower could never catch up at the
// limit of the other members. Its senders stay within their own guard's limit. See journal/last-replica.md. It requires b.mutex.
func (b *Budget) isExemptFromGuard(d *device) bool {
	if d != b.receives && d != b.writes || !b.lag.isLagging() {
		return false
	}
	for _, peer := range b.peers {
		if peer.isLeader {
			return true
		}
	}
	return false
}

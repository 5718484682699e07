package pacing

import (
	"sync"
	"time"
)

// lagHoldTime covers the gaps between the downloads of one repair.
const lagHoldTime = 200 * time.Millisecond

// lagTracker records whether this node lacks files that a majority of its group has. The zero value is ready to use, and it
// is safe for concurrent use.
type lagTracker struct {
	mutex         sync.Mutex
	downloadCount int
	changedAt     time.Time
}

func (l *lagTracker) addDownloads(count int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.downloadCount, l.changedAt = l.downloadCount+count, time.Now()
}

func (l *lagTracker) isLagging() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.downloadCount > 0 || time.Since(l.changedAt) < lagHoldTime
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

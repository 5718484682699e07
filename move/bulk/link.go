package bulk

import (
	"sync"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

const (
	// maxQueueingDelay is how long a block may wait in the network, and so a foreground packet behind it.
	maxQueueingDelay = 4 * time.Millisecond
	// A delay comes from a queue once it has lasted for minQueueTime. A stalled machine delays only a burst of blocks.
	minQueueTime = 25 * time.Millisecond
	// In one round trip a link's window grows by at most maxWindowGrowth, and shrinks by at most maxWindowCut.
	maxWindowGrowth, maxWindowCut = 0.25, 0.5
)

// link is the path from one sender. Its window follows the queueing delay, so that a path that suddenly carries
// less builds no long queue. TCP alone would fill it.
type link struct {
	mutex sync.Mutex
	// windowBytes bounds pendingBytes, the bytes that have been granted and have not arrived.
	windowBytes, pendingBytes float64
	downloadCount             int
	// delayedSince is the arrival of the first of the latest blocks that were all above their maximum delay, or zero.
	delayedSince time.Time
	// oneWayDelay is that of the connections that carry only one file, each of which may never find the queue empty.
	oneWayDelay recentMinimum
}

// getShareBytes returns the part of the window for one download.
func (l *link) getShareBytes() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return max(uint64(l.windowBytes)/uint64(l.downloadCount), minBlockBytes)
}

func (l *link) addPendingBytes(byteCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.pendingBytes += float64(byteCount)
}

// recordDelay takes the queueing delay of a pending block. maxDelay is maxQueueingDelay on the group's time scale.
func (l *link) recordDelay(now time.Time, blockBytes int, delay, maxDelay time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch share := float64(delay) / float64(maxDelay); {
	case share <= 1:
		l.delayedSince = time.Time{}
		l.windowBytes += float64(blockBytes) * (1 - share) * maxWindowGrowth
	case l.delayedSince.IsZero():
		l.delayedSince = now
	case now.Sub(l.delayedSince) >= minQueueTime:
		l.windowBytes = min(l.windowBytes, 2*l.pendingBytes) - float64(blockBytes)*min(1-1/share, maxWindowCut)
	}
	l.windowBytes = min(max(l.windowBytes, minBlockBytes), maxReceiveMemoryBytes)
}

// links holds the link of each sender that has a download in progress. The zero value is ready to use.
type links struct {
	mutex     sync.Mutex
	byAddress map[clusterpb.PeerAddress]*link
}

// beginDownload returns the link from address. The caller must call end.
func (s *links) beginDownload(address clusterpb.PeerAddress) (l *link, end func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if l = s.byAddress[address]; l == nil {
		l = &link{windowBytes: maxReceiveMemoryBytes}
		if s.byAddress == nil {
			s.byAddress = map[clusterpb.PeerAddress]*link{}
		}
		s.byAddress[address] = l
	}
	l.addDownloads(1)
	return l, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if l.addDownloads(-1) == 0 {
			delete(s.byAddress, address)
		}
	}
}

func (l *link) addDownloads(count int) (downloadCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.downloadCount += count
	return l.downloadCount
}

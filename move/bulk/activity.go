package bulk

import (
	"sync"
	"time"
)

// Activity is what a node's transfers in one direction do or wait for. Several files are in progress at once, so each
// instant counts for the first activity of its direction that any of them has. Time without a file counts for none.
type Activity int

// The activities of receiving, and then those of sending.
const (
	// ReceivePacing waits for the node's pacing, or for the operator's limit, to admit a block.
	ReceivePacing Activity = iota
	// ReceiveWrite has a full window, most of which has arrived and waits to be written.
	ReceiveWrite
	// ReceiveSender waits for granted blocks.
	ReceiveSender
	// ReceiveSync writes the end of a file that has arrived, and syncs it.
	ReceiveSync
	// SendPacing waits for the node's pacing to admit a block.
	SendPacing
	// SendExport builds a file.
	SendExport
	// SendReceiver waits for a grant, for the socket, or for the next block of a forwarded file.
	SendReceiver
	activityCount
)

// GetLabels returns the names of the activity's direction and of the activity.
func (a Activity) GetLabels() (direction, name string) {
	if direction = "receive"; a >= SendPacing {
		direction = "send"
	}
	return direction, [...]string{"pacing", "write", "sender", "sync", "pacing", "export", "receiver"}[a]
}

// ActivityTimes is indexed by Activity.
type ActivityTimes [activityCount]time.Duration

// activityClock divides time among the activities. The zero value is ready to use, and it is safe for concurrent use.
type activityClock struct {
	mutex sync.Mutex
	// counts are the operations in progress. totals cover the time until updatedAt.
	counts    [activityCount]int
	totals    ActivityTimes
	updatedAt time.Time
}

func (c *activityClock) beginActivity(activity Activity) { c.addOperations(activity, 1) }

func (c *activityClock) endActivity(activity Activity) { c.addOperations(activity, -1) }

func (c *activityClock) addOperations(activity Activity, count int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.updateTotalsLocked()
	c.counts[activity] += count
}

func (c *activityClock) getTotals() ActivityTimes {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.updateTotalsLocked()
	return c.totals
}

func (c *activityClock) updateTotalsLocked() {
	now := time.Now()
	for _, direction := range [...]struct{ first, end Activity }{{ReceivePacing, SendPacing}, {SendPacing, activityCount}} {
		for activity := direction.first; activity < direction.end; activity++ {
			if c.counts[activity] > 0 {
				c.totals[activity] += now.Sub(c.updatedAt)
				break
			}
		}
	}
	c.updatedAt = now
}

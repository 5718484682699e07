package pacing

import (
	"context"
	"sync"
	"time"
)

const (
	// The disk has a queue once all of its slots have been in use for minFullTime without a break.
	minFullTime = 8 * time.Millisecond
	// diskSlotCount bounds the bulk writes at the disk, and so what a log sync can wait behind.
	diskSlotCount = 2
)

// diskQueue bounds the bulk writes in progress, and notices when they stay at that bound.
type diskQueue struct {
	slots chan struct{}

	mutex sync.Mutex
	// writerCount counts the writes that hold or wait for a slot. While it is at least diskSlotCount, it has
	// been so since fullSince.
	writerCount int
	fullSince   time.Time
	// hasQueue is true if a long full period has ended since the latest takeHasQueue.
	hasQueue bool
}

func newDiskQueue() *diskQueue { return &diskQueue{slots: make(chan struct{}, diskSlotCount)} }

func (q *diskQueue) runWrite(ctx context.Context, write func() error) error {
	q.addWriters(1)
	defer q.addWriters(-1)
	select {
	case q.slots <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	defer func() { <-q.slots }()
	return write()
}

func (q *diskQueue) addWriters(count int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	wasFull := q.writerCount >= diskSlotCount
	q.writerCount += count
	switch isFull := q.writerCount >= diskSlotCount; {
	case isFull && !wasFull:
		q.fullSince = time.Now()
	case wasFull && !isFull && time.Since(q.fullSince) >= minFullTime:
		q.hasQueue = true
	}
}

func (q *diskQueue) takeHasQueue() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	hasQueue := q.hasQueue || q.writerCount >= diskSlotCount && time.Since(q.fullSince) >= minFullTime
	q.hasQueue = false
	return hasQueue
}

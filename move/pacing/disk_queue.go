package pacing

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// diskSlotCount bounds the bulk writes at the disk, and so what a log sync can wait behind.
	diskSlotCount = 2
	// The disk has a backlog if all of its slots are in use for backlogShare of a sample.
	backlogShare = 0.95
	// An operation has stalled if it takes stallFactor times the typical duration, and stallMargin more.
	stallFactor, stallMargin = 3, 3 * time.Millisecond
	// Each operation moves the typical duration by 1/medianStepDivisor of it.
	medianStepDivisor = 32
)

// stallMeter notices the operations of one kind that take far longer than their median. It is a queueMeter.
type stallMeter struct {
	// These are in nanoseconds. Concurrent updates may overwrite each other.
	median, longestStall atomic.Int64
}

func (m *stallMeter) recordOperation(duration time.Duration, scale *timeScale) {
	median := cmp.Or(time.Duration(m.median.Load()), duration)
	if duration > stallFactor*median+scale.scaleDuration(stallMargin) {
		m.longestStall.Store(max(m.longestStall.Load(), int64(duration)))
	}
	m.median.Store(int64(median + time.Duration(cmp.Compare(duration, median))*(median/medianStepDivisor+1)))
}

func (m *stallMeter) takeSample(sample *deviceSample) {
	sample.stallTime = max(sample.stallTime, time.Duration(m.longestStall.Swap(0)))
}

// diskQueue bounds the bulk writes in progress, and is their queueMeter.
type diskQueue struct {
	slots         chan struct{}
	writes, syncs stallMeter
	timeScale     *timeScale

	mutex sync.Mutex
	// writerCount counts the writes that hold or wait for a slot. It last changed at changedAt.
	writerCount int
	changedAt   time.Time
	// These cover the time since the latest sample. In fullTime, writerCount was at least diskSlotCount.
	fullTime       time.Duration
	completedCount int
	// soleWriteTime is a low estimate of the duration of a write that finds the disk without another, or 0.
	soleWriteTime time.Duration
}

func newDiskQueue(scale *timeScale) *diskQueue {
	return &diskQueue{slots: make(chan struct{}, diskSlotCount), timeScale: scale}
}

func (q *diskQueue) runWrite(ctx context.Context, write func() error) error {
	q.mutex.Lock()
	isSole := q.addWritersLocked(1) == 1
	q.mutex.Unlock()
	var duration time.Duration
	defer func() { q.endWrite(duration, isSole) }()
	select {
	case q.slots <- struct{}{}:
	case <-ctx.Done():
		isSole = false
		return ctx.Err()
	}
	defer func() { <-q.slots }()
	startedAt := time.Now()
	err := write()
	duration = time.Since(startedAt)
	q.writes.recordOperation(duration, q.timeScale)
	return err
}

func (q *diskQueue) endWrite(duration time.Duration, isSole bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.addWritersLocked(-1)
	if q.completedCount++; isSole {
		q.soleWriteTime = min(duration, cmp.Or(q.soleWriteTime, duration)*(medianStepDivisor+1)/medianStepDivisor)
	}
}

func (q *diskQueue) addWritersLocked(count int) (writerCount int) {
	now := time.Now()
	if q.writerCount >= diskSlotCount {
		q.fullTime += now.Sub(q.changedAt)
	}
	q.writerCount, q.changedAt = q.writerCount+count, now
	return q.writerCount
}

func (q *diskQueue) getSoleWriteTime() time.Duration {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.soleWriteTime
}

func (q *diskQueue) takeSample(sample *deviceSample) {
	q.writes.takeSample(sample)
	q.syncs.takeSample(sample)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.addWritersLocked(0)
	sample.hasBacklog = q.fullTime.Seconds() >= backlogShare*sample.elapsed.Seconds()
	if sample.hasBacklog && sample.stallTime == 0 && q.completedCount > 0 {
		sample.queueDelay = sample.elapsed * time.Duration(max(q.writerCount-diskSlotCount, 0)) / time.Duration(q.completedCount)
	}
	q.fullTime, q.completedCount = 0, 0
}

// RunWrite runs one bulk write once few others are in progress.
func (b *Budget) RunWrite(ctx context.Context, write func() error) error {
	return b.disk.runWrite(ctx, write)
}

// RecordLogSync takes the duration of a sync of the consensus log that has just ended. Stalls that recur show that
// bulk writes exceed the disk's capacity.
func (b *Budget) RecordLogSync(duration time.Duration) {
	b.disk.syncs.recordOperation(duration, &b.timeScale)
}

// RecordDiskRead is RecordLogSync for a read that has reached the disk.
func (b *Budget) RecordDiskRead(duration time.Duration) {
	b.readStalls.recordOperation(duration, &b.timeScale)
}

package pacing

import (
	"cmp"
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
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
	// soleWriteTime describes about the latest soleWriteCount.
	soleWriteCount = 8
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
	slots         *semaphore.Weighted
	writes, syncs stallMeter
	timeScale     *timeScale

	mutex sync.Mutex
	// writerCount counts the writes that hold or wait for a slot. It last changed at changedAt.
	writerCount int
	changedAt   time.Time
	// These cover the time since the latest sample. In fullTime, writerCount was at least diskSlotCount.
	fullTime       time.Duration
	completedCount int
	// soleWriteTime is the mean duration of a write that finds the disk without another, or 0. A stall counts as
	// the least that is one. On a starved machine most of it is the wait for a core, far above the lowest duration.
	soleWriteTime time.Duration
	// needsSoleWrite makes the next write take every slot. A backlog has no sole write, and can come from blocks that are too
	// small for the present soleWriteTime.
	needsSoleWrite bool
}

func newDiskQueue(scale *timeScale) *diskQueue {
	return &diskQueue{slots: semaphore.NewWeighted(diskSlotCount), timeScale: scale}
}

func (q *diskQueue) runWrite(ctx context.Context, write func() error) error {
	q.mutex.Lock()
	isSole, slotCount := q.addWritersLocked(1) == 1, int64(1)
	if q.needsSoleWrite {
		isSole, slotCount, q.needsSoleWrite = true, diskSlotCount, false
	}
	q.mutex.Unlock()
	if err := q.slots.Acquire(ctx, slotCount); err != nil {
		q.endWrite(0, false)
		return err
	}
	startedAt := time.Now()
	err := write()
	duration := time.Since(startedAt)
	q.slots.Release(slotCount)
	q.writes.recordOperation(duration, q.timeScale)
	if q.endWrite(duration, isSole) >= diskSlotCount {
		// The write that has taken the slot is next on this processor. The disk would idle while the caller prepares its next block.
		runtime.Gosched()
	}
	return err
}

func (q *diskQueue) endWrite(duration time.Duration, isSole bool) (remainingWriterCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.completedCount++; isSole {
		mean := cmp.Or(q.soleWriteTime, duration)
		q.soleWriteTime = mean + (min(duration, stallFactor*mean+q.timeScale.scaleDuration(stallMargin))-mean)/soleWriteCount
	}
	return q.addWritersLocked(-1)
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
	q.needsSoleWrite = sample.hasBacklog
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

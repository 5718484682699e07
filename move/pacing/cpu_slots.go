package pacing

import (
	"context"
	"slices"
	"sync"
	"time"
)

// slotLease frees the slot of a scan that has ended, or that waits for something other than its pacer.
const slotLease = 5 * time.Millisecond

// cpuSlots bounds the cores and the disk reads that bulk work occupies at once. The jobs take turns, and within a job the
// oldest scan goes first. A saturated node therefore finishes one chunk after another, and sends each while it builds the next.
type cpuSlots struct {
	mutex     sync.Mutex
	freeCount int
	// waiters is the order of the jobs' turns. A scan that goes first exchanges its index with the one whose turn it takes.
	waiters []*slotWaiter
}

type slotWaiter struct {
	scan      *scanPacer
	arrivedAt time.Time
	admitted  chan struct{}
}

func newCPUSlots(coreCount int) *cpuSlots { return &cpuSlots{freeCount: max(coreCount/2, 1)} }

// scanPacer is the Pacer of one export or scan. The work between two calls of Wait holds a slot.
type scanPacer struct {
	*stream
	slots *cpuSlots
	// lease returns the slot when it fires. Stopping it passes that duty to the caller. It is nil at first, and
	// slots.mutex guards it.
	lease *time.Timer
}

func (p *scanPacer) Wait(ctx context.Context, byteCount int) error {
	if p.bucket.isDelaying() {
		p.slots.updateAndAdmit(p.endLeaseLocked)
	}
	if err := p.stream.Wait(ctx, byteCount); err != nil {
		return err
	}
	queued := &slotWaiter{scan: p, arrivedAt: time.Now(), admitted: make(chan struct{})}
	p.slots.updateAndAdmit(func() {
		p.endLeaseLocked()
		p.slots.waiters = append(p.slots.waiters, queued)
	})
	select {
	case <-queued.admitted:
	case <-ctx.Done():
		p.slots.updateAndAdmit(func() {
			p.endLeaseLocked()
			p.slots.waiters = slices.DeleteFunc(p.slots.waiters, func(other *slotWaiter) bool { return other == queued })
		})
	}
	return ctx.Err()
}

// isDelaying reports whether a Wait would probably block now.
func (b *bucket) isDelaying() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return len(b.waiters) > 0 || b.getRegularTimeLocked().After(time.Now())
}

// endLeaseLocked returns the scan's slot, unless its lease has expired.
func (p *scanPacer) endLeaseLocked() {
	if p.lease != nil && p.lease.Stop() {
		p.slots.freeCount++
	}
}

// updateAndAdmit calls update under the mutex, and then gives the free slots to waiters.
func (s *cpuSlots) updateAndAdmit(update func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for update(); s.freeCount > 0 && len(s.waiters) > 0; {
		index := s.selectWaiterLocked()
		next := s.waiters[index]
		s.waiters[index] = s.waiters[0]
		s.waiters = slices.Delete(s.waiters, 0, 1)
		next.scan.endLeaseLocked() // Several goroutines can share a pacer.
		s.freeCount--
		next.scan.lease = time.AfterFunc(slotLease, func() { s.updateAndAdmit(func() { s.freeCount++ }) })
		close(next.admitted)
	}
}

// selectWaiterLocked returns the index of the oldest scan of the first waiter's job, unless that waiter is starving.
func (s *cpuSlots) selectWaiterLocked() (selectedIndex int) {
	first := s.waiters[0]
	if time.Since(first.arrivedAt) >= starvationTimeout {
		return 0
	}
	for index, queued := range s.waiters {
		if queued.scan.jobID == first.scan.jobID && queued.scan.sequence < s.waiters[selectedIndex].scan.sequence {
			selectedIndex = index
		}
	}
	return selectedIndex
}

package pacing

import (
	"context"
	"sync"
	"time"
)

// slotLease frees the slot of a scan that has ended, or that waits for something other than its pacer.
const slotLease = 5 * time.Millisecond

// scanPacer is the Pacer of one export or scan. The work between two calls of Wait holds one of the node's CPU slots,
// which bounds the cores and the disk reads that bulk work occupies at once.
type scanPacer struct {
	*stream
	slots chan struct{}

	mutex sync.Mutex
	// lease returns the slot when it fires. Stopping it passes that duty to the caller. It is nil at first.
	lease *time.Timer
}

func (p *scanPacer) Wait(ctx context.Context, byteCount int) error {
	p.replaceLease(nil)
	if err := p.stream.Wait(ctx, byteCount); err != nil {
		return err
	}
	select {
	case p.slots <- struct{}{}:
		p.replaceLease(time.AfterFunc(slotLease, func() { <-p.slots }))
	case <-ctx.Done():
	}
	return ctx.Err()
}

// replaceLease returns the slot of the previous lease, unless that has expired.
func (p *scanPacer) replaceLease(lease *time.Timer) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.lease != nil && p.lease.Stop() {
		<-p.slots
	}
	p.lease = lease
}

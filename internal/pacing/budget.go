package pacing

import (
	"context"
	"sync"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/notify"
)

// deletionBytesPerSecond paces the removal of files.
const deletionBytesPerSecond = 1 << 30

// Budget is the one limit on a node's bulk work.
type Budget struct {
	mutex sync.Mutex
	// nextDeletionAt is when the bytes deleted so far are within the rate.
	nextDeletionAt time.Time
}

// NewPacer returns the pacer for transfer or verification work of the job with jobID.
func (b *Budget) NewPacer(_ uint64, _ clusterpb.Priority) Pacer { return Unlimited{} }

// NewDeletionPacer returns the pacer for the removal of files.
func (b *Budget) NewDeletionPacer() Pacer { return deletionPacer{b} }

type deletionPacer struct{ budget *Budget }

func (p deletionPacer) Wait(ctx context.Context, byteCount int) error {
	p.budget.mutex.Lock()
	delay := max(time.Until(p.budget.nextDeletionAt), 0)
	p.budget.nextDeletionAt = time.Now().Add(delay + time.Duration(byteCount)*time.Second/deletionBytesPerSecond)
	p.budget.mutex.Unlock()
	return notify.Sleep(ctx, delay)
}

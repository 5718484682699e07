package warming

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/move/keyrange"
	"github.com/porchester-graph/bulkmover/move/mover"
)

const (
	// roundInterval is the time between the checks for new ranges.
	roundInterval = time.Second
	// All ranges are warmed again every copyRefreshInterval during the copy. After it, they are whenever the
	// new reads exceed the recent ones divided by refreshDivisor.
	copyRefreshInterval = 2 * recentPeriod
	refreshDivisor      = 4
)

// Move warms each range of a moving partition soon after it arrives, so little is left for the cutover to wait
// for. One goroutine at a time may use it.
type Move struct {
	sender    *Sender
	partition string
	// target is nil while no copy is being warmed.
	target  *copyWarmer
	workers sync.WaitGroup
}

// NewMove returns a Move that warms no copy yet.
func (s *Sender) NewMove(partition string) *Move { return &Move{sender: s, partition: partition} }

// SetCopy starts to warm incoming until ctx ends, and stops warming any other copy. incoming may be nil. It does
// not block.
func (m *Move) SetCopy(ctx context.Context, incoming *mover.IncomingCopy) {
	if m.target != nil &&
		(incoming == nil || incoming.Address != m.target.address || incoming.StoreID != m.target.storeID) {
		m.target.stop()
		m.target = nil
	}
	switch {
	case incoming == nil:
	case m.target == nil:
		ctx, stop := context.WithCancel(ctx)
		target := &copyWarmer{
			address: incoming.Address,
			storeID: incoming.StoreID,
			stop:    stop,
			wakeup:  make(chan struct{}, 1),
		}
		target.coverage.Store(&incoming.Coverage)
		m.target = target
		m.workers.Go(func() { target.run(ctx, m.sender, m.partition) })
	default:
		previous := m.target.coverage.Swap(&incoming.Coverage)
		if (incoming.IsEnding || keyrange.IsFull(incoming.Coverage)) && len(keyrange.Subtract(incoming.Coverage, *previous...)) > 0 {
			notify.Wake(m.target.wakeup)
		}
	}
}

// IsWarm reports whether there is no reason to wait for a node: it has warmed every range, or has failed to.
func (m *Move) IsWarm(nodeID uint64) bool {
	return m.target != nil && m.target.address.GetNodeID() == nodeID && m.target.isWarm.Load()
}

// Close stops the warming, and waits until its calls have ended.
func (m *Move) Close() {
	m.SetCopy(context.Background(), nil)
	m.workers.Wait()
}

type copyWarmer struct {
	address clusterpb.PeerAddress
	storeID uint64
	stop    context.CancelFunc
	wakeup  chan struct{}
	// coverage is never nil.
	coverage atomic.Pointer[keyrange.Set]
	isWarm   atomic.Bool
}

func (w *copyWarmer) run(ctx context.Context, sender *Sender, partition string) {
	// sentRanges were warmed since refreshedAt. sentCount is the listedCount at the latest of them.
	var sentRanges keyrange.Set
	var sentCount int
	for refreshedAt := time.Now(); ctx.Err() == nil; {
		coverage, recent := *w.coverage.Load(), sender.Reads.takeSnapshot()
		isRefreshDue := time.Since(refreshedAt) > copyRefreshInterval && !keyrange.IsFull(coverage)
		if keyrange.IsFull(sentRanges) {
			isRefreshDue = recent.listedCount-sentCount > recent.readCount/refreshDivisor
		}
		if isRefreshDue {
			sentRanges, refreshedAt = nil, time.Now()
			w.isWarm.Store(false)
		}
		if newRanges := keyrange.Subtract(coverage, sentRanges...); len(newRanges) > 0 {
			if sender.sendReads(ctx, w.address, []string{partition}, recent, newRanges) == nil {
				sentRanges, sentCount = coverage, recent.listedCount
			}
			w.isWarm.Store(keyrange.IsFull(coverage))
		}
		_ = notify.WaitForWakeup(ctx, w.wakeup, roundInterval)
	}
}

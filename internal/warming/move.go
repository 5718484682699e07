package warming

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/keyrange"
	"github.com/porchester-graph/bulkmover/internal/notify"
)

const (
	// roundInterval is the time between the updates of one destination replica.
	roundInterval = time.Second
	// maxWarmLag is how far a warm replica may be behind the reads.
	maxWarmLag = 2 * roundInterval
)

// IncomingCopy is one destination replica's copy of a moving partition.
type IncomingCopy struct {
	Address clusterpb.PeerAddress
	StoreID uint64
	// Coverage is the key ranges that have arrived. It must not be modified.
	Coverage keyrange.Set
}

// Move warms each range of a moving partition soon after it arrives, so little is left for the cutover to wait
// for. It then keeps that range warm with the later reads. One goroutine at a time may use it.
type Move struct {
	sender    *Sender
	partition string
	replicas  map[uint64]*replicaWarmer // by node ID
	workers   sync.WaitGroup
}

// NewMove returns a Move that warms no replica yet.
func (s *Sender) NewMove(partition string) *Move {
	return &Move{sender: s, partition: partition, replicas: map[uint64]*replicaWarmer{}}
}

// SetCopies starts to warm copies until ctx ends, and stops warming any other. It does not block.
func (m *Move) SetCopies(ctx context.Context, copies []IncomingCopy) {
	for nodeID, replica := range m.replicas {
		isSame := func(c IncomingCopy) bool { return c.Address == replica.address && c.StoreID == replica.storeID }
		if !slices.ContainsFunc(copies, isSame) {
			replica.stop()
			delete(m.replicas, nodeID)
		}
	}
	for _, incoming := range copies {
		replica := m.replicas[incoming.Address.GetNodeID()]
		if replica == nil {
			workerContext, stop := context.WithCancel(ctx)
			replica = &replicaWarmer{address: incoming.Address, storeID: incoming.StoreID, stop: stop, wakeup: make(chan struct{}, 1)}
			replica.coverage.Store(&incoming.Coverage)
			m.replicas[incoming.Address.GetNodeID()] = replica
			m.workers.Go(func() { replica.run(workerContext, m.sender, m.partition) })
		}
		if previous := replica.coverage.Swap(&incoming.Coverage); keyrange.IsFull(incoming.Coverage) && !keyrange.IsFull(*previous) {
			notify.Wake(replica.wakeup)
		}
	}
}

// IsWarm reports whether there is no reason to wait for a node: it has every range and is at most maxWarmLag
// behind the reads, or its latest call has failed.
func (m *Move) IsWarm(nodeID uint64) bool {
	replica := m.replicas[nodeID]
	if replica == nil {
		return false
	}
	warmAt := replica.warmAt.Load()
	return warmAt != nil && time.Since(*warmAt) <= maxWarmLag
}

// Close stops the warming, and waits until its calls have ended.
func (m *Move) Close() {
	m.SetCopies(context.Background(), nil)
	m.workers.Wait()
}

type replicaWarmer struct {
	address clusterpb.PeerAddress
	storeID uint64
	stop    context.CancelFunc
	wakeup  chan struct{}
	// coverage is never nil.
	coverage atomic.Pointer[keyrange.Set]
	// warmAt is the start of the latest round that had every range, or its end if it failed; nil until there is one.
	warmAt atomic.Pointer[time.Time]
}

func (w *replicaWarmer) run(ctx context.Context, sender *Sender, partition string) {
	// The replica has repeated the reads before sentPosition whose keys are in sentRanges.
	var sentRanges keyrange.Set
	var sentPosition uint64
	for ctx.Err() == nil {
		startedAt, coverage, recent := time.Now(), *w.coverage.Load(), sender.Reads.takeSnapshot()
		newRanges, minPosition := keyrange.Subtract(coverage, sentRanges...), sentPosition
		if len(newRanges) > 0 {
			minPosition = 0
		}
		err := sender.sendReads(ctx, w.address, []string{partition}, recent, minPosition, func(position uint64, key []byte) bool {
			if position < sentPosition {
				return keyrange.ContainsKey(newRanges, key)
			}
			return keyrange.ContainsKey(coverage, key)
		})
		if err == nil {
			sentRanges, sentPosition = coverage, recent.endPosition
		} else {
			startedAt = time.Now()
		}
		if keyrange.IsFull(coverage) {
			w.warmAt.Store(&startedAt)
		}
		_ = notify.WaitForWakeup(ctx, w.wakeup, roundInterval-time.Since(startedAt))
	}
}

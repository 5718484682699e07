package replica

import (
	"context"
	"encoding/binary"
	"math"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

const (
	// Each ReadIndex round costs a heartbeat to a quorum. Up to maxPromptReadRounds start at once. They tend to start together,
	// and the next read would wait a whole round trip, so further ones start readRoundInterval apart.
	maxPromptReadRounds, maxReadRounds = 3, 16
	readRoundInterval                  = 750 * time.Microsecond
	// readTimeoutFactor, in election timeouts, bounds the wait for a round whose messages were lost.
	readTimeoutFactor = 4
)

// readBatch is the reads that share one ReadIndex round. All of them began before the round did.
type readBatch struct {
	id uint64
	// round is the number that readHeartbeats knows the batch by.
	round     uint64
	startedAt time.Time
	// index is 0 until the round has confirmed the leader.
	index uint64
	// waiters are closed once the catalog has applied index, or err is set. Each read has its own,
	// because a select locks its channels, and a contended channel lock blocks whole threads.
	waiters []chan struct{}
	err     error
}

// complete ends a batch that has been taken from the queue.
func (b *readBatch) complete(err error) {
	b.err = err
	for _, waiter := range b.waiters {
		close(waiter)
	}
}

// readQueue collects the reads for the next round.
type readQueue struct {
	wake  chan struct{}
	mutex sync.Mutex
	next  *readBatch
	// dueAt is readRoundInterval after the latest take. isDueReported is set once a read has woken the loop after that.
	dueAt         time.Time
	isDueReported bool
}

func (q *readQueue) join(waiter chan struct{}) *readBatch {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.next == nil {
		q.next = &readBatch{}
		notify.Wake(q.wake)
	} else if !q.isDueReported && !time.Now().Before(q.dueAt) {
		q.isDueReported = true
		notify.Wake(q.wake)
	}
	q.next.waiters = append(q.next.waiters, waiter)
	return q.next
}

// take returns the reads that may start a round beside roundCount unconfirmed ones, or nil.
func (q *readQueue) take(roundCount int) *readBatch {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	batch := q.next
	if batch == nil || roundCount >= maxReadRounds || roundCount >= maxPromptReadRounds && time.Now().Before(q.dueAt) {
		return nil
	}
	q.next, q.dueAt, q.isDueReported = nil, time.Now().Add(readRoundInterval), false
	return batch
}

// WaitForReadIndex returns once the local catalog includes every command that was committed before
// the call.
func (r *Replica) WaitForReadIndex(ctx context.Context) error {
	_, err := r.FetchReadIndex(ctx)
	return err
}

// FetchReadIndex is WaitForReadIndex, and returns the index for Read. It is never 0 without an error.
func (r *Replica) FetchReadIndex(ctx context.Context) (uint64, error) {
	if !r.IsRunning() {
		return 0, r.NewNotLeaderError()
	}
	done := make(chan struct{})
	batch := r.reads.join(done)
	select {
	case <-done:
		if batch.err != nil {
			return 0, batch.err
		}
		return batch.index, nil
	case <-r.stopped.GetChannel():
		return 0, r.NewNotLeaderError()
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}

// Read is a linearizable read of partition name. read must take all that it returns from one call
// to the store or one view, and the caller must discard that unless Read returns nil. readIndex is 0, or the result
// of a FetchReadIndex that began after this read did, so that reads can share one.
func (r *Replica) Read(ctx context.Context, name string, readIndex uint64, read func(*partition.Store) error) error {
	_, err := r.ReadOwned(ctx, name, readIndex, false, read)
	return err
}

// ReadOwned is Read, and returns the ownership that held throughout. With allowsFollower, a follower serves it too.
func (r *Replica) ReadOwned(
	ctx context.Context, name string, readIndex uint64, allowsFollower bool, read func(*partition.Store) error,
) (owned catalog.Ownership, err error) {
	if leader := r.GetLeadership(); allowsFollower && !leader.IsLeader {
		err = r.admitFollowerRead(leader, name)
	} else {
		owned, err = r.admitRequest(leader, name, (*catalog.Catalog).ResolveRead)
	}
	if err == nil && readIndex == 0 {
		readIndex, err = r.FetchReadIndex(ctx)
	}
	if err != nil {
		return owned, err
	}
	return r.readAtIndex(ctx, name, readIndex, read)
}

// ReadLocally reads partition name once its store has applied every command in the local catalog.
func (r *Replica) ReadLocally(
	ctx context.Context, name string, read func(*partition.Store) error,
) (catalog.Ownership, error) {
	return r.readAtIndex(ctx, name, math.MaxUint64, read)
}

func (r *Replica) readAtIndex(
	ctx context.Context, name string, readIndex uint64, read func(*partition.Store) error,
) (catalog.Ownership, error) {
	return r.moves.Read(ctx, name, readIndex, func(store move.Store) error { return read(store.(*partition.Store)) })
}

func (l *loop) startReadBatch() {
	roundCount := 0
	for _, batch := range l.readBatches {
		if batch.index == 0 {
			roundCount++
		}
	}
	if batch := l.reads.take(roundCount); batch != nil {
		l.lastID++
		l.flow.readHeartbeats.startedRound++
		batch.id, batch.round, batch.startedAt = l.lastID, l.flow.readHeartbeats.startedRound, time.Now()
		l.readBatches = append(l.readBatches, batch)
		l.raw.ReadIndex(binary.BigEndian.AppendUint64(nil, batch.id))
	}
}

// completeReadBatches records confirmed rounds, ends the batches that the catalog has reached, and sends the
// heartbeats that the other rounds need.
func (l *loop) completeReadBatches(states []raft.ReadState) {
	// For a single voter, raft returns the commit index before the term's first entry has committed.
	// After a crash that index can be behind acknowledged writes.
	hasAppliedTerm := l.appliedTerm == l.GetLeadership().Term
	l.readBatches = slices.DeleteFunc(l.readBatches, func(batch *readBatch) bool {
		for _, state := range states {
			if len(state.RequestCtx) == 8 && binary.BigEndian.Uint64(state.RequestCtx) == batch.id {
				batch.index = state.Index
			}
		}
		isReached := hasAppliedTerm && batch.index != 0 && batch.index <= l.appliedIndex
		if isReached {
			batch.complete(nil)
		}
		return isReached
	})
	l.sendReadHeartbeats()
}

func (l *loop) failReadBatches(isFailed func(*readBatch) bool) {
	l.readBatches = slices.DeleteFunc(l.readBatches, func(batch *readBatch) bool {
		if !isFailed(batch) {
			return false
		}
		batch.complete(l.NewNotLeaderError())
		return true
	})
}

func (l *loop) expireReadBatches(now time.Time) {
	hasLeader := l.GetLeadership().NodeID != 0
	l.failReadBatches(func(batch *readBatch) bool {
		return !hasLeader || now.Sub(batch.startedAt) > readTimeoutFactor*l.config.ElectionTimeout
	})
}

// ConfirmLeader returns nil once this replica leads and its catalog has every earlier command.
func (r *Replica) ConfirmLeader(ctx context.Context) error {
	leader := r.GetLeadership()
	if !leader.IsLeader {
		return r.NewNotLeaderError()
	}
	// A replica that steps down before the round starts gets its read index from the next leader.
	if err := r.WaitForReadIndex(ctx); err != nil || r.GetLeadership() == leader {
		return err
	}
	return r.NewNotLeaderError()
}

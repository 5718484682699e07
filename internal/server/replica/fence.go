package replica

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// maxFenceCallCount bounds the AdvanceFence calls that have or await a hold, over all partitions.
const maxFenceCallCount = 256

// fenceSchedule grants the holds of competing writers in order of arrival, so that each has time to apply a batch. Only
// their progress depends on it, so a new leader starts with an empty one.
type fenceSchedule struct {
	mutex sync.Mutex
	// queues has an element for each partition with a call. callCount is the sum of theirs.
	queues    map[string]*fenceQueue
	callCount int
}

type fenceQueue struct {
	hold      *semaphore.Weighted
	callCount int
}

// acquireHold waits until every earlier caller for partition name has left or called its release.
func (s *fenceSchedule) acquireHold(ctx context.Context, name string) (release func(), err error) {
	queue := s.joinQueue(name)
	if queue == nil {
		return nil, bulkmoverpb.NewRefusal(bulkmoverpb.Refusal_REASON_OVERLOADED, nil,
			"%d writers compete for the fences of the group's partitions, which is the limit", maxFenceCallCount)
	}
	if queue.hold.Acquire(ctx, 1) != nil {
		s.leaveQueue(name)
		return nil, bulkmoverpb.NewRefusal(bulkmoverpb.Refusal_REASON_OVERLOADED, nil,
			"other writers hold the fence of partition %q", name)
	}
	return func() {
		queue.hold.Release(1)
		s.leaveQueue(name)
	}, nil
}

// joinQueue returns nil at maxFenceCallCount.
func (s *fenceSchedule) joinQueue(name string) *fenceQueue {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.callCount >= maxFenceCallCount {
		return nil
	}
	if s.queues == nil {
		s.queues = map[string]*fenceQueue{}
	}
	if s.queues[name] == nil {
		s.queues[name] = &fenceQueue{hold: semaphore.NewWeighted(1)}
	}
	s.callCount++
	s.queues[name].callCount++
	return s.queues[name]
}

func (s *fenceSchedule) leaveQueue(name string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.callCount--
	if s.queues[name].callCount--; s.queues[name].callCount == 0 {
		delete(s.queues, name)
	}
}

// AdvanceFence gives partition name a new fence, which no other call returns. hold is AdvanceFenceRequest.hold_ms.
func (r *Replica) AdvanceFence(ctx context.Context, name string, hold time.Duration) ([]byte, error) {
	if !r.GetLeadership().IsLeader {
		return nil, r.NewNotLeaderError()
	}
	if hold == 0 {
		return r.proposeFence(ctx, name)
	}
	release, err := r.fences.acquireHold(ctx, name)
	if err != nil {
		return nil, err
	}
	fence, err := r.proposeFence(ctx, name)
	if err != nil {
		release()
		return nil, err
	}
	time.AfterFunc(hold, release)
	return fence, nil
}

func (r *Replica) proposeFence(ctx context.Context, name string) (fence []byte, err error) {
	// Unlike other catalog commands, this one comes from clients, so the limits of a write apply.
	if err := r.checkSpaceForWrites(); err != nil {
		return nil, err
	}
	release, err := r.reserveWrite(ctx, name, entryHeaderBytes+len(name))
	if err != nil {
		return nil, err
	}
	defer func() { release(err == nil) }()
	advance := &clusterpb.Command_AdvanceFence{AdvanceFence: &clusterpb.AdvanceFence{Partition: name}}
	result, err := r.Propose(ctx, &clusterpb.Command{Kind: advance})
	if err != nil {
		return nil, err
	}
	r.InspectCatalog(func(current *catalog.Catalog, _ uint64) { fence, err = current.GetFence(name, result.Index) })
	return fence, err
}

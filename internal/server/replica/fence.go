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
	// sharedIndexes maps the log index of a fence that was obtained with is_shared to its partition's name.
	sharedIndexes sync.Map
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

// AdvanceFence implements the call of the KV service.
func (r *Replica) AdvanceFence(ctx context.Context, request *bulkmoverpb.AdvanceFenceRequest) ([]byte, error) {
	if !r.GetLeadership().IsLeader {
		return nil, r.NewNotLeaderError()
	}
	if request.HoldMs == 0 {
		return r.proposeFence(ctx, request)
	}
	if fence := r.findSharedFence(request); fence != nil {
		return fence, nil
	}
	release, err := r.fences.acquireHold(ctx, request.Partition)
	if err != nil {
		return nil, err
	}
	fence, err := r.proposeFence(ctx, request)
	if err != nil {
		release()
		return nil, err
	}
	time.AfterFunc(time.Duration(request.HoldMs)*time.Millisecond, release)
	return fence, nil
}

// findSharedFence returns the partition's current fence if request may share it, and otherwise nil.
func (r *Replica) findSharedFence(request *bulkmoverpb.AdvanceFenceRequest) (fence []byte) {
	r.InspectCatalog(func(current *catalog.Catalog, _ uint64) {
		index := current.GetPartition(request.Partition).GetFenceIndex()
		if _, isShared := r.fences.sharedIndexes.Load(index); isShared && request.IsShared {
			fence, _ = current.GetFence(request.Partition, index) // A proposal reports the refusal.
		}
	})
	return fence
}

// recordSharedFence adds the fence of partition name at index to sharedIndexes, and removes those that are not current.
func (s *fenceSchedule) recordSharedFence(current *catalog.Catalog, name string, index uint64) {
	s.sharedIndexes.Store(index, name)
	for index, name := range s.sharedIndexes.Range {
		if current.GetPartition(name.(string)).GetFenceIndex() != index {
			s.sharedIndexes.Delete(index)
		}
	}
}

func (r *Replica) proposeFence(ctx context.Context, request *bulkmoverpb.AdvanceFenceRequest) (fence []byte, err error) {
	name := request.Partition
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
	r.InspectCatalog(func(current *catalog.Catalog, _ uint64) {
		if fence, err = current.GetFence(name, result.Index); request.IsShared {
			r.fences.recordSharedFence(current, name, result.Index)
		}
	})
	return fence, err
}

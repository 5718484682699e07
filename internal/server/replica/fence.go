package replica

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// maxFenceWait is the longest that an AdvanceFence waits for the holds of earlier ones. It is refused otherwise.
const maxFenceWait = time.Second

// fenceSchedule spaces the AdvanceFence calls of competing writers, so that each has time to apply a batch. Only their
// progress depends on it, so a new leader starts with an empty one.
type fenceSchedule struct {
	mutex sync.Mutex
	// heldUntil has, by partition name, the end of the last hold that was granted.
	heldUntil map[string]time.Time
}

// reserveHold schedules a hold after those granted so far, and returns the time until it starts. A hold of 0 starts at
// once.
func (s *fenceSchedule) reserveHold(name string, hold time.Duration) (delay time.Duration, err error) {
	if hold == 0 {
		return 0, nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.heldUntil == nil {
		s.heldUntil = map[string]time.Time{}
	}
	now := time.Now()
	maps.DeleteFunc(s.heldUntil, func(_ string, end time.Time) bool { return end.Before(now) })
	if delay = max(s.heldUntil[name].Sub(now), 0); delay > maxFenceWait {
		return 0, newFenceHeldRefusal(name, delay)
	}
	s.heldUntil[name] = now.Add(delay + hold)
	return delay, nil
}

func newFenceHeldRefusal(name string, delay time.Duration) error {
	return bulkmoverpb.NewRefusal(bulkmoverpb.Refusal_REASON_OVERLOADED, nil,
		"other writers hold the fence of partition %q for %v", name, delay.Round(time.Millisecond))
}

// AdvanceFence gives partition name a new fence, which no other call returns. hold is AdvanceFenceRequest.hold_ms.
func (r *Replica) AdvanceFence(ctx context.Context, name string, hold time.Duration) (fence []byte, err error) {
	if !r.GetLeadership().IsLeader {
		return nil, r.NewNotLeaderError()
	}
	// Unlike other catalog commands, this one comes from clients, so the limits of a write apply.
	if err := r.checkSpaceForWrites(); err != nil {
		return nil, err
	}
	if err := r.waitForFenceHolds(ctx, name, hold); err != nil {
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

func (r *Replica) waitForFenceHolds(ctx context.Context, name string, hold time.Duration) error {
	r.InspectCatalog(func(current *catalog.Catalog, _ uint64) {
		if _, err := current.ResolveWrite(name); err != nil {
			hold = 0 // The command will be refused, as during a cutover, and its retries must not accumulate holds.
		}
	})
	delay, err := r.fences.reserveHold(name, hold)
	if delay > 0 && notify.Sleep(ctx, delay) != nil {
		return newFenceHeldRefusal(name, delay)
	}
	return err
}

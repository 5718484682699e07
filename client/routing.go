package client

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
)

// directoryTimeout is how long a lookup retries the control group before it asks other nodes.
const directoryTimeout = 300 * time.Millisecond

// partitionRoute is the owner of a partition. It is immutable.
type partitionRoute struct {
	group *group
	epoch uint64
}

// partitionEntry caches the route of one partition or range.
type partitionEntry struct {
	name  string
	route atomic.Pointer[partitionRoute] // nil if unknown

	writePosition writePosition
	followerHint  followerHint
	throttle      atomic.Pointer[throttle] // nil unless a node has lately refused a call as overloaded

	lookup atomic.Pointer[lookup] // the running or latest lookup
}

// getName returns "", which stands for the directory, if e is nil.
func (e *partitionEntry) getName() string {
	if e == nil {
		return ""
	}
	return e.name
}

// isDenied reports whether the directory has answered that the range of e no longer exists.
func (e *partitionEntry) isDenied() bool {
	latest := e.lookup.Load()
	return latest != nil && latest.isDone() && latest.result.refusal.GetReason() == bulkmoverpb.Refusal_REASON_NOT_FOUND
}

// lookup is one search for a partition's owner, shared by every call that needs it.
type lookup struct {
	startedAt time.Time
	done      chan struct{}
	// The other fields are valid once done is closed.
	result  outcome
	endedAt time.Time
}

func (l *lookup) isDone() bool {
	select {
	case <-l.done:
		return true
	default:
		return false
	}
}

func (c *Client) getPartitionEntry(name string) *partitionEntry {
	entry, ok := c.partitions.Load(name)
	if !ok {
		entry, _ = c.partitions.LoadOrStore(name, &partitionEntry{name: name})
	}
	return entry.(*partitionEntry)
}

// offerRoute stores candidate if its epoch is higher than that of the cached route, or if the cached route is the
// one passed as obsolete. obsolete may be nil.
func (e *partitionEntry) offerRoute(candidate, obsolete *partitionRoute) {
	for {
		cached := e.route.Load()
		if cached != nil && cached != obsolete && candidate.epoch <= cached.epoch ||
			e.route.CompareAndSwap(cached, candidate) {
			return
		}
	}
}

// followMove handles a REASON_MOVED refusal that carries route. It reports whether route is newer than the cached one.
func (c *Client) followMove(entry *partitionEntry, route *bulkmoverpb.Route) bool {
	if cached := entry.route.Load(); cached != nil && route.Epoch <= cached.epoch {
		return false
	}
	owner := c.updateGroup(route)
	if leader := c.getLeader(route); leader != nil {
		owner.preferred.Store(leader)
	}
	entry.offerRoute(&partitionRoute{group: owner, epoch: route.Epoch}, nil)
	return true
}

// startLookup returns the running lookup of entry, or the latest if it ended within minInterval, or
// else starts one. Its result replaces obsolete whatever the epoch: a partition that is dropped and
// created again can have a lower one.
func (c *Client) startLookup(entry *partitionEntry, obsolete *partitionRoute, minInterval time.Duration) *lookup {
	latest := entry.lookup.Load()
	if latest != nil && (!latest.isDone() || time.Since(latest.endedAt) < minInterval) {
		return latest
	}
	started := &lookup{startedAt: time.Now(), done: make(chan struct{})}
	if !entry.lookup.CompareAndSwap(latest, started) {
		return entry.lookup.Load()
	}
	go func() {
		defer close(started.done)
		started.result = c.runLookup(entry, obsolete)
		started.endedAt = time.Now()
	}()
	return started
}

func (c *Client) runLookup(entry *partitionEntry, obsolete *partitionRoute) outcome {
	route := &bulkmoverpb.Route{}
	directoryCall := call{
		client: c, method: bulkmoverpb.Directory_Lookup_FullMethodName, kind: kindRead,
		request: &bulkmoverpb.LookupRequest{Partition: entry.name}, response: route,
		retryTimeout: directoryTimeout, startedAt: time.Now(),
	}
	ctx, cancel := context.WithTimeout(c.ctx, probeTimeout)
	err := directoryCall.run(ctx)
	c.recordCreationID(entry.name, route.CreationId)
	c.refreshRanges(ctx, entry.name, route.RangeCount)
	cancel()
	if err == nil && isDataRoute(route) {
		listed := &partitionRoute{group: c.updateGroup(route), epoch: route.Epoch}
		entry.offerRoute(listed, obsolete)
		c.resolveConflict(entry, listed)
		return outcome{isAnswered: true}
	}
	if refusal := bulkmoverpb.GetRefusal(err); refusal != nil && !refusal.IsRetryable() {
		c.forgetRanges(entry.name)
		c.partitions.CompareAndDelete(entry.name, entry)
		return outcome{err: err, refusal: refusal, isAnswered: true}
	}
	cached, candidates := entry.route.Load(), c.getNodes(c.endpoints)
	if cached != nil {
		candidates = slices.Concat(*cached.group.nodes.Load(), candidates)
	}
	if messagepb.IsRangeName(entry.name) {
		// A range is in the group that split it off, or that group redirects. Its parent may have left since.
		candidates = append(candidates, c.listDataNodes()...)
	}
	if discovered := c.discoverRoute(entry.name, candidates, cached); discovered != nil {
		entry.offerRoute(discovered, cached)
		return outcome{isAnswered: true}
	}
	if entry.route.Load() == nil {
		c.partitions.CompareAndDelete(entry.name, entry)
	}
	return newUnsentOutcome("the control group is unavailable and no endpoint serves partition %q: %v",
		entry.name, directoryCall.last.getMessage())
}

// resolveConflict handles a directory entry, listed, that names another group than the cached route and has no
// higher epoch. Either the directory has not yet learned of a move, or the partition was dropped and created again.
// The listed group knows which: it redirects or it serves the partition. If it is silent, the cached route stays.
func (c *Client) resolveConflict(entry *partitionEntry, listed *partitionRoute) {
	cached := entry.route.Load()
	if cached.group == listed.group {
		return
	}
	if discovered := c.discoverRoute(entry.name, *listed.group.nodes.Load(), listed); discovered != nil {
		entry.offerRoute(discovered, cached)
	}
}

func isDataRoute(route *bulkmoverpb.Route) bool {
	return route.GetGroup() != controlGroupID && len(route.GetAddresses()) > 0
}

package client

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

const (
	// directoryTimeout is how long a lookup retries the control group before it asks the endpoints.
	directoryTimeout = 300 * time.Millisecond
	// discoveryTimeout bounds one round of asking the endpoints for a partition.
	discoveryTimeout = time.Second
	// discoveryConcurrency bounds the endpoints that are asked at once.
	discoveryConcurrency = 64
)

// partitionRoute is the owner of a partition. It is immutable.
type partitionRoute struct {
	group *group
	epoch uint64
}

// partitionEntry caches the route of one partition.
type partitionEntry struct {
	name  string
	route atomic.Pointer[partitionRoute] // nil if unknown; written under mutex

	writePosition writePosition

	mutex  sync.Mutex
	lookup *lookup // the running or latest lookup
}

// lookup is one search for a partition's owner, shared by every call that needs it.
type lookup struct {
	done chan struct{}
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
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if cached := e.route.Load(); cached == nil || cached == obsolete || candidate.epoch > cached.epoch {
		e.route.Store(candidate)
	}
}

// followMove handles a REASON_MOVED refusal that carries route.
func (c *Client) followMove(entry *partitionEntry, route *bulkmoverpb.Route) {
	if cached := entry.route.Load(); cached != nil && route.Epoch <= cached.epoch {
		return
	}
	owner := c.updateGroup(route)
	if leader := c.getLeader(route); leader != nil {
		owner.preferred.Store(leader)
	}
	entry.offerRoute(&partitionRoute{group: owner, epoch: route.Epoch}, nil)
}

// startLookup returns the running lookup of entry, or the latest if it ended within minInterval, or
// else starts one. Its result replaces obsolete whatever the epoch: a partition that is dropped and
// created again can have a lower one.
func (c *Client) startLookup(entry *partitionEntry, obsolete *partitionRoute, minInterval time.Duration) *lookup {
	entry.mutex.Lock()
	defer entry.mutex.Unlock()
	if latest := entry.lookup; latest != nil && (!latest.isDone() || time.Since(latest.endedAt) < minInterval) {
		return latest
	}
	started := &lookup{done: make(chan struct{})}
	entry.lookup = started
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
	cancel()
	if err == nil && isDataRoute(route) {
		listed := &partitionRoute{group: c.updateGroup(route), epoch: route.Epoch}
		entry.offerRoute(listed, obsolete)
		c.resolveConflict(entry, listed)
		return outcome{isAnswered: true}
	}
	if refusal := bulkmoverpb.GetRefusal(err); refusal != nil && !refusal.IsRetryable() {
		c.partitions.CompareAndDelete(entry.name, entry)
		return outcome{err: err, refusal: refusal, isAnswered: true}
	}
	if discovered := c.discoverRoute(entry.name, c.getNodes(c.endpoints)); discovered != nil {
		if cached := entry.route.Load(); cached != nil && cached.group.id == unknownGroupID {
			obsolete = cached
		}
		entry.offerRoute(discovered, obsolete)
		return outcome{isAnswered: true}
	}
	if entry.route.Load() == nil {
		c.partitions.CompareAndDelete(entry.name, entry)
	}
	result := newUnsentOutcome("the control group is unavailable and no endpoint serves partition %q: %v",
		entry.name, directoryCall.last.getMessage())
	result.isAnswered = directoryCall.isAnswered
	return result
}

// resolveConflict handles a directory entry, listed, that names another group than the cached route and has no
// higher epoch. Either the directory has not yet learned of a move, or the partition was dropped and created again.
// The listed group knows which: it redirects or it serves the partition. If it is silent, the cached route stays.
func (c *Client) resolveConflict(entry *partitionEntry, listed *partitionRoute) {
	cached := entry.route.Load()
	if cached.group == listed.group {
		return
	}
	switch discovered := c.discoverRoute(entry.name, *listed.group.nodes.Load()); {
	case discovered == nil:
	case discovered.group.id == unknownGroupID || discovered.group == listed.group:
		entry.offerRoute(listed, cached)
	default:
		entry.offerRoute(discovered, cached)
	}
}

// discoverRoute finds a partition without the control group, by reading from it at each of endpoints.
// It returns nil if none serves it or knows its route.
func (c *Client) discoverRoute(partition string, endpoints []*node) *partitionRoute {
	ctx, cancel := context.WithTimeout(c.ctx, discoveryTimeout)
	defer cancel()
	routes := make(chan *partitionRoute, len(endpoints))
	semaphore := make(chan struct{}, discoveryConcurrency)
	for _, endpoint := range endpoints {
		go func() {
			semaphore <- struct{}{}
			defer func() { <-semaphore }()
			result := endpoint.sendProbe(ctx, partition, redirectCall)
			switch route := result.refusal.GetRoute(); {
			case isDataRoute(route):
				routes <- &partitionRoute{group: c.updateGroup(route), epoch: route.Epoch}
			case result.err == nil:
				routes <- &partitionRoute{group: newGroup(unknownGroupID, []*node{endpoint})}
			default:
				routes <- nil
			}
		}()
	}
	for range endpoints {
		if route := <-routes; route != nil {
			return route
		}
	}
	return nil
}

func isDataRoute(route *bulkmoverpb.Route) bool {
	return route.GetGroup() != controlGroupID && len(route.GetAddresses()) > 0
}

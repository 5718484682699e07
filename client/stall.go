package client

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/base/lockfree"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
)

// A paused or disconnected leader gives no error, and a timeout cannot tell it from a slow call.
// So an attempt without an answer only starts probes, and is abandoned once they show that another
// node serves its partition, or that another path leads to its node.
const (
	// An attempt starts probes at an age between these, which depends on its node's round trip.
	minStallTimeout, maxStallTimeout = 100 * time.Millisecond, 250 * time.Millisecond
	// minAbandonedWriteAge gives a former leader time to answer a write that cannot be repeated.
	minAbandonedWriteAge = 800 * time.Millisecond
	// A large request on a slow link delays its connection's health check. It keeps that connection for as long as it
	// would take at minPathBytesPerSecond.
	minPathBytesPerSecond = 1 << 20
	// A call waits twice as long on each further connection or relay, up to maxPathChangeDoublings times.
	maxPathChangeDoublings = 10
	minProbeInterval       = 10 * time.Millisecond
	maxProbeInterval       = time.Second
	probeTimeout           = 2 * time.Second
	// maxProbedNodes excludes most of the endpoints that follow the control group's members.
	maxProbedNodes = 8
	// probeName is the key or partition that a probe reads. Whether it exists does not matter.
	probeName = "bulkmover-probe"
)

var (
	errSuperseded  = errors.New("another node now serves the request")
	errPathStalled = errors.New("the connection has stalled")
)

// stallWatcher describes an attempt, for the goroutine that watches it.
type stallWatcher struct {
	client     *Client
	entry      *partitionEntry // nil for a call to the control group
	group      *group
	node       *node
	connection *connection
	mode       forwarding
	// requestBytes is the request's size. The watcher cannot read the request, which the caller may be reusing.
	requestBytes int
	// pathChangeCount is that of the call.
	pathChangeCount int
	stallTimeout    time.Duration
	startedAt       time.Time
	// answerCount is that of node at startedAt.
	answerCount uint64
	minAge      time.Duration // before the attempt may be abandoned
	// ctx is the attempt's context, which abandon ends.
	ctx         context.Context
	abandon     context.CancelCauseFunc
	nextProbeAt time.Time
	// minPathAge is the age before which the attempt keeps its connection, even if that seems to have stalled.
	minPathAge time.Duration
}

// stallMonitor watches all of a client's stalled attempts on one goroutine. An overloaded node stalls
// thousands, and a goroutine and timer for each would overload the client too.
type stallMonitor struct {
	// added holds the watchers that run has not taken yet.
	added lockfree.Queue[*stallWatcher]
	// watcherCount rises before a watcher is added, and falls when run drops it. The rise from 0 starts run.
	watcherCount atomic.Int64
}

// watchAttempt calls send with a context that ends if the attempt stalls and is superseded.
func (w stallWatcher) watchAttempt(ctx context.Context, send func(context.Context) outcome) outcome {
	w.ctx, w.abandon = context.WithCancelCause(ctx)
	defer w.abandon(nil)
	if remaining := w.stallTimeout - time.Since(w.startedAt); remaining > 0 {
		defer time.AfterFunc(remaining, w.start).Stop()
	} else {
		w.start()
	}
	result := send(w.ctx)
	cause := context.Cause(w.ctx)
	result.hasOtherPath = result.err != nil && !result.isAnswered && errors.Is(cause, errPathStalled)
	if result.err != nil && result.refusal == nil && (errors.Is(cause, errSuperseded) || result.hasOtherPath) {
		result.err = status.Errorf(codes.Unavailable, "%s did not answer within %v, and %v",
			w.node.address, time.Since(w.startedAt).Round(time.Millisecond), cause)
	}
	return result
}

// start probes the group until the attempt ends or is superseded.
func (w *stallWatcher) start() {
	if w.node.answerCount.Load() == w.answerCount {
		w.node.markSuspect()
	}
	// A large response can delay the health check too. The doubling lets such a call complete in the end.
	w.minPathAge = w.stallTimeout<<min(w.pathChangeCount, maxPathChangeDoublings) +
		time.Duration(w.requestBytes)*time.Second/minPathBytesPerSecond
	w.probeIfDue(time.Now())
	w.client.stalls.addWatcher(w)
}

func (m *stallMonitor) addWatcher(w *stallWatcher) {
	if m.watcherCount.Add(1) == 1 {
		go m.run()
	}
	m.added.Push(w)
}

// run returns once no attempt is stalled.
func (m *stallMonitor) run() {
	var watchers []*stallWatcher
	for isRunning := true; isRunning; {
		time.Sleep(minProbeInterval)
		watchers = slices.AppendSeq(watchers, m.added.PopAll())
		now, previousCount := time.Now(), len(watchers)
		watchers = slices.DeleteFunc(watchers, func(w *stallWatcher) bool {
			switch age := now.Sub(w.startedAt); {
			case w.ctx.Err() != nil || age < w.minAge:
			case w.isSuperseded():
				w.abandon(errSuperseded)
			case age >= w.minPathAge && w.hasOtherPath():
				w.abandon(errPathStalled)
			}
			if w.ctx.Err() != nil {
				return true
			}
			w.probeIfDue(now)
			return false
		})
		isRunning = m.watcherCount.Add(int64(len(watchers)-previousCount)) > 0
	}
}

func (w *stallWatcher) probeIfDue(now time.Time) {
	if !now.Before(w.nextProbeAt) {
		w.node.checkConnections()
		w.client.probeGroup(w.group, w.entry)
		w.nextProbeAt = now.Add(min(now.Sub(w.startedAt)/50, maxProbeInterval))
	}
}

// hasOtherPath reports whether the attempt's connection has stalled, and a call would now take a working one.
func (w *stallWatcher) hasOtherPath() bool {
	if w.node.hasOtherConnection(w.connection) {
		w.node.suspectUntil.Store(nil)
		return true
	}
	current := w.group.getRelay()
	return current != nil && current.follower != w.node && w.node.isStalled(w.connection)
}

func (w *stallWatcher) isSuperseded() bool {
	if w.entry != nil {
		if route := w.entry.route.Load(); route.group != w.group && w.group.id != unknownGroupID {
			return true
		} else if w.group.id == unknownGroupID {
			// The group's other replicas are found by a lookup.
			w.client.startLookup(w.entry, nil, refreshInterval)
			w.client.probeGroup(route.group, w.entry)
			return route.group.hasOtherLeader(w.node, w.startedAt)
		}
	}
	return w.group.hasOtherLeader(w.node, w.startedAt)
}

// hasOtherLeader reports whether a node other than former answered, as the leader, a probe sent after since.
func (g *group) hasOtherLeader(former *node, since time.Time) bool {
	latest := g.confirmation.Load()
	return latest != nil && latest.leader != former && latest.sentAt.After(since)
}

// probeGroup asks each replica of g in the background whether it serves entry's partition, or the
// directory if entry is nil. A node has one probe at a time, however many attempts have stalled.
func (c *Client) probeGroup(g *group, entry *partitionEntry) {
	nodes := *g.nodes.Load()
	for _, replica := range nodes[:min(len(nodes), maxProbedNodes)] {
		if replica.isProbing.CompareAndSwap(false, true) {
			go func() {
				defer replica.isProbing.Store(false)
				c.probeNode(g, entry, replica)
				_ = notify.Sleep(c.ctx, minProbeInterval/2)
			}()
		}
	}
}

func (c *Client) probeNode(g *group, entry *partitionEntry, replica *node) {
	ctx, cancel := context.WithTimeout(c.ctx, probeTimeout)
	defer cancel()
	partition := ""
	if entry != nil {
		partition = entry.name
	}
	sentAt := time.Now()
	result := replica.sendProbe(ctx, partition, redirectCall)
	route := result.refusal.GetRoute()
	switch reason := result.refusal.GetReason(); {
	case result.isFromLeader():
		g.preferred.Store(replica)
		g.relay.Store(nil)
		g.confirmation.Store(&confirmation{leader: replica, sentAt: sentAt})
	case reason == bulkmoverpb.Refusal_REASON_NOT_LEADER && len(route.GetAddresses()) > 0:
		if c.updateGroup(route) == g && route.LeaderAddress != "" {
			c.probeRelay(g, partition, replica, c.getNode(route.LeaderAddress))
		}
	case reason == bulkmoverpb.Refusal_REASON_MOVED && entry != nil && isDataRoute(route):
		c.followMove(entry, route)
	}
}

// sendProbe makes a small read of partition, or of the directory if partition is empty.
func (n *node) sendProbe(ctx context.Context, partition string, mode forwarding) outcome {
	connection, _, err := n.selectConnection(false)
	if err != nil {
		return newUnsentOutcome("%v", err)
	}
	if partition == "" {
		request := &bulkmoverpb.LookupRequest{Partition: probeName}
		return n.send(ctx, connection, mode, bulkmoverpb.Directory_Lookup_FullMethodName, request,
			&bulkmoverpb.Route{}, nil)
	}
	request := &bulkmoverpb.GetRequest{Partition: partition, Key: []byte(probeName)}
	return n.send(ctx, connection, mode, bulkmoverpb.KV_Get_FullMethodName, request, &bulkmoverpb.GetResponse{}, nil)
}

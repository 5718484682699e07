package client

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/porchester-graph/bulkmover/internal/base/lockfree"
)

// A paused or disconnected leader gives no error, and a timeout cannot tell it from a slow call.
// So an attempt without an answer only starts probes and health checks. It is abandoned once they show
// both that its own node or path does not work, and that another does.
const (
	// An attempt starts probes at an age between these, which depends on its node's round trip.
	minStallTimeout, maxStallTimeout = 100 * time.Millisecond, 250 * time.Millisecond
	// minAbandonedWriteAge gives a former leader time to answer a write that cannot be repeated.
	minAbandonedWriteAge = 800 * time.Millisecond
	// An admin call that cannot be repeated ends with an unknown outcome once it leaves its connection or relay, so it
	// waits out any pause that is shorter than minAdminPathTimeout.
	minAdminPathTimeout = 10 * time.Second
	// A congested link pauses a connection for its retransmission timeouts. Sending a large request again would add to
	// the congestion, so it waits out a pause as long as it would take at minPathBytesPerSecond.
	minPathBytesPerSecond = 1 << 20
	// A call waits twice as long on each further connection or relay, up to maxPathChangeDoublings times.
	maxPathChangeDoublings = 10
	minProbeInterval       = 10 * time.Millisecond
	maxProbeInterval       = time.Second
)

var (
	errSuperseded  = errors.New("another node now serves the request")
	errPathStalled = errors.New("the connection has stalled")
	errNoAnswer    = errors.New("neither did any other node")
)

// stallWatcher describes an attempt, for the goroutine that watches it.
type stallWatcher struct {
	client     *Client
	entry      *partitionEntry // nil for a call to the control group
	group      *group
	node       *node
	connection *connection
	mode       forwarding
	// leader is the node that should serve the attempt. It differs from node if that relays it.
	leader *node
	// unreachableTimeout is that of the call.
	unreachableTimeout time.Duration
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
	// stalledAt is when the attempt's probes began.
	stalledAt time.Time
	// pathTimeout is how long the attempt's connection or relay must have failed before the attempt leaves it.
	pathTimeout time.Duration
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
	result.isAbandoned = result.hasOtherPath || result.err != nil && !result.isAnswered && errors.Is(cause, errSuperseded)
	if result.err != nil && result.refusal == nil && (result.isAbandoned || errors.Is(cause, errNoAnswer)) {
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
	w.stalledAt = time.Now()
	// The doubling lets a call complete in the end, even if it pauses every connection that carries it.
	w.pathTimeout = w.stallTimeout<<min(w.pathChangeCount, maxPathChangeDoublings) +
		time.Duration(w.requestBytes)*time.Second/minPathBytesPerSecond
	if w.entry == nil && w.minAge > 0 {
		w.pathTimeout = max(w.pathTimeout, minAdminPathTimeout)
	}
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
			case w.hasOtherPath():
				w.abandon(errPathStalled)
			case w.client.hasUnreachableTimeoutExpired(w.unreachableTimeout, min(age, w.connection.getSilence())):
				w.abandon(errNoAnswer)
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
	if now.Before(w.nextProbeAt) {
		return
	}
	w.nextProbeAt = now.Add(min(now.Sub(w.startedAt)/50, maxProbeInterval))
	w.node.checkConnections()
	w.client.probeNode(w.group, w.entry, w.leader) // It may be no member.
	w.client.probeGroup(w.group, w.entry)
	if w.mode == forwardCall {
		w.client.probeRelay(w.group, w.entry, w.node, w.leader)
	}
	// The whole group may be silent, so that none of its nodes can tell where its partitions or its members went.
	if w.hasFailedFor(&w.leader.directProber, w.stallTimeout, now) {
		if w.entry != nil {
			w.client.startLookup(w.entry, nil, refreshInterval)
		} else {
			w.client.refreshControlGroup()
		}
	}
}

// hasFailedFor reports whether path has served no probe since duration before end, while the attempt was stalled.
func (w *stallWatcher) hasFailedFor(path *prober, duration time.Duration, end time.Time) bool {
	return min(path.getUnservedDuration(end), end.Sub(w.stalledAt)) >= duration
}

// hasOtherPath reports whether the attempt's connection or relay has failed, and a call would now take a working one.
func (w *stallWatcher) hasOtherPath() bool {
	isStalled := w.node.isStalled(w.connection) && w.connection.getSilence() >= w.pathTimeout
	if isStalled && w.node.hasOtherConnection(w.connection) {
		w.node.suspectUntil.Store(nil)
		return true
	}
	hasRelayFailedBy := func(end time.Time) bool {
		return w.mode == forwardCall && w.hasFailedFor(&w.node.relayProber, w.pathTimeout, end)
	}
	if current := w.group.getRelay(); current != nil {
		return current.follower != w.node && (isStalled || hasRelayFailedBy(current.confirmedAt))
	}
	latest := w.group.confirmation.Load()
	return latest != nil && hasRelayFailedBy(latest.sentAt)
}

func (w *stallWatcher) isSuperseded() bool {
	if w.entry != nil {
		if w.entry.isDenied() {
			return true
		}
		if route := w.entry.route.Load(); route.group != w.group && w.group.id != unknownGroupID {
			return true
		} else if w.group.id == unknownGroupID {
			// The group's other replicas are found by a lookup.
			w.client.startLookup(w.entry, nil, refreshInterval)
			w.client.probeGroup(route.group, w.entry)
			return w.hasLeaderChanged(route.group)
		}
	}
	return w.hasLeaderChanged(w.group)
}

// hasLeaderChanged reports whether another node of g has served a probe, while the attempt's leader has not served one
// that was sent earlier. The first alone proves nothing: a node can have two addresses, and both followers serve a
// partition whose copy at the leader is lagging.
func (w *stallWatcher) hasLeaderChanged(g *group) bool {
	latest := g.confirmation.Load()
	return latest != nil && latest.leader != w.leader &&
		w.hasFailedFor(&w.leader.directProber, checkInterval, latest.sentAt)
}

// hasOtherLeader reports whether a node other than former answered, as the leader, a probe sent after since.
func (g *group) hasOtherLeader(former *node, since time.Time) bool {
	latest := g.confirmation.Load()
	return latest != nil && latest.leader != former && latest.sentAt.After(since)
}

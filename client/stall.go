package client

import (
	"context"
	"errors"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// A paused or disconnected leader gives no error, and a timeout cannot tell it from a slow call.
// So an attempt without an answer only starts probes, and is abandoned once they show that another
// node serves its partition.
const (
	// stallTimeout is the age at which an attempt starts probes.
	stallTimeout = 250 * time.Millisecond
	// minAbandonedWriteAge gives a former leader time to answer a write, whose outcome is otherwise unknown.
	minAbandonedWriteAge = 800 * time.Millisecond
	minProbeInterval     = 25 * time.Millisecond
	maxProbeInterval     = time.Second
	probeTimeout         = 2 * time.Second
	// maxProbedNodes excludes most of the endpoints that follow the control group's members.
	maxProbedNodes = 8
	// probeName is the key or partition that a probe reads. Whether it exists does not matter.
	probeName = "bulkmover-probe"
)

var errSuperseded = errors.New("another node now serves the request")

// stallWatcher is the immutable description of an attempt, for the goroutine that watches it.
type stallWatcher struct {
	client    *Client
	entry     *partitionEntry // nil for a call to the control group
	group     *group
	node      *node
	startedAt time.Time
	// answerCount is that of node at startedAt.
	answerCount uint64
	minAge      time.Duration // before the attempt may be abandoned
}

// watch probes the group until ctx, the attempt's context, ends or the attempt is superseded.
func (w *stallWatcher) watch(ctx context.Context, abandon context.CancelCauseFunc) {
	if w.node.answerCount.Load() == w.answerCount {
		w.node.markSuspect()
	}
	for {
		w.client.probeGroup(w.group, w.entry)
		age := time.Since(w.startedAt)
		if !waitFor(ctx, nil, min(max(age/20, minProbeInterval), maxProbeInterval)) {
			return
		}
		if time.Since(w.startedAt) >= w.minAge && w.isSuperseded() {
			abandon(errSuperseded)
			return
		}
	}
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
				waitFor(c.ctx, nil, minProbeInterval/2)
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
	result := replica.sendProbe(ctx, partition)
	route := result.refusal.GetRoute()
	switch reason := result.refusal.GetReason(); {
	case result.isFromLeader():
		g.preferred.Store(replica)
		g.confirmation.Store(&confirmation{leader: replica, sentAt: sentAt})
	case reason == bulkmoverpb.Refusal_REASON_NOT_LEADER && len(route.GetAddresses()) > 0:
		c.updateGroup(route)
	case reason == bulkmoverpb.Refusal_REASON_MOVED && entry != nil && isDataRoute(route):
		c.followMove(entry, route)
	}
}

// sendProbe makes a small read of partition, or of the directory if partition is empty.
func (n *node) sendProbe(ctx context.Context, partition string) outcome {
	connection, _, err := n.selectConnection(false)
	if err != nil {
		return newUnsentOutcome("%v", err)
	}
	if partition == "" {
		request := &bulkmoverpb.LookupRequest{Partition: probeName}
		return n.send(ctx, connection, bulkmoverpb.Directory_Lookup_FullMethodName, request, &bulkmoverpb.Route{}, nil)
	}
	request := &bulkmoverpb.GetRequest{Partition: partition, Key: []byte(probeName)}
	return n.send(ctx, connection, bulkmoverpb.KV_Get_FullMethodName, request, &bulkmoverpb.GetResponse{}, nil)
}

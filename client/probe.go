package client

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
)

const (
	probeTimeout = 2 * time.Second
	// maxProbedNodes excludes most of the endpoints that follow the control group's members.
	maxProbedNodes = 8
	// probeName is the key or partition that a probe reads. Whether it exists does not matter.
	probeName = "bulkmover-probe"
)

// prober runs the probes of one path one at a time, however many attempts have stalled.
type prober struct {
	isRunning atomic.Bool
	// unservedSince is when the first probe was sent that followed the latest served one; nil if none has.
	unservedSince atomic.Pointer[time.Time]
}

// startProbe calls probe in the background, unless one is running. probe reports whether a leader served it.
func (p *prober) startProbe(ctx context.Context, probe func(ctx context.Context, sentAt time.Time) bool) {
	if p.isRunning.Load() || p.isRunning.Swap(true) {
		return
	}
	go func() {
		defer p.isRunning.Store(false)
		probeContext, cancel := context.WithTimeout(ctx, probeTimeout)
		defer cancel()
		sentAt := time.Now()
		p.unservedSince.CompareAndSwap(nil, &sentAt)
		if probe(probeContext, sentAt) {
			p.unservedSince.Store(nil)
		}
		_ = notify.Sleep(ctx, minProbeInterval/2)
	}()
}

// getUnservedDuration returns how long before end the path began to refuse or ignore probes, or 0 if it serves them.
func (p *prober) getUnservedDuration(end time.Time) time.Duration {
	if since := p.unservedSince.Load(); since != nil {
		return end.Sub(*since)
	}
	return 0
}

// probeGroup asks each replica of g in the background whether it serves entry's partition, or the
// directory if entry is nil.
func (c *Client) probeGroup(g *group, entry *partitionEntry) {
	nodes := *g.nodes.Load()
	for _, replica := range nodes[:min(len(nodes), maxProbedNodes)] {
		c.probeNode(g, entry, replica)
	}
}

func (c *Client) probeNode(g *group, entry *partitionEntry, replica *node) {
	replica.directProber.startProbe(c.ctx, func(ctx context.Context, sentAt time.Time) bool {
		result := replica.sendProbe(ctx, entry.getName(), redirectCall)
		route := result.refusal.GetRoute()
		reason := result.refusal.GetReason()
		// Only its leader says that a data group lacks a range, as after a merge or a drop.
		isLeader := result.isFromLeader() || reason == bulkmoverpb.Refusal_REASON_MOVED && entry != nil && !isDataRoute(route)
		switch {
		case isLeader:
			if g.hasMember(replica) { // An endpoint can be another name of a member.
				g.preferred.Store(replica)
				g.relay.Store(nil)
				g.confirmation.Store(&confirmation{leader: replica, sentAt: sentAt})
			}
		case reason == bulkmoverpb.Refusal_REASON_NOT_LEADER && len(route.GetAddresses()) > 0:
			if c.updateGroup(route) == g && route.LeaderAddress != "" {
				c.probeRelayIfDue(g, entry, replica, c.getNode(route.LeaderAddress))
			}
		case reason == bulkmoverpb.Refusal_REASON_MOVED && entry != nil && isDataRoute(route):
			c.followMove(entry, route)
		}
		return isLeader
	})
}

// sendProbe makes a small read of partition, or of the directory if partition is empty.
func (n *node) sendProbe(ctx context.Context, partition string, mode forwarding) outcome {
	connection, _, err := n.selectConnection(false)
	if err != nil {
		return newUnsentOutcome("%v", err)
	}
	method, request, response := n.settings.newProbe(partition)
	return n.send(ctx, connection, mode, method, request, response, nil)
}

func (s *settings) newProbe(partition string) (method string, request, response any) {
	switch {
	case partition != "":
		return bulkmoverpb.KV_Get_FullMethodName,
			&bulkmoverpb.GetRequest{Partition: partition, Key: []byte(probeName)}, &bulkmoverpb.GetResponse{}
	case s.hasMonitorRole(): // It may not call the Directory service.
		return bulkmoverpb.Admin_GetPartition_FullMethodName,
			&bulkmoverpb.PartitionRequest{Name: probeName}, &bulkmoverpb.Partition{}
	}
	return bulkmoverpb.Directory_Lookup_FullMethodName,
		&bulkmoverpb.LookupRequest{Partition: probeName}, &bulkmoverpb.Route{}
}

package client

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
)

const (
	// discoveryTimeout bounds one search for the node that serves a partition or the directory.
	discoveryTimeout = time.Second
	// discoveryConcurrency bounds the nodes that are asked at once.
	discoveryConcurrency = 64
)

// discoverLeader returns the node that serves partition, or the directory if partition is empty, or nil if it finds
// none. It probes candidates, and the nodes that their refusals name. A refusal is only a hint: a follower names its
// leader whether or not its group owns the partition, and a redirect can date from a dropped partition.
//
// route is the one that named leader, or nil if none did.
func (c *Client) discoverLeader(partition string, candidates []*node) (leader *node, route *bulkmoverpb.Route) {
	ctx, cancel := context.WithTimeout(c.ctx, discoveryTimeout)
	defer cancel()
	type probeResult struct {
		outcome
		node *node
	}
	results := make(chan probeResult, discoveryConcurrency)
	routes := map[*node]*bulkmoverpb.Route{} // has a key for each node that has been queued
	var queue []*node
	addCandidates := func(nodes []*node, hint *bulkmoverpb.Route) {
		for _, candidate := range nodes {
			previous, isQueued := routes[candidate]
			if !isQueued {
				queue = append(queue, candidate)
			}
			if previous.GetEpoch() <= hint.GetEpoch() {
				routes[candidate] = hint
			}
		}
	}
	addCandidates(candidates, nil)
	for runningCount := 0; runningCount+len(queue) > 0 && ctx.Err() == nil; runningCount-- {
		for ; len(queue) > 0 && runningCount < discoveryConcurrency; runningCount++ {
			probed := queue[0]
			queue = queue[1:]
			go func() { results <- probeResult{probed.sendProbe(ctx, partition, redirectCall), probed} }()
		}
		result := <-results
		if hint := result.refusal.GetRoute(); len(hint.GetAddresses()) > 0 {
			addCandidates(c.getNodes(hint.Addresses), hint)
			if isDataRoute(hint) {
				c.updateGroup(hint) // Its nodes can name the control group.
			}
		} else if result.isFromLeader() && !result.refusal.IsRetryable() { // A cutover's destination is no owner yet.
			return result.node, routes[result.node]
		}
	}
	return nil, nil
}

// discoverRoute finds a partition without the control group, starting at candidates. It returns nil if it finds no
// node that serves the partition, and expected, which may be nil, if a node of that route does.
func (c *Client) discoverRoute(partition string, candidates []*node, expected *partitionRoute) *partitionRoute {
	leader, route := c.discoverLeader(partition, candidates)
	if leader == nil {
		return nil
	}
	discovered := &partitionRoute{group: newGroup(unknownGroupID, []*node{leader})}
	if isDataRoute(route) {
		discovered = &partitionRoute{group: c.updateGroup(route), epoch: route.Epoch}
	}
	if expected != nil &&
		(expected.group == discovered.group || !isDataRoute(route) && expected.group.hasMember(leader)) {
		discovered = expected
	}
	discovered.group.preferred.Store(leader)
	return discovered
}

// listDataNodes returns the nodes of the cached data groups.
func (c *Client) listDataNodes() (nodes []*node) {
	for _, cached := range c.groups.Range {
		nodes = append(nodes, *cached.(*group).nodes.Load()...)
	}
	return nodes
}

// sampleDataNodes returns up to maxProbedNodes random nodes of the cached data groups.
func (c *Client) sampleDataNodes() []*node {
	nodes := c.listDataNodes()
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes[:min(len(nodes), maxProbedNodes)]
}

// refreshControlGroup asks data nodes in the background for the control group, at most once per refreshInterval. All
// of the control nodes that this client knows may have been replaced since it last needed one.
func (c *Client) refreshControlGroup() {
	if c.isRefreshingControl.Load() || c.isRefreshingControl.Swap(true) {
		return
	}
	go func() {
		defer c.isRefreshingControl.Store(false)
		if len(c.sampleDataNodes()) == 0 {
			// A data follower among the endpoints names its group.
			c.discoverLeader(probeName, c.getNodes(c.endpoints[:min(len(c.endpoints), maxProbedNodes)]))
		}
		leader, route := c.discoverLeader("", c.sampleDataNodes())
		if route != nil && route.Group == controlGroupID {
			c.updateGroup(route).preferred.Store(leader)
		}
		_ = notify.Sleep(c.ctx, refreshInterval)
	}()
}

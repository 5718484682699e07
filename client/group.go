package client

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

const (
	controlGroupID = 0
	// unknownGroupID marks a group that is known only by one node that served a request.
	unknownGroupID = ^uint64(0)
)

// group caches the replicas and the presumed leader of one Raft group.
type group struct {
	id uint64
	// nodes is never empty. The control group's members are followed by the client's endpoints,
	// which name the members again if all of them are replaced.
	nodes atomic.Pointer[[]*node]
	// members is nodes without those endpoints, once a route has named the members.
	members atomic.Pointer[[]*node]
	// preferred receives the next call: the leader, or a replica that can name it. updateGroup keeps it among nodes.
	preferred atomic.Pointer[node]
	// confirmation is the latest probe that a leader answered.
	confirmation atomic.Pointer[confirmation]
	// relay is nil unless the leader was unreachable. getRelay tells whether it is still of use.
	relay atomic.Pointer[relay]
}

type confirmation struct {
	leader *node
	sentAt time.Time
}

func newGroup(id uint64, nodes []*node) *group {
	g := &group{id: id}
	g.setNodes(nodes, nodes)
	return g
}

// setNodes stops preferring an address that has left the group, because another group's node may have it now.
func (g *group) setNodes(members, nodes []*node) {
	g.members.Store(&members)
	g.nodes.Store(&nodes)
	if preferred := g.preferred.Load(); !slices.Contains(nodes, preferred) {
		g.preferred.CompareAndSwap(preferred, nodes[0])
	}
}

func (g *group) hasMember(candidate *node) bool { return slices.Contains(*g.members.Load(), candidate) }

// selectNode returns the relay's follower, or else the preferred node, or its successor while it is suspect.
func (g *group) selectNode() *node {
	if current := g.getRelay(); current != nil {
		return current.follower
	}
	preferred := g.preferred.Load()
	if preferred.isSuspect() {
		return g.getSuccessor(preferred)
	}
	return preferred
}

// getSuccessor returns the next node after current, skipping suspect nodes unless all are suspect.
func (g *group) getSuccessor(current *node) *node {
	nodes := *g.nodes.Load()
	start := slices.Index(nodes, current) + 1
	for offset := range nodes {
		if candidate := nodes[(start+offset)%len(nodes)]; !candidate.isSuspect() {
			return candidate
		}
	}
	return nodes[start%len(nodes)]
}

// demote stops preferring failed, and returns the node to try after it.
func (g *group) demote(failed *node) *node {
	successor := g.getSuccessor(failed)
	g.preferred.CompareAndSwap(failed, successor)
	return successor
}

// updateGroup records the members in route, which has at least one address, and returns their group.
// It does not change the preferred node of a cached group, unless that node has left it.
func (c *Client) updateGroup(route *bulkmoverpb.Route) *group {
	nodes := c.getNodes(route.Addresses)
	if route.Group == controlGroupID {
		c.control.setNodes(nodes, c.getNodes(slices.Concat(route.Addresses, c.endpoints)))
		return c.control
	}
	cached, ok := c.groups.Load(route.Group)
	if !ok {
		created := newGroup(route.Group, nodes)
		if leader := c.getLeader(route); leader != nil {
			created.preferred.Store(leader)
		}
		cached, _ = c.groups.LoadOrStore(route.Group, created)
	}
	updated := cached.(*group)
	updated.setNodes(nodes, nodes)
	return updated
}

// getLeader returns the leader that route names, or nil if it names none or a suspect node.
func (c *Client) getLeader(route *bulkmoverpb.Route) *node {
	if route.GetLeaderAddress() == "" {
		return nil
	}
	if leader := c.getNode(route.LeaderAddress); !leader.isSuspect() {
		return leader
	}
	return nil
}

// followRedirect handles a REASON_NOT_LEADER refusal by refuser, and returns the node to try next.
func (c *Client) followRedirect(g *group, refuser *node, route *bulkmoverpb.Route) *node {
	next := c.getLeader(route)
	if addresses := route.GetAddresses(); next == nil && len(addresses) > 0 &&
		!slices.Contains(addresses, refuser.address) {
		next = c.getLeader(&bulkmoverpb.Route{LeaderAddress: addresses[rand.IntN(len(addresses))]})
	}
	if next == nil || next == refuser {
		return g.demote(refuser)
	}
	g.preferred.Store(next)
	return next
}

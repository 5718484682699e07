package client

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"
)

// A call that gets no answer can be slow, or its connection can have stalled. A health check on the same connection
// tells which, because it waits for no disk and no other node. Calls leave a stalled connection for another one to the
// same node. If none works, and the node is a leader, a follower forwards them. See journal/client-paths.md.
const (
	// stallFactor times a node's round trip is the age at which a call or a health check has stalled.
	stallFactor = 3
	// checkInterval spaces the health checks of one connection.
	checkInterval = 50 * time.Millisecond
	// A relay is confirmed again after relayRefreshAge, and is no longer used after maxRelayAge.
	relayRefreshAge = 500 * time.Millisecond
	maxRelayAge     = 3 * time.Second
)

// connectionHealth is what the health checks of one connection have shown.
type connectionHealth struct {
	// latest is nil before the first check.
	latest atomic.Pointer[healthCheck]
	// answeredSentAt is when the latest answered check was sent; nil if none was answered.
	answeredSentAt atomic.Pointer[time.Time]
}

type healthCheck struct {
	sentAt  time.Time
	isEnded atomic.Bool
}

// getStallTimeout returns the age at which something sent to the node should have had an answer.
func (n *node) getStallTimeout() time.Duration {
	return max(minStallTimeout, stallFactor*time.Duration(n.roundTrip.Load()))
}

// checkConnections starts a health check on each connection that has no running or recent one.
func (n *node) checkConnections() {
	connections, _ := n.getConnections() // It returns none after Close.
	for _, checked := range connections {
		previous := checked.health.latest.Load()
		if previous != nil && (!previous.isEnded.Load() || time.Since(previous.sentAt) < checkInterval) {
			continue
		}
		if check := (&healthCheck{sentAt: time.Now()}); checked.health.latest.CompareAndSwap(previous, check) {
			go n.runCheck(checked, check)
		}
	}
}

// runCheck has no timeout: the connection counts as stalled until the node answers, or the keepalive closes it.
func (n *node) runCheck(checked *connection, check *healthCheck) {
	defer check.isEnded.Store(true)
	_, err := grpc_health_v1.NewHealthClient(checked).Check(n.clientContext, &grpc_health_v1.HealthCheckRequest{})
	if code := status.Code(err); code == codes.Unavailable || code == codes.Canceled {
		return
	}
	checked.health.answeredSentAt.Store(&check.sentAt)
	// The estimate rises gradually, because one check can have waited out a pause.
	n.roundTrip.Store(min(int64(time.Since(check.sentAt)), 2*n.roundTrip.Load()+int64(time.Millisecond)))
}

// getStalledCheck returns the health check that shows that checked has stalled, or nil.
func (n *node) getStalledCheck(checked *connection) *healthCheck {
	if check := checked.health.latest.Load(); check != nil && !check.isEnded.Load() &&
		time.Since(check.sentAt) > n.getStallTimeout() {
		return check
	}
	return nil
}

func (n *node) isStalled(checked *connection) bool { return n.getStalledCheck(checked) != nil }

// hasOtherConnection reports whether used has stalled, while another connection has answered since and has not stalled.
func (n *node) hasOtherConnection(used *connection) bool {
	check := n.getStalledCheck(used)
	return check != nil && slices.ContainsFunc(*n.connections.Load(), func(other *connection) bool {
		sentAt := other.health.answeredSentAt.Load()
		return sentAt != nil && sentAt.After(check.sentAt.Add(checkInterval)) && !n.isStalled(other)
	})
}

// isUnreachable reports whether every connection to the node has stalled or failed.
func (n *node) isUnreachable() bool {
	connections := n.connections.Load()
	return connections != nil && !slices.ContainsFunc(*connections, func(checked *connection) bool {
		return !n.isStalled(checked) && checked.GetState() != connectivity.TransientFailure
	})
}

// relay records that follower has forwarded a probe while this client could not reach leader.
type relay struct {
	leader, follower *node
	confirmedAt      time.Time
}

// getRelay returns the relay that calls should use, or nil.
func (g *group) getRelay() *relay {
	latest := g.relay.Load()
	if latest == nil {
		return nil
	}
	if time.Since(latest.confirmedAt) > maxRelayAge || !latest.leader.isUnreachable() ||
		latest.follower.isUnreachable() {
		g.relay.CompareAndSwap(latest, nil)
		return nil
	}
	return latest
}

// probeRelay checks in the background whether follower can forward calls to leader, if this client cannot reach
// leader itself. Only a forwarded probe that succeeds makes follower the relay, so no call is relayed to a dead leader.
func (c *Client) probeRelay(g *group, partition string, follower, leader *node) {
	if c.settings.disableRelays || leader == follower {
		return
	}
	leader.checkConnections()
	current := g.getRelay()
	isDue := current == nil || current.follower == follower && time.Since(current.confirmedAt) > relayRefreshAge
	if !isDue || !leader.isUnreachable() || !follower.isProbingRelay.CompareAndSwap(false, true) {
		return
	}
	go func() {
		defer follower.isProbingRelay.Store(false)
		ctx, cancel := context.WithTimeout(c.ctx, probeTimeout)
		defer cancel()
		if sentAt := time.Now(); follower.sendProbe(ctx, partition, forwardCall).isFromLeader() &&
			!g.hasOtherLeader(leader, sentAt) {
			g.relay.Store(&relay{leader: leader, follower: follower, confirmedAt: time.Now()})
		}
	}()
}

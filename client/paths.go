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

	"github.com/porchester-graph/bulkmover/internal/base/notify"
)

// A call that gets no answer can be slow, or its connection can have stalled. A health check on the same connection
// tells which, because it waits for no disk and no other node. It does wait for the link, so a connection has stalled
// only if it also receives nothing, and delivers none of the bytes that precede the check. Calls then leave it for
// another one to the same node, or a new one. If none works, and the node is a leader, a follower forwards them.
// See journal/client-paths.md.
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
	// silence is the time.Duration for which the connection has made no progress during the check.
	silence atomic.Int64
}

// getStallTimeout returns the age at which something sent to the node should have had an answer.
func (n *node) getStallTimeout() time.Duration {
	return max(minStallTimeout, stallFactor*time.Duration(n.roundTrip.Load()))
}

// checkConnections starts a health check on each connection that has no running or recent one.
func (n *node) checkConnections() {
	connections, _ := n.getConnections() // It returns none after Close.
	if slices.ContainsFunc(connections, n.isStalled) && !slices.ContainsFunc(connections, n.isUsable) {
		connections = append(slices.Clip(connections), n.spare)
	}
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
	ctx, cancel := context.WithCancel(n.clientContext)
	defer cancel()
	go checked.measureSilence(ctx, check)
	_, err := grpc_health_v1.NewHealthClient(checked).Check(ctx, &grpc_health_v1.HealthCheckRequest{})
	if code := status.Code(err); code == codes.Unavailable || code == codes.Canceled {
		return
	}
	checked.health.answeredSentAt.Store(&check.sentAt)
	// The estimate rises gradually, because one check can have waited out a pause.
	n.roundTrip.Store(min(int64(time.Since(check.sentAt)), 2*n.roundTrip.Load()+int64(time.Millisecond)))
}

// measureSilence updates check.silence until ctx ends.
func (c *connection) measureSilence(ctx context.Context, check *healthCheck) {
	sendOffset := c.socket.Load().getSendOffset()
	previousBytes := c.socket.Load().countProgressBytes(sendOffset)
	for sampledAt := time.Now(); notify.Sleep(ctx, minProbeInterval) == nil; sampledAt = time.Now() {
		if byteCount := c.socket.Load().countProgressBytes(sendOffset); byteCount != previousBytes {
			previousBytes = byteCount
			check.silence.Store(0)
		} else {
			// A late sample means that this process did not run, and so could not read.
			check.silence.Add(int64(min(time.Since(sampledAt), 2*minProbeInterval)))
		}
	}
}

// getSilence returns how long the connection has made no progress although a health check is unanswered.
func (c *connection) getSilence() time.Duration {
	if check := c.health.latest.Load(); check != nil && !check.isEnded.Load() {
		return time.Duration(check.silence.Load())
	}
	return 0
}

func (n *node) isStalled(checked *connection) bool {
	return checked.getSilence() >= n.getStallTimeout()
}

func (n *node) isUsable(checked *connection) bool {
	return !n.isStalled(checked) && checked.GetState() != connectivity.TransientFailure
}

// canReplace reports whether used has stalled, while other has answered since and has not stalled.
func (n *node) canReplace(used, other *connection) bool {
	sentAt := other.health.answeredSentAt.Load()
	return sentAt != nil && n.isStalled(used) && !n.isStalled(other) &&
		sentAt.After(used.health.latest.Load().sentAt.Add(checkInterval))
}

// hasOtherConnection reports whether any connection can replace used.
func (n *node) hasOtherConnection(used *connection) bool {
	return n.canReplace(used, n.spare) ||
		slices.ContainsFunc(*n.connections.Load(), func(other *connection) bool { return n.canReplace(used, other) })
}

// isUnreachable reports whether every connection to the node has stalled or failed, and the spare replaces none.
func (n *node) isUnreachable() bool {
	connections := n.connections.Load()
	return connections != nil && !slices.ContainsFunc(*connections, func(checked *connection) bool {
		return n.isUsable(checked) || n.canReplace(checked, n.spare)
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

// probeRelayIfDue calls probeRelay if this client cannot reach leader itself, and has no recently confirmed relay.
func (c *Client) probeRelayIfDue(g *group, entry *partitionEntry, follower, leader *node) {
	if c.settings.disableRelays || leader == follower {
		return
	}
	leader.checkConnections()
	current := g.getRelay()
	isDue := current == nil || current.follower == follower && time.Since(current.confirmedAt) > relayRefreshAge ||
		current.follower.relayProber.getUnservedDuration(time.Now()) > current.follower.getStallTimeout()
	if isDue && leader.isUnreachable() {
		c.probeRelay(g, entry, follower, leader)
	}
}

// probeRelay checks in the background whether follower can forward calls to leader. Only a forwarded probe that
// succeeds makes follower the relay, so no call is relayed to a dead leader.
func (c *Client) probeRelay(g *group, entry *partitionEntry, follower, leader *node) {
	follower.relayProber.startProbe(c.ctx, func(ctx context.Context, sentAt time.Time) bool {
		isServed := follower.sendProbe(ctx, entry.getName(), forwardCall).isFromLeader()
		if isServed && !g.hasOtherLeader(leader, sentAt) {
			g.relay.Store(&relay{leader: leader, follower: follower, confirmedAt: time.Now()})
		}
		return isServed
	})
}

package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
)

const (
	// The backoff adds directly to the write gap of a cutover or an election, so it stays short.
	minBackoff = 2 * time.Millisecond
	maxBackoff = 20 * time.Millisecond
	// After outageDuration, which no cutover or election reaches, the limit is maxOutageBackoff.
	outageDuration   = 3 * time.Second
	maxOutageBackoff = 100 * time.Millisecond
	// The calls of an outage accumulate, and their retries would starve the handshakes that end it. Each call in a backoff
	// therefore adds backoffPerCall to that of the others, up to maxCrowdedBackoff and a quarter of their age.
	backoffPerCall, maxCrowdedBackoff = 100 * time.Microsecond, time.Second
	// The backoff after REASON_OVERLOADED doubles up to this, so that retries do not add to the load.
	maxOverloadBackoff = 250 * time.Millisecond
	// That of a write is longer, because each retry resends its payload.
	minOverloadWriteBackoff, maxOverloadWriteBackoff = 100 * time.Millisecond, 500 * time.Millisecond
	// Such a write is not retried this close to its deadline, once half of its time has passed: the deadline
	// would often interrupt the attempt, and make the outcome unknown.
	overloadDeadlineMargin = 2 * time.Second

	// refreshInterval spaces the lookups of a partition whose calls keep failing.
	refreshInterval = time.Second
	// movedLookupInterval spaces the lookups of a partition whose cached owner refuses it as moved.
	movedLookupInterval = 20 * time.Millisecond
	// movedLookupTimeout is how long a call waits for such a lookup before it retries that owner.
	movedLookupTimeout = 25 * time.Millisecond
)

var errDeadlineNear = fmt.Errorf("a retry could end with %w", context.DeadlineExceeded)

// callKind tells what a call may do after an attempt whose outcome is unknown.
type callKind int

const (
	kindRead            callKind = iota // repeat it; it has no effect
	kindIdempotentWrite                 // repeat it, and remember that it may have taken effect
	kindIdentifiedWrite                 // repeat it with the same write ID, so that it applies at most once
	kindWrite                           // return ErrOutcomeUnknown
)

// call is one request and its attempts. The attempts come in rounds: a round follows redirects
// without delay until it would visit a node twice, and a backoff separates rounds.
type call struct {
	client            *Client
	method            string
	kind              callKind
	partition         string // the addressed partition or range; empty for a call to the control group
	request, response any
	options           []grpc.CallOption
	// routedPartition is set if the call goes to the range of that partition which holds routingKey. The addressed
	// range starts at rangeStartKey.
	routedPartition           string
	routingKey, rangeStartKey []byte
	// skippedStartKey is the lowest boundary that skipUnknownRange has removed for this call, or nil.
	skippedStartKey []byte
	// write is set for kindIdentifiedWrite, once the call runs.
	write *identifiedWrite
	// fenced is set for the batch of a FencedWriter.
	fenced *fencedAttempt

	disableRetries     bool
	retryTimeout       time.Duration
	unreachableTimeout time.Duration

	startedAt      time.Time
	attemptedAt    time.Time       // when the current attempt was sent
	requestBytes   int             // encoded
	entry          *partitionEntry // of partition, as of the current attempt
	route          *partitionRoute // likewise
	next           *node           // where the last refusal pointed; nil selects the group's preferred node
	visited        []*node         // in this round
	backoff        time.Duration
	last           outcome
	lastRefusal    error // the latest reason that a node gave, other than REASON_NOT_LEADER
	mayHaveApplied bool
	// pathChangeCount counts the attempts that were abandoned for another connection or a relay.
	pathChangeCount int
}

func (c *call) run(ctx context.Context) error {
	c.selectRange()
	if c.kind == kindIdentifiedWrite {
		if err := c.attachWriteID(ctx); err != nil {
			return err
		}
	}
	request, _ := c.request.(proto.Message)
	c.requestBytes = proto.Size(request)
	for {
		if c.client.ctx.Err() != nil {
			if !c.mayHaveApplied {
				c.last.err = bulkmoverpb.NewInvalid("%v", errClosed)
			}
			return c.buildError(nil)
		}
		if err := c.prepareAttempt(ctx); err != nil {
			return err
		}
		owner := c.resolveGroup(ctx)
		if c.selectRange() || owner != nil && c.needsWritePosition(c.entry) {
			continue
		}
		var target *node
		if owner != nil {
			target = c.next
			if target == nil {
				target = owner.selectNode()
			}
		}
		if target == nil || slices.Contains(c.visited, target) {
			if !c.isRetryable() || c.disableRetries && !c.hasAbandonedWrite() {
				return c.buildError(ctx.Err())
			}
			if isUnanimous, mismatch := c.client.findClusterMismatch(); isUnanimous && c.endsAtOtherCluster() {
				return newCallError(mismatch, false, nil)
			}
			if cause := c.waitForNextRound(ctx); cause != nil {
				return c.buildError(cause)
			}
			continue
		}
		result, isRerouted := c.attemptWithinLimit(ctx, owner, target)
		if isRerouted {
			c.next = nil
			continue
		}
		isRedirected := c.recordBounds(&result)
		if result.err == nil {
			c.recordWritePosition()
			return nil
		}
		isCorrected := c.adoptCorrection(&result)
		c.recordAttempt(ctx, result)
		if (isCorrected || isRedirected) && ctx.Err() == nil {
			c.next = target
			continue
		}
		if result.isAbandoned && !c.hasRetryTimeoutExpired() {
			c.visited = c.visited[:0] // The evidence for that is newer than this round's refusals.
		}
		if result.hasOtherPath && c.isRetryable() && ctx.Err() == nil {
			c.next, c.pathChangeCount = nil, c.pathChangeCount+1
			continue
		}
		c.visited = append(c.visited, target)
		c.updateRouting(ctx, owner, target, result)
		if !c.isRetryable() || ctx.Err() != nil {
			return c.buildError(ctx.Err())
		}
		if c.client.hasUnreachableTimeoutExpired(c.unreachableTimeout, time.Since(c.startedAt)) {
			return c.buildError(c.newUnreachableError())
		}
	}
}

// prepareAttempt obtains the write position and the fence of the call's range. Its error ends the call.
func (c *call) prepareAttempt(ctx context.Context) error {
	c.selectRange()
	if c.write != nil && c.needsWritePosition(c.client.getPartitionEntry(c.partition)) {
		var err error
		if c.write.positionEntry, err = c.selectRangeWithPosition(ctx); err != nil {
			return err
		}
	}
	return c.attachFence(ctx)
}

// endsAtOtherCluster reports whether the call fails at once if every endpoint is in another cluster. Without an unreachable
// timeout it waits, because the addresses can pass to the client's own cluster.
func (c *call) endsAtOtherCluster() bool {
	return c.client.settings.unreachableTimeout > 0 && !c.mayHaveApplied
}

// isWrite reports whether the call is a write that the caller cannot simply repeat.
func (c *call) isWrite() bool { return c.kind == kindIdentifiedWrite || c.kind == kindWrite }

// hasAbandonedWrite reports whether the call left a write's attempt for another path. That attempt might have
// succeeded, so the call has to learn the write's outcome even if it may not retry otherwise.
func (c *call) hasAbandonedWrite() bool {
	return c.kind == kindIdentifiedWrite && c.mayHaveApplied && c.pathChangeCount > 0
}

// recordAttempt notes a failed attempt or lookup.
func (c *call) recordAttempt(ctx context.Context, result outcome) {
	if result.refusal == nil && c.kind != kindRead {
		c.mayHaveApplied = true
	} else if result.refusal.GetIsWriteIdCancelled() {
		c.mayHaveApplied = false
	}
	// The control group sends no refusal for a command that may still apply, but its error has the reason.
	isUnconfirmed := c.partition == "" && c.kind != kindRead && result.refusal == nil &&
		status.Code(result.err) == codes.Unavailable
	if isUnconfirmed || result.isAnswered && result.refusal.GetReason() != bulkmoverpb.Refusal_REASON_NOT_LEADER {
		c.lastRefusal = result.err
	}
	// If the attempt failed only because ctx ended, the previous refusal is the more useful error.
	if c.last.err == nil || result.isAnswered || ctx.Err() == nil || c.mayHaveApplied {
		c.last = result
	}
}

func (c *call) isRetryable() bool {
	if c.last.refusal.GetReason() == bulkmoverpb.Refusal_REASON_STALE_WRITE_ID {
		return c.write != nil && !c.write.isSupplied
	}
	if c.last.refusal != nil {
		return c.last.refusal.IsRetryable()
	}
	switch status.Code(c.last.err) {
	case codes.Unavailable, codes.DeadlineExceeded, codes.Canceled, codes.Aborted:
		return c.kind != kindWrite
	}
	return false
}

func (c *call) buildError(cause error) error {
	c.refreshRoute()
	if _, mismatch := c.client.findClusterMismatch(); mismatch != nil && !c.mayHaveApplied && c.client.ctx.Err() == nil {
		c.last.err = mismatch
	}
	isOverloaded := c.last.refusal.GetReason() == bulkmoverpb.Refusal_REASON_OVERLOADED
	if cause == nil && c.isClusterSilent() && c.last.refusal != nil && !isOverloaded && c.client.ctx.Err() == nil {
		cause = c.newUnreachableError()
	}
	if cause == nil && status.Code(c.last.err) == codes.DeadlineExceeded {
		cause = context.DeadlineExceeded // the server can notice the deadline first
	}
	if c.lastRefusal != nil && c.last.refusal.GetReason() == bulkmoverpb.Refusal_REASON_NOT_LEADER &&
		c.client.ctx.Err() == nil {
		c.last.err = c.lastRefusal // A follower's redirect would hide why the leader refuses.
	}
	if c.mayHaveApplied && c.kind == kindIdentifiedWrite {
		return newUnknownOutcomeError(c.last.err, cause)
	}
	return newCallError(c.last.err, c.mayHaveApplied, cause)
}

func (c *call) newUnreachableError() error {
	return fmt.Errorf("cannot reach the cluster through endpoints %s", strings.Join(c.client.endpoints, ","))
}

// resolveGroup returns the group to call. It returns nil, with the reason in c.last, if the
// partition's owner is unknown.
func (c *call) resolveGroup(ctx context.Context) *group {
	if c.partition == "" {
		return c.client.control
	}
	c.entry = c.client.getPartitionEntry(c.partition)
	route := c.entry.route.Load()
	if route == nil {
		running := c.client.startLookup(c.entry, nil, 0)
		select {
		case <-running.done:
			route = c.entry.route.Load()
			if route == nil && !running.result.refusal.IsRetryable() && !running.startedAt.After(c.startedAt) {
				return c.resolveGroup(ctx) // The partition may have been created between that refusal and this call.
			}
			if route == nil && c.partition != c.routedPartition && c.routedPartition != "" && !running.result.refusal.IsRetryable() {
				// The range can have been merged. Only the lookup of the lowest one shows that the partition does not exist.
				c.client.forgetRanges(c.partition)
				c.recordAttempt(ctx, newUnsentOutcome("the ranges of partition %q have changed", c.routedPartition))
				return nil
			}
			if route == nil {
				c.recordAttempt(ctx, running.result)
				return nil
			}
		case <-ctx.Done():
			c.recordAttempt(ctx, newUnsentOutcome("the lookup of partition %q through endpoints %s did not finish",
				c.partition, strings.Join(c.client.endpoints, ",")))
			return nil
		}
	}
	if c.route != nil && c.route.group != route.group {
		c.next = nil
	}
	c.route = route
	return route.group
}

// attempt sends the request to target once.
func (c *call) attempt(ctx context.Context, owner *group, target *node) outcome {
	method, mode, leader := c.getMultiplexedMethod(), redirectCall, target
	if current := owner.getRelay(); current != nil && current.follower == target {
		method, mode, leader = notMultiplexed, forwardCall, current.leader
		if time.Since(current.confirmedAt) > relayRefreshAge {
			c.client.probeGroup(owner, c.entry)
		}
	}
	connection, isReady, err := target.selectConnection(method != notMultiplexed)
	if err != nil {
		return newUnsentOutcome("%v", err)
	}
	if !isReady && !waitForHandshake(ctx, connection, maxStallTimeout) {
		if ctx.Err() == nil {
			target.markSuspect()
			c.client.probeGroup(owner, c.entry)
		}
		return newUnsentOutcome("no connection to %s: the handshake has not completed", target.address)
	}
	c.attemptedAt = time.Now()
	watcher := stallWatcher{
		client: c.client, entry: c.entry, group: owner, node: target, connection: connection, mode: mode,
		leader: leader, unreachableTimeout: c.unreachableTimeout,
		startedAt: c.attemptedAt, answerCount: target.answerCount.Load(),
		stallTimeout: min(target.getStallTimeout(), maxStallTimeout),
		requestBytes: c.requestBytes, pathChangeCount: c.pathChangeCount,
	}
	if c.kind == kindWrite {
		watcher.minAge = minAbandonedWriteAge
	}
	result := c.send(ctx, watcher, method)
	if !isReady && result.refusal != nil && !result.isAnswered {
		c.client.probeGroup(owner, c.entry) // A follower may reach the node that this client cannot connect to.
	}
	return result
}

// updateRouting applies what a failed attempt at target revealed to the caches, and sets c.next.
func (c *call) updateRouting(ctx context.Context, owner *group, target *node, result outcome) {
	c.next = nil
	route := result.refusal.GetRoute()
	switch result.refusal.GetReason() {
	case bulkmoverpb.Refusal_REASON_NOT_LEADER:
		named := owner
		if len(route.GetAddresses()) > 0 {
			named = c.client.updateGroup(route)
		}
		if owner.id == unknownGroupID && isDataRoute(route) {
			owner = named
			c.entry.offerRoute(&partitionRoute{group: owner, epoch: route.Epoch}, c.route)
		}
		if named == owner {
			c.next = c.client.followRedirect(owner, target, route)
		} else {
			c.next = owner.demote(target) // A node of another group has the address now.
		}
	case bulkmoverpb.Refusal_REASON_MOVED:
		if c.entry != nil && !isDataRoute(route) {
			c.waitForNewRoute(ctx, owner, target)
		} else if c.entry == nil || !c.client.followMove(c.entry, route) {
			c.next = owner.demote(target)
		}
	case bulkmoverpb.Refusal_REASON_CUTOVER:
		// A former owner to which the partition is returning names the present one.
		if c.entry != nil && isDataRoute(route) {
			c.client.followMove(c.entry, route)
		}
	case bulkmoverpb.Refusal_REASON_UNAVAILABLE, bulkmoverpb.Refusal_REASON_UNSPECIFIED:
		if !errors.Is(ctx.Err(), context.Canceled) {
			c.next = owner.demote(target)
		}
	}
}

// waitForNewRoute handles a REASON_MOVED refusal without a route. The cached route stays in use
// meanwhile: target may only lag behind its group, and the control group may be down.
func (c *call) waitForNewRoute(ctx context.Context, owner *group, target *node) {
	if c.entry.route.Load().group != owner || c.skipUnknownRange() {
		return
	}
	c.next = owner.demote(target)
	interval, timeout := movedLookupInterval, movedLookupTimeout
	if c.disableRetries {
		interval, timeout = 0, probeTimeout
	}
	_ = notify.WaitForWakeup(ctx, c.client.startLookup(c.entry, c.route, interval).done, timeout)
}

// refreshRoute starts a lookup after a failure that a stale route can cause: every cached replica may have been
// replaced, or a redirect may be out of date. The lookup belongs to the client and outlives the call, so calls with
// short deadlines or without retries repair the route for later ones.
func (c *call) refreshRoute() {
	var obsolete *partitionRoute
	switch c.last.refusal.GetReason() {
	case bulkmoverpb.Refusal_REASON_MOVED:
		obsolete = c.route
	case bulkmoverpb.Refusal_REASON_NOT_LEADER,
		bulkmoverpb.Refusal_REASON_UNAVAILABLE,
		bulkmoverpb.Refusal_REASON_UNSPECIFIED:
	default:
		return
	}
	switch {
	case c.client.ctx.Err() != nil:
	case c.partition == "":
		c.client.refreshControlGroup()
	case c.route != nil:
		c.client.startLookup(c.entry, obsolete, refreshInterval)
	}
}

// waitForNextRound sleeps for the backoff. It returns the reason if the call must end instead.
func (c *call) waitForNextRound(ctx context.Context) error {
	elapsed := time.Since(c.startedAt)
	hasRetryTimeoutExpired := c.hasRetryTimeoutExpired()
	if c.client.hasUnreachableTimeoutExpired(c.unreachableTimeout, elapsed) ||
		hasRetryTimeoutExpired && c.isClusterSilent() {
		return c.newUnreachableError()
	}
	if hasRetryTimeoutExpired {
		return fmt.Errorf("still unavailable after %v of retries through endpoints %s",
			c.retryTimeout, strings.Join(c.client.endpoints, ","))
	}
	c.refreshRoute()
	c.backoff = computeBackoff(c.backoff, elapsed)
	if isOverloaded := c.last.refusal.GetReason() == bulkmoverpb.Refusal_REASON_OVERLOADED; isOverloaded &&
		c.isWrite() {
		c.backoff = min(max(elapsed, minOverloadWriteBackoff), maxOverloadWriteBackoff)
		// Ending early keeps a refusal definite, which it is not after an attempt that may have applied.
		if deadline, ok := ctx.Deadline(); ok && !c.mayHaveApplied &&
			time.Until(deadline)-c.backoff < min(elapsed, overloadDeadlineMargin) {
			return errDeadlineNear
		}
	} else if isOverloaded {
		c.backoff = max(c.backoff, min(elapsed, maxOverloadBackoff))
	} else {
		c.backoff = max(c.backoff, computeCrowdedBackoff(c.client.backoffCount.Add(1), elapsed))
		defer c.client.backoffCount.Add(-1)
	}
	c.visited, c.next = c.visited[:0], nil
	return notify.Sleep(ctx, c.backoff-rand.N(c.backoff/4))
}

// computeCrowdedBackoff returns the least delay for a call that started elapsed ago, while callCount calls are in a backoff.
func computeCrowdedBackoff(callCount int64, elapsed time.Duration) time.Duration {
	return min(time.Duration(callCount)*backoffPerCall, elapsed/4, maxCrowdedBackoff)
}

// computeBackoff returns the delay after previous, for a call that started elapsed ago.
func computeBackoff(previous, elapsed time.Duration) time.Duration {
	limit := maxBackoff
	if elapsed >= outageDuration {
		limit = maxOutageBackoff
	}
	return min(max(previous*3/2, minBackoff), limit)
}

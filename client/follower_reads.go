package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/rpc/multiplex"
)

// A busy leader asks for a part of a partition's reads to go to its followers. Such an attempt changes nothing that the
// client knows of the leader, and if it fails, the read goes to the leader at once. See journal/follower-reads.md.
const (
	// followerHintTimeout ends a percentage that no response has repeated.
	followerHintTimeout = time.Second
	// A read leaves a follower that has answered nothing for a stall timeout, or after maxFollowerWait. The follower then
	// gets no read for followerFailureTimeout.
	maxFollowerWait, followerFailureTimeout = time.Second, time.Second
	// A read goes to the replica with the fewest in progress, if its own has over maxImbalanceFactor times as many, and
	// maxImbalanceCount more.
	maxImbalanceFactor, maxImbalanceCount = 3, 32
)

// WithFollowerReads sends percent of the small reads to followers, however busy their leader is. They stay linearizable.
// 0 sends none. By default, the leader decides.
func WithFollowerReads(percent uint32) Option {
	return func(s *settings) { s.followerReadPercent = &percent }
}

// deadlineSinceStart is a time since processStartedAt. The zero value has passed.
type deadlineSinceStart struct{ value atomic.Int64 }

func (d *deadlineSinceStart) setTimeout(timeout time.Duration) {
	d.value.Store(int64(time.Since(processStartedAt) + timeout))
}

func (d *deadlineSinceStart) hasPassed() bool {
	value := d.value.Load()
	return value == 0 || int64(time.Since(processStartedAt)) >= value
}

// followerHint is the latest follower_read_percent of a partition's leader.
type followerHint struct {
	// leader has given the hint, which does not hold for the partition's next owner.
	leader    atomic.Pointer[node]
	percent   atomic.Uint32
	expiresAt deadlineSinceStart
}

// replicaReads describes the reads of the partitions that use followers, at one node.
type replicaReads struct {
	// count is the number in progress.
	count        atomic.Int64
	avoidedUntil deadlineSinceStart
}

func (c *call) getFollowerReadPercent(leader *node) uint32 {
	if fixed := c.client.settings.followerReadPercent; fixed != nil {
		return *fixed
	}
	if hint := &c.entry.followerHint; hint.percent.Load() > 0 && hint.leader.Load() == leader && !hint.expiresAt.hasPassed() {
		return hint.percent.Load()
	}
	return 0
}

// recordFollowerHint takes the percentage in the response of a successful attempt at the leader.
func (c *call) recordFollowerHint(leader *node) {
	response, hasPercent := c.response.(interface{ GetFollowerReadPercent() uint32 })
	if hint := &c.entry.followerHint; hasPercent && (response.GetFollowerReadPercent() > 0 || hint.percent.Load() > 0) {
		hint.expiresAt.setTimeout(followerHintTimeout)
		hint.percent.Store(response.GetFollowerReadPercent())
		hint.leader.Store(leader)
	}
}

// attemptRead is attempt at leader, unless a follower answers the read first.
func (c *call) attemptRead(ctx context.Context, owner *group, leader *node) outcome {
	if percent := c.getFollowerReadPercent(leader); percent > 0 && len(c.visited) == 0 {
		if request, key := copyForFollower(c.request); request != nil && c.getMultiplexedMethod() != notMultiplexed {
			if follower := selectReplica(*owner.members.Load(), leader, key, rand.Uint32N(100) < percent); follower != leader {
				if result, isAnswered := c.attemptAtFollower(ctx, follower, request); isAnswered {
					return result
				}
			}
			leader.reads.count.Add(1)
			defer leader.reads.count.Add(-1)
		}
	}
	result := c.attempt(ctx, owner, leader)
	if result.err == nil {
		c.recordFollowerHint(leader)
	}
	return result
}

// copyForFollower returns a shallow copy of request with allows_follower, and its first key, or nil for another method.
func copyForFollower(request any) (_ proto.Message, key []byte) {
	switch r := request.(type) {
	case *bulkmoverpb.GetRequest:
		return &bulkmoverpb.GetRequest{Partition: r.Partition, Key: r.Key, AllowsFollower: true}, r.Key
	case *bulkmoverpb.MultiGetRequest:
		if len(r.Keys) > 0 {
			return &bulkmoverpb.MultiGetRequest{
				Partition: r.Partition, Keys: r.Keys, AllowsFollower: true,
				RequestsChangeToken: r.RequestsChangeToken, ChangeToken: r.ChangeToken,
			}, r.Keys[0]
		}
	case *bulkmoverpb.ScanRequest:
		return &bulkmoverpb.ScanRequest{
			Partition: r.Partition, StartKey: r.StartKey, EndKey: r.EndKey, Prefix: r.Prefix, Limit: r.Limit, AllowsFollower: true,
		}, getScanStart(r)
	}
	return nil, nil
}

// selectReplica divides the keys among the followers, so that their caches hold different records. The leader gets a random
// sample of all keys, which it needs to warm a successor and to find hot keys.
func selectReplica(members []*node, leader *node, key []byte, prefersFollower bool) *node {
	selected, leastLoaded := leader, leader
	keyHash, highestScore := xxh3.Hash(key), uint64(0)
	for _, member := range members {
		if member == leader || !member.reads.avoidedUntil.hasPassed() {
			continue
		}
		if score := xxh3.HashStringSeed(member.address, keyHash); prefersFollower && score >= highestScore {
			selected, highestScore = member, score
		}
		if member.reads.count.Load() < leastLoaded.reads.count.Load() {
			leastLoaded = member
		}
	}
	if selected.reads.count.Load() > maxImbalanceFactor*leastLoaded.reads.count.Load()+maxImbalanceCount {
		return leastLoaded
	}
	return selected
}

// attemptAtFollower reports whether follower has served request, or refused it as overloaded.
func (c *call) attemptAtFollower(ctx context.Context, follower *node, request proto.Message) (_ outcome, isAnswered bool) {
	response, isMessage := c.response.(proto.Message)
	connections, err := follower.getConnections()
	if err != nil || !isMessage {
		return outcome{}, false
	}
	multiplexer := connections[0].multiplexer
	if !multiplexer.IsOpen() {
		multiplexer.Open()
		follower.reads.avoidedUntil.setTimeout(minStallTimeout)
		return outcome{}, false
	}
	follower.reads.count.Add(1)
	defer follower.reads.count.Add(-1)
	c.attemptedAt = time.Now()
	started, err := multiplexer.Start(ctx, c.getMultiplexedMethod(), request)
	if err != nil {
		return outcome{}, false
	}
	waitContext := ctx
	for answerCount := follower.answerCount.Load(); !started.WaitForAnswer(ctx, follower.getStallTimeout()); {
		previousCount := answerCount
		if answerCount = follower.answerCount.Load(); started.HasEnded() || ctx.Err() != nil {
			break
		}
		if answerCount == previousCount || time.Since(c.attemptedAt) > maxFollowerWait {
			var cancel context.CancelFunc
			waitContext, cancel = context.WithCancel(ctx)
			cancel()
			break
		}
	}
	err = started.Wait(waitContext, response)
	result := follower.recordOutcome(err)
	switch reason := result.refusal.GetReason(); {
	case err == nil || reason == bulkmoverpb.Refusal_REASON_OVERLOADED:
		return result, true
	case reason != bulkmoverpb.Refusal_REASON_INVALID && !errors.Is(err, multiplex.ErrRequiresUnary) && ctx.Err() == nil:
		follower.reads.avoidedUntil.setTimeout(followerFailureTimeout)
	}
	return result, false
}

package client

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/rpc/multiplex"
	"github.com/porchester-graph/bulkmover/internal/rpc/writelimit"
)

func TestExcessWritesStayInTheClientAndDelayNoOtherCall(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		const writeCount = 2 * multiplex.MaxSentCalls
		for _, valueBytes := range []int{500, 16 << 10, 2 * multiplex.MaxPayloadBytes} {
			cluster := startMockCluster(t)
			// Without followers in the route, no write is diverted once the leader is suspect.
			route := cluster.source.getRoute(0, 1)
			route.Addresses = route.Addresses[:1]
			cluster.control.setLeader(0, respondWith(route))
			// With a second connection, a health check that the burst delays would move the sent writes to that one.
			c := cluster.newWarmClient(t, WithoutRetries(), WithConnections(1))
			value, resumed := make([]byte, valueBytes), make(chan struct{})
			ctx := newTestContext(t)
			cluster.source.setLeader(0, func(ctx context.Context, request any) (proto.Message, error) {
				if put, _ := request.(*bulkmoverpb.PutRequest); put.GetPartition() == testPartition && len(put.Value) > 0 {
					select {
					case <-resumed:
					case <-ctx.Done():
					}
				}
				return nil, ctx.Err()
			})
			var writers sync.WaitGroup
			results := make(chan error, writeCount)
			for range writeCount {
				writers.Go(func() { results <- c.Put(ctx, testPartition, testKey, value) })
			}
			for range writeCount - maxSentWrites {
				requireErrorClass(t, <-results, ErrRetryable)
			}
			_, _, err := c.Get(ctx, testPartition, testKey)
			requireSuccess(t, err)
			requireSuccess(t, c.Put(ctx, testPartition, testKey, nil))
			requireSuccess(t, c.Put(ctx, "other", testKey, value))
			close(resumed)
			writers.Wait()
		}
	})
}

// deadlineHookContext calls onDeadline when Limiter.Reserve, having queued a write, reads the deadline.
type deadlineHookContext struct {
	context.Context
	onDeadline func()
}

func (c deadlineHookContext) Deadline() (time.Time, bool) {
	c.onDeadline()
	return c.Context.Deadline()
}

func fillWriteLimit(t *testing.T, target *node) *writelimit.Reservation {
	return target.writeLimiter.Reserve(t.Context(), testPartition, bulkmoverpb.MaxBatchBytes, 0)
}

// Reservations replace a burst of writes, which could delay a health check and so change the connection.
func TestWriteLimitAppliesToAllConnectionsOfANode(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		// The largest value needs a unary call, which prefers another connection than the multiplexed calls.
		for _, valueBytes := range []int{500, 16 << 10, 2 * multiplex.MaxPayloadBytes} {
			cluster, value := startMockCluster(t), make([]byte, valueBytes)
			c, ctx := cluster.newWarmClient(t, WithoutRetries()), newTestContext(t)
			limiter := &c.getNode(cluster.source.nodes[0].address).writeLimiter
			for count := 1; limiter.Reserve(ctx, testPartition, valueBytes, 0) != nil; count++ {
				if count > maxSentWrites {
					t.Fatalf("%d writes of %d bytes were admitted; the limit is %d", count, valueBytes, maxSentWrites)
				}
			}
			requireErrorClass(t, c.Put(ctx, testPartition, testKey, value), ErrRetryable)
			requireCallCount(t, cluster.source, "Put", 0)
			_, _, err := c.Get(ctx, testPartition, testKey)
			requireSuccess(t, err)
			requireSuccess(t, c.Put(ctx, testPartition, testKey, nil))
			requireSuccess(t, c.Put(ctx, "other", testKey, value))
		}
	})
}

func TestWaitingWriteIsNotSentToFormerLeader(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		cluster := startMockCluster(t)
		c := cluster.newWarmClient(t)
		former := c.getNode(cluster.source.nodes[0].address)
		cluster.source.setLeader(1, respondWith(nil))
		cluster.source.nodes[0].setHandler(blockUntilCancelled)
		reservation := fillWriteLimit(t, former)
		ctx := deadlineHookContext{newTestContext(t), sync.OnceFunc(func() {
			c.getPartitionEntry(testPartition).route.Load().group.demote(former)
			reservation.Release(false)
		})}
		requireSuccess(t, c.Put(ctx, testPartition, testKey, make([]byte, 3<<20)))
		requireCallCount(t, cluster.source, "Put", 1)
	})
}

func TestWriteLimitTimeoutIsReportedAsOverload(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		cluster := startMockCluster(t)
		c := cluster.newWarmClient(t, WithRetryTimeout(minWriteLimitTimeout))
		fillWriteLimit(t, c.getNode(cluster.source.nodes[0].address))
		ctx := deadlineHookContext{newTestContext(t), func() { requireSuccess(t, putTestKey(t, c)) }}
		err := c.Put(ctx, testPartition, testKey, make([]byte, 3<<20))
		requireErrorClass(t, err, ErrRetryable)
		if bulkmoverpb.GetRefusal(err).GetReason() != bulkmoverpb.Refusal_REASON_OVERLOADED ||
			strings.Contains(err.Error(), "cannot reach") {
			t.Fatalf("error is %q, expected REASON_OVERLOADED from a reachable cluster", err)
		}
	})
}

func TestOverloadedWriteHasFewRetriesAndNoneNearItsDeadline(t *testing.T) {
	overloaded := newNode(t.Context(), "", nil).queueFull
	for timeout, margin := range map[time.Duration]time.Duration{
		time.Second: 250 * time.Millisecond, 5 * time.Second: 2 * time.Second,
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			routed, retryCount := call{kind: kindWrite, startedAt: time.Now(), last: overloaded}, 0
			err := routed.waitForNextRound(ctx)
			for ; err == nil; err = routed.waitForNextRound(ctx) {
				retryCount++
			}
			if elapsed := time.Since(routed.startedAt); !errors.Is(err, context.DeadlineExceeded) || retryCount > 12 ||
				elapsed < timeout/3 || elapsed > timeout-margin {
				t.Errorf(
					"with a timeout of %s, %d retries ended after %s with %q; expected at most 12, and a margin of %s",
					timeout, retryCount, elapsed, err, margin)
			}
		})
	}
}

package scenario

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/client"
)

const fencedPartition, fencedKey = "fenced", "key"

// proxiedWriter is a FencedWriter whose batches a test can delay.
type proxiedWriter struct {
	*client.FencedWriter
	cluster *testCluster
	proxy   *batchHoldingProxy
}

func (c *testCluster) newFencedWriter(owner *client.Client) *client.FencedWriter {
	writer, err := owner.NewFencedWriter(c.newContext(), fencedPartition)
	c.requireNoError(err)
	return writer
}

func (c *testCluster) newProxiedWriter() proxiedWriter {
	proxy := c.startBatchHoldingProxy()
	owner, err := client.New([]string{proxy.address})
	c.requireNoError(err)
	c.t.Cleanup(owner.Close)
	return proxiedWriter{c.newFencedWriter(owner), c, proxy}
}

func newFencedMutations(value string) []*bulkmoverpb.Mutation {
	return []*bulkmoverpb.Mutation{{Key: []byte(fencedKey), Value: []byte(value)}}
}

// abandonBatch lets forwardCount attempts of a batch reach the nodes, ends the call during the next, and returns that.
func (w proxiedWriter) abandonBatch(forwardCount int64) *bulkmoverpb.BatchRequest {
	w.proxy.remainingForwardCount.Store(forwardCount)
	ctx, cancel := context.WithCancel(w.cluster.newContext())
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- w.Batch(ctx, newFencedMutations("abandoned")) }()
	select {
	case batch := <-w.proxy.heldBatches:
		cancel()
		if err := <-result; !errors.Is(err, client.ErrOutcomeUnknown) {
			w.cluster.t.Fatalf("the cancelled batch returned %v; expected ErrOutcomeUnknown", err)
		}
		return batch
	case err := <-result:
		w.cluster.t.Fatalf("the batch returned %v before attempt %d", err, forwardCount+1)
		return nil
	}
}

// checkBatchIsFenced delivers batch, and returns an error if it applies.
func (c *testCluster) checkBatchIsFenced(batch *bulkmoverpb.BatchRequest) error {
	_, err := bulkmoverpb.NewKVClient(c.client).Batch(c.newContext(), batch)
	if len(bulkmoverpb.GetRefusal(err).GetCurrentFence()) > 0 {
		return nil
	}
	c.requireNoError(err)
	return errors.New("the earlier writer's delayed batch has applied")
}

func TestNewWriterFencesBatchesThatWereAbandonedEarlier(t *testing.T) {
	c := startCluster(t)
	c.createPartition(fencedPartition, sourceGroup)
	earlier := c.newProxiedWriter()
	beforeCreation := earlier.abandonBatch(0)
	later := c.newFencedWriter(c.client)
	c.requireNoError(c.checkBatchIsFenced(beforeCreation))

	beforeFirstBatch := earlier.abandonBatch(0)
	c.requireNoError(later.Batch(c.newContext(), newFencedMutations("later")))
	c.requireNoError(c.checkBatchIsFenced(beforeFirstBatch))
}

// See journal/bugs/client.md#abandoned-batch-passes-fence.
func TestDelayedBatchOfARunningWriterNeverFollowsAnotherWritersBatch(t *testing.T) {
	c := startCluster(t)
	c.createPartition(fencedPartition, sourceGroup)
	earlier := c.newProxiedWriter()
	// The earlier writer's first batch advances the fence. Its second does so after the refusal of one attempt.
	for refusalCount := range int64(2) {
		later := c.newFencedWriter(c.client)
		c.requireNoError(later.Batch(c.newContext(), newFencedMutations("first")))
		delayed := earlier.abandonBatch(refusalCount)
		c.requireNoError(later.Batch(c.newContext(), newFencedMutations("second")))
		c.requireNoError(c.checkBatchIsFenced(delayed))
		earlier.proxy.remainingForwardCount.Store(math.MaxInt64)
		c.requireNoError(earlier.Batch(c.newContext(), newFencedMutations("third")))
	}
}

func TestAbandonedBatchNeverFollowsALaterBatchOfItsOwnWriter(t *testing.T) {
	c := startCluster(t)
	c.createPartition(fencedPartition, sourceGroup)
	writer := c.newProxiedWriter()
	delayed := writer.abandonBatch(0)
	writer.proxy.remainingForwardCount.Store(math.MaxInt64)
	c.requireNoError(writer.Batch(c.newContext(), newFencedMutations("later")))
	c.requireNoError(c.checkBatchIsFenced(delayed))
}

func TestConcurrentAdvancesReturnDistinctFences(t *testing.T) {
	c := startCluster(t)
	c.createPartition(fencedPartition, sourceGroup)
	ctx := c.newContext()
	var calls errgroup.Group
	var fences sync.Map
	for range 64 {
		calls.Go(func() error {
			response, err := bulkmoverpb.NewKVClient(c.client).
				AdvanceFence(ctx, &bulkmoverpb.AdvanceFenceRequest{Partition: fencedPartition})
			if err != nil {
				return err
			}
			if _, isDuplicate := fences.LoadOrStore(string(response.Fence), true); isDuplicate {
				return fmt.Errorf("two calls returned fence %x", response.Fence)
			}
			return nil
		})
	}
	c.requireNoError(calls.Wait())
}

// Each batch of the slow writer arrives after many of the fast one, which would otherwise always advance the fence first.
func TestSlowFencedWriterProgressesBesideAFastOne(t *testing.T) {
	c := startCluster(t)
	c.createPartition(fencedPartition, sourceGroup)
	slow, fast, ctx := c.newProxiedWriter(), c.newFencedWriter(c.client), c.newContext()
	slow.proxy.remainingForwardCount.Store(math.MaxInt64)
	slow.proxy.forwardDelay.Store(int64(200 * time.Millisecond))
	var fastBatches errgroup.Group
	var hasSlowBatchEnded atomic.Bool
	fastBatches.Go(func() (err error) {
		for err == nil && !hasSlowBatchEnded.Load() {
			err = fast.Batch(ctx, newFencedMutations("fast"))
		}
		return err
	})
	err := slow.Batch(ctx, newFencedMutations("slow"))
	hasSlowBatchEnded.Store(true)
	c.requireNoError(errors.Join(err, fastBatches.Wait()))
}

func TestSharedWritersUseOnlyEachOthersFence(t *testing.T) {
	c := startCluster(t)
	c.createPartition(fencedPartition, sourceGroup)
	shared, err := c.client.NewSharedFencedWriter(c.newContext(), fencedPartition)
	c.requireNoError(err)
	c.requireNoError(shared.Batch(c.newContext(), newFencedMutations("first")))
	delayed := c.newProxiedWriter().abandonBatch(0)
	c.requireNoError(shared.Batch(c.newContext(), newFencedMutations("second")))
	c.requireNoError(c.checkBatchIsFenced(delayed))

	// A new leader does not know that a fence is shared.
	var previous []byte
	c.waitUntil(func() error {
		response, err := bulkmoverpb.NewKVClient(c.client).AdvanceFence(c.newContext(),
			&bulkmoverpb.AdvanceFenceRequest{Partition: fencedPartition, HoldMs: 1, IsShared: true})
		isReused := err == nil && string(response.Fence) == string(previous)
		previous = response.GetFence()
		return checkCondition(isReused, "the call returned another fence, or the error %v", err)
	})
}

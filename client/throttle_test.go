package client

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

func TestClientRefusesMostOfAnOverloadItself(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		const callCount, callInterval, acceptInterval = 10_000, 200 * time.Microsecond, 2 * time.Millisecond
		cluster := startMockCluster(t)
		c, ctx := cluster.newWarmClient(t, WithoutRetries()), newTestContext(t)
		var arrivedCount, acceptedCount atomic.Int64
		startedAt := time.Now()
		cluster.source.setLeader(0, func(ctx context.Context, request any) (proto.Message, error) {
			if get, _ := request.(*bulkmoverpb.GetRequest); get.GetPartition() == testPartition {
				if arrivedCount.Add(1); acceptedCount.Load() > int64(time.Since(startedAt)/acceptInterval) {
					return refuseWith(bulkmoverpb.Refusal_REASON_OVERLOADED, nil)(ctx, request)
				}
				acceptedCount.Add(1)
			}
			return nil, ctx.Err()
		})
		for index := range callCount {
			if _, _, err := c.Get(ctx, testPartition, testKey); err != nil {
				requireErrorClass(t, err, ErrRetryable)
			}
			if index%100 == 0 {
				_, _, err := c.Get(ctx, "other", testKey)
				requireSuccess(t, err)
				requireSuccess(t, c.Put(ctx, testPartition, testKey, nil))
			}
			time.Sleep(callInterval)
		}
		capacity := int64(time.Since(startedAt) / acceptInterval)
		if acceptedCount.Load() < capacity*9/10 || arrivedCount.Load() > 5*capacity/2 {
			t.Errorf("of %d calls, %d reached the node and it accepted %d; its capacity is %d",
				callCount, arrivedCount.Load(), acceptedCount.Load(), capacity)
		}

		cluster.source.setLeader(0, respondWith(nil))
		time.Sleep(throttleTimeout + time.Millisecond)
		for range 1000 {
			_, _, err := c.Get(ctx, testPartition, testKey)
			requireSuccess(t, err)
		}
	})
}

package scenario

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/client"
)

// sumPartitionMetric returns the sum of a metric's series for partition name over the nodes of group.
func (c *testCluster) sumPartitionMetric(group uint64, metric, name string) (sum float64) {
	pattern := regexp.MustCompile(`(?m)^bulkmover_` + metric + `\{.*partition="` + name + `"\} (\S+)$`)
	for _, id := range listInitialMembers(group) {
		response, err := http.Get("http://" + c.getNode(id).HTTPAddress + "/metrics")
		c.requireNoError(err)
		body, err := io.ReadAll(response.Body)
		c.requireNoError(errors.Join(err, response.Body.Close()))
		if match := pattern.FindSubmatch(body); match != nil {
			value, err := strconv.ParseFloat(string(match[1]), 64)
			c.requireNoError(err)
			sum += value
		}
	}
	return sum
}

// startCallers runs callerCount loops of call until the returned function is called.
func (c *testCluster) startCallers(callerCount int, call func()) (stop func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var callers sync.WaitGroup
	for range callerCount {
		callers.Go(func() {
			for ctx.Err() == nil {
				call()
			}
		})
	}
	stop = func() { cancel(); callers.Wait() }
	c.t.Cleanup(stop)
	return stop
}

func TestOverloadedPartitionIsHeldToItsShareBeforeAndAfterItsMove(t *testing.T) {
	const hot, scanCallerCount, recordCount = "hot", 256, 5000
	c := startCluster(t)
	c.createPartition(hot, sourceGroup)
	var mutations []*bulkmoverpb.Mutation
	for index := range recordCount {
		mutations = append(mutations, &bulkmoverpb.Mutation{Key: fmt.Appendf(nil, "%d", index)})
	}
	c.requireNoError(c.client.Batch(c.newContext(), hot, mutations))

	var stopNeighbors []func()
	for _, group := range []uint64{sourceGroup, destinationGroup} {
		name, key := fmt.Sprint("neighbor", group), []byte("key")
		c.createPartition(name, group)
		stopNeighbors = append(stopNeighbors, c.startCallers(4, func() {
			ctx, cancel := context.WithTimeout(context.Background(), *stepTimeout)
			defer cancel()
			_, _, err := c.client.Get(ctx, name, key)
			if err = errors.Join(err, c.client.Put(ctx, name, key, key)); err != nil {
				t.Errorf("a call to %s failed: %v", name, err)
			}
			time.Sleep(5 * time.Millisecond)
		}))
	}

	var servedCount, shareRefusalCount atomic.Int64
	hotClient := c.newClient(client.WithoutRetries())
	c.startCallers(scanCallerCount, func() {
		page, err := hotClient.Scan(context.Background(), &bulkmoverpb.ScanRequest{Partition: hot})
		switch {
		case err == nil && len(page.Records) == recordCount:
			servedCount.Add(1)
			return
		case !errors.Is(err, client.ErrRetryable):
			t.Errorf("a scan returned %d records and error %v; expected %d or a retryable refusal", len(page.GetRecords()), err, recordCount)
		case strings.Contains(err.Error(), "over its share"):
			shareRefusalCount.Add(1)
		}
		time.Sleep(10 * time.Millisecond)
	})

	requireHeldToShare := func(group uint64) {
		servedCount.Store(0)
		shareRefusalCount.Store(0)
		c.waitUntil(func() error {
			limit := c.sumPartitionMetric(group, "partition_share_window_seconds", hot)
			refusalCount := c.sumPartitionMetric(group, "partition_overload_refusals_total", hot)
			return checkCondition(limit > 0 && refusalCount > 0 && shareRefusalCount.Load() > 0,
				"group %d has a limit of %v and %v refusals, and the client saw %d", group, limit, refusalCount, shareRefusalCount.Load())
		})
		servedCount.Store(0)
		c.waitUntil(func() error { return checkCondition(servedCount.Load() >= 20, "group %d serves no share", group) })
		if count := c.sumPartitionMetric(group, "partition_overload_refusals_total", fmt.Sprint("neighbor", group)); count > 0 {
			t.Errorf("group %d refused %v calls of the neighbor", group, count)
		}
	}
	requireHeldToShare(sourceGroup)
	c.runCommand("move start %s --to %d", hot, destinationGroup)
	requireHeldToShare(destinationGroup)

	for _, stop := range stopNeighbors {
		stop()
	}
	c.waitUntil(func() error {
		limit := c.sumPartitionMetric(destinationGroup, "partition_share_window_seconds", hot)
		return checkCondition(limit == 0, "the partition has a limit of %v without a neighbor", limit)
	})
}

package scenario

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/metadata"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/client"
	"github.com/porchester-graph/bulkmover/internal/testing/faultinject"
)

// newDirectContext makes a node answer or refuse a call itself, as it does for a client with stale routes.
func newDirectContext(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, client.DirectHeader, "1")
}

func TestNoReplicaServesHalfMovedPartition(t *testing.T) {
	c := startCluster(t)
	const recordCount, counterKey = 400, "counter"
	records := c.newRecordSet("moving", sourceGroup)
	records.putRandomRecords(0, recordCount, 1)
	records.putRecord(counterKey, "0")
	var acknowledgedCounter, refusalCount atomic.Int64
	var answerCounts [3]atomic.Int64
	// checkNode returns an error unless node answers with the current records or refuses as retryable.
	checkNode := func(node bulkmoverpb.KVClient, group uint64) error {
		ctx, minCounter := newDirectContext(t.Context()), acknowledgedCounter.Load()
		counter, getError := node.Get(ctx,
			&bulkmoverpb.GetRequest{Partition: records.partition, Key: []byte(counterKey)})
		if actual, err := strconv.ParseInt(string(counter.GetValue()), 10, 64); getError == nil &&
			(err != nil || actual < minCounter) {
			return fmt.Errorf("the counter is %q after %d was acknowledged", counter.GetValue(), minCounter)
		}
		page, scanError := node.Scan(ctx, &bulkmoverpb.ScanRequest{Partition: records.partition})
		if scanError == nil && len(page.Records) != recordCount+1 {
			return fmt.Errorf("a scan returned %d records; expected %d", len(page.Records), recordCount+1)
		}
		for _, err := range []error{getError, scanError} {
			switch {
			case err == nil:
				answerCounts[group].Add(1)
			case bulkmoverpb.GetRefusal(err).IsRetryable():
				refusalCount.Add(1)
			case t.Context().Err() == nil:
				return fmt.Errorf("a read failed without a retryable refusal: %w", err)
			}
		}
		return nil
	}
	ctx, cancel := context.WithCancel(t.Context())
	var workers sync.WaitGroup
	t.Cleanup(workers.Wait)
	for _, id := range slices.Concat(listInitialMembers(sourceGroup), listInitialMembers(destinationGroup)) {
		node, group := bulkmoverpb.NewKVClient(c.getConnection(id)), c.getNode(id).Group
		workers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
				if err := checkNode(node, group); err != nil {
					t.Errorf("node %d: %v", id, err)
					return
				}
			}
		})
	}
	workers.Go(func() {
		for expected := int64(0); ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
			// A swap with an unknown outcome cannot lower the counter later, as a put could.
			_, err := c.client.CompareAndSwap(ctx, records.partition, []byte(counterKey), fmt.Append(nil, expected),
				fmt.Append(nil, expected+1))
			if err == nil {
				expected++
				acknowledgedCounter.Store(expected)
			}
		}
	})

	// One source follower learns of nothing until the other replicas have deleted their copies.
	delayed := c.getFollower(sourceGroup)
	c.isolateNode(delayed, listPeers(delayed))
	id := c.startSlowMove(records.partition, destinationGroup)
	c.finishMove(id)
	c.waitUntil(func() error {
		return checkCondition(!c.getMove(id).Progress.SourceRetained, "the source of move %d retains its copy", id)
	})
	c.setFaults(faultinject.Faults{}, delayed)
	c.waitForCleanUp(sourceGroup, 0)
	c.waitUntil(func() error {
		return checkCondition(answerCounts[destinationGroup].Load() > 0, "the destination answered no read")
	})
	c.runMove(records.partition, sourceGroup)
	c.waitForCleanUp(destinationGroup, 0)
	cancel()
	workers.Wait()
	if answerCounts[sourceGroup].Load() == 0 || refusalCount.Load() == 0 ||
		c.getFaultStatus(delayed).StalledTransferCount == 0 {
		t.Errorf("the source gave %d answers, all nodes %d refusals, and node %d has fault status %+v; "+
			"expected some of each",
			answerCounts[sourceGroup].Load(), refusalCount.Load(), delayed, c.getFaultStatus(delayed))
	}
}

func TestDeposedLeaderGivesNoStaleRead(t *testing.T) {
	c := startCluster(t)
	records := c.newRecordSet("moving", sourceGroup)
	records.putRecord("key", "first")
	// checkDeposedLeader pauses the leader of group, calls replaceValue, and queues reads for the leader.
	// It resumes without hearing from any other node, so it cannot know that it was deposed.
	checkDeposedLeader := func(group uint64, replaceValue func()) {
		leader := c.getLeader(group)
		node := bulkmoverpb.NewKVClient(c.getConnection(leader))
		c.isolateNode(leader,
			slices.Concat(listInitialMembers(controlGroup), listInitialMembers(sourceGroup),
				listInitialMembers(destinationGroup)))
		c.applyToNodes(c.PauseNode, leader)
		replaceValue()
		ctx, results := newDirectContext(c.newContext()), make(chan error)
		const readCount = 16
		for range readCount {
			go func() {
				response, err := node.Get(ctx,
					&bulkmoverpb.GetRequest{Partition: records.partition, Key: []byte("key")})
				results <- checkCondition(bulkmoverpb.GetRefusal(err).IsRetryable(),
					"deposed leader %d returned %v with error %v; expected a refusal", leader, response, err)
			}()
		}
		time.Sleep(pollInterval) // Lets the requests reach the socket; a later one is checked all the same.
		err := c.ResumeNode(leader)
		for range readCount {
			err = errors.Join(err, <-results)
		}
		c.requireNoError(err)
		c.setFaults(faultinject.Faults{}, leader)
		c.waitUntilCurrent(group)
	}
	checkDeposedLeader(sourceGroup, func() { records.putRecord("key", "second") })
	id := c.startReadyMove(records.partition, destinationGroup)
	checkDeposedLeader(sourceGroup, func() {
		c.finishMove(id)
		records.putRecord("key", "third")
	})
	records.checkRecords(destinationGroup)
}

func TestNewLeaderServesTheLastWriteOfTheOldOne(t *testing.T) {
	c := startCluster(t)
	records := c.newRecordSet("resident", sourceGroup)
	// The delay holds a new leader's first entry while the read is already waiting.
	c.setFaults(faultinject.Faults{SyncDelay: 50 * time.Millisecond}, listInitialMembers(sourceGroup)...)
	for round := range 3 {
		leader := c.getLeader(sourceGroup)
		records.putRecord("key", strconv.Itoa(round))
		c.applyToNodes(c.KillNode, leader)
		records.checkScan()
		c.applyToNodes(c.StartNode, leader)
		c.waitUntilCurrent(sourceGroup)
	}
}

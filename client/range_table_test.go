package client

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// fenceServer is a leader of two ranges that counts the AdvanceFence calls of each.
type fenceServer struct{ lowerCount, upperCount atomic.Int32 }

func (s *fenceServer) getHandler() mockHandler {
	return serveRanges(func(bounds *bulkmoverpb.RangeBounds, request any) proto.Message {
		if _, isAdvance := request.(*bulkmoverpb.AdvanceFenceRequest); !isAdvance {
			return nil
		}
		count := &s.lowerCount
		if bounds == upperBounds {
			count = &s.upperCount
		}
		return &bulkmoverpb.AdvanceFenceResponse{Fence: []byte{15: byte(count.Add(1))}, Bounds: bounds}
	})
}

func TestGivenUpBatchIsFencedInTheRangeOfItsKey(t *testing.T) {
	for _, isShared := range []bool{false, true} {
		for _, isRemovedDuringBatch := range []bool{false, true} {
			t.Run(fmt.Sprintf("isShared=%t,isRemovedDuringBatch=%t", isShared, isRemovedDuringBatch), func(t *testing.T) {
				runSimulated(t, func(t *testing.T) {
					cluster, server := startMockCluster(t), &fenceServer{}
					c, serve := cluster.newWarmClient(t), server.getHandler()
					cluster.source.setLeader(0, serve)
					writer, err := c.newFencedWriter(newTestContext(t), testPartition, isShared)
					requireSuccess(t, err)

					// With isRemovedDuringBatch, the first attempt addresses the upper range, and the last one the lower range.
					var batchCount atomic.Int32
					cluster.source.setLeader(0, func(ctx context.Context, request any) (proto.Message, error) {
						if _, isBatch := request.(*bulkmoverpb.BatchRequest); !isBatch {
							return serve(ctx, request)
						}
						if batchCount.Add(1) == 1 && isRemovedDuringBatch {
							c.forgetRanges(testPartition)
							return nil, errMockConnectionLost
						}
						return blockUntilCancelled(ctx, request)
					})
					ctx, cancel := context.WithTimeout(t.Context(), time.Second)
					defer cancel()
					requireErrorClass(t, writer.Batch(ctx, []*bulkmoverpb.Mutation{{Key: upperKey}}), ErrOutcomeUnknown)
					c.forgetRanges(testPartition)
					cluster.source.setLeader(0, serve)
					requireSuccess(t, writer.Batch(newTestContext(t), []*bulkmoverpb.Mutation{{Key: testKey}}))
					if count := server.upperCount.Load(); count != 2 {
						t.Fatalf("the upper range's fence was advanced %d times; expected 2", count)
					}
				})
			})
		}
	}
}

func TestRefusedCreationKeepsTheRangeTable(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		cluster := startMockCluster(t)
		c := cluster.newWarmClient(t)
		c.addBoundaries(testPartition, testBoundary)
		cluster.control.setLeader(0, refuseWith(bulkmoverpb.Refusal_REASON_INVALID, nil))
		_, err := c.Admin().CreatePartition(newTestContext(t), &bulkmoverpb.CreatePartitionRequest{Name: testPartition})
		requireErrorClass(t, err, ErrInvalid)
		if !c.getRangeTable(testPartition).hasBoundary(testBoundary) {
			t.Fatal("the refused CreatePartition has removed the boundary")
		}
	})
}

func TestRangeTableEndsWithItsCreation(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		cluster := startMockCluster(t)
		c := cluster.newWarmClient(t)
		lookUpCreation := func(creationID uint64) {
			route := cluster.source.getRoute(0, 1)
			route.CreationId = creationID
			cluster.control.setLeader(0, respondWith(route))
			<-c.startLookup(c.getPartitionEntry(testPartition), nil, 0).done
		}
		lookUpCreation(1)
		c.addBoundaries(testPartition, testBoundary)
		if lookUpCreation(1); c.getRangeTable(testPartition) == nil {
			t.Fatal("a lookup of the same creation has removed the table")
		}
		if lookUpCreation(2); c.getRangeTable(testPartition) != nil {
			t.Fatal("the table of creation 1 remains after a lookup of creation 2")
		}
	})
}

func TestSnapshotOfEachRangeOpensAfterTheRemovalOfTheTable(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		cluster := startMockCluster(t)
		c := cluster.newWarmClient(t)
		var mutex sync.Mutex
		openCounts := map[string]int{}
		cluster.source.setLeader(0, serveRanges(func(bounds *bulkmoverpb.RangeBounds, request any) proto.Message {
			mutex.Lock()
			defer mutex.Unlock()
			switch request := request.(type) {
			case *bulkmoverpb.OpenSnapshotRequest:
				openCounts[request.Partition]++
				return &bulkmoverpb.OpenSnapshotResponse{SnapshotToken: []byte("token"), Bounds: bounds, NodeAddress: cluster.source.nodes[0].address}
			case *bulkmoverpb.SnapshotRequest:
				openCounts[request.Partition]--
			}
			return nil
		}))
		var opened []*rangeSnapshot
		requireSuccess(t, visitRanges(func(startKey []byte) (*bulkmoverpb.RangeBounds, error) {
			c.forgetRanges(testPartition)
			part, err := c.openRangeSnapshot(newTestContext(t), testPartition, startKey)
			requireSuccess(t, err)
			opened = append(opened, part)
			return part.opened.Bounds, nil
		}, func() { t.Fatal("the visit has started again without a merge") }))
		mutex.Lock()
		defer mutex.Unlock()
		if len(opened) != 2 || openCounts[testPartition] != 1 || openCounts[upperRangeName] != 1 {
			t.Fatalf("the visit has %d snapshots, and the leader %v; expected one of each range", len(opened), openCounts)
		}
	})
}

func TestFirstAttemptHasThePositionOfARangeThatThePositionReadReveals(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		const position = 7
		cluster := startMockCluster(t)
		c := cluster.newWarmClient(t)
		time.Sleep(bulkmoverpb.MaxWritePositionAge)
		leader := cluster.source.nodes[0]
		leader.writePosition.Store(position)
		leader.isSplit.Store(true)
		cluster.source.setLeader(0, serveRanges(func(_ *bulkmoverpb.RangeBounds, request any) proto.Message {
			if id := request.(*bulkmoverpb.PutRequest).WriteId; id.Position != position {
				t.Errorf("the write ID is {%v}; expected position %d", id, position)
			}
			return nil
		}))
		requireSuccess(t, c.Put(newTestContext(t), testPartition, upperKey, nil))
		requireCallCount(t, cluster.source, "Put", 1)
	})
}

func TestListedRangeIsFoundWithoutTheDirectory(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		cluster := startMockCluster(t)
		c := cluster.newWarmClient(t, WithRetryTimeout(5*time.Second))
		c.addBoundaries(testPartition, testBoundary)
		cluster.control.stopNodes()
		requireSuccess(t, c.Put(newTestContext(t), testPartition, upperKey, nil))
	})
}

// serveSnapshots serves the snapshots of two ranges. The lower one has the key "a", and the upper one upperKey.
func serveSnapshots(cluster *mockCluster) mockHandler {
	return serveRanges(func(bounds *bulkmoverpb.RangeBounds, request any) proto.Message {
		switch request := request.(type) {
		case *bulkmoverpb.OpenSnapshotRequest:
			return &bulkmoverpb.OpenSnapshotResponse{SnapshotToken: []byte("token"), Bounds: bounds, NodeAddress: cluster.source.nodes[0].address}
		case *bulkmoverpb.ScanSnapshotRequest:
			if !bounds.ContainsKey(request.Scan.StartKey) {
				return &bulkmoverpb.ScanResponse{Records: []*bulkmoverpb.Record{{Key: []byte("outside the range")}}}
			}
			page := &bulkmoverpb.ScanResponse{NextKey: bounds.EndKey}
			for _, key := range [][]byte{[]byte("a"), upperKey} {
				if bounds.ContainsKey(key) && bytes.Compare(key, request.Scan.StartKey) >= 0 {
					page.Records = append(page.Records, &bulkmoverpb.Record{Key: key})
				}
			}
			return page
		}
		return nil
	})
}

func TestSnapshotScansAllWithoutARequest(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		cluster := startMockCluster(t)
		c := cluster.newWarmClient(t)
		cluster.source.setLeader(0, serveSnapshots(cluster))
		snapshot, err := c.OpenSnapshot(newTestContext(t), testPartition)
		requireSuccess(t, err)
		defer snapshot.Close()
		recordCount := 0
		for _, err := range snapshot.ScanAll(newTestContext(t), nil) {
			requireSuccess(t, err)
			recordCount++
		}
		if recordCount != 2 {
			t.Fatalf("the scan returned %d records; expected 2", recordCount)
		}
	})
}

func TestRangeSnapshotReturnsAnEmptyLastPage(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		cluster := startMockCluster(t)
		c := cluster.newWarmClient(t)
		cluster.source.setLeader(0, serveSnapshots(cluster))
		snapshot, err := c.OpenRangeSnapshot(newTestContext(t), testPartition, nil)
		requireSuccess(t, err)
		defer snapshot.Close()
		page, err := snapshot.Scan(newTestContext(t), &bulkmoverpb.ScanRequest{StartKey: []byte("b")})
		if err != nil || len(page.Records) > 0 {
			t.Fatalf("the page is {%v}, with error %v; expected no record", page, err)
		}
	})
}

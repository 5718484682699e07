package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
)

// idRecorder keeps the write ID of each attempt that its handlers receive.
type idRecorder struct {
	mutex sync.Mutex
	ids   []*bulkmoverpb.WriteID
}

func (r *idRecorder) wrapHandler(handler mockHandler) mockHandler {
	return func(ctx context.Context, request any) (proto.Message, error) {
		if write, isWrite := request.(interface{ GetWriteId() *bulkmoverpb.WriteID }); isWrite {
			r.mutex.Lock()
			r.ids = append(r.ids, write.GetWriteId())
			r.mutex.Unlock()
		}
		return handler(ctx, request)
	}
}

// requireOneWrite requires several attempts with one ID, of which only the first says that it is.
func (r *idRecorder) requireOneWrite(t *testing.T) {
	t.Helper()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.ids) < 2 || len(r.ids[0].GetNonce()) != bulkmoverpb.NonceBytes || !r.ids[0].IsFirstAttempt {
		t.Fatalf("the attempts have the IDs %v", r.ids)
	}
	for _, id := range r.ids[1:] {
		if !proto.Equal(id, &bulkmoverpb.WriteID{Position: r.ids[0].Position, Nonce: r.ids[0].Nonce}) {
			t.Fatalf("the attempts have the IDs %v", r.ids)
		}
	}
}

func newStaleRefusal(writePosition uint64) error {
	return bulkmoverpb.NewStaleWriteIDError(testPartition, &bulkmoverpb.WriteID{IsFirstAttempt: true}, writePosition)
}

func TestWriteUsesThePositionThatItReadsOrIsTold(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		cluster, recorder := startMockCluster(t), &idRecorder{}
		cluster.source.nodes[0].writePosition.Store(7)
		cluster.source.setLeader(0, recorder.wrapHandler(switchAfter(1, failWith(newStaleRefusal(9)), respondWith(nil))))
		requireSuccess(t, putTestKey(t, newTestClient(t, cluster.control.getAddresses(), WithoutRetries())))
		if ids := recorder.ids; len(ids) != 2 || ids[0].Position != 7 || ids[1].Position != 9 || !ids[1].IsFirstAttempt {
			t.Fatalf("the attempts have the IDs %v, expected first attempts at positions 7 and 9", ids)
		}
	})
}

func TestSuppliedWriteIDNeverChanges(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		cluster, recorder := startMockCluster(t), &idRecorder{}
		service := bulkmoverpb.NewKVClient(cluster.newWarmClient(t))
		id := &bulkmoverpb.WriteID{Position: 5, Nonce: make([]byte, bulkmoverpb.NonceBytes), IsFirstAttempt: true}
		request := &bulkmoverpb.PutRequest{Partition: testPartition, Key: testKey, WriteId: id}
		cluster.source.setLeader(0, failWith(newStaleRefusal(9)))
		if _, err := service.Put(newTestContext(t), request); bulkmoverpb.GetRefusal(err).GetWritePosition() != 9 {
			t.Fatalf("error is %v, expected the refusal", err)
		}
		cluster.source.setLeader(0, recorder.wrapHandler(switchAfter(1, failWith(errMockUnknownOutcome), respondWith(nil))))
		_, err := service.Put(newTestContext(t), request)
		requireSuccess(t, err)
		if recorder.requireOneWrite(t); !proto.Equal(recorder.ids[0], id) {
			t.Fatalf("the first attempt has the ID %v, expected %v", recorder.ids[0], id)
		}
	})
}

func TestNoRefusalAfterAnUnknownAttemptIsDefinite(t *testing.T) {
	for name, second := range map[string]mockHandler{
		"invalid":   refuseWith(bulkmoverpb.Refusal_REASON_INVALID, nil),
		"not found": refuseWith(bulkmoverpb.Refusal_REASON_NOT_FOUND, nil),
		"cutover":   refuseWith(bulkmoverpb.Refusal_REASON_CUTOVER, nil),
		"evicted":   failWith(bulkmoverpb.NewStaleWriteIDError(testPartition, &bulkmoverpb.WriteID{}, 9)),
	} {
		runSimulatedSubtest(t, name, func(t *testing.T) {
			cluster := startMockCluster(t)
			c := cluster.newWarmClient(t, WithRetryTimeout(maxStallTimeout))
			cluster.source.setHandler(switchAfter(1, failWith(errMockUnknownOutcome), second))
			err := putTestKey(t, c)
			requireErrorClass(t, err, ErrOutcomeUnknown)
			if refusal := bulkmoverpb.GetRefusal(err); refusal != nil {
				t.Fatalf("error has refusal %v, expected none", refusal)
			}
		})
	}
}

func TestFencedBatchKeepsItsIDWhenTheFenceChanges(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		cluster, recorder := startMockCluster(t), &idRecorder{}
		writer, err := cluster.newWarmClient(t).NewFencedWriter(newTestContext(t), testPartition)
		requireSuccess(t, err)
		fence := []byte("0123456789abcdef")
		checkFence := func(_ context.Context, request any) (proto.Message, error) {
			if string(request.(*bulkmoverpb.BatchRequest).Fence) != string(fence) {
				return nil, bulkmoverpb.ConvertToStatus(messagepb.NewStaleFenceRefusal(testPartition, fence))
			}
			return nil, nil
		}
		handleBatch := recorder.wrapHandler(switchAfter(1, failWith(errMockUnknownOutcome), checkFence))
		handleAdvance := switchAfter(1, respondWith(nil), respondWith(&bulkmoverpb.AdvanceFenceResponse{Fence: fence}))
		cluster.source.setHandler(func(ctx context.Context, request any) (proto.Message, error) {
			if _, isAdvance := request.(*bulkmoverpb.AdvanceFenceRequest); isAdvance {
				return handleAdvance(ctx, request)
			}
			return handleRequests[*bulkmoverpb.BatchRequest](handleBatch)(ctx, request)
		})
		requireSuccess(t, writer.Batch(newTestContext(t), []*bulkmoverpb.Mutation{{Key: testKey}}))
		recorder.requireOneWrite(t)
	})
}

// Such a node ignores a write's ID and a sequence number, so a repeated request would apply twice.
func TestNodeOfAnEarlierReleaseReceivesNoWrite(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		cluster := startMockCluster(t)
		for _, node := range slices.Concat(cluster.control.nodes, cluster.source.nodes) {
			node.isEarlierRelease.Store(true)
		}
		c, ctx := newTestClient(t, cluster.control.getAddresses()), newTestContext(t)
		_, suppliedIDError := bulkmoverpb.NewKVClient(c).Put(ctx, &bulkmoverpb.PutRequest{
			Partition: testPartition, Key: testKey, WriteId: &bulkmoverpb.WriteID{Nonce: make([]byte, bulkmoverpb.NonceBytes)},
		})
		_, createError := c.Admin().CreatePartition(ctx, &bulkmoverpb.CreatePartitionRequest{Name: testPartition, Group: 1})
		_, dropError := c.Admin().DropPartition(ctx, &bulkmoverpb.PartitionRequest{Name: testPartition})
		for index, err := range []error{putTestKey(t, c), putTestKey(t, c), suppliedIDError, createError, dropError} {
			if err == nil || errors.Is(err, ErrOutcomeUnknown) {
				t.Errorf("call %d returned %v; expected a definite failure", index, err)
			}
		}
		requireCallCount(t, cluster.source, "Put", 0)
		requireCallCount(t, cluster.control, "CreatePartition", 0)
		requireCallCount(t, cluster.control, "DropPartition", 0)
	})
}

func TestCopyOfAWriteHasEveryField(t *testing.T) {
	id := &bulkmoverpb.WriteID{Position: 1}
	for _, request := range []proto.Message{
		&bulkmoverpb.PutRequest{WriteId: id}, &bulkmoverpb.DeleteRequest{WriteId: id},
		&bulkmoverpb.CompareAndSwapRequest{WriteId: id},
		&bulkmoverpb.BatchRequest{WriteId: id, Mutations: []*bulkmoverpb.Mutation{{}}},
		&bulkmoverpb.ConditionalBatchRequest{
			WriteId: id, Mutations: []*bulkmoverpb.Mutation{{}}, Conditions: []*bulkmoverpb.Condition{{}},
		},
	} {
		message := request.ProtoReflect()
		for index := range message.Descriptor().Fields().Len() {
			field := message.Descriptor().Fields().Get(index)
			if !message.Has(field) {
				values := map[protoreflect.Kind]any{
					protoreflect.StringKind: "a",
					protoreflect.BytesKind:  []byte(field.Name()),
					protoreflect.BoolKind:   true,
				}
				message.Set(field, protoreflect.ValueOf(values[field.Kind()]))
			}
		}
		if copied := copyWithWriteID(request, id).(proto.Message); !proto.Equal(copied, request) {
			t.Errorf("the copy is {%v}, expected {%v}", copied, request)
		}
	}
}

func TestBurstOfWritesReadsThePositionOnce(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		cluster := startMockCluster(t)
		cluster.source.setLeader(0, respondWith(nil))
		client := newTestClient(t, cluster.control.getAddresses())
		var writers sync.WaitGroup
		for range 200 {
			writers.Go(func() { requireSuccess(t, putTestKey(t, client)) })
		}
		writers.Wait()
		requireCallCount(t, cluster.source, "GetWritePosition", 1)
	})
}

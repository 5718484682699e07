package multiplex

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

func TestBacklogOfOneKindOfCallDoesNotDelayTheOther(t *testing.T) {
	for backlogMethod, otherMethod := range map[Method]Method{methodGet: methodPut, methodPut: methodGet} {
		calls := make([]*Call, 2*bulkmoverpb.MaxMultiplexedCalls)
		for index := range calls {
			calls[index] = &Call{message: bulkmoverpb.CallBatch_Call{Method: backlogMethod}}
		}
		last := calls[len(calls)-1]
		last.message.Method = otherMethod
		stream := &clientStream{pending: map[uint64]*Call{}}
		stream.admitCallsLocked(slices.Values(calls))
		batch := stream.popBatchLocked(nil)
		if !slices.Contains(batch, last) || len(batch) > bulkmoverpb.MaxMultiplexedCalls {
			t.Errorf("the first message has %d calls; expected at most %d, with the %v that follows a backlog",
				len(batch), bulkmoverpb.MaxMultiplexedCalls, otherMethod)
		}
	}
}

func TestReadsGetNoMoreWorkersWhileTheNodeIsCPUBound(t *testing.T) {
	var checkCount, startedCount atomic.Int64
	var hasFreeCPU atomic.Bool
	server := NewServer(Handler{
		IsCPUBound: func() bool { checkCount.Add(1); return !hasFreeCPU.Load() },
		Serve: func(ctx context.Context, _ Method, _ []byte) (proto.Message, error) {
			startedCount.Add(1)
			<-ctx.Done()
			return nil, ctx.Err()
		},
	}, testBudget)
	t.Cleanup(server.Close)
	requireNoError(t, openStream(t, server).Send(newBatch(maxGroupCalls, methodGet, nil)))
	waitUntil(t, "the timeout has passed three times", func() bool { return checkCount.Load() >= 3 })
	if actual := startedCount.Load(); actual > 1 {
		t.Errorf("%d reads have started on a CPU-bound node; expected only the first", actual)
	}
	hasFreeCPU.Store(true)
	waitUntil(t, "every read has a worker", func() bool { return startedCount.Load() == maxGroupCalls })
}

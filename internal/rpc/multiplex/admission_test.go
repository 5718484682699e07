package multiplex

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/server/fairshare"
)

func TestBacklogOfOnePartitionDoesNotStopAnother(t *testing.T) {
	const backlogCount = 2 * MaxSentCalls
	resume := make(chan struct{})
	client := openClient(t, newTestServer(t, func(_ context.Context, _ Method, request []byte) (proto.Message, error) {
		if string(findPartition(request)) == "hot" {
			<-resume
		}
		return &bulkmoverpb.GetResponse{}, nil
	}).Serve)
	get := func(partition string) {
		call, err := client.Start(t.Context(), methodGet, &bulkmoverpb.GetRequest{Partition: partition})
		if err == nil {
			err = call.Wait(t.Context(), &bulkmoverpb.GetResponse{})
		}
		if err != nil {
			t.Error(err)
		}
	}
	var callers sync.WaitGroup
	defer callers.Wait()
	defer close(resume)
	for range backlogCount {
		callers.Go(func() { get("hot") })
	}
	stream := client.stream.Load()
	waitUntil(t, "the stream is at its limit", func() bool {
		stream.mutex.Lock()
		defer stream.mutex.Unlock()
		return len(stream.pending) == backlogCount && !stream.canSendLocked()
	})
	answered := make(chan struct{})
	callers.Go(func() { get("other"); close(answered) })
	waitUntil(t, "the other partition's call is answered", func() bool {
		select {
		case <-answered:
			return true
		default:
			return false
		}
	})
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	stream.latency = time.Minute
	if interval := stream.getSendIntervalLocked(); interval != busyInterval && time.Since(stream.neighborSentAt) < neighborTimeout ||
		stream.neighborSentAt.IsZero() {
		t.Errorf("the other partition's next call could wait %v for a message; expected %v", interval, busyInterval)
	}
}

func TestCallsOverTheWindowWaitOrAreRefusedAndReleaseTheirMemory(t *testing.T) {
	const callCount = 1000
	resume := make(chan struct{})
	var startedCount, servedCount, refusedCount atomic.Int64
	server := newTestServer(t, func(context.Context, Method, []byte) (proto.Message, error) {
		startedCount.Add(1)
		<-resume
		return &bulkmoverpb.ScanResponse{}, nil
	})
	shares := fairshare.New(fairshare.Host{CoreCount: 1, IsOwned: func(string) bool { return true }})
	server.handler.Shares = shares
	client := openClient(t, server.Serve)
	shares.Admit(time.Now().Add(time.Hour), fairshare.Call{RangeName: "neighbor"}) // It stays light throughout.
	var callers sync.WaitGroup
	for range callCount {
		callers.Go(func() {
			call, err := client.Start(t.Context(), bulkmoverpb.CallBatch_Call_METHOD_SCAN, &bulkmoverpb.ScanRequest{Partition: "hot"})
			if err == nil {
				err = call.Wait(t.Context(), &bulkmoverpb.ScanResponse{})
			}
			if err == nil {
				servedCount.Add(1)
			} else if bulkmoverpb.GetRefusal(err).GetReason() == bulkmoverpb.Refusal_REASON_OVERLOADED {
				refusedCount.Add(1)
			}
		})
	}
	waitUntil(t, "the excess is refused", func() bool { return refusedCount.Load() > callCount*3/4 && startedCount.Load() > 0 })
	windowCount := startedCount.Load()
	close(resume)
	callers.Wait()
	if served := servedCount.Load(); windowCount > 20 || served < 100 || served+refusedCount.Load() != callCount || server.runningBytes.Load() != 0 {
		t.Errorf("%d calls ran at once, %d were served and %d refused, and %d bytes remain; expected at most 20, 100 or more, the rest and 0",
			windowCount, served, refusedCount.Load(), server.runningBytes.Load())
	}
}

// A request must not be charged to one partition and served by another.
func FuzzFindPartition(f *testing.F) {
	f.Add([]byte("\x0a\x03hot\x12\x01k"))
	f.Add([]byte("\x0a\x05other\x08\x01\x0a\x03hot"))
	f.Add([]byte("\x0a\xff"))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		actual := string(findPartition(encoded))
		for _, request := range []interface {
			proto.Message
			GetPartition() string
		}{
			&bulkmoverpb.GetRequest{}, &bulkmoverpb.MultiGetRequest{}, &bulkmoverpb.ScanRequest{}, &bulkmoverpb.PutRequest{},
			&bulkmoverpb.DeleteRequest{}, &bulkmoverpb.CompareAndSwapRequest{}, &bulkmoverpb.BatchRequest{},
		} {
			if proto.Unmarshal(encoded, request) == nil && actual != request.GetPartition() {
				t.Errorf("found %q in a %T; expected %q", actual, request, request.GetPartition())
			}
		}
	})
}

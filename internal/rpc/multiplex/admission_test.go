package multiplex

import (
	"context"
	"sync"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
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

package scenario

import (
	"bytes"
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/rpc/multiplex"
)

func TestSmallScansAndBatchesAreMultiplexedAndLargeOnesStillSucceed(t *testing.T) {
	c := startCluster(t)
	const name = "graph"
	c.createPartition(name, sourceGroup)
	ctx, routed := c.newContext(), c.newClient()
	smallKey, largeKey, largeValue :=
		[]byte("small"), []byte("large"), bytes.Repeat([]byte("v"), multiplex.MaxPayloadBytes+1)
	c.requireNoError(routed.Put(ctx, name, largeKey, largeValue))

	stream, err := bulkmoverpb.NewKVClient(c.getConnection(c.getLeader(sourceGroup))).Multiplex(ctx)
	c.requireNoError(err)
	// invoke reports whether the node served the call on the stream.
	invoke := func(method multiplex.Method, request, response proto.Message) bool {
		t.Helper()
		encoded, err := proto.Marshal(request)
		c.requireNoError(err)
		c.requireNoError(stream.Send(&bulkmoverpb.CallBatch{
			Calls: []*bulkmoverpb.CallBatch_Call{{Method: method, Request: encoded}},
		}))
		batch, err := stream.Recv()
		c.requireNoError(err)
		if len(batch.Results[0].Status) > 0 {
			t.Fatalf("%v failed with status %q", method, batch.Results[0].Status)
		}
		c.requireNoError(proto.Unmarshal(batch.Results[0].Response, response))
		return !batch.Results[0].RequiresUnary
	}

	batch := &bulkmoverpb.BatchRequest{
		Partition: name, Mutations: []*bulkmoverpb.Mutation{{Key: smallKey, Value: []byte("value")}},
	}
	if !invoke(bulkmoverpb.CallBatch_Call_METHOD_BATCH, batch, &bulkmoverpb.WriteResponse{}) {
		t.Fatal("a batch of one key was not multiplexed")
	}
	for keyIndex := range multiplex.MaxCallKeys {
		batch.Mutations = append(batch.Mutations,
			&bulkmoverpb.Mutation{Key: fmt.Appendf(smallKey[:5:5], "%d", keyIndex)})
	}
	if invoke(bulkmoverpb.CallBatch_Call_METHOD_BATCH, batch, &bulkmoverpb.WriteResponse{}) {
		t.Errorf("a batch of %d keys was multiplexed", len(batch.Mutations))
	}

	for _, read := range []struct {
		key, value []byte
		isSmall    bool
	}{{smallKey, []byte("value"), true}, {largeKey, largeValue, false}} {
		scan := &bulkmoverpb.ScanRequest{Partition: name, Prefix: read.key}
		page, values := &bulkmoverpb.ScanResponse{}, &bulkmoverpb.MultiGetResponse{}
		multiGet := &bulkmoverpb.MultiGetRequest{Partition: name, Keys: [][]byte{read.key}}
		if invoke(bulkmoverpb.CallBatch_Call_METHOD_SCAN, scan, page) != read.isSmall ||
			invoke(bulkmoverpb.CallBatch_Call_METHOD_MULTI_GET, multiGet, values) != read.isSmall {
			t.Fatalf("a read of key %q took the wrong path; expected multiplexed = %t", read.key, read.isSmall)
		}
		// The client reads each record on whichever path it needs.
		routedPage, err := routed.Scan(ctx, scan)
		c.requireNoError(err)
		results, err := routed.MultiGet(ctx, name, multiGet.Keys)
		c.requireNoError(err)
		if len(routedPage.Records) != 1 || !bytes.Equal(routedPage.Records[0].Value, read.value) ||
			!bytes.Equal(results[0].Value, read.value) {
			t.Fatalf("the client read %d records or another value for key %q", len(routedPage.Records), read.key)
		}
		if read.isSmall && (!proto.Equal(page, routedPage) || !proto.Equal(values.Results[0], results[0])) {
			t.Errorf("the stream returned {%v} and {%v}; expected the client's results", page, values)
		}
	}
}

package client

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/rpc/multiplex"
)

func TestOnlyCallsThatAreLikelySmallAreMultiplexed(t *testing.T) {
	const scan, batch = bulkmoverpb.KV_Scan_FullMethodName, bulkmoverpb.KV_Batch_FullMethodName
	const multiGet = bulkmoverpb.KV_MultiGet_FullMethodName
	for _, test := range []struct {
		method        string
		request       any
		isMultiplexed bool
	}{
		{scan, &bulkmoverpb.ScanRequest{Prefix: testKey}, true},
		{scan, &bulkmoverpb.ScanRequest{StartKey: testKey, Limit: 10}, true},
		{scan, &bulkmoverpb.ScanRequest{}, false},
		{scan, &bulkmoverpb.ScanRequest{Prefix: testKey, StartKey: testKey}, false},
		{scan, &bulkmoverpb.ScanRequest{Limit: maxMultiplexedScanLimit + 1}, false},
		{batch, &bulkmoverpb.BatchRequest{Mutations: make([]*bulkmoverpb.Mutation, multiplex.MaxCallKeys)}, true},
		{batch, &bulkmoverpb.BatchRequest{Mutations: make([]*bulkmoverpb.Mutation, multiplex.MaxCallKeys+1)}, false},
		{multiGet, &bulkmoverpb.MultiGetRequest{Keys: make([][]byte, multiplex.MaxCallKeys)}, true},
		{multiGet, &bulkmoverpb.MultiGetRequest{Keys: make([][]byte, multiplex.MaxCallKeys+1)}, false},
	} {
		routed := &call{method: test.method, request: test.request}
		if isMultiplexed := routed.getMultiplexedMethod() != notMultiplexed; isMultiplexed != test.isMultiplexed {
			t.Errorf("%s {%v}: multiplexed = %t; expected %t",
				test.method, test.request, isMultiplexed, test.isMultiplexed)
		}
	}
}

package client

import (
	"context"
	"crypto/rand"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
)

var _ grpc.ClientConnInterface = (*Client)(nil)

// methodKinds lists the methods that Invoke routes.
var methodKinds = map[string]callKind{
	bulkmoverpb.KV_Get_FullMethodName:              kindRead,
	bulkmoverpb.KV_MultiGet_FullMethodName:         kindRead,
	bulkmoverpb.KV_Scan_FullMethodName:             kindRead,
	bulkmoverpb.KV_OpenSnapshot_FullMethodName:     kindRead,
	bulkmoverpb.KV_ScanSnapshot_FullMethodName:     kindRead,
	bulkmoverpb.KV_RenewSnapshot_FullMethodName:    kindRead,
	bulkmoverpb.KV_ReleaseSnapshot_FullMethodName:  kindRead,
	bulkmoverpb.KV_GetWritePosition_FullMethodName: kindRead,
	bulkmoverpb.KV_Put_FullMethodName:              kindIdentifiedWrite,
	bulkmoverpb.KV_Delete_FullMethodName:           kindIdentifiedWrite,
	bulkmoverpb.KV_CompareAndSwap_FullMethodName:   kindIdentifiedWrite,
	bulkmoverpb.KV_Batch_FullMethodName:            kindIdentifiedWrite,
	bulkmoverpb.KV_ConditionalBatch_FullMethodName: kindIdentifiedWrite,
	bulkmoverpb.KV_AdvanceFence_FullMethodName:     kindIdempotentWrite,
	bulkmoverpb.KV_RedirectWriteID_FullMethodName:  kindIdempotentWrite,

	bulkmoverpb.Directory_Lookup_FullMethodName:          kindRead,
	bulkmoverpb.Directory_ListRanges_FullMethodName:      kindRead,
	bulkmoverpb.Directory_GetControlRoute_FullMethodName: kindRead,

	bulkmoverpb.Admin_GetStatus_FullMethodName:         kindRead,
	bulkmoverpb.Admin_GetSequenceNumber_FullMethodName: kindRead,
	bulkmoverpb.Admin_GetPartition_FullMethodName:      kindRead,
	bulkmoverpb.Admin_ListPartitions_FullMethodName:    kindRead,
	bulkmoverpb.Admin_VerifyPartition_FullMethodName:   kindRead,
	bulkmoverpb.Admin_SampleKeys_FullMethodName:        kindRead,
	bulkmoverpb.Admin_PlanSplit_FullMethodName:         kindRead,
	bulkmoverpb.Admin_GetBalancerStatus_FullMethodName: kindRead,
	bulkmoverpb.Admin_GetMove_FullMethodName:           kindRead,
	bulkmoverpb.Admin_ListMoves_FullMethodName:         kindRead,
	bulkmoverpb.Admin_CreatePartition_FullMethodName:   kindWrite,
	bulkmoverpb.Admin_DropPartition_FullMethodName:     kindWrite,
	bulkmoverpb.Admin_DiscardCopy_FullMethodName:       kindWrite,
	bulkmoverpb.Admin_BeginRestore_FullMethodName:      kindWrite,
	bulkmoverpb.Admin_UpdateRestore_FullMethodName:     kindIdempotentWrite,
	bulkmoverpb.Admin_RecordBackup_FullMethodName:      kindIdempotentWrite,
	bulkmoverpb.Admin_StartMove_FullMethodName:         kindIdempotentWrite,
	bulkmoverpb.Admin_StartRangeMove_FullMethodName:    kindIdempotentWrite,
	bulkmoverpb.Admin_SetAtomicPrefix_FullMethodName:   kindIdempotentWrite,
	bulkmoverpb.Admin_SplitPartition_FullMethodName:    kindIdempotentWrite,
	bulkmoverpb.Admin_MergePartition_FullMethodName:    kindIdempotentWrite,
	bulkmoverpb.Admin_UpdateMove_FullMethodName:        kindIdempotentWrite,
	bulkmoverpb.Admin_CancelMove_FullMethodName:        kindIdempotentWrite,
	bulkmoverpb.Admin_UpdateBalancer_FullMethodName:    kindIdempotentWrite,
	bulkmoverpb.Admin_AddGroup_FullMethodName:          kindIdempotentWrite,
	bulkmoverpb.Admin_FinalizeUpgrade_FullMethodName:   kindIdempotentWrite,
	bulkmoverpb.Admin_SetGroupDraining_FullMethodName:  kindIdempotentWrite,
	bulkmoverpb.Admin_RemoveGroup_FullMethodName:       kindIdempotentWrite,
	bulkmoverpb.Admin_AcceptRestore_FullMethodName:     kindWrite,
	bulkmoverpb.Admin_RebuildGroup_FullMethodName:      kindWrite,
	bulkmoverpb.Admin_ReplaceNode_FullMethodName:       kindIdempotentWrite,
	bulkmoverpb.Admin_RemoveNode_FullMethodName:        kindIdempotentWrite,
	bulkmoverpb.Admin_TransferLeader_FullMethodName:    kindIdempotentWrite,

	bulkmoverpb.Admin_RebuildControlGroup_FullMethodName: kindIdempotentWrite,
}

// Invoke routes a call of the KV, Directory or Admin service to the node that serves it. The gRPC
// status of its error is the server's, with its details.
func (c *Client) Invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) (err error) {
	kind, ok := methodKinds[method]
	if !ok {
		return newCallError(bulkmoverpb.NewInvalid("method %s is not part of the KV, Directory or Admin service",
			method), false, nil)
	}
	partition, err := bulkmoverpb.ValidateRequest(request)
	if err != nil {
		return newCallError(err, false, nil)
	}
	// gRPC encodes a request after it has opened the stream, so a failure there would be an unknown outcome.
	if message, ok := request.(proto.Message); ok && partition == "" {
		if _, err := proto.Marshal(message); err != nil {
			return newCallError(bulkmoverpb.NewInvalid("encode the request: %v", err), false, nil)
		}
	}
	if kind == kindIdempotentWrite {
		request = addRequestID(request)
	}
	if partition != "" {
		return c.invokeData(ctx, method, partition, request, response, options)
	}
	routed := c.newCall(method, kind, "", request, response)
	routed.options = options
	defer func() { c.forgetChangedPartition(method, request, err) }()
	if ordered, ok := request.(sequencedRequest); ok && kind != kindRead && needsSequenceNumber(ordered) {
		return runInSequence(ctx, routed, ordered)
	}
	return routed.run(ctx)
}

// invokeData sends a valid request of the KV service to the ranges of partition that hold its keys.
func (c *Client) invokeData(ctx context.Context, method, partition string, request, response any, options []grpc.CallOption) error {
	send := func(request any) error {
		routed := c.newCall(method, methodKinds[method], partition, request, response)
		routed.options = options
		if key, hasKey := getRoutingKey(request); hasKey {
			routed.routeByKey(key)
		}
		return routed.run(ctx)
	}
	if messagepb.IsRangeName(partition) {
		return send(request)
	}
	switch request := request.(type) {
	case *bulkmoverpb.MultiGetRequest:
		if results, isExpected := response.(*bulkmoverpb.MultiGetResponse); isExpected && len(request.Keys) > 0 && !request.RequestsChangeToken {
			return c.invokeMultiGet(ctx, request, results, options)
		}
	case *bulkmoverpb.ScanRequest:
		if page, isExpected := response.(*bulkmoverpb.ScanResponse); isExpected {
			return skipEmptyPages(request, page, nil, func(request *bulkmoverpb.ScanRequest) error { return send(request) })
		}
	}
	return send(request)
}

// newCall returns a call with the client's limits. request must be valid.
func (c *Client) newCall(method string, kind callKind, partition string, request, response any) call {
	return call{
		client: c, method: method, kind: kind, partition: partition, request: request, response: response,
		disableRetries:     c.settings.disableRetries,
		retryTimeout:       c.settings.retryTimeout,
		unreachableTimeout: c.settings.unreachableTimeout,
		startedAt:          time.Now(),
	}
}

// addRequestID returns a copy of request with a random request_id, if that field exists and is empty.
func addRequestID(request any) any {
	original, ok := request.(interface {
		proto.Message
		GetRequestId() string
	})
	if !ok || original.GetRequestId() != "" {
		return request
	}
	identified := original.ProtoReflect().New()
	proto.Merge(identified.Interface(), original)
	identified.Set(identified.Descriptor().Fields().ByName("request_id"), protoreflect.ValueOfString(rand.Text()))
	return identified.Interface()
}

// NewStream always fails: the only stream, KV.Multiplex, belongs to one node.
func (c *Client) NewStream(
	_ context.Context, _ *grpc.StreamDesc, method string, _ ...grpc.CallOption,
) (grpc.ClientStream, error) {
	return nil, status.Errorf(codes.Unimplemented, "method %s: the client routes only unary calls", method)
}

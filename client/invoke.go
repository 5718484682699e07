package client

import (
	"context"
	"crypto/rand"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

var _ grpc.ClientConnInterface = (*Client)(nil)

// methodKinds lists the methods that Invoke routes.
var methodKinds = map[string]callKind{
	bulkmoverpb.KV_Get_FullMethodName:            kindRead,
	bulkmoverpb.KV_MultiGet_FullMethodName:       kindRead,
	bulkmoverpb.KV_Scan_FullMethodName:           kindRead,
	bulkmoverpb.KV_Put_FullMethodName:            kindWrite,
	bulkmoverpb.KV_Delete_FullMethodName:         kindWrite,
	bulkmoverpb.KV_CompareAndSwap_FullMethodName: kindWrite,
	bulkmoverpb.KV_Batch_FullMethodName:          kindWrite,

	bulkmoverpb.Directory_Lookup_FullMethodName: kindRead,

	bulkmoverpb.Admin_GetStatus_FullMethodName:       kindRead,
	bulkmoverpb.Admin_GetPartition_FullMethodName:    kindRead,
	bulkmoverpb.Admin_ListPartitions_FullMethodName:  kindRead,
	bulkmoverpb.Admin_VerifyPartition_FullMethodName: kindRead,
	bulkmoverpb.Admin_GetMove_FullMethodName:         kindRead,
	bulkmoverpb.Admin_ListMoves_FullMethodName:       kindRead,
	bulkmoverpb.Admin_CreatePartition_FullMethodName: kindWrite,
	bulkmoverpb.Admin_DropPartition_FullMethodName:   kindWrite,
	bulkmoverpb.Admin_StartMove_FullMethodName:       kindIdempotentWrite,
	bulkmoverpb.Admin_UpdateMove_FullMethodName:      kindIdempotentWrite,
	bulkmoverpb.Admin_CancelMove_FullMethodName:      kindIdempotentWrite,
	bulkmoverpb.Admin_AddGroup_FullMethodName:        kindIdempotentWrite,
	bulkmoverpb.Admin_ReplaceNode_FullMethodName:     kindIdempotentWrite,
	bulkmoverpb.Admin_RemoveNode_FullMethodName:      kindIdempotentWrite,
	bulkmoverpb.Admin_TransferLeader_FullMethodName:  kindIdempotentWrite,
}

// Invoke routes a call of the KV, Directory or Admin service to the node that serves it. The gRPC
// status of its error is the server's, with its details.
func (c *Client) Invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	kind, ok := methodKinds[method]
	if !ok {
		return newCallError(bulkmoverpb.NewInvalid("method %s is not part of the KV, Directory or Admin service", method), false, nil)
	}
	partition, err := validateRequest(request)
	if err != nil {
		return newCallError(err, false, nil)
	}
	if start, ok := request.(*bulkmoverpb.StartMoveRequest); ok && start.GetRequestId() == "" {
		identified := &bulkmoverpb.StartMoveRequest{RequestId: rand.Text()}
		proto.Merge(identified, start)
		request = identified
	}
	routed := call{
		client: c, method: method, kind: kind, partition: partition,
		request: request, response: response, options: options,
		disableRetries:     c.settings.disableRetries,
		retryTimeout:       c.settings.retryTimeout,
		unreachableTimeout: c.settings.unreachableTimeout,
	}
	return routed.run(ctx)
}

// NewStream always fails: the services have only unary methods.
func (c *Client) NewStream(_ context.Context, _ *grpc.StreamDesc, method string, _ ...grpc.CallOption) (grpc.ClientStream, error) {
	return nil, status.Errorf(codes.Unimplemented, "method %s: the client routes only unary calls", method)
}

// validateRequest checks the limits of request. It returns the partition that a KV request is
// routed by, and an empty name for a request to the control group.
func validateRequest(request any) (partition string, err error) {
	switch request := request.(type) {
	case *bulkmoverpb.GetRequest:
		partition, err = request.GetPartition(), bulkmoverpb.ValidateRecord(request.GetKey(), nil)
	case *bulkmoverpb.MultiGetRequest:
		partition, err = request.GetPartition(), validateKeys(request.GetKeys())
	case *bulkmoverpb.ScanRequest:
		partition, err = request.GetPartition(), validateScanBounds(request)
	case *bulkmoverpb.PutRequest:
		partition, err = request.GetPartition(), bulkmoverpb.ValidateRecord(request.GetKey(), request.GetValue())
	case *bulkmoverpb.DeleteRequest:
		partition, err = request.GetPartition(), bulkmoverpb.ValidateRecord(request.GetKey(), nil)
	case *bulkmoverpb.CompareAndSwapRequest:
		partition, err = request.GetPartition(), bulkmoverpb.ValidateRecord(request.GetKey(), request.GetValue())
		if err == nil {
			err = bulkmoverpb.ValidateRecord(request.GetKey(), request.GetExpectedValue())
		}
	case *bulkmoverpb.BatchRequest:
		partition, err = request.GetPartition(), bulkmoverpb.ValidateMutations(request.GetMutations())
	case *bulkmoverpb.CreatePartitionRequest:
		return "", bulkmoverpb.ValidatePartitionName(request.GetName())
	case *bulkmoverpb.PartitionRequest:
		return "", bulkmoverpb.ValidatePartitionName(request.GetName())
	case *bulkmoverpb.LookupRequest:
		return "", bulkmoverpb.ValidatePartitionName(request.GetPartition())
	case *bulkmoverpb.StartMoveRequest:
		if request.GetReversesMoveId() != 0 {
			return "", nil
		}
		return "", bulkmoverpb.ValidatePartitionName(request.GetPartition())
	default:
		return "", nil
	}
	if err != nil {
		return "", err
	}
	return partition, bulkmoverpb.ValidatePartitionName(partition)
}

func validateKeys(keys [][]byte) error {
	if len(keys) > bulkmoverpb.MaxBatchKeys {
		return bulkmoverpb.NewInvalid("MultiGet has %d keys; the limit is %d", len(keys), bulkmoverpb.MaxBatchKeys)
	}
	totalBytes := 0
	for _, key := range keys {
		if err := bulkmoverpb.ValidateRecord(key, nil); err != nil {
			return err
		}
		totalBytes += len(key)
	}
	if totalBytes > bulkmoverpb.MaxBatchBytes {
		return bulkmoverpb.NewInvalid("MultiGet keys are %d bytes; the limit is %d", totalBytes, bulkmoverpb.MaxBatchBytes)
	}
	return nil
}

func validateScanBounds(request *bulkmoverpb.ScanRequest) error {
	// The successor of the longest key, which can start a page, is one byte longer.
	const maxBoundBytes = bulkmoverpb.MaxKeyBytes + 1
	if size := max(len(request.GetStartKey()), len(request.GetEndKey()), len(request.GetPrefix())); size > maxBoundBytes {
		return bulkmoverpb.NewInvalid("scan bound is %d bytes; the limit is %d", size, maxBoundBytes)
	}
	return nil
}

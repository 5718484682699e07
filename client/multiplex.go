package client

import (
	"context"
	"errors"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/rpc/multiplex"
)

const notMultiplexed = bulkmoverpb.CallBatch_Call_METHOD_UNSPECIFIED

// maxMultiplexedScanLimit is about the number of short records that fit in multiplex.MaxPayloadBytes.
const maxMultiplexedScanLimit = 1000

var multiplexedMethods = map[string]multiplex.Method{
	bulkmoverpb.KV_Get_FullMethodName:              bulkmoverpb.CallBatch_Call_METHOD_GET,
	bulkmoverpb.KV_MultiGet_FullMethodName:         bulkmoverpb.CallBatch_Call_METHOD_MULTI_GET,
	bulkmoverpb.KV_Scan_FullMethodName:             bulkmoverpb.CallBatch_Call_METHOD_SCAN,
	bulkmoverpb.KV_Batch_FullMethodName:            bulkmoverpb.CallBatch_Call_METHOD_BATCH,
	bulkmoverpb.KV_ConditionalBatch_FullMethodName: bulkmoverpb.CallBatch_Call_METHOD_CONDITIONAL_BATCH,
	bulkmoverpb.KV_Put_FullMethodName:              bulkmoverpb.CallBatch_Call_METHOD_PUT,
	bulkmoverpb.KV_Delete_FullMethodName:           bulkmoverpb.CallBatch_Call_METHOD_DELETE,
	bulkmoverpb.KV_CompareAndSwap_FullMethodName:   bulkmoverpb.CallBatch_Call_METHOD_COMPARE_AND_SWAP,
	bulkmoverpb.KV_GetWritePosition_FullMethodName: bulkmoverpb.CallBatch_Call_METHOD_GET_WRITE_POSITION,
}

// getMultiplexedMethod returns notMultiplexed if the call's method, size or options need a unary call.
func (c *call) getMultiplexedMethod() multiplex.Method {
	for _, option := range c.options {
		// Generated clients add this option to every call.
		if _, isStatic := option.(grpc.StaticMethodCallOption); !isStatic {
			return notMultiplexed
		}
	}
	if isLikelyLarge(c.request) {
		return notMultiplexed
	}
	return multiplexedMethods[c.method]
}

// isLikelyLarge reports whether the node would probably leave request to a unary call, after a wasted round trip.
func isLikelyLarge(request any) bool {
	switch request := request.(type) {
	case *bulkmoverpb.BatchRequest:
		return len(request.Mutations) > multiplex.MaxCallKeys
	case *bulkmoverpb.ConditionalBatchRequest:
		return len(request.Mutations)+len(request.Conditions) > multiplex.MaxCallKeys
	case *bulkmoverpb.MultiGetRequest:
		return len(request.Keys) > multiplex.MaxCallKeys
	case *bulkmoverpb.ScanRequest:
		hasLowLimit := request.Limit > 0 && request.Limit <= maxMultiplexedScanLimit
		isFirstPageOfPrefix := len(request.Prefix) > 0 && len(request.StartKey) == 0
		return !hasLowLimit && !isFirstPageOfPrefix
	}
	return false
}

// send makes the attempt that watcher describes: on the connection's stream if it can, and otherwise as a unary call.
func (c *call) send(ctx context.Context, watcher stallWatcher, method multiplex.Method) outcome {
	request, isRequestMessage := c.request.(proto.Message)
	response, isResponseMessage := c.response.(proto.Message)
	var started *multiplex.Call
	if method != notMultiplexed && isRequestMessage && isResponseMessage && watcher.connection.multiplexer != nil {
		var err error
		if started, err = watcher.connection.multiplexer.Start(ctx, method, request); errors.Is(err,
			multiplex.ErrQueueFull) {
			c.client.probeGroup(watcher.group, c.entry) // The node may be paused.
			return watcher.node.queueFull
		}
	}
	// Nearly every call ends here, without the context and the timer that watching it takes.
	if started != nil && started.WaitForAnswer(ctx, watcher.stallTimeout) {
		return watcher.node.recordOutcome(started.Wait(ctx, response))
	}
	return watcher.watchAttempt(ctx, func(ctx context.Context) outcome {
		if started != nil {
			if err := started.Wait(ctx, response); !errors.Is(err, multiplex.ErrRequiresUnary) {
				return watcher.node.recordOutcome(err)
			}
		}
		return watcher.node.send(ctx, watcher.connection, watcher.mode, c.method, c.request, c.response, c.options)
	})
}

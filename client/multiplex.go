package client

import (
	"context"
	"errors"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/multiplex"
)

const notMultiplexed = bulkmoverpb.CallBatch_Call_METHOD_UNSPECIFIED

var multiplexedMethods = map[string]multiplex.Method{
	bulkmoverpb.KV_Get_FullMethodName:            bulkmoverpb.CallBatch_Call_METHOD_GET,
	bulkmoverpb.KV_Put_FullMethodName:            bulkmoverpb.CallBatch_Call_METHOD_PUT,
	bulkmoverpb.KV_Delete_FullMethodName:         bulkmoverpb.CallBatch_Call_METHOD_DELETE,
	bulkmoverpb.KV_CompareAndSwap_FullMethodName: bulkmoverpb.CallBatch_Call_METHOD_COMPARE_AND_SWAP,
}

// getMultiplexedMethod returns notMultiplexed if the call's method or one of its options needs a unary call.
func (c *call) getMultiplexedMethod() multiplex.Method {
	for _, option := range c.options {
		// Generated clients add this option to every call.
		if _, isStatic := option.(grpc.StaticMethodCallOption); !isStatic {
			return notMultiplexed
		}
	}
	return multiplexedMethods[c.method]
}

// send makes the call once: on the connection's stream if it can, and otherwise as a unary call.
func (c *call) send(ctx context.Context, target *node, connection *connection, method multiplex.Method) outcome {
	request, isRequestMessage := c.request.(proto.Message)
	response, isResponseMessage := c.response.(proto.Message)
	if method != notMultiplexed && isRequestMessage && isResponseMessage {
		switch err := connection.multiplexer.Invoke(ctx, method, request, response); {
		case errors.Is(err, multiplex.ErrQueueFull):
			// Unlike REASON_OVERLOADED, this makes the call try the other replicas: target may be paused.
			return newUnsentOutcome("%s is overloaded or paused: %v", target.address, err)
		case !errors.Is(err, multiplex.ErrRequiresUnary):
			return target.recordOutcome(err)
		}
	}
	return target.send(ctx, connection, c.method, c.request, c.response, c.options)
}

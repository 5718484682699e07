package multiplex

import (
	"context"
	"sync/atomic"
	"time"

	statuspb "google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// Call is a call that has been started.
type Call struct {
	stream   *clientStream
	message  bulkmoverpb.CallBatch_Call
	deadline time.Time // zero if there is none
	// partitionCalls counts the call until Wait returns. isLight is true if it was under maxLightCalls at the start.
	partitionCalls      *atomic.Int32
	isLight, isNeighbor bool

	// The stream's mutex guards the rest. done is closed once result or err is set.
	isSent bool
	sentAt time.Time
	done   chan struct{}
	result *bulkmoverpb.ResultBatch_Result
	err    error
}

func (c *Call) leavePartitionCount() {
	if c.partitionCalls.Add(-1) == maxLightCalls {
		c.stream.heavyPartitionCount.Add(-1)
	}
}

// WaitForAnswer reports whether the node sent a response or a status within timeout and before ctx ended.
func (c *Call) WaitForAnswer(ctx context.Context, timeout time.Duration) bool {
	timer, isPooled := c.stream.timers.Get().(*time.Timer)
	if !isPooled {
		timer = time.NewTimer(timeout)
	}
	defer c.stream.timers.Put(timer)
	timer.Reset(timeout)
	defer timer.Stop()
	select {
	case <-c.done:
		return c.err == nil && !c.result.RequiresUnary
	case <-timer.C:
	case <-ctx.Done():
	}
	return false
}

// HasEnded reports whether Wait would return at once.
func (c *Call) HasEnded() bool {
	select {
	case <-c.done:
		return true
	default:
		return false
	}
}

// Wait ends the call with its result, or when ctx ends. After ErrRequiresUnary the call had no effect.
// Any other error is a status, which has a Refusal detail only if the node refused this call.
func (c *Call) Wait(ctx context.Context, response proto.Message) error {
	defer c.leavePartitionCount()
	select {
	case <-c.done:
	case <-ctx.Done():
		c.stream.failCall(c, status.FromContextError(ctx.Err()).Err())
	}
	switch {
	case c.err != nil:
		return c.err
	case c.result.RequiresUnary:
		return ErrRequiresUnary
	case len(c.result.Status) > 0:
		failure := &statuspb.Status{}
		if err := proto.Unmarshal(c.result.Status, failure); err != nil || failure.Code == int32(codes.OK) {
			return status.Errorf(codes.Internal, "the result's status of %d bytes does not encode an error",
				len(c.result.Status))
		}
		return status.ErrorProto(failure)
	}
	if err := decodeResponse(c.result.Response, response); err != nil {
		return status.Errorf(codes.Internal, "decode the response: %v", err)
	}
	return nil
}

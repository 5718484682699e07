package client

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
)

// WaitForMove polls after an eighth of its wait so far, within these limits.
const minMovePollInterval, maxMovePollInterval = 10 * time.Millisecond, 100 * time.Millisecond

// Admin returns the administration API, routed to the control group's leader. Calls are repeated
// after an unknown outcome, except AcceptRestore of group 0. To make that safe, an empty request_id gets a random
// value, and a sequence_number of 0 a new one, so that a delayed attempt cannot undo a later call.
func (c *Client) Admin() bulkmoverpb.AdminClient {
	return bulkmoverpb.NewAdminClient(c)
}

type sequencedRequest interface {
	proto.Message
	GetSequenceNumber() uint64
}

func needsSequenceNumber(request sequencedRequest) bool {
	switch request := request.(type) {
	case *bulkmoverpb.StartMoveRequest:
		if request.GetDryRun() {
			return false
		}
	case *bulkmoverpb.AcceptRestoreRequest:
		if request.GetGroup() == 0 {
			return false // The control group has no leader that could issue one.
		}
	}
	return request.GetSequenceNumber() == 0
}

// runInSequence runs a copy of template, a call that has not started, with request and a new sequence number. It
// starts again if a concurrent call has superseded that number before the request could apply.
func runInSequence(ctx context.Context, template call, request sequencedRequest) error {
	for {
		issued, fetch := &bulkmoverpb.GetSequenceNumberResponse{}, template
		fetch.method, fetch.kind = bulkmoverpb.Admin_GetSequenceNumber_FullMethodName, kindRead
		fetch.request, fetch.response = &bulkmoverpb.Empty{}, issued
		if err := fetch.run(ctx); err != nil {
			return err
		}
		numbered, routed := request.ProtoReflect().New(), template
		proto.Merge(numbered.Interface(), request)
		numbered.Set(numbered.Descriptor().Fields().ByName("sequence_number"),
			protoreflect.ValueOfUint64(issued.SequenceNumber))
		// The control group recognizes a repeated creation or drop by its number, and continues a forced recovery.
		routed.request, routed.kind = numbered.Interface(), kindIdempotentWrite
		err := routed.run(ctx)
		if !bulkmoverpb.GetRefusal(err).GetSuperseded() {
			return err
		}
		if routed.mayHaveApplied {
			return newUnknownOutcomeError(err, nil)
		}
	}
}

// WaitForMove polls the move until it has ended, and returns it. An aborted move is not an error:
// check its progress.state. onProgress, unless nil, receives every poll's result, the last included.
func (c *Client) WaitForMove(
	ctx context.Context, id uint64, onProgress func(*bulkmoverpb.Move),
) (*bulkmoverpb.Move, error) {
	for startedAt := time.Now(); ; {
		move, err := c.Admin().GetMove(ctx, &bulkmoverpb.MoveRequest{Id: id})
		if err != nil {
			return nil, err
		}
		if onProgress != nil {
			onProgress(move)
		}
		if HasEnded(move) {
			return move, nil
		}
		interval := min(max(time.Since(startedAt)/8, minMovePollInterval), maxMovePollInterval)
		if err := notify.Sleep(ctx, interval); err != nil {
			return nil, err
		}
	}
}

// HasEnded reports whether move is completed or aborted.
func HasEnded(move *bulkmoverpb.Move) bool {
	state := move.GetProgress().GetState()
	return state == bulkmoverpb.MoveState_MOVE_STATE_COMPLETED || state == bulkmoverpb.MoveState_MOVE_STATE_ABORTED
}

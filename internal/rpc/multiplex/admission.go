package multiplex

import (
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/server/fairshare"
)

// partitionField is the number of the partition's name in every request that can be multiplexed.
const partitionField = 1

// admittedCall counts in runningBytes and in its partition's share, until finishAdmittedCall.
type admittedCall struct {
	message *bulkmoverpb.CallBatch_Call
	ticket  fairshare.Ticket
}

// computeCallBytes is for a started call. One that waits has itemOverheadBytes in place of workerBytes.
func computeCallBytes(call *bulkmoverpb.CallBatch_Call) int64 {
	return int64(len(call.Request)+len(call.ProtoReflect().GetUnknown())) + workerBytes
}

// admitCall reports whether the caller must start call. Otherwise it is refused, or StartCalls starts it later.
func (g *callGroup) admitCall(call *bulkmoverpb.CallBatch_Call, now time.Time) (_ admittedCall, isStarted bool) {
	s, stream, admitted := g.stream.server, g.stream, admittedCall{message: call}
	if len(call.Request) > MaxPayloadBytes {
		g.finishCall(call, callResult{requiresUnary: true})
		return admitted, false
	}
	byteCount := computeCallBytes(call)
	if s.runningBytes.Add(byteCount) > s.maxRunningBytes {
		s.runningBytes.Add(-byteCount)
		g.finishCall(call, callResult{status: s.tooManyCallsStatus})
		return admitted, false
	}
	kind, usesShare := classifyMethod(call.Method)
	if !usesShare || s.handler.Shares == nil {
		return admitted, true
	}
	if name := findPartition(call.Request); string(name) != stream.lastPartition {
		stream.lastPartition = string(name)
	}
	var admission fairshare.Admission
	admitted.ticket, admission = s.handler.Shares.Admit(now, fairshare.Call{
		RangeName: stream.lastPartition, Kind: kind, RequestBytes: len(call.Request), Starter: g, Payload: call,
	})
	if admission != fairshare.Started {
		stream.excessCount++
	}
	switch admission {
	case fairshare.Queued:
		s.runningBytes.Add(itemOverheadBytes - workerBytes)
	case fairshare.Refused:
		s.runningBytes.Add(-byteCount)
		g.finishCall(call, callResult{status: s.overShareStatus})
	}
	return admitted, admission == fairshare.Started
}

// StartCalls implements fairshare.Starter.
func (g *callGroup) StartCalls(started []fairshare.StartedCall) {
	s := g.stream.server
	calls := make([]admittedCall, len(started))
	for index, call := range started {
		calls[index] = admittedCall{message: call.Payload.(*bulkmoverpb.CallBatch_Call), ticket: call.Ticket}
		s.runningBytes.Add(workerBytes - itemOverheadBytes)
	}
	if g.ctx.Err() == nil {
		g.startWorkers(calls)
		return
	}
	go func() {
		for _, call := range calls {
			s.finishAdmittedCall(g, call, callResult{status: s.overShareStatus})
		}
	}()
}

func (s *Server) finishAdmittedCall(group *callGroup, call admittedCall, result callResult) {
	s.runningBytes.Add(-computeCallBytes(call.message))
	call.ticket.Finish()
	group.finishCall(call.message, result)
}

func classifyMethod(method Method) (_ fairshare.Kind, usesShare bool) {
	switch method {
	case bulkmoverpb.CallBatch_Call_METHOD_GET:
		return fairshare.KindGet, true
	case bulkmoverpb.CallBatch_Call_METHOD_MULTI_GET, bulkmoverpb.CallBatch_Call_METHOD_SCAN:
		return fairshare.KindScan, true
	case bulkmoverpb.CallBatch_Call_METHOD_PUT, bulkmoverpb.CallBatch_Call_METHOD_DELETE,
		bulkmoverpb.CallBatch_Call_METHOD_COMPARE_AND_SWAP, bulkmoverpb.CallBatch_Call_METHOD_BATCH,
		bulkmoverpb.CallBatch_Call_METHOD_CONDITIONAL_BATCH, bulkmoverpb.CallBatch_Call_METHOD_GET_WRITE_POSITION:
		return fairshare.KindWrite, true
	}
	return 0, false
}

// findPartition returns the name that decoding request would give. The decoder reports a malformed request.
func findPartition(request []byte) (name []byte) {
	for len(request) > 0 {
		number, wireType, tagLength := protowire.ConsumeTag(request)
		if tagLength < 0 {
			break
		}
		request = request[tagLength:]
		valueLength := protowire.ConsumeFieldValue(number, wireType, request)
		if valueLength < 0 {
			break
		}
		if number == partitionField && wireType == protowire.BytesType {
			name, _ = protowire.ConsumeBytes(request)
		}
		request = request[valueLength:]
	}
	return name
}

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

func computeCallBytes(call *bulkmoverpb.CallBatch_Call) int64 {
	return int64(len(call.Request)+len(call.ProtoReflect().GetUnknown())) + workerBytes
}

// admitCall returns a result if call must not run.
func (s *Server) admitCall(
	stream *serverStream, call *bulkmoverpb.CallBatch_Call, now time.Time,
) (admitted admittedCall, refusal *bulkmoverpb.ResultBatch_Result) {
	if len(call.Request) > MaxPayloadBytes {
		return admitted, &bulkmoverpb.ResultBatch_Result{RequiresUnary: true}
	}
	if kind, usesShare := classifyMethod(call.Method); usesShare && s.handler.Shares != nil {
		if name := findPartition(call.Request); string(name) != stream.lastPartition {
			stream.lastPartition = string(name)
		}
		var isAdmitted bool
		if admitted.ticket, isAdmitted = s.handler.Shares.Admit(now, stream.lastPartition, kind, len(call.Request)); !isAdmitted {
			return admitted, &bulkmoverpb.ResultBatch_Result{Status: s.overShareStatus}
		}
	}
	if byteCount := computeCallBytes(call); s.runningBytes.Add(byteCount) > s.maxRunningBytes {
		s.runningBytes.Add(-byteCount)
		admitted.ticket.Finish()
		return admitted, &bulkmoverpb.ResultBatch_Result{Status: s.tooManyCallsStatus}
	}
	admitted.message = call
	return admitted, nil
}

func (s *Server) finishAdmittedCall(group *callGroup, call admittedCall, result *bulkmoverpb.ResultBatch_Result) {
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
		bulkmoverpb.CallBatch_Call_METHOD_CONDITIONAL_BATCH:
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

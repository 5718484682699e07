package multiplex

import (
	"bytes"
	"errors"
	"math"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

func TestQueuedResultsDecodeAsResultBatches(t *testing.T) {
	var queue resultQueue
	var expected []*bulkmoverpb.ResultBatch_Result
	var expectedValues [][]byte
	for index, size := range []int{0, 1, 120, 127, 128, 16384, MaxPayloadBytes, MaxPayloadBytes, MaxPayloadBytes, MaxPayloadBytes, 5} {
		value := bytes.Repeat([]byte{byte(index)}, size)
		response := &EncodedGetResponse{GetResponse: bulkmoverpb.GetResponse{Found: true}}
		response.SetValue(value)
		result := encodeResult(response, nil)
		queue.pushResult(uint64(size), result)
		expected = append(expected, &bulkmoverpb.ResultBatch_Result{Id: uint64(size), Response: bytes.Clone(result.response.getBytes())})
		expectedValues = append(expectedValues, value)
		result.response.release()
	}
	failure := errors.New("failure")
	queue.pushResult(1, encodeResult(&bulkmoverpb.WriteResponse{}, nil))
	queue.pushResult(2, encodeResult(nil, failure))
	queue.pushResult(math.MaxUint64, encodeResult(nil, ErrRequiresUnary))
	expected = append(expected, &bulkmoverpb.ResultBatch_Result{Id: 1}, &bulkmoverpb.ResultBatch_Result{Id: 2, Status: encodeStatus(failure)},
		&bulkmoverpb.ResultBatch_Result{Id: math.MaxUint64, RequiresUnary: true})

	actual, messageCount := &bulkmoverpb.ResultBatch{}, 0
	for message := queue.popMessage(); message != nil; message = queue.popMessage() {
		requireNoError(t, proto.UnmarshalOptions{Merge: true}.Unmarshal(message.encoded, actual))
		messageCount++
	}
	if !proto.Equal(actual, &bulkmoverpb.ResultBatch{Results: expected}) || messageCount != 2 || queue.byteCount != 0 {
		t.Fatalf("%d messages have %d results, and %d bytes remain; expected 2 messages with the %d results that were pushed",
			messageCount, len(actual.Results), queue.byteCount, len(expected))
	}
	for index, value := range expectedValues {
		response := &bulkmoverpb.GetResponse{}
		requireNoError(t, proto.Unmarshal(actual.Results[index].Response, response))
		if !response.Found || !bytes.Equal(response.Value, value) {
			t.Errorf("result %d has found = %t and another value than the %d bytes that were set", index, response.Found, len(value))
		}
	}
}

func FuzzDecodeGetResponse(f *testing.F) {
	f.Add([]byte("\x08\x01\x12\x01v\x80\x19\x05"))
	f.Add([]byte("\x12\x01v\x08\x01"))
	f.Add([]byte("\x12\x01v\x12\x00"))
	f.Add([]byte("\x92\x00\x01u\x12\x00"))
	f.Add([]byte("\x12\x05v"))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		expected, actual := &bulkmoverpb.GetResponse{}, &bulkmoverpb.GetResponse{Found: true, Value: []byte("earlier")}
		expectedError, err := proto.Unmarshal(encoded, expected), decodeResponse(encoded, actual)
		if (err == nil) != (expectedError == nil) || err == nil && !proto.Equal(actual, expected) {
			t.Fatalf("decoded {%v} with error %v; expected {%v} and %v", actual, err, expected, expectedError)
		}
	})
}

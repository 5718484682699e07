package bulkmoverpb

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/proto"
)

// The input surrounds MaxBatchKeys-1 keys, so that small inputs cross the limit.
func TestExcessCallsAreNotDecoded(t *testing.T) {
	batch := &CallBatch{Calls: make([]*CallBatch_Call, 10*MaxMultiplexedCalls)}
	encoded, err := proto.Marshal(batch)
	if err == nil {
		err = proto.Unmarshal(TruncateExcessElements(encoded, batch), batch)
	}
	if err != nil || len(batch.Calls) != MaxMultiplexedCalls+1 {
		t.Fatalf("decoded %d calls with error %v, expected %d", len(batch.Calls), err, MaxMultiplexedCalls+1)
	}
}

func FuzzTruncationKeepsVerdict(f *testing.F) {
	const partition, key = "\x0a\x01p", "\x12\x01k"
	f.Add([]byte(partition), []byte(key))
	f.Add([]byte(partition+key), []byte(key+key))
	f.Add([]byte(key+"\x10\x01"), []byte(partition))
	f.Fuzz(func(t *testing.T, prefix, suffix []byte) {
		encoded := bytes.Join([][]byte{prefix, bytes.Repeat([]byte(key), MaxBatchKeys-1), suffix}, nil)
		whole, truncated := &MultiGetRequest{}, &MultiGetRequest{}
		if proto.Unmarshal(encoded, whole) != nil {
			return
		}
		if err := proto.Unmarshal(TruncateExcessElements(encoded, truncated), truncated); err != nil {
			t.Fatal(err)
		}
		if len(truncated.Keys) != min(len(whole.Keys), MaxBatchKeys+1) ||
			len(whole.Keys) <= MaxBatchKeys && !proto.Equal(whole, truncated) {
			t.Fatalf("a request of %d keys became a different one of %d keys", len(whole.Keys), len(truncated.Keys))
		}
	})
}

package transport

import (
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// recordingStream keeps the latest message that was sent.
type recordingStream struct {
	raftStream
	encoded []byte
}

func (s *recordingStream) SendMsg(message any) error {
	s.encoded = message.(mem.BufferSlice).Materialize()
	return nil
}

// decodeWithGeneratedCode decodes a RaftBatch as the previous release does.
func decodeWithGeneratedCode(encoded []byte) (messages []*raftpb.Message, _ error) {
	batch := &clusterpb.RaftBatch{}
	if err := proto.Unmarshal(encoded, batch); err != nil {
		return nil, err
	}
	for _, content := range batch.Messages {
		messages = append(messages, &raftpb.Message{})
		if err := proto.Unmarshal(content, messages[len(messages)-1]); err != nil {
			return nil, err
		}
	}
	return messages, nil
}

func areMessagesEqual(actual, expected []*raftpb.Message) bool {
	return slices.EqualFunc(actual, expected, func(a, b *raftpb.Message) bool { return proto.Equal(a, b) })
}

func TestSentMessagesDecodeAsARaftBatch(t *testing.T) {
	var expected []*raftpb.Message
	var batch []queuedMessage
	for _, size := range []int{0, 120, 300, 20000} {
		message := &raftpb.Message{Term: new(uint64(size)), Entries: []*raftpb.Entry{{Data: make([]byte, size)}}}
		expected, batch = append(expected, message), append(batch, queuedMessage{message, proto.Size(message)})
		stream := &recordingStream{}
		if err := sendMessages(stream, batch); err != nil {
			t.Fatal(err)
		}
		if actual, err := decodeWithGeneratedCode(stream.encoded); err != nil || !areMessagesEqual(actual, expected) {
			t.Errorf("decoded %d messages with error %v; expected the %d that were sent", len(actual), err, len(expected))
		}
	}
}

func FuzzDecodeRaftBatch(f *testing.F) {
	f.Add([]byte("\x0a\x02\x08\x03\x0a\x00"))
	f.Add([]byte("\x08\x01\x12\x01x\x8a\x00\x05\x3a\x03\x22\x01d"))
	f.Add([]byte("\x0a\x05\x08"))
	f.Add([]byte("\x0a\x01\x08"))
	f.Add([]byte("\x80\x80\x80\x80\x10\x00"))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		expected, expectedError := decodeWithGeneratedCode(encoded)
		actual, input := raftBatch{messages: []*raftpb.Message{{}}}, slices.Clone(encoded)
		err := actual.decodeMessages(input)
		clear(input)
		if (err == nil) != (expectedError == nil) || err == nil && !areMessagesEqual(actual.messages, expected) {
			t.Fatalf("decoded %v with error %v; expected %v and %v", actual.messages, err, expected, expectedError)
		}
	})
}

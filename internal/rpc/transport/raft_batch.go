package transport

import (
	"errors"
	"fmt"
	"io"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// Both ends handle a clusterpb.RaftBatch in wire format. That saves a copy of each message, which on the receiver would
// be garbage. See journal/request-garbage.md.

// messagesField is the number of RaftBatch.messages.
const messagesField = 1

// raftStream is either end of a Raft stream whose codec is this package's.
type raftStream interface {
	SendMsg(message any) error
	RecvMsg(message any) error
}

func sendMessages(stream raftStream, batch []queuedMessage) error {
	batchBytes := 0
	for _, queued := range batch {
		batchBytes += protowire.SizeTag(messagesField) + protowire.SizeBytes(queued.encodedBytes)
	}
	buffer := buffers.Get(batchBytes)
	encoded := (*buffer)[:0]
	for _, queued := range batch {
		encoded = protowire.AppendVarint(protowire.AppendTag(encoded, messagesField, protowire.BytesType), uint64(queued.encodedBytes))
		var err error
		if encoded, err = (proto.MarshalOptions{UseCachedSize: true}).MarshalAppend(encoded, queued.message); err != nil {
			return err
		}
	}
	if len(encoded) != batchBytes {
		return fmt.Errorf("the Raft messages had %d bytes when they were queued, and now have %d", batchBytes, len(encoded))
	}
	return stream.SendMsg(mem.BufferSlice{mem.NewBuffer(buffer, buffers)})
}

// raftBatch is a received clusterpb.RaftBatch.
type raftBatch struct{ messages []*raftpb.Message }

// decodeMessages replaces the messages. They do not refer to encoded.
func (b *raftBatch) decodeMessages(encoded []byte) error {
	b.messages = b.messages[:0]
	for len(encoded) > 0 {
		number, wireType, fieldBytes := protowire.ConsumeField(encoded)
		if fieldBytes < 0 || !number.IsValid() {
			return fmt.Errorf("decode a batch of Raft messages: the field at %d bytes from its end is malformed", len(encoded))
		}
		if number == messagesField && wireType == protowire.BytesType {
			_, _, tagBytes := protowire.ConsumeTag(encoded)
			content, _ := protowire.ConsumeBytes(encoded[tagBytes:])
			message := &raftpb.Message{}
			if err := (proto.UnmarshalOptions{Merge: true}).Unmarshal(content, message); err != nil {
				return fmt.Errorf("decode a Raft message of %d bytes: %w", len(content), err)
			}
			b.messages = append(b.messages, message)
		}
		encoded = encoded[fieldBytes:]
	}
	return nil
}

// receiveMessages passes each message of stream to deliver. It returns nil if the peer ends the stream without an
// error.
func receiveMessages(stream raftStream, deliver func(*raftpb.Message) error) error {
	batch := &raftBatch{}
	for {
		if err := stream.RecvMsg(batch); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		for _, message := range batch.messages {
			if err := deliver(message); err != nil {
				return err
			}
		}
		clear(batch.messages)
	}
}

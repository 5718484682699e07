package transport

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

func startRaftServer(
	t *testing.T, deliver func(context.Context, *raftpb.Message) error,
) (address clusterpb.PeerAddress) {
	return startServer(t, NewRaftSender(nil, deliver, nil).RegisterReceiver)
}

func newTestSender(t *testing.T, onFailure func(*raftpb.Message)) *RaftSender {
	sender := NewRaftSender(newTestPool(t, testConfig), nil, onFailure)
	t.Cleanup(sender.Close)
	return sender
}

func newAppend(index uint64, data []byte) *raftpb.Message {
	return &raftpb.Message{Type: raftpb.MsgApp.Enum(), Index: &index, Entries: []*raftpb.Entry{{Data: data}}}
}

func newSnapshot(sizeBytes int) *raftpb.Message {
	return &raftpb.Message{Type: raftpb.MsgSnap.Enum(), Snapshot: &raftpb.Snapshot{Data: make([]byte, sizeBytes)}}
}

func TestRaftSenderKeepsOrderAndCarriesLargestMessages(t *testing.T) {
	received := make(chan *raftpb.Message, 2000)
	address := startRaftServer(t, func(_ context.Context, message *raftpb.Message) error {
		received <- message
		return nil
	})
	sender := newTestSender(t, func(message *raftpb.Message) { t.Errorf("dropped a %v", message.GetType()) })
	for _, large := range []*raftpb.Message{
		newSnapshot(30 << 20), newAppend(0, make([]byte, bulkmoverpb.MaxMessageBytes)),
	} {
		var messages []*raftpb.Message
		for index := range 1000 {
			messages = append(messages, newAppend(uint64(index), make([]byte, index*7)))
		}
		messages[500] = large
		for _, message := range messages {
			sender.Send(address, message)
		}
		for index, expected := range messages {
			if !proto.Equal(receiveValue(t, received), expected) {
				t.Fatalf("message %d differs from the one sent", index)
			}
		}
	}
}

func TestHeartbeatPassesFullAppendQueue(t *testing.T) {
	heartbeats := make(chan *raftpb.Message, 1)
	address := startRaftServer(t, func(ctx context.Context, message *raftpb.Message) error {
		if message.GetType() == raftpb.MsgApp {
			<-ctx.Done()
			return ctx.Err()
		}
		heartbeats <- message
		return nil
	})
	var droppedCount atomic.Int64
	sender := newTestSender(t, func(*raftpb.Message) { droppedCount.Add(1) })
	const messageCount, messageBytes = 200, 1 << 20
	data := make([]byte, messageBytes)
	for index := range messageCount {
		sender.Send(address, newAppend(uint64(index), data))
	}
	if acceptedBytes := (messageCount - droppedCount.Load()) * messageBytes; acceptedBytes >
		appendQueueBytes+streamWindowBytes+4*messageBytes {
		t.Errorf("the sender accepted %d bytes for a blocked receiver", acceptedBytes)
	}
	sender.Send(address, &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum()})
	receiveValue(t, heartbeats)
}

func TestRaftSenderReportsFailures(t *testing.T) {
	rejecting := startRaftServer(t, func(context.Context, *raftpb.Message) error { return errors.New("rejected") })
	failures := make(chan *raftpb.Message, 1)
	sender := newTestSender(t, func(message *raftpb.Message) { failures <- message })
	expectFailure := func(address clusterpb.PeerAddress, message *raftpb.Message) {
		sender.Send(address, message)
		if receiveValue(t, failures) != message {
			t.Errorf("onFailure got another message than the %v", message.GetType())
		}
	}
	expectFailure(startFailingServer(t), newAppend(1, nil))
	expectFailure(rejecting, newSnapshot(10))
	sender.Close()
	expectFailure(rejecting, newAppend(2, nil))
}

func TestRaftSenderReopensFailedStream(t *testing.T) {
	received := make(chan *raftpb.Message, 1)
	address := startRaftServer(t, func(_ context.Context, message *raftpb.Message) error {
		if message.GetType() == raftpb.MsgSnap {
			return errors.New("rejected")
		}
		received <- message
		return nil
	})
	var sender *RaftSender
	sender = newTestSender(t, func(*raftpb.Message) { sender.Send(address, newAppend(7, nil)) })
	sender.Send(address, newSnapshot(1))
	if index := receiveValue(t, received).GetIndex(); index != 7 {
		t.Errorf("received index %d; expected 7", index)
	}
}

func TestResponsesReturnOnTheStreamOfTheirRequest(t *testing.T) {
	const leaderID, followerID = 1, 2
	// The follower cannot reach the leader at this address, so a response that takes a lane fails.
	leaderAddress, failures := startFailingServer(t), make(chan *raftpb.Message, 1)
	var follower *RaftSender
	sendResponse := func(messageType raftpb.MessageType) {
		follower.Send(leaderAddress,
			&raftpb.Message{Type: &messageType, From: new(uint64(followerID)), To: new(uint64(leaderID))})
	}
	follower = NewRaftSender(newTestPool(t, testConfig), func(_ context.Context, request *raftpb.Message) error {
		sendResponse(responseTypes[request.GetType()])
		return nil
	}, func(message *raftpb.Message) { failures <- message })
	t.Cleanup(follower.Close)
	followerAddress := startServer(t, follower.RegisterReceiver)

	responses := make(chan *raftpb.Message, 1)
	leader := NewRaftSender(newTestPool(t, testConfig), func(_ context.Context, response *raftpb.Message) error {
		responses <- response
		return nil
	}, func(message *raftpb.Message) { t.Errorf("dropped a %v", message.GetType()) })
	for requestType, expectedType := range responseTypes {
		leader.Send(followerAddress,
			&raftpb.Message{Type: &requestType, From: new(uint64(leaderID)), To: new(uint64(followerID))})
		if responseType := receiveValue(t, responses).GetType(); responseType != expectedType {
			t.Errorf("received a %v; expected a %v", responseType, expectedType)
		}
	}

	leader.Close()
	for hasQueue := true; hasQueue; time.Sleep(time.Millisecond) {
		follower.mutex.Lock()
		hasQueue = len(follower.responseQueues) > 0
		follower.mutex.Unlock()
	}
	sendResponse(raftpb.MsgAppResp)
	receiveValue(t, failures)
}

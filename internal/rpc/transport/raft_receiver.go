package transport

import (
	"maps"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc"

	"github.com/porchester-graph/bulkmover/api/clustergrpc"
)

// A response to a heartbeat or an append returns on the stream that brought the latest such request. TCP then
// acknowledges each message within the next one in the other direction. On a stream that only one end writes, most
// messages cost a second packet (journal/foreground-cost.md).

// responseKey identifies the responses of one type to one replica.
type responseKey struct {
	replicaID   uint64
	messageType raftpb.MessageType
}

var responseTypes = map[raftpb.MessageType]raftpb.MessageType{
	raftpb.MsgHeartbeat: raftpb.MsgHeartbeatResp,
	raftpb.MsgApp:       raftpb.MsgAppResp,
}

// RegisterReceiver makes server accept the streams of peers.
func (s *RaftSender) RegisterReceiver(server *grpc.Server) {
	clustergrpc.RegisterRaftTransportServer(server, raftReceiver{sender: s})
}

type raftReceiver struct {
	clustergrpc.UnimplementedRaftTransportServer
	sender *RaftSender
}

// Send serves one stream that a peer has opened.
func (r raftReceiver) Send(stream clustergrpc.RaftTransport_SendServer) error {
	s, responses := r.sender, newMessageQueue()
	receiverDone, senderDone := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(senderDone)
		s.sendResponses(stream, responses, receiverDone)
	}()
	err := receiveMessages(stream, func(message *raftpb.Message) error {
		if responseType, hasResponse := responseTypes[message.GetType()]; hasResponse {
			s.mutex.Lock()
			s.responseQueues[responseKey{message.GetFrom(), responseType}] = responses
			s.mutex.Unlock()
		}
		return s.deliver(stream.Context(), message)
	})
	s.mutex.Lock()
	maps.DeleteFunc(s.responseQueues, func(_ responseKey, queue *messageQueue) bool { return queue == responses })
	s.mutex.Unlock()
	close(receiverDone)
	<-senderDone
	return err
}

// sendResponses returns once receiverDone is closed and queue is empty.
func (s *RaftSender) sendResponses(
	stream clustergrpc.RaftTransport_SendServer, queue *messageQueue, receiverDone <-chan struct{},
) {
	var batch []queuedMessage
	for isLast := false; !isLast; {
		select {
		case <-queue.wakeup:
		case <-receiverDone:
			isLast = true
		}
		for batch = s.dequeueBatch(queue, batch); len(batch) > 0; batch = s.dequeueBatch(queue, batch) {
			if sendMessages(stream, batch) != nil {
				s.reportFailures(batch)
			}
		}
	}
}

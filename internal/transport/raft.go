package transport

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/notify"
)

const (
	// The queue limits count unsent messages. A queue below its limit accepts a message of any size.
	appendQueueBytes   = 64 << 20
	priorityQueueBytes = 4 << 20
	// targetBatchBytes ends a batch, so that the receiver can append one while the next is in transit.
	// A larger message travels alone.
	targetBatchBytes = 1 << 20
	// messageOverheadBytes approximates the memory of a queued message beyond its encoded size.
	messageOverheadBytes = 256
)

// RaftSender sends Raft messages asynchronously. Each address has two lanes, each with its own
// queue and connection: one for log entries and snapshots, and one for every other message, so that
// a large append cannot cause an election. It is safe for concurrent use.
type RaftSender struct {
	pool      *Pool
	onFailure func(*raftpb.Message)
	ctx       context.Context
	cancel    context.CancelFunc
	workers   sync.WaitGroup

	// mutex guards lanes and their queues.
	mutex sync.Mutex
	// lanes holds the lanes whose goroutine is running; it is nil after Close.
	lanes map[connectionKey]*raftLane
}

type raftLane struct {
	key         connectionKey
	queue       []queuedMessage
	queuedBytes int
	// wakeup has capacity 1 and is signaled after each addition to queue.
	wakeup chan struct{}

	// stream and cancelStream belong to the lane's goroutine. stream is nil between streams.
	stream       grpc.ClientStreamingClient[clusterpb.RaftBatch, bulkmoverpb.Empty]
	cancelStream context.CancelFunc
}

type queuedMessage struct {
	message   *raftpb.Message
	sizeBytes int
}

// NewRaftSender returns a sender that calls onFailure, from any goroutine including Send's caller,
// for each message that it drops. A message in transit on a connection that breaks is lost without
// that call, except for a MsgSnap: it is either passed to the receiver's deliver or reported.
func NewRaftSender(pool *Pool, onFailure func(*raftpb.Message)) *RaftSender {
	ctx, cancel := context.WithCancel(context.Background())
	return &RaftSender{pool: pool, onFailure: onFailure, ctx: ctx, cancel: cancel, lanes: map[connectionKey]*raftLane{}}
}

// Send queues message and never blocks. The caller must not modify message afterwards.
func (s *RaftSender) Send(address clusterpb.PeerAddress, message *raftpb.Message) {
	if !s.enqueueMessage(address, message) {
		s.onFailure(message)
	}
}

func (s *RaftSender) enqueueMessage(address clusterpb.PeerAddress, message *raftpb.Message) bool {
	key, limitBytes := connectionKey{address: address, class: ClassRaft}, priorityQueueBytes
	switch message.GetType() {
	case raftpb.MsgApp, raftpb.MsgSnap, raftpb.MsgProp:
		key.class, limitBytes = classRaftAppend, appendQueueBytes
	}
	sizeBytes := proto.Size(message) + messageOverheadBytes

	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.lanes == nil {
		return false
	}
	lane := s.lanes[key]
	if lane == nil {
		lane = &raftLane{key: key, wakeup: make(chan struct{}, 1)}
		s.lanes[key] = lane
		s.workers.Go(func() { s.runLane(lane) })
	}
	if lane.queuedBytes >= limitBytes {
		return false
	}
	lane.queue = append(lane.queue, queuedMessage{message, sizeBytes})
	lane.queuedBytes += sizeBytes
	notify.Wake(lane.wakeup)
	return true
}

// Close discards the queued messages and waits for the sender's goroutines. The pool stays open.
func (s *RaftSender) Close() {
	s.mutex.Lock()
	s.lanes = nil
	s.mutex.Unlock()
	s.cancel()
	s.workers.Wait()
}

// runLane sends the lane's messages until Close, or until the lane has been idle for idleTimeout.
func (s *RaftSender) runLane(lane *raftLane) {
	defer lane.closeStream()
	idleTimer := time.NewTimer(idleTimeout)
	defer idleTimer.Stop()
	var batch []queuedMessage
	for s.ctx.Err() == nil {
		clear(batch)
		if batch = s.dequeueBatch(lane, batch[:0]); len(batch) > 0 {
			if err := s.sendBatch(lane, batch); err != nil && s.ctx.Err() == nil {
				slog.Debug("dropped Raft messages", "address", lane.key.address, "count", len(batch), "error", err)
				lane.closeStream()
				for _, queued := range batch {
					s.onFailure(queued.message)
				}
			}
			continue
		}
		idleTimer.Reset(idleTimeout)
		select {
		case <-lane.wakeup:
		case <-s.ctx.Done():
		case <-idleTimer.C:
			if s.removeIdleLane(lane) {
				return
			}
		}
	}
}

func (s *RaftSender) dequeueBatch(lane *raftLane, batch []queuedMessage) []queuedMessage {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	batchBytes := 0
	for _, queued := range lane.queue {
		if len(batch) > 0 && batchBytes+queued.sizeBytes > targetBatchBytes {
			break
		}
		batch = append(batch, queued)
		batchBytes += queued.sizeBytes
	}
	lane.queue = slices.Delete(lane.queue, 0, len(batch))
	lane.queuedBytes -= batchBytes
	return batch
}

func (s *RaftSender) removeIdleLane(lane *raftLane) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(lane.queue) > 0 {
		return false
	}
	delete(s.lanes, lane.key)
	return true
}

func (s *RaftSender) sendBatch(lane *raftLane, batch []queuedMessage) error {
	if lane.stream == nil {
		if err := s.openStream(lane); err != nil {
			return err
		}
	}
	batchBytes, hasSnapshot := 0, false
	for _, queued := range batch {
		batchBytes += queued.sizeBytes
		hasSnapshot = hasSnapshot || queued.message.GetType() == raftpb.MsgSnap
	}
	buffer := buffers.Get(batchBytes)
	defer buffers.Put(buffer)
	request := &clusterpb.RaftBatch{Messages: make([][]byte, len(batch))}
	unused := (*buffer)[:0]
	for index, queued := range batch {
		encoded, err := proto.MarshalOptions{}.MarshalAppend(unused, queued.message)
		if err != nil {
			return err
		}
		request.Messages[index], unused = encoded, encoded[len(encoded):]
	}
	sendErr := lane.stream.Send(request)
	if sendErr == nil && !hasSnapshot {
		return nil
	}
	// The stream's status explains a failed Send, and confirms a snapshot: Raft sends a follower
	// nothing more until it learns the snapshot's outcome.
	_, err := lane.stream.CloseAndRecv()
	lane.closeStream()
	return errors.Join(sendErr, err)
}

func (s *RaftSender) openStream(lane *raftLane) error {
	connection, err := s.pool.Get(lane.key.address, lane.key.class)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(s.ctx)
	stream, err := clusterpb.NewRaftTransportClient(connection).Send(ctx)
	if err != nil {
		cancel()
		return err
	}
	lane.stream, lane.cancelStream = stream, cancel
	return nil
}

func (l *raftLane) closeStream() {
	if l.stream != nil {
		l.cancelStream()
		l.stream = nil
	}
}

// RegisterRaftReceiver passes each received message to deliver, which then owns it. deliver is
// called concurrently for different lanes; blocking in it delays only its own lane. An error ends
// the stream and drops the messages in transit on it.
func RegisterRaftReceiver(server *grpc.Server, deliver func(ctx context.Context, message *raftpb.Message) error) {
	clusterpb.RegisterRaftTransportServer(server, &raftReceiver{deliver: deliver})
}

type raftReceiver struct {
	clusterpb.UnimplementedRaftTransportServer
	deliver func(ctx context.Context, message *raftpb.Message) error
}

func (r *raftReceiver) Send(stream grpc.ClientStreamingServer[clusterpb.RaftBatch, bulkmoverpb.Empty]) error {
	for {
		batch, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return stream.SendAndClose(&bulkmoverpb.Empty{})
		}
		if err != nil {
			return err
		}
		for _, encoded := range batch.Messages {
			message := &raftpb.Message{}
			if err := proto.Unmarshal(encoded, message); err != nil {
				return status.Errorf(codes.InvalidArgument, "decode a Raft message of %d bytes: %v", len(encoded), err)
			}
			if err := r.deliver(stream.Context(), message); err != nil {
				return err
			}
		}
	}
}

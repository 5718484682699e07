package transport

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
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

// RaftSender sends Raft messages asynchronously, and receives them. Each address has two lanes, each with its own
// queue and connection: one for log entries and snapshots, and one for every other message, so that
// a large append cannot cause an election. It is safe for concurrent use.
type RaftSender struct {
	pool      *Pool
	deliver   func(ctx context.Context, message *raftpb.Message) error
	onFailure func(*raftpb.Message)
	ctx       context.Context
	cancel    context.CancelFunc
	workers   sync.WaitGroup

	// mutex guards lanes, responseQueues and every messageQueue.
	mutex sync.Mutex
	// lanes holds the lanes whose goroutine is running; it is nil after Close.
	lanes map[connectionKey]*raftLane
	// responseQueues routes responses back over the streams that peers have opened. Any other response uses a lane.
	responseQueues map[responseKey]*messageQueue
}

type messageQueue struct {
	messages    []queuedMessage
	queuedBytes int
	// wakeup has capacity 1 and is signaled after each addition to messages.
	wakeup chan struct{}
}

func newMessageQueue() *messageQueue { return &messageQueue{wakeup: make(chan struct{}, 1)} }

type raftLane struct {
	key   connectionKey
	queue *messageQueue

	// The rest belongs to the lane's goroutine. stream is nil between streams.
	stream       clustergrpc.RaftTransport_SendClient
	cancelStream context.CancelFunc
	// streamResult receives the stream's status, after its last response has been delivered.
	streamResult chan error
}

type queuedMessage struct {
	message      *raftpb.Message
	encodedBytes int
}

func (m queuedMessage) getMemoryBytes() int { return m.encodedBytes + messageOverheadBytes }

// NewRaftSender returns a sender that calls onFailure, from any goroutine including Send's caller,
// for each message that it drops. A message in transit on a connection that breaks is lost without
// that call, except for a MsgSnap: it is either passed to the receiver's deliver or reported.
//
// It passes each received message to deliver, which then owns it. deliver is called concurrently for different
// streams; blocking in it delays only its own. An error ends the stream and drops the messages in transit on it.
func NewRaftSender(
	pool *Pool, deliver func(ctx context.Context, message *raftpb.Message) error, onFailure func(*raftpb.Message),
) *RaftSender {
	ctx, cancel := context.WithCancel(context.Background())
	return &RaftSender{
		pool: pool, deliver: deliver, onFailure: onFailure, ctx: ctx, cancel: cancel,
		lanes: map[connectionKey]*raftLane{}, responseQueues: map[responseKey]*messageQueue{},
	}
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
	queued := queuedMessage{message, proto.Size(message)}

	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.lanes == nil {
		return false
	}
	queue := s.responseQueues[responseKey{message.GetTo(), message.GetType()}]
	if queue == nil {
		queue = s.getLaneLocked(key).queue
	}
	if queue.queuedBytes >= limitBytes {
		return false
	}
	queue.messages = append(queue.messages, queued)
	queue.queuedBytes += queued.getMemoryBytes()
	notify.Wake(queue.wakeup)
	return true
}

// getLaneLocked starts the lane if it is not running.
func (s *RaftSender) getLaneLocked(key connectionKey) *raftLane {
	lane := s.lanes[key]
	if lane == nil {
		lane = &raftLane{key: key, queue: newMessageQueue()}
		s.lanes[key] = lane
		s.workers.Go(func() { s.runLane(lane) })
	}
	return lane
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
		batch = s.dequeueBatch(lane.queue, batch)
		if len(batch) > 0 {
			if err := s.sendBatch(lane, batch); err != nil && s.ctx.Err() == nil {
				slog.Debug("dropped Raft messages", "address", lane.key.address, "count", len(batch), "error", err)
				lane.closeStream()
				s.reportFailures(batch)
			}
			continue
		}
		idleTimer.Reset(idleTimeout)
		select {
		case <-lane.queue.wakeup:
		case <-s.ctx.Done():
		case <-idleTimer.C:
			if s.removeIdleLane(lane) {
				return
			}
		}
	}
}

func (s *RaftSender) reportFailures(batch []queuedMessage) {
	for _, queued := range batch {
		s.onFailure(queued.message)
	}
}

// dequeueBatch reuses the memory of previous.
func (s *RaftSender) dequeueBatch(queue *messageQueue, previous []queuedMessage) []queuedMessage {
	clear(previous)
	batch := previous[:0]
	s.mutex.Lock()
	defer s.mutex.Unlock()
	batchBytes := 0
	for _, queued := range queue.messages {
		if len(batch) > 0 && batchBytes+queued.getMemoryBytes() > targetBatchBytes {
			break
		}
		batch = append(batch, queued)
		batchBytes += queued.getMemoryBytes()
	}
	queue.messages = slices.Delete(queue.messages, 0, len(batch))
	queue.queuedBytes -= batchBytes
	return batch
}

func (s *RaftSender) removeIdleLane(lane *raftLane) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(lane.queue.messages) > 0 {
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
	sendErr := sendMessages(lane.stream, batch)
	hasSnapshot := slices.ContainsFunc(batch,
		func(queued queuedMessage) bool { return queued.message.GetType() == raftpb.MsgSnap })
	if sendErr == nil && !hasSnapshot {
		return nil
	}
	// The stream's status explains a failed Send, and confirms a snapshot: Raft sends a follower
	// nothing more until it learns the snapshot's outcome.
	_ = lane.stream.CloseSend() // It returns no error.
	err := <-lane.streamResult
	lane.closeStream()
	return errors.Join(sendErr, err)
}

func (s *RaftSender) openStream(lane *raftLane) error {
	connection, err := s.pool.Get(lane.key.address, lane.key.class)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(s.ctx)
	stream, err := clustergrpc.NewRaftTransportClient(connection).Send(ctx)
	if err != nil {
		cancel()
		return err
	}
	result := make(chan error, 1)
	s.workers.Go(func() {
		defer cancel()
		result <- receiveMessages(stream, func(message *raftpb.Message) error { return s.deliver(ctx, message) })
	})
	lane.stream, lane.cancelStream, lane.streamResult = stream, cancel, result
	return nil
}

func (l *raftLane) closeStream() {
	if l.stream != nil {
		l.cancelStream()
		l.stream = nil
	}
}

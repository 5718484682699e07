package multiplex

import (
	"context"
	"errors"
	"hash/crc32"
	"iter"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/base/lockfree"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
)

const (
	// reopenInterval spaces the attempts to open a stream at a node that rejects it.
	reopenInterval = time.Second
	// While a stream opens, maxEarlyUnaryCalls are made as unary calls, which cost the node many times as much.
	// Further calls first wait for the stream, for openTimeout and lateUnaryInterval for each earlier call.
	maxEarlyUnaryCalls, openTimeout, lateUnaryInterval = 8, 100 * time.Millisecond, 250 * time.Microsecond
	// MaxSentCalls unanswered calls stop further messages. It is below the limit of the smallest node, so that
	// a burst waits in the client, where it costs nothing, instead of being refused and repeated.
	MaxSentCalls = 4096
	// A call is light if its partition has fewer than maxLightCalls others. It passes the backlog of other partitions,
	// and their limits on sent calls and queued bytes are higher for it by an eighth.
	maxLightCalls = 256
	// partitionCounterCount bounds the counters of calls. Partitions whose names collide share one.
	partitionCounterCount = 1024
	// With busySentCalls unanswered, messages are busyInterval apart. Each message wakes threads
	// in three nodes, so this saves a sixth of the CPU time of a busy stream (journal/request-path.md).
	busySentCalls = 32
	busyInterval  = 250 * time.Microsecond
	// A slow stream sends messagesPerLatency messages in the time that a call takes, if that puts them
	// at least minSlowInterval apart. The cost per message then falls as a node nears saturation.
	messagesPerLatency               = 8
	minSlowInterval, maxSlowInterval = 500 * time.Microsecond, 3 * time.Millisecond
	latencyAverageMessages           = 16
	// Another partition's calls would wait out that interval too. It is not used for neighborTimeout after a call whose
	// partition had at most maxNeighborCalls, while another had more than maxLightCalls.
	neighborTimeout, maxNeighborCalls = time.Second, maxLightCalls / 4
)

// ErrQueueFull means that a call was not sent, because the node does not receive calls as fast as they are made.
var ErrQueueFull = errors.New("the queue of unsent calls is full")

// Client multiplexes calls over one connection. It is safe for concurrent use.
type Client struct {
	ctx        context.Context
	connection grpc.ClientConnInterface
	// opening is set while a goroutine opens or receives from a stream.
	opening atomic.Pointer[openAttempt]
	// stream is nil unless the node has accepted it.
	stream atomic.Pointer[clientStream]
}

type openAttempt struct {
	// done is closed once the stream is open or has failed to open.
	done      chan struct{}
	callCount atomic.Int64
}

// NewClient returns a client whose streams end with ctx. It opens one on first use.
func NewClient(ctx context.Context, connection grpc.ClientConnInterface) *Client {
	return &Client{ctx: ctx, connection: connection}
}

// IsOpen reports whether the node has accepted a stream that has not ended.
func (c *Client) IsOpen() bool { return c.stream.Load() != nil }

// Start queues one call, and does not retain request. The caller must then call Wait. The errors are
// ErrRequiresUnary and ErrQueueFull.
//
// The first calls do not wait for a stream to open. So the unary call reports every failure to connect or
// to authorize, and serves a node without KV.Multiplex.
func (c *Client) Start(ctx context.Context, method Method, request proto.Message) (*Call, error) {
	stream := c.stream.Load()
	if stream == nil {
		stream = c.openStream(ctx)
	}
	size := proto.Size(request)
	if stream == nil || size > MaxPayloadBytes || ctx.Err() != nil {
		return nil, ErrRequiresUnary
	}
	encoded, err := proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(make([]byte, 0, size), request)
	if err != nil {
		return nil, ErrRequiresUnary
	}
	call := &Call{stream: stream, message: bulkmoverpb.CallBatch_Call{
		Method: method, Request: encoded,
	}, done: make(chan struct{})}
	call.deadline, _ = ctx.Deadline()
	call.partitionCalls = &stream.partitionCalls[crc32.ChecksumIEEE(findPartition(encoded))%partitionCounterCount]
	callCount := call.partitionCalls.Add(1)
	if callCount == maxLightCalls+1 {
		stream.heavyPartitionCount.Add(1)
	}
	call.isLight, call.isNeighbor = callCount <= maxLightCalls, callCount <= maxNeighborCalls && stream.heavyPartitionCount.Load() > 0
	if err := stream.enqueueCall(call); err != nil {
		call.leavePartitionCount()
		return nil, err
	}
	return call, nil
}

// Open starts opening a stream, unless one is open or being opened.
func (c *Client) Open() {
	if attempt := (&openAttempt{done: make(chan struct{})}); c.opening.CompareAndSwap(nil, attempt) {
		go c.runStream(attempt)
	}
}

// openStream calls Open. It returns nil if the call must be unary.
func (c *Client) openStream(ctx context.Context) *clientStream {
	attempt := c.opening.Load()
	if attempt == nil {
		c.Open()
		return nil
	}
	callCount := attempt.callCount.Add(1)
	if callCount < maxEarlyUnaryCalls {
		return nil
	}
	_ = notify.WaitForWakeup(ctx, attempt.done, openTimeout+time.Duration(min(callCount, MaxSentCalls))*lateUnaryInterval)
	return c.stream.Load()
}

func (c *Client) runStream(attempt *openAttempt) {
	defer c.opening.Store(nil)
	endAttempt := sync.OnceFunc(func() { close(attempt.done) })
	defer endAttempt()
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	opened, err := bulkmoverpb.NewKVClient(c.connection).Multiplex(ctx)
	if err != nil {
		return
	}
	// A stream that ends without headers gives nil and no error.
	if header, _ := opened.Header(); header == nil {
		endAttempt()
		_ = notify.Sleep(ctx, reopenInterval)
		return
	}
	stream := &clientStream{stream: opened, wake: make(chan struct{}, 1), pending: map[uint64]*Call{}}
	go stream.sendCalls(ctx)
	c.stream.Store(stream)
	endAttempt()
	err = stream.receiveResults()
	c.stream.Store(nil)
	stream.close(status.Errorf(codes.Unavailable, "the stream ended before the call was answered: %s",
		status.Convert(err).Message()))
}

type clientStream struct {
	stream bulkmoverpb.KV_MultiplexClient
	wake   chan struct{}
	// incoming holds the calls that are not yet pending, so that starting a call does not take the mutex.
	incoming lockfree.Queue[*Call]
	// queuedBytes counts incoming and unsent.
	queuedBytes atomic.Int64
	// partitionCalls counts the calls between Start and Wait, by a hash of their partition.
	partitionCalls [partitionCounterCount]atomic.Int32
	// heavyPartitionCount is the number of those counts that are over maxLightCalls.
	heavyPartitionCount atomic.Int32
	// timers holds the *time.Timer values of WaitForAnswer. A global pool would share them between synctest bubbles.
	timers sync.Pool

	mutex  sync.Mutex
	lastID uint64
	// pending holds the calls that have not ended, by ID. It is nil after close.
	pending map[uint64]*Call
	// sentCount is the number of pending calls that have been sent.
	sentCount int
	// latency is a moving average over the first call of each message received.
	latency time.Duration
	echo    echoClock
	// neighborSentAt is when the latest call with isNeighbor was sent.
	neighborSentAt time.Time
	// The unsent queues can include calls that have ended, which are never sent. Writes have their own, with up to
	// half of each message. The caller limits how many are in progress, so they would get almost no throughput if they
	// waited behind an overloaded node's backlog of reads.
	unsentWrites, unsentReads queue[*Call]
	// unsentLight has the light calls that arrived while the stream was at MaxSentCalls or had a backlog.
	unsentLight queue[*Call]
}

func (s *clientStream) enqueueCall(call *Call) error {
	if queuedBytes := s.queuedBytes.Load(); queuedBytes >= maxQueuedCallBytes &&
		(!call.isLight || queuedBytes >= maxQueuedCallBytes+maxQueuedCallBytes/8) {
		return ErrQueueFull
	}
	s.queuedBytes.Add(int64(len(call.message.Request) + itemOverheadBytes))
	if !s.incoming.Push(call) {
		return ErrRequiresUnary
	}
	notify.Wake(s.wake)
	return nil
}

// admitCallsLocked gives each of calls an ID, and makes it pending and unsent.
func (s *clientStream) admitCallsLocked(calls iter.Seq[*Call]) {
	for call := range calls {
		s.lastID++
		call.message.Id, s.pending[s.lastID] = s.lastID, call
		unsent := &s.unsentWrites
		if call.isLight && (s.sentCount >= MaxSentCalls || s.unsentWrites.byteCount+s.unsentReads.byteCount >= targetBatchBytes) {
			unsent = &s.unsentLight
		} else if isRead(&call.message) {
			unsent = &s.unsentReads
		}
		unsent.push(call, len(call.message.Request))
	}
}

// failCall ends call, unless it has ended: with errIfSent if it may have reached the node.
func (s *clientStream) failCall(call *Call, errIfSent error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.admitCallsLocked(s.incoming.PopAll())
	s.failCallLocked(call, errIfSent)
}

func (s *clientStream) failCallLocked(call *Call, errIfSent error) {
	if s.pending[call.message.Id] == nil {
		return
	}
	delete(s.pending, call.message.Id)
	if call.err = ErrRequiresUnary; call.isSent {
		call.err = errIfSent
		s.sentCount--
		notify.Wake(s.wake)
	}
	close(call.done)
}

func (s *clientStream) close(errIfSent error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.admitCallsLocked(s.incoming.Close())
	for _, call := range s.pending {
		s.failCallLocked(call, errIfSent)
	}
	s.pending = nil
}

// sendCalls returns when the stream ends, which receiveResults reports.
func (s *clientStream) sendCalls(ctx context.Context) {
	var calls []*Call
	for {
		s.mutex.Lock()
		s.admitCallsLocked(s.incoming.PopAll())
		calls = calls[:0]
		if s.canSendLocked() {
			calls = s.popBatchLocked(calls)
		}
		batch := s.markSentLocked(calls)
		hasMore, interval := s.canSendLocked(), s.getSendIntervalLocked()
		s.mutex.Unlock()
		clear(calls)
		if len(batch.Calls) > 0 && s.stream.Send(batch) != nil {
			return
		}
		if !hasMore {
			time.Sleep(interval)
			select {
			case <-s.wake:
			case <-ctx.Done():
				return
			}
		}
	}
}

// getSendIntervalLocked returns how long to wait after a message, so that the next one carries more calls.
func (s *clientStream) getSendIntervalLocked() time.Duration {
	// A message with more than one group of calls saves little more.
	interval := s.latency / time.Duration(max(messagesPerLatency, s.sentCount/maxGroupCalls))
	switch {
	case s.sentCount >= messagesPerLatency && interval >= minSlowInterval && time.Since(s.neighborSentAt) > neighborTimeout:
		return min(interval, maxSlowInterval)
	case s.sentCount >= busySentCalls:
		return busyInterval
	}
	return 0
}

func (s *clientStream) canSendLocked() bool {
	return len(s.unsentWrites.items)+len(s.unsentReads.items) > 0 && s.sentCount < MaxSentCalls ||
		len(s.unsentLight.items) > 0 && s.sentCount < MaxSentCalls+MaxSentCalls/8
}

// popBatchLocked appends the calls of the next message to calls.
func (s *clientStream) popBatchLocked(calls []*Call) []*Call {
	calls, lightBytes := s.unsentLight.popBatch(calls, targetBatchBytes/2)
	// The message ends at MaxSentCalls, which leaves the rest to light calls.
	freeBytes := targetBatchBytes - lightBytes
	if freeCount := MaxSentCalls - s.sentCount; freeCount < freeBytes/itemOverheadBytes {
		freeBytes = freeCount * itemOverheadBytes
	}
	calls, writeBytes := s.unsentWrites.popBatch(calls, freeBytes/2)
	calls, readBytes := s.unsentReads.popBatch(calls, freeBytes-writeBytes)
	s.queuedBytes.Add(-int64(lightBytes + writeBytes + readBytes))
	return calls
}

// markSentLocked returns the message for those of calls that have not ended. Its timeout is their longest.
func (s *clientStream) markSentLocked(calls []*Call) *bulkmoverpb.CallBatch {
	batch := &bulkmoverpb.CallBatch{Calls: make([]*bulkmoverpb.CallBatch_Call, 0, len(calls))}
	var latestDeadline time.Time
	isUnlimited, now := false, time.Now()
	for _, call := range calls {
		if call.err != nil {
			continue
		}
		call.isSent, call.sentAt, batch.Calls = true, now, append(batch.Calls, &call.message)
		if call.isNeighbor {
			s.neighborSentAt = now
		}
		isUnlimited = isUnlimited || call.deadline.IsZero()
		if call.deadline.After(latestDeadline) {
			latestDeadline = call.deadline
		}
	}
	if s.sentCount += len(batch.Calls); len(batch.Calls) > 0 {
		batch.EchoedSentAtUs = s.echo.takeEcho(now)
	}
	if !isUnlimited {
		batch.TimeoutMs = uint32(min(max(time.Until(latestDeadline).Milliseconds(), 0)+1, math.MaxUint32))
	}
	return batch
}

func (s *clientStream) receiveResults() error {
	var answered []*Call
	for {
		batch, err := s.stream.Recv()
		if err != nil {
			return err
		}
		now := time.Now()
		s.mutex.Lock()
		s.echo.observeResults(batch.SentAtUs, now)
		for _, result := range batch.Results {
			if call := s.pending[result.Id]; call != nil && call.isSent {
				delete(s.pending, result.Id)
				call.result, answered = result, append(answered, call)
			}
		}
		s.sentCount -= len(answered)
		if len(answered) > 0 {
			s.latency += (now.Sub(answered[0].sentAt) - s.latency) / latencyAverageMessages
		}
		canSend := s.canSendLocked()
		s.mutex.Unlock()
		if canSend {
			notify.Wake(s.wake)
		}
		// Waking a goroutine can take a system call, so the mutex is released first.
		for _, call := range answered {
			close(call.done)
		}
		clear(answered)
		answered = answered[:0]
	}
}

package simulation

import (
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

const (
	minLatency = 100 * time.Microsecond
	maxLatency = 1500 * time.Microsecond
	// maxResetDelay is the longest time until a transport reports a broken connection.
	maxResetDelay = 10 * time.Second
)

// Neither error has a Refusal detail: the call may have taken effect, or may still.
var (
	errTimeout        = status.Error(codes.DeadlineExceeded, "the call timed out")
	errConnectionLost = status.Error(codes.Unavailable, "the connection was lost")
)

type link struct{ from, to *node }

// network holds the message faults in force. Each probability applies to each message.
type network struct {
	lossProbability, duplicationProbability, delayProbability float64
	// silenceProbability is the share of lost calls that end only with their timeout.
	silenceProbability float64
	// cutCounts holds the number of faults that cut each link.
	cutCounts map[link]int
}

func (s *simulation) isCut(from, to *node) bool {
	return len(s.network.cutCounts) > 0 && s.network.cutCounts[link{from, to}] > 0
}

// canReach reports whether a request to peer would be answered now.
func (n *node) canReach(peer *node) bool {
	return peer.isRunning() && !n.isCut(n, peer) && !n.isCut(peer, n)
}

// sendMessage runs deliver on to after a latency, or else onLoss. A nil node is a client.
func (s *simulation) sendMessage(from, to *node, deliver, onLoss func()) {
	latency := s.drawDuration(minLatency, maxLatency)
	isLost := s.isCut(from, to)
	switch {
	case from == to:
		latency = minLatency
	case s.drawChance(s.network.lossProbability):
		s.counts["message lost"]++
		isLost = true
	case s.drawChance(s.network.delayProbability):
		s.counts["message delayed"]++
		latency = s.drawDuration(0, drawElement(s.random, 50*time.Millisecond, time.Second, 15*time.Second))
	}
	s.schedule(latency, func() {
		switch {
		case isLost || to != nil && to.process == nil:
			onLoss()
		case to == nil:
			deliver()
		default:
			to.runInProcess(to.process, deliver)
		}
	})
}

type responder func(proto.Message, error)

// call is one request. Messages are shared, not copied, so no receiver may modify one.
type call struct {
	from, to *node
	request  proto.Message
	// handle is nil once the call has ended at the caller.
	handle responder
	// isCancelled is true once the cancellation has reached the server.
	isCancelled bool
	// reportProgress delivers the progress of an export or a download to the caller.
	reportProgress func(completedBytes uint64)
}

// startCall sends request. handle runs at most once, in the caller's current process.
func (s *simulation) startCall(from, to *node, request proto.Message, timeout time.Duration, handle responder) *call {
	c := &call{from: from, to: to, request: request, handle: handle, reportProgress: func(uint64) {}}
	if from != nil {
		caller := from.process
		c.handle = func(response proto.Message, err error) {
			from.runInProcess(caller, func() { handle(response, err) })
		}
	}
	if timeout > 0 {
		s.schedule(timeout, func() { c.complete(nil, errTimeout) })
	}
	send := func() { s.sendMessage(from, to, func() { to.serveCall(c) }, func() { s.breakCall(c) }) }
	if s.interceptCall != nil && s.interceptCall(to, request, send) {
		return c
	}
	send()
	// A client's write without an ID is not idempotent, and no transport repeats it.
	command, _ := request.(*clusterpb.Command)
	if write := command.GetWrite(); (write == nil || write.Id != nil) &&
		s.drawChance(s.network.duplicationProbability) {
		s.counts["call duplicated"]++
		s.schedule(s.drawDuration(0, drawElement(s.random, 10*time.Millisecond, time.Second, 20*time.Second)), send)
	}
	return c
}

func (c *call) complete(response proto.Message, err error) {
	if handle := c.handle; handle != nil {
		c.handle = nil
		handle(response, err)
	}
}

// cancelCall ends c at the caller. The server learns of that late, or never.
func (s *simulation) cancelCall(c *call) {
	if c.handle != nil {
		c.handle = nil
		s.counts["call cancelled"]++
		s.sendMessage(c.from, c.to, func() { c.isCancelled = true }, func() {})
	}
}

// breakCall fails a call whose request, response or server was lost.
func (s *simulation) breakCall(c *call) {
	delay := s.drawDuration(0, drawElement(s.random, 10*time.Millisecond, maxResetDelay))
	if c.to.process == nil && !c.to.hasLostPower {
		delay = maxLatency
	} else if s.drawChance(s.network.silenceProbability) {
		s.counts["call lost without an error"]++
		return
	}
	s.schedule(delay, func() { c.complete(nil, errConnectionLost) })
}

func (n *node) serveCall(c *call) {
	n.lastCallNumber++
	number, server := n.lastCallNumber, n.process
	server.openCalls[number] = c
	n.handleRequest(c, func(response proto.Message, err error) {
		delete(server.openCalls, number)
		n.sendMessage(n, c.from, func() { c.complete(response, err) }, func() { n.breakCall(c) })
	})
}

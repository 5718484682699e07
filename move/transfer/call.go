// Package transfer copies a store from any of its replicas to a set of receivers. Moves and
// follower repair both use it.
//
// A Session is a pure state machine: it reads no clock and does no I/O. It requests calls through
// Calls, and Run (or a simulation) executes them and delivers their results. move.PeerService is the
// other side of those calls.
package transfer

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// Call is a request to the Peer service of the node at Address. The request's type selects the
// method.
type Call struct {
	ID      uint64
	Address clusterpb.PeerAddress
	Request proto.Message
	// Timeout is 0 for a call that ends only with its result or its cancellation.
	Timeout time.Duration
	// UnreachableLeaderID, unless it is 0, makes a follower of that node forward the call to it.
	UnreachableLeaderID uint64
	// ReportProgress is set by the environment. The executor of an export or a download passes it the bytes done so far.
	ReportProgress func(completedBytes uint64)
}

// outstandingCall is a call that has neither a result nor been cancelled.
type outstandingCall struct {
	handle         func(proto.Message, error)
	completedBytes uint64
	// advancedAt is when the call started, or completedBytes last rose.
	advancedAt time.Time
}

// Calls connects a pure state machine to its environment. It is not safe for concurrent use.
type Calls struct {
	// Now is the time of the event that is being handled. The environment sets it.
	Now time.Time
	// IdleStepInterval, unless it is 0, replaces StepInterval. A state machine sets it while nothing is urgent.
	IdleStepInterval time.Duration

	lastID      uint64
	outstanding map[uint64]*outstandingCall
	progressAt  time.Time
	started     []Call
	cancelled   []uint64
}

// NewCalls returns an empty Calls at time now.
func NewCalls(now time.Time) *Calls {
	return &Calls{Now: now, outstanding: map[uint64]*outstandingCall{}}
}

// StartCall requests a call and returns its ID. handle runs once, unless the call is cancelled.
func StartCall[Response proto.Message](calls *Calls, address clusterpb.PeerAddress, request proto.Message, timeout time.Duration, handle func(Response, error)) uint64 {
	calls.lastID++
	calls.outstanding[calls.lastID] = &outstandingCall{advancedAt: calls.Now, handle: func(response proto.Message, err error) {
		typed, _ := response.(Response)
		handle(typed, err)
	}}
	calls.started = append(calls.started, Call{ID: calls.lastID, Address: address, Request: request, Timeout: timeout})
	return calls.lastID
}

// StartForwardedCall is StartCall for an idempotent request to node leaderID, which the caller cannot reach. It is
// sent to follower, which forwards it if that node is still its leader.
func StartForwardedCall[Response proto.Message](
	calls *Calls, follower clusterpb.PeerAddress, leaderID uint64, request proto.Message, timeout time.Duration, handle func(Response, error),
) uint64 {
	id := StartCall(calls, follower, request, timeout, handle)
	calls.started[len(calls.started)-1].UnreachableLeaderID = leaderID
	return id
}

// Cancel abandons call id if it is outstanding. The call may still take effect.
func (c *Calls) Cancel(id uint64) {
	if c.IsOutstanding(id) {
		delete(c.outstanding, id)
		c.cancelled = append(c.cancelled, id)
	}
}

// IsOutstanding reports whether call id is waiting for its result. ID 0 never is.
func (c *Calls) IsOutstanding(id uint64) bool {
	return c.outstanding[id] != nil
}

// Deliver passes the result of call id to its handler. It ignores a duplicate or late result.
func (c *Calls) Deliver(id uint64, response proto.Message, err error) {
	if call := c.outstanding[id]; call != nil {
		delete(c.outstanding, id)
		call.handle(response, err)
	}
}

// DeliverProgress records the bytes that call id has completed so far.
func (c *Calls) DeliverProgress(id, completedBytes uint64) {
	if call := c.outstanding[id]; call != nil && completedBytes > call.completedBytes {
		call.completedBytes, call.advancedAt, c.progressAt = completedBytes, c.Now, c.Now
	}
}

// GetLatestProgressTime returns when any call last reported more completed bytes.
func (c *Calls) GetLatestProgressTime() time.Time { return c.progressAt }

// GetProgress returns the bytes that call id has completed, or 0 unless it is outstanding.
func (c *Calls) GetProgress(id uint64) uint64 {
	if call := c.outstanding[id]; call != nil {
		return call.completedBytes
	}
	return 0
}

// FailIfStalled ends call id with an error if it has completed no byte for timeout.
func (c *Calls) FailIfStalled(id uint64, timeout time.Duration) {
	if call := c.outstanding[id]; call != nil && c.Now.Sub(call.advancedAt) >= timeout {
		c.Cancel(id)
		call.handle(nil, fmt.Errorf("the call made no progress for %s after %d bytes", timeout, call.completedBytes))
	}
}

// Drain returns the calls that were started and cancelled since the previous Drain.
func (c *Calls) Drain() (started []Call, cancelled []uint64) {
	started, cancelled = c.started, c.cancelled
	c.started, c.cancelled = nil, nil
	return started, cancelled
}

// GetStepInterval returns the longest time until the next step.
func (c *Calls) GetStepInterval() time.Duration { return max(c.IdleStepInterval, StepInterval) }

package transport

import (
	"sync/atomic"
	"time"
)

// A reservation over smallReservationBytes may fill only three quarters of a budget, so that large
// messages never cause the refusal of small ones.
const smallReservationBytes = 128 << 10

// byteBudget bounds the memory of one kind of message.
type byteBudget struct {
	limitBytes int64
	refusal    error
	// usedBytes is the sum of the reservations. Only setSize takes it over limitBytes.
	usedBytes atomic.Int64
}

// reservation is one message's share of a budget. Only release is safe for concurrent use.
type reservation struct {
	budget *byteBudget
	// connection is nil without a ConnectionLimiter. Otherwise connectionBytes is its counter for this budget.
	// A forwarded request has no connection, and its partition's counter as connectionBytes.
	connection      *limitedConnection
	connectionBytes *atomic.Int64
	sizeBytes       atomic.Int64
}

// tryGrow returns a refusal if the budget is full, or if the connection's other messages hold more than
// would remain free. One connection therefore gets about half of the budget, and a second one half of the rest.
func (r *reservation) tryGrow(sizeBytes int64) error {
	previousBytes := r.sizeBytes.Load()
	limitBytes, addedBytes, otherBytes := r.budget.limitBytes, sizeBytes-previousBytes, int64(0)
	if sizeBytes > smallReservationBytes {
		limitBytes -= limitBytes / 4
	}
	if r.connectionBytes != nil {
		otherBytes = r.connectionBytes.Load() - previousBytes
	}
	for {
		usedBytes := r.budget.usedBytes.Load()
		freeBytes := limitBytes - usedBytes - addedBytes
		if freeBytes < 0 && r.connection != nil {
			r.connection.limiter.closeStalledConnections(time.Now())
		}
		if freeBytes < otherBytes {
			return r.budget.refusal
		}
		if r.budget.usedBytes.CompareAndSwap(usedBytes, usedBytes+addedBytes) {
			r.sizeBytes.Store(sizeBytes)
			r.chargeConnection(addedBytes)
			return nil
		}
	}
}

func (r *reservation) setSize(sizeBytes int64) {
	if addedBytes := sizeBytes - r.sizeBytes.Swap(sizeBytes); addedBytes != 0 {
		r.budget.usedBytes.Add(addedBytes)
		r.chargeConnection(addedBytes)
	}
}

func (r *reservation) chargeConnection(addedBytes int64) {
	if r.connectionBytes != nil {
		r.connectionBytes.Add(addedBytes)
	}
}

func (r *reservation) release() { r.setSize(0) }

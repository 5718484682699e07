package bulk

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

const (
	// idleConnectionTimeout closes a connection that carries no file. It is below the sender's silenceTimeout.
	idleConnectionTimeout = 5 * time.Second
	// descriptorsPerConnection covers the socket, and the staged file that it writes or reads.
	descriptorsPerConnection = 2
	// minimumWindow is how long a connection remembers its lowest delays. Clocks drift, and routes change.
	minimumWindow = 10 * time.Second
)

// connection is a receiver's end of a connection.
type connection struct {
	stream
	address clusterpb.PeerAddress
	// isReused is true once the connection has been idle, so the sender may have closed it since.
	isReused  bool
	idleTimer *time.Timer

	// oneWayDelay includes the offset between the two clocks. A connection for only one file takes that of its link.
	oneWayDelay *recentMinimum
	roundTrip   recentMinimum
	// roundTripNanoseconds passes the lowest round trip to the goroutine that writes grants.
	roundTripNanoseconds atomic.Int64
	// acceptsDelays is from the sender's response. unreportedDelay is then the queueing delay of the latest block
	// until a grant has carried it, and otherwise nil.
	acceptsDelays   bool
	unreportedDelay atomic.Pointer[time.Duration]
}

// recentMinimum is the lowest sample of the latest one to two minimumWindow. The zero value has none. It is safe for concurrent use.
type recentMinimum struct {
	mutex             sync.Mutex
	current, previous time.Duration
	startedAt         time.Time
}

func (m *recentMinimum) addSample(now time.Time, sample time.Duration) (minimum time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch {
	case m.startedAt.IsZero():
		m.current, m.previous, m.startedAt = sample, sample, now
	case now.Sub(m.startedAt) > minimumWindow:
		m.current, m.previous, m.startedAt = sample, m.current, now
	}
	m.current = min(m.current, sample)
	return min(m.current, m.previous)
}

// recordArrival takes the times of one block, and returns how much longer than the fastest it has travelled.
func (c *connection) recordArrival(grantedAt time.Time, senderClock time.Duration) (queueingDelay time.Duration) {
	now := time.Now()
	oneWayDelay := now.Sub(clockOrigin) - senderClock
	queueingDelay = oneWayDelay - c.oneWayDelay.addSample(now, oneWayDelay)
	c.roundTripNanoseconds.Store(int64(c.roundTrip.addSample(now, now.Sub(grantedAt))))
	if c.acceptsDelays {
		c.unreportedDelay.Store(&queueingDelay)
	}
	return queueingDelay
}

// writeGrant also reports the latest delay, from which the sender measures its link.
func (c *connection) writeGrant(blockBytes int) error {
	delay := noDelay
	if unreported := c.unreportedDelay.Swap(nil); unreported != nil {
		delay = *unreported
	}
	_, err := c.Write(encodeGrant(blockBytes, delay))
	return err
}

// connectionPool keeps connections between files, which saves a handshake and TCP's slow start for each.
type connectionPool struct {
	network Network
	// descriptors is charged for each connection until it is closed.
	descriptors *semaphore.Weighted

	mutex sync.Mutex
	// idle is ordered by the time of release.
	idle []*connection
	// waiterCount counts the callers that wait for descriptors. No connection stays idle while there is one.
	waiterCount int
	isClosed    bool
}

// acquireConnection returns a connection that the caller must release or close.
func (p *connectionPool) acquireConnection(ctx context.Context, address clusterpb.PeerAddress) (*connection, error) {
	if c := p.takeIdle(func(c *connection) bool { return c.address == address }); c != nil {
		return c, nil
	}
	if err := p.acquireDescriptors(ctx); err != nil {
		return nil, err
	}
	socket, err := p.network.DialStream(ctx, address)
	if err != nil {
		p.descriptors.Release(descriptorsPerConnection)
		return nil, fmt.Errorf("connect: %w", err)
	}
	return &connection{stream: newStream(socket), address: address, oneWayDelay: &recentMinimum{}}, nil
}

func (p *connectionPool) acquireDescriptors(ctx context.Context) error {
	if p.descriptors.TryAcquire(descriptorsPerConnection) {
		return nil
	}
	p.addWaiters(1)
	defer p.addWaiters(-1)
	p.closeIdle(func(*connection) bool { return true })
	return p.descriptors.Acquire(ctx, descriptorsPerConnection)
}

func (p *connectionPool) addWaiters(count int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.waiterCount += count
}

// takeIdle removes and returns the most recently used idle connection that matches, or nil.
func (p *connectionPool) takeIdle(isMatch func(*connection) bool) *connection {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for index, c := range slices.Backward(p.idle) {
		if isMatch(c) {
			p.idle = slices.Delete(p.idle, index, index+1)
			c.idleTimer.Stop()
			return c
		}
	}
	return nil
}

func (p *connectionPool) closeIdle(isMatch func(*connection) bool) {
	for c := p.takeIdle(isMatch); c != nil; c = p.takeIdle(isMatch) {
		p.closeConnection(c)
	}
}

// releaseConnection keeps c, which must be between two files, for another.
func (p *connectionPool) releaseConnection(c *connection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed || p.waiterCount > 0 {
		p.closeConnection(c)
		return
	}
	c.isReused = true
	c.idleTimer = time.AfterFunc(idleConnectionTimeout,
		func() { p.closeIdle(func(other *connection) bool { return other == c }) })
	p.idle = append(p.idle, c)
}

func (p *connectionPool) closeConnection(c *connection) {
	_ = c.Close()
	p.descriptors.Release(descriptorsPerConnection)
}

func (p *connectionPool) close() {
	p.mutex.Lock()
	p.isClosed = true
	p.mutex.Unlock()
	p.closeIdle(func(*connection) bool { return true })
}

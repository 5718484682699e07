package transport

import (
	"cmp"
	"container/list"
	"context"
	"log/slog"
	"net"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/peer"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/server/resources"
)

const (
	kvServicePrefix = "/bulkmover.v1.KV/"

	// A connection is stalled if it has had a message in transit for all of stallTimeout, and has moved less
	// than minProgressBytes in that time.
	stallTimeout       = 10 * time.Second
	minProgressBytes   = 1 << 20
	stallCheckInterval = time.Second
)

// ConnectionLimiter bounds the descriptors of accepted connections, without ever refusing a peer.
//
// A connection is pending until its first permitted call admits it. Peers are always admitted, and clients up to
// Budget.ClientConnectionCount. When the pending connections have used up the remaining descriptors, each new
// one closes an old one. See journal/resource-budget.md.
type ConnectionLimiter struct {
	budget  *resources.Budget
	logger  *slog.Logger
	refusal error
	// hasAbandonedMessages is true if a connection has closed with a message in transit since the last stall check.
	hasAbandonedMessages atomic.Bool
	// resumed is nil unless clients are paused, and is closed when they resume.
	resumed atomic.Pointer[chan struct{}]

	// mutex guards the fields below, and the fields of each connection that say so.
	mutex sync.Mutex
	// pending and clients hold each *limitedConnection of that kind, oldest first.
	pending, clients list.List
	stallsCheckedAt  time.Time
}

// NewConnectionLimiter returns a limiter that has no connection.
func NewConnectionLimiter(budget *resources.Budget, logger *slog.Logger) *ConnectionLimiter {
	return &ConnectionLimiter{budget: budget, logger: logger, refusal: bulkmoverpb.NewRefusal(
		bulkmoverpb.Refusal_REASON_OVERLOADED, nil,
		"the node is at its limit of %d client connections (%v)", budget.ClientConnectionCount, budget)}
}

// WrapListener returns base with its connections under the limit. Only a server from NewServer admits them.
func (l *ConnectionLimiter) WrapListener(base net.Listener) net.Listener {
	return &limitedListener{Listener: base, limiter: l}
}

// GetClientCount returns the number of admitted client connections.
func (l *ConnectionLimiter) GetClientCount() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.clients.Len()
}

// PauseClients stops passing on what clients send until resume is called. Pauses must not overlap.
func (l *ConnectionLimiter) PauseClients() (resume func()) {
	resumed := make(chan struct{})
	l.resumed.Store(&resumed)
	return func() {
		l.resumed.Store(nil)
		close(resumed)
	}
}

type limitedListener struct {
	net.Listener
	limiter *ConnectionLimiter
}

func (l *limitedListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	connection := &limitedConnection{Conn: socket, limiter: l.limiter}
	if excess := l.limiter.addConnection(connection); excess != nil {
		_ = excess.Close()
	}
	return connection, nil
}

// addConnection returns the connection that must be closed to stay within the limit, or nil.
func (l *ConnectionLimiter) addConnection(connection *limitedConnection) *limitedConnection {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	connection.moveToLocked(&l.pending)
	if l.pending.Len()+l.clients.Len() <= l.budget.PendingConnectionCount+l.budget.ClientConnectionCount {
		return nil
	}
	evicted := l.selectEvictedLocked()
	evicted.moveToLocked(nil)
	return evicted
}

// selectEvictedLocked returns the oldest pending connection of the more numerous kind: with or without the peer
// marker. Any caller can send that marker, so neither kind has priority, and many connections of one kind leave the
// other half of the descriptors for its handshakes.
func (l *ConnectionLimiter) selectEvictedLocked() *limitedConnection {
	var marked, unmarked struct {
		oldest *limitedConnection
		count  int
	}
	for element := l.pending.Front(); ; element = element.Next() {
		connection, kind := element.Value.(*limitedConnection), &unmarked
		if connection.hasPeerMarker.Load() {
			kind = &marked
		}
		kind.oldest = cmp.Or(kind.oldest, connection)
		if kind.count++; 2*kind.count >= l.pending.Len() {
			return kind.oldest
		}
	}
}

// closeStalledConnections frees the memory of clients that do not finish sending a request or receiving a
// response. It is called whenever a call is refused for lack of that memory, so a stall is tolerated while memory is
// free.
func (l *ConnectionLimiter) closeStalledConnections(now time.Time) {
	for _, connection := range l.listStalledConnections(now) {
		l.logger.Warn("closing a stalled client connection, because other calls need its memory",
			"client", connection.RemoteAddr().String(), "timeout", stallTimeout)
		_ = connection.Close()
	}
}

func (l *ConnectionLimiter) listStalledConnections(now time.Time) (stalled []*limitedConnection) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if now.Sub(l.stallsCheckedAt) < stallCheckInterval {
		return nil
	}
	l.stallsCheckedAt = now
	if l.hasAbandonedMessages.Swap(false) {
		go runtime.GC() // Only a collection ends the reservations of those messages; see encodeResponse.
	}
	for element := l.clients.Front(); element != nil; element = element.Next() {
		connection := element.Value.(*limitedConnection)
		movedBytes := connection.movedBytes.Load()
		if connection.transitCount.Load() == 0 {
			connection.progressAt = time.Time{}
		} else if connection.hasDrained.Swap(false) || connection.progressAt.IsZero() ||
			movedBytes-connection.progressBytes >= minProgressBytes {
			connection.progressAt, connection.progressBytes = now, movedBytes
		} else if now.Sub(connection.progressAt) >= stallTimeout {
			stalled = append(stalled, connection)
		}
	}
	return stalled
}

// limitedConnection is an accepted connection. The methods that calls use do nothing on a nil connection.
type limitedConnection struct {
	net.Conn
	limiter                   *ConnectionLimiter
	hasPeerMarker, isAdmitted atomic.Bool
	// requestBytes and responseBytes are the sums of the reservations of the connection's calls.
	requestBytes, responseBytes atomic.Int64
	// movedBytes counts both directions.
	movedBytes atomic.Int64
	// transitCount counts the messages that wait for the client. hasDrained is set whenever it returns to 0.
	transitCount atomic.Int64
	hasDrained   atomic.Bool

	// The limiter's mutex guards the rest. owner is nil for a peer's connection and for a closed one.
	owner   *list.List
	element *list.Element
	// progressAt is the latest stall check that found progress, and progressBytes is movedBytes at that time.
	progressAt    time.Time
	progressBytes int64
	// measuredBytes is movedBytes at the latest MeasureClientRoundTrip.
	measuredBytes int64
}

// connectionAddress passes a connection through gRPC, which gives each call the local address.
type connectionAddress struct {
	net.Addr
	connection *limitedConnection
}

// getConnection returns the connection of the call that has ctx, or nil if it has no ConnectionLimiter.
func getConnection(ctx context.Context) *limitedConnection {
	if caller, isKnown := peer.FromContext(ctx); isKnown {
		address, _ := caller.LocalAddr.(connectionAddress)
		return address.connection
	}
	return nil
}

func (c *limitedConnection) LocalAddr() net.Addr { return connectionAddress{c.Conn.LocalAddr(), c} }

func (c *limitedConnection) Read(data []byte) (int, error) {
	byteCount, err := c.Conn.Read(data)
	c.movedBytes.Add(int64(byteCount))
	if resumed := c.limiter.resumed.Load(); resumed != nil && !c.hasPeerMarker.Load() {
		<-*resumed
	}
	return byteCount, err
}

func (c *limitedConnection) Write(data []byte) (int, error) {
	byteCount, err := c.Conn.Write(data)
	c.movedBytes.Add(int64(byteCount))
	return byteCount, err
}

func (c *limitedConnection) Close() error {
	if c.transitCount.Load() > 0 {
		c.limiter.hasAbandonedMessages.Store(true)
	}
	c.limiter.mutex.Lock()
	c.moveToLocked(nil)
	c.limiter.mutex.Unlock()
	return c.Conn.Close()
}

func (c *limitedConnection) moveToLocked(owner *list.List) {
	if c.owner != nil {
		c.owner.Remove(c.element)
	}
	c.owner, c.element = owner, nil
	if owner != nil {
		c.element = owner.PushBack(c)
	}
}

// admitCall is called for each call that its caller may make. Past the limit it refuses only the KV service,
// so that an operator can still inspect and change the cluster.
func (c *limitedConnection) admitCall(method string) error {
	if c == nil || c.isAdmitted.Load() {
		return nil
	}
	l := c.limiter
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case c.owner != &l.pending:
		// The connection is being closed.
	case strings.HasPrefix(method, peerServicePrefix):
		c.moveToLocked(nil)
		c.isAdmitted.Store(true)
	case c.hasPeerMarker.Load():
		// The connection stays pending: any caller can send the marker, and only a peer call shows the node role.
	case l.clients.Len() < l.budget.ClientConnectionCount:
		c.moveToLocked(&l.clients)
		c.isAdmitted.Store(true)
	case strings.HasPrefix(method, kvServicePrefix):
		return l.refusal
	}
	return nil
}

// beginTransit and endTransit enclose the time for which a message waits for the client.
func (c *limitedConnection) beginTransit() {
	if c != nil {
		c.transitCount.Add(1)
	}
}

func (c *limitedConnection) endTransit() {
	if c != nil && c.transitCount.Add(-1) == 0 {
		c.hasDrained.Store(true)
	}
}

// MarkAsPeer is called by sharedport.SplitListener.
func (c *limitedConnection) MarkAsPeer() { c.hasPeerMarker.Store(true) }

package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/rpc/multiplex"
	"github.com/porchester-graph/bulkmover/internal/rpc/tcpdial"
	"github.com/porchester-graph/bulkmover/internal/rpc/writelimit"
)

// suspicionDuration is how long calls avoid a node that has stalled, unless it answers sooner.
// It outlasts an election.
const suspicionDuration = time.Second

// spareIdleTimeout closes the socket of an unused spare connection, so that the next stall dials a new one.
const spareIdleTimeout = time.Second

var errClosed = errors.New("the client is closed")

// node holds the connections to one address, and what the client knows of its health.
type node struct {
	address  string
	settings *settings
	// clientContext ends before close is called, so that no connection is created afterwards.
	clientContext context.Context
	// queueFull is the outcome of multiplex.ErrQueueFull and of a timeout at writeLimiter, built once because an
	// overload repeats it.
	queueFull outcome
	// writeLimiter keeps the writes that the node cannot complete soon in the client, and out of the stream that reads
	// share.
	writeLimiter writelimit.Limiter

	mutex       sync.Mutex // serializes the creation and the closing of connections
	connections atomic.Pointer[[]*connection]
	// spare is dialed only while none of connections works. It is set before connections.
	spare *connection

	answerCount  atomic.Uint64 // responses and refusals received
	suspectUntil atomic.Pointer[time.Time]
	// otherClusterID is the cluster that the address has named in its latest REASON_WRONG_NODE refusal, or nil.
	otherClusterID atomic.Pointer[string]
	// directProber asks whether the node serves calls, and relayProber whether it can forward them.
	directProber, relayProber prober
	// roundTrip estimates the time.Duration of a health check; 0 before the first.
	roundTrip atomic.Int64
	reads     replicaReads
}

type connection struct {
	*grpc.ClientConn
	// multiplexer is nil for a spare connection, which a stream would keep from becoming idle.
	multiplexer *multiplex.Client
	// socket is the latest that was dialed, or nil.
	socket atomic.Pointer[meteredSocket]
	health connectionHealth
}

func newNode(clientContext context.Context, address string, settings *settings) *node {
	err := bulkmoverpb.NewRefusal(bulkmoverpb.Refusal_REASON_OVERLOADED, nil, "%s is overloaded or paused: %v",
		address, multiplex.ErrQueueFull)
	return &node{
		address: address, settings: settings, clientContext: clientContext,
		queueFull:    outcome{err: err, refusal: bulkmoverpb.GetRefusal(err)},
		writeLimiter: writelimit.Limiter{MaxCount: maxSentWrites},
	}
}

func buildDialOptions(settings *settings, socket *atomic.Pointer[meteredSocket]) []grpc.DialOption {
	return append([]grpc.DialOption{
		grpc.WithTransportCredentials(meteredCredentials{settings.credentials.NewTransportCredentials(), socket}),
		grpc.WithPerRPCCredentials(&settings.clusterID),
		grpc.WithContextDialer(tcpdial.Dial),
		// Leaves only gRPC's transparent retry, of a request that the server did not process.
		grpc.WithDisableRetry(),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff: backoff.Config{
				BaseDelay:  20 * time.Millisecond,
				Multiplier: 1.6,
				Jitter:     0.2,
				MaxDelay:   200 * time.Millisecond,
			},
			MinConnectTimeout: 5 * time.Second,
		}),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 10 * time.Second, Timeout: 10 * time.Second}),
		grpc.WithStaticStreamWindowSize(8 << 20),
		grpc.WithStaticConnWindowSize(32 << 20),
		grpc.WithWriteBufferSize(writeBufferBytes),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(bulkmoverpb.MaxMessageBytes)),
	}, settings.dialOptions...)
}

func (n *node) getConnections() ([]*connection, error) {
	if connections := n.connections.Load(); connections != nil {
		return *connections, nil
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if connections := n.connections.Load(); connections != nil {
		return *connections, nil
	}
	if n.clientContext.Err() != nil {
		return nil, errClosed
	}
	connections := make([]*connection, n.settings.connectionCount)
	for index := range connections {
		created, err := n.newConnection()
		if err != nil {
			return nil, err
		}
		created.multiplexer = multiplex.NewClient(n.clientContext, created.ClientConn)
		connections[index] = created
	}
	var err error
	if n.spare, err = n.newConnection(grpc.WithIdleTimeout(spareIdleTimeout)); err != nil {
		return nil, err
	}
	n.connections.Store(&connections)
	return connections, nil
}

// newConnection returns a connection that dials on first use.
func (n *node) newConnection(options ...grpc.DialOption) (created *connection, err error) {
	created = &connection{}
	options = append(buildDialOptions(n.settings, &created.socket), options...)
	if created.ClientConn, err = grpc.NewClient("passthrough:///"+n.address, options...); err != nil {
		return nil, fmt.Errorf("create a connection to %s: %w", n.address, err)
	}
	return created, nil
}

func (n *node) close() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if connections := n.connections.Load(); connections != nil {
		for _, connection := range *connections {
			_ = connection.Close()
		}
		_ = n.spare.Close()
	}
}

// selectConnection returns a ready connection if there is one, and starts connecting those that it skips. A stalled
// one is the last choice, after the spare.
// Multiplexed calls prefer the first, where they share messages, and unary calls, which can be large, the others.
func (n *node) selectConnection(isMultiplexed bool) (connection *connection, isReady bool, err error) {
	connections, err := n.getConnections()
	if err != nil {
		return nil, false, err
	}
	if isMultiplexed && connections[0].multiplexer.IsOpen() && !n.isStalled(connections[0]) {
		return connections[0], true, nil // GetState takes a mutex that every call would share.
	}
	offset := 0
	if !isMultiplexed && len(connections) > 1 {
		offset = 1 + rand.IntN(len(connections)-1)
	}
	for index := range connections {
		candidate := connections[(offset+index)%len(connections)]
		state := candidate.GetState()
		if state == connectivity.Idle {
			candidate.Connect()
		}
		if state == connectivity.Ready && !n.isStalled(candidate) {
			return candidate, true, nil
		}
		if !isReady {
			connection, isReady = candidate, state == connectivity.Ready
		}
	}
	if n.canReplace(connection, n.spare) {
		return n.spare, n.spare.GetState() == connectivity.Ready, nil
	}
	return connection, isReady, nil
}

// waitForHandshake reports whether connection became ready or failed within timeout. A paused
// process accepts a TCP connection but never completes the handshake.
func waitForHandshake(ctx context.Context, connection *connection, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		state := connection.GetState()
		if state != connectivity.Idle && state != connectivity.Connecting {
			return true
		}
		connection.Connect()
		if !connection.WaitForStateChange(ctx, state) {
			return false
		}
	}
}

// outcome is the result of sending one request to one node.
type outcome struct {
	err error
	// refusal is set if the request did not and will not take effect.
	refusal *bulkmoverpb.Refusal
	// isAnswered tells whether the node sent a response or a refusal.
	isAnswered bool
	// hasOtherPath is true if the attempt was abandoned for another connection or a relay to the same leader.
	hasOtherPath bool
	// isAbandoned is true in that case, and if the attempt was abandoned for another node.
	isAbandoned bool
}

// isFromLeader reports whether only the node that serves its group gives this outcome.
func (o outcome) isFromLeader() bool {
	reason := o.refusal.GetReason()
	return o.err == nil || reason == bulkmoverpb.Refusal_REASON_NOT_FOUND ||
		reason == bulkmoverpb.Refusal_REASON_CUTOVER || o.refusal.GetRangeBounds() != nil
}

func (o outcome) getMessage() string { return status.Convert(o.err).Message() }

// newUnsentOutcome returns the retryable refusal of a request that never left this process.
func newUnsentOutcome(format string, arguments ...any) outcome {
	err := bulkmoverpb.NewUnavailable(format, arguments...)
	return outcome{err: err, refusal: bulkmoverpb.GetRefusal(err)}
}

// unsentMarker stays in a grpc.Peer option unless the call created a stream: gRPC fills in the
// option before Invoke returns if, and only if, it did (clientStream.finish).
var unsentMarker net.Addr = &net.TCPAddr{}

// forwarding tells a node what to do with a call that it does not serve.
type forwarding bool

const (
	redirectCall forwarding = false
	forwardCall  forwarding = true
)

// send makes one unary call on connection.
func (n *node) send(
	ctx context.Context, connection *connection, mode forwarding, method string, request, response any,
	options []grpc.CallOption,
) outcome {
	callContext := ctx
	if mode == redirectCall {
		callContext = metadata.AppendToOutgoingContext(ctx, DirectHeader, "1")
	}
	remote, wasClusterKnown := peer.Peer{Addr: unsentMarker}, n.settings.clusterID.isKnown()
	callOptions := append(slices.Clip(options), grpc.Peer(&remote))
	if _, isPage := response.(*bulkmoverpb.ScanResponse); isPage {
		callOptions = slices.Insert(callOptions, 0, multiplex.DecodeScanPage)
	}
	err := connection.Invoke(callContext, method, request, response, callOptions...)
	if err == nil {
		return n.recordOutcome(nil)
	}
	switch refusal := bulkmoverpb.GetRefusal(err); {
	case refusal == nil && remote.Addr == unsentMarker:
		return newUnsentOutcome("no connection to %s: %s", n.address, n.describeDialFailure(err))
	case method == bulkmoverpb.KV_ConditionalBatch_FullMethodName && status.Code(err) == codes.Unimplemented:
		return n.recordOutcome(bulkmoverpb.NewInvalid("%s runs a release without ConditionalBatch; upgrade every node, "+
			"and then run 'bulkmover cluster finalize-upgrade'", n.address))
	case refusal.GetReason() != bulkmoverpb.Refusal_REASON_WRONG_NODE:
		return n.recordOutcome(err)
	case !wasClusterKnown && len(refusal.ClusterId) > 0:
		if result := n.settings.selectCluster(ctx, n, remote.Addr, string(refusal.ClusterId)); result.err != nil {
			return result
		}
		return n.send(ctx, connection, mode, method, request, response, options)
	case len(refusal.ClusterId) > 0:
		n.otherClusterID.Store(new(string(refusal.ClusterId)))
	}
	// Another cluster's refusal is no answer: to this cluster, the address is unreachable.
	tcpdial.CloseOutdatedSockets(n.address)
	return newUnsentOutcome("%s refused the call: %s", n.address, status.Convert(err).Message())
}

// recordOutcome classifies the result of a call that may have reached the node.
func (n *node) recordOutcome(err error) outcome {
	result := outcome{err: err}
	if err != nil {
		if result.refusal = bulkmoverpb.GetRefusal(err); result.refusal == nil {
			return result
		}
		// A client's call names no node, so a node that has taken over the IP address answers with a redirect.
		if reason := result.refusal.Reason; reason == bulkmoverpb.Refusal_REASON_NOT_LEADER || reason == bulkmoverpb.Refusal_REASON_MOVED {
			tcpdial.CloseOutdatedSockets(n.address)
		}
	}
	result.isAnswered = true
	n.answerCount.Add(1)
	n.settings.answers.recordAnswer()
	if n.suspectUntil.Load() != nil {
		n.suspectUntil.Store(nil)
	}
	return result
}

func (n *node) describeDialFailure(err error) string {
	message := status.Convert(err).Message()
	// A node that uses TLS closes a plaintext connection. One that is paused or behind a packet filter causes a
	// timeout.
	isClosedByNode := strings.Contains(message, "EOF") || strings.Contains(message, "connection reset") ||
		strings.Contains(message, "broken pipe")
	if n.settings.credentials == nil && isClosedByNode {
		message += "; if the node uses TLS, the client needs certificates (--certs, or client.WithCertificates)"
	}
	return message
}

func (n *node) markSuspect() {
	until := time.Now().Add(suspicionDuration)
	n.suspectUntil.Store(&until)
}

func (n *node) isSuspect() bool {
	until := n.suspectUntil.Load()
	return until != nil && time.Now().Before(*until)
}

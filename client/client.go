// Package client is the Go client of a bulkmover cluster.
//
// A Client is safe for concurrent use. It caches the group of each partition and the leader of each
// group, follows redirects, and needs the control group only for partitions that it has not seen.
//
// The client hides that a partition is split into ranges, except that a Snapshot then has one version
// of each range, and that a MultiGet is refused as retryable while its keys in several ranges keep changing.
//
// Every call is linearizable, and a write that returns nil is durable on a majority of its group.
// A failed write matches exactly one of [ErrRetryable], [ErrInvalid] and [ErrOutcomeUnknown]. The
// client retries refusals until the call's context ends, or a write under overload until near its
// deadline. Each write has an ID with which it applies at most once, so the client also sends it
// again after a lost connection, a leader change or a cutover.
package client

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
	"google.golang.org/grpc"

	"github.com/porchester-graph/bulkmover/internal/rpc/security"
)

// DirectHeader is the metadata key that marks this client's direct calls. A node redirects a call that
// carries it, and proxies any other.
const DirectHeader = "bulkmover-direct"

const defaultConnectionCount = 4

// Client is a connection to one cluster.
type Client struct {
	endpoints []string
	settings  settings
	// ctx ends on Close. Lookups and probes, which several calls share, run under it.
	ctx    context.Context
	cancel context.CancelFunc

	// Stalled and redirected calls take no mutex here, since an overload has thousands of them at once.
	stalls     stallMonitor
	control    *group
	partitions sync.Map // partition or range name -> *partitionEntry
	nodes      sync.Map // address -> *node
	groups     sync.Map // data group ID -> *group

	rangeTables sync.Map   // name of a split partition -> rangeTable
	rangeMutex  sync.Mutex // serializes the changes of rangeTables
	creationIDs sync.Map   // name of a partition -> the creation ID to which its rangeTable belongs

	// backoffCount is the number of calls that sleep between two rounds, other than after REASON_OVERLOADED.
	backoffCount atomic.Int64

	isRefreshingControl atomic.Bool
	// clusterSelections shares a selectCluster between the first calls.
	clusterSelections singleflight.Group
}

type settings struct {
	disableRetries       bool
	disableRelays        bool
	followerReadPercent  *uint32 // nil if the leader decides
	connectionCount      int
	retryTimeout         time.Duration
	unreachableTimeout   time.Duration
	dialOptions          []grpc.DialOption
	clusterID            clusterID
	clusterCheckTimeout  time.Duration
	certificateDirectory string
	credentials          *security.Credentials // nil for plaintext
	answers              answerTimes
	// selectCluster is the Client's.
	selectCluster func(ctx context.Context, first *node, remoteAddress net.Addr, id string) outcome
}

func (s *settings) hasMonitorRole() bool {
	return s.credentials != nil && s.credentials.GetIdentity().Role == security.RoleMonitor
}

// Option configures a Client.
type Option func(*settings)

// WithoutRetries makes a call return a retryable refusal instead of waiting and repeating. The call
// still follows redirects, and skips replicas that it cannot connect to.
func WithoutRetries() Option {
	return func(s *settings) { s.disableRetries = true }
}

// WithoutRelays keeps the client from sending calls through a follower when it cannot reach a leader. A node uses it
// for the calls that it forwards, so that none is forwarded twice.
func WithoutRelays() Option {
	return func(s *settings) { s.disableRelays = true }
}

// WithCertificates selects mutual TLS with the files ca.crt, tls.crt and tls.key in directory, which
// are read again for each new connection. The default, "", selects plaintext.
func WithCertificates(directory string) Option {
	return func(s *settings) { s.certificateDirectory = directory }
}

// WithDialOptions adds options to every connection.
func WithDialOptions(options ...grpc.DialOption) Option {
	return func(s *settings) { s.dialOptions = append(s.dialOptions, options...) }
}

// WithConnections sets the number of connections to each node. The default is 4. The client opens one more
// while all of them have stalled.
func WithConnections(perNode int) Option {
	return func(s *settings) { s.connectionCount = perNode }
}

// WithRetryTimeout stops the retries of a call once timeout has passed since its start, or since the client first
// reached a node if that is later. Unlike a context deadline, it never interrupts an attempt. The default, 0, is no
// limit.
func WithRetryTimeout(timeout time.Duration) Option {
	return func(s *settings) { s.retryTimeout = timeout }
}

// WithUnreachableTimeout ends a call once it has lasted for timeout, and no node has answered the client for as long.
// It ends the calls of a new client at once if every endpoint is in another cluster. The default, 0, is no limit.
func WithUnreachableTimeout(timeout time.Duration) Option {
	return func(s *settings) { s.unreachableTimeout = timeout }
}

// New returns a client of the cluster that endpoints (HOST:PORT, any of its nodes) belong to.
// It connects on first use.
func New(endpoints []string, options ...Option) (*Client, error) {
	if len(endpoints) == 0 {
		return nil, errors.New("no endpoints given; at least one HOST:PORT is required")
	}
	for _, endpoint := range endpoints {
		if _, port, err := net.SplitHostPort(endpoint); err != nil || port == "" {
			return nil, fmt.Errorf("endpoint %q is not of the form HOST:PORT", endpoint)
		}
	}
	c := &Client{
		endpoints: slices.Clone(endpoints),
		settings:  settings{connectionCount: defaultConnectionCount, clusterCheckTimeout: defaultClusterCheckTimeout},
	}
	c.settings.selectCluster = c.selectCluster
	for _, option := range options {
		option(&c.settings)
	}
	if c.settings.connectionCount < 1 {
		return nil, fmt.Errorf("connection count per node is %d; it must be at least 1", c.settings.connectionCount)
	}
	if directory := c.settings.certificateDirectory; directory != "" {
		var err error
		if c.settings.credentials, err = security.Load(directory); err != nil {
			return nil, err
		}
	}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.control = newGroup(controlGroupID, c.getNodes(endpoints))
	if _, err := c.control.preferred.Load().getConnections(); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// Close closes every connection. Calls in progress fail, and later calls return ErrInvalid.
func (c *Client) Close() {
	c.cancel()
	for _, cached := range c.nodes.Range {
		cached.(*node).close()
	}
}

func (c *Client) getNode(address string) *node {
	cached, ok := c.nodes.Load(address)
	if !ok {
		cached, _ = c.nodes.LoadOrStore(address, newNode(c.ctx, address, &c.settings))
	}
	return cached.(*node)
}

// getNodes returns the one node of each distinct address, in order.
func (c *Client) getNodes(addresses []string) []*node {
	nodes := make([]*node, 0, len(addresses))
	for _, address := range addresses {
		if next := c.getNode(address); !slices.Contains(nodes, next) {
			nodes = append(nodes, next)
		}
	}
	return nodes
}

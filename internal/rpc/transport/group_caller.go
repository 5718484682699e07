package transport

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

const (
	// hedgeDelay is how long an attempt may go unanswered before another address is tried as well.
	hedgeDelay = 150 * time.Millisecond
	// Once every address has been tried, retries back off between these delays.
	minRetryDelay = 5 * time.Millisecond
	maxRetryDelay = 100 * time.Millisecond
)

// GroupCaller makes unary calls to a group's leader. It follows REASON_NOT_LEADER routes, skips
// nodes that are down or refuse with REASON_UNAVAILABLE or REASON_WRONG_NODE, and remembers the node that answered.
// While it cannot reach the leader, a follower forwards its calls.
//
// A slow call cannot be distinguished from a paused node, so an unanswered attempt is left running
// while the other addresses are polled for a new leader. A request may therefore execute more than
// once, also concurrently: use GroupCaller for idempotent calls only, and without call options that
// write results, such as grpc.Header. It is safe for concurrent use.
type GroupCaller struct {
	pool         *Pool
	reachability reachability

	mutex      sync.Mutex
	configured []clusterpb.PeerAddress
	// learned is the membership in the latest route. It supplements configured, since it may be stale.
	learned []clusterpb.PeerAddress
	// leader is the address to try first; zero if unknown.
	leader clusterpb.PeerAddress
}

// NewGroupCaller returns a caller for the group that has members at addresses.
func (p *Pool) NewGroupCaller(addresses []clusterpb.PeerAddress) *GroupCaller {
	return &GroupCaller{
		pool: p, reachability: reachability{failedAt: map[uint64]time.Time{}}, configured: slices.Clone(addresses),
	}
}

// SetAddresses replaces the group's addresses, for calls in progress too.
func (c *GroupCaller) SetAddresses(addresses []clusterpb.PeerAddress) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if slices.Equal(c.configured, addresses) {
		return
	}
	c.configured, c.learned = slices.Clone(addresses), nil
	if !slices.Contains(addresses, c.leader) {
		c.leader = clusterpb.PeerAddress{}
	}
}

// NewStream fails: only unary calls can be retried.
func (c *GroupCaller) NewStream(
	_ context.Context, _ *grpc.StreamDesc, method string, _ ...grpc.CallOption,
) (grpc.ClientStream, error) {
	return nil, status.Errorf(codes.Unimplemented, "GroupCaller does not support the streaming method %s", method)
}

type singleRoundKey struct{}

// WithSingleRound makes a GroupCaller's call try each address once. It is for a group that is not expected to have a leader.
func WithSingleRound(ctx context.Context) context.Context {
	return context.WithValue(ctx, singleRoundKey{}, true)
}

type attemptResult struct {
	address clusterpb.PeerAddress
	reply   proto.Message
	err     error
}

// Invoke retries until a leader answers or ctx ends. If another node answers at every address of the group, it
// returns the last REASON_WRONG_NODE refusal at once.
func (c *GroupCaller) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	replyMessage := reply.(proto.Message)
	ctx, cancel := context.WithCancel(ctx)
	results := make(chan attemptResult)
	// pending holds the addresses with an attempt in progress; tried, those attempted in this round.
	pending, tried := map[clusterpb.PeerAddress]bool{}, map[clusterpb.PeerAddress]bool{}
	defer func() {
		cancel()
		for range len(pending) {
			<-results // An attempt reads request until it returns.
		}
	}()
	// reused holds the addresses at which another node has answered.
	reused := map[clusterpb.PeerAddress]bool{}
	timer := time.NewTimer(hedgeDelay)
	defer timer.Stop()
	// failures holds the latest error at each address, so that a follower's does not hide the leader's.
	retryDelay, failures := minRetryDelay, map[clusterpb.PeerAddress]string{}
	for {
		if address := c.selectAddress(pending, tried); !address.IsZero() {
			pending[address], tried[address] = true, true
			result := attemptResult{address: address, reply: replyMessage.ProtoReflect().New().Interface()}
			go func() {
				result.err = c.invokeAddress(ctx, address, method, request, result.reply, options)
				results <- result
			}()
			timer.Reset(hedgeDelay)
		} else if ctx.Value(singleRoundKey{}) == nil {
			clear(tried)
			timer.Reset(retryDelay)
			retryDelay = min(2*retryDelay, maxRetryDelay)
		} else if len(pending) == 0 {
			return status.Errorf(codes.Unavailable, "call %s on the group's leader: no node leads (%s)", method, formatFailures(failures))
		}
		select {
		case <-timer.C:
		case <-ctx.Done():
		case result := <-results:
			delete(pending, result.address)
			if deadline, ok := ctx.Deadline(); ok && time.Until(deadline) <= 0 {
				<-ctx.Done() // gRPC can notice the deadline before ctx does.
			}
			if result.err != nil && ctx.Err() != nil {
				break
			}
			if !c.recordResult(result) {
				proto.Reset(replyMessage)
				proto.Merge(replyMessage, result.reply)
				return result.err
			}
			reused[result.address] = bulkmoverpb.GetRefusal(result.err).GetReason() ==
				bulkmoverpb.Refusal_REASON_WRONG_NODE
			if reused[result.address] && c.selectAddress(nil, reused).IsZero() {
				return result.err
			}
			failures[result.address] = fmt.Sprintf("%v: %s", result.address, status.Convert(result.err).Message())
		}
		if err := ctx.Err(); err != nil {
			return status.Errorf(status.FromContextError(err).Code(), "call %s on the group's leader: %v (%s)",
				method, err, formatFailures(failures))
		}
	}
}

func formatFailures(failures map[clusterpb.PeerAddress]string) string {
	return cmp.Or(strings.Join(slices.Sorted(maps.Values(failures)), "; "), "no node answered")
}

func (c *GroupCaller) invokeAddress(
	ctx context.Context, address clusterpb.PeerAddress, method string, request, reply any, options []grpc.CallOption,
) error {
	connection, err := c.pool.Get(address, ClassControl)
	if err != nil {
		return err
	}
	return c.reachability.invoke(ctx, address.GetNodeID(), connection, func(ctx context.Context) error {
		return connection.Invoke(ctx, method, request, reply, options...)
	})
}

// selectAddress returns the preferred address that is in neither set, or the zero address if there is none.
func (c *GroupCaller) selectAddress(pending, tried map[clusterpb.PeerAddress]bool) clusterpb.PeerAddress {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, address := range slices.Concat([]clusterpb.PeerAddress{c.leader}, c.learned, c.configured) {
		if !address.IsZero() && !pending[address] && !tried[address] {
			return address
		}
	}
	return clusterpb.PeerAddress{}
}

// recordResult updates the route from an attempt's result, and reports whether to retry.
func (c *GroupCaller) recordResult(result attemptResult) (shouldRetry bool) {
	refusal := bulkmoverpb.GetRefusal(result.err)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case refusal.GetReason() == bulkmoverpb.Refusal_REASON_NOT_LEADER:
		if addresses := clusterpb.ListRouteAddresses(refusal.Route); len(addresses) > 0 {
			c.learned = addresses
		}
		if leader := clusterpb.FindLeaderAddress(refusal.Route); !leader.IsZero() {
			c.leader = leader
		}
	case refusal.GetReason() == bulkmoverpb.Refusal_REASON_UNAVAILABLE && !refusal.StaleCommand,
		refusal.GetReason() == bulkmoverpb.Refusal_REASON_WRONG_NODE:
	case refusal == nil && status.Code(result.err) == codes.Unavailable:
	default:
		c.leader = result.address
		return false
	}
	if c.leader == result.address {
		c.leader = clusterpb.PeerAddress{}
	}
	return true
}

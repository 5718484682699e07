package client

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// withDialFilter refuses the connections to each address for which isReachable returns false.
func withDialFilter(isReachable func(address string) bool) Option {
	return WithDialOptions(grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		if !isReachable(address) {
			return nil, syscall.ECONNREFUSED
		}
		return dialInMemory(ctx, address)
	}))
}

func TestAnsweredLookupsPostponeTheUnreachableTimeout(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		const timeout = 4 * refreshInterval
		cluster := startMockCluster(t)
		cluster.control.setLeader(0, handleLookups(respondWith(cluster.source.getRoute(0, 1))))
		control, restartAt := cluster.control.nodes[0].address, time.Now().Add(timeout+time.Second)
		c := newTestClient(t, []string{control}, WithUnreachableTimeout(timeout),
			withDialFilter(func(address string) bool { return address == control || time.Now().After(restartAt) }))
		requireSuccess(t, putTestKey(t, c))
	})
}

// The endpoint and then the owner each take over half of the retry timeout to connect, as while a name server is down.
func TestRetryTimeoutOmitsTheClientsFirstConnection(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		const timeout = 6 * time.Second
		cluster, startedAt := startMockCluster(t), time.Now()
		cluster.control.setLeader(0, handleLookups(respondWith(cluster.source.getRoute(0, 1))))
		control := cluster.control.nodes[0].address
		c := newTestClient(t, []string{control}, WithRetryTimeout(timeout), withDialFilter(func(address string) bool {
			elapsed := time.Since(startedAt)
			return address == control && elapsed > timeout/2 || elapsed > timeout+maxStallTimeout
		}))
		requireSuccess(t, putTestKey(t, c))
	})
}

func TestUnreachableTimeoutExpiresAfterAnAnswer(t *testing.T) {
	for _, fault := range []string{"stopped", "silent"} {
		runSimulatedSubtest(t, fault, func(t *testing.T) {
			var isSilent atomic.Bool
			cluster := startMockCluster(t)
			c := cluster.newWarmClient(t, withWriteFilter(func() func([]byte) bool {
				return func([]byte) bool { return !isSilent.Load() }
			}))
			c.settings.unreachableTimeout = time.Second
			retried, markRetried := context.WithCancel(newTestContext(t))
			defer markRetried()
			refuse := refuseWith(bulkmoverpb.Refusal_REASON_CUTOVER, nil)
			cluster.source.setLeader(0, switchAfter(1, refuse,
				func(ctx context.Context, request any) (proto.Message, error) {
					markRetried()
					return refuse(ctx, request)
				}))
			result := make(chan error, 1)
			go func() {
				_, _, err := c.Get(newKeepaliveFreeContext(t), testPartition, testKey)
				result <- err
			}()
			if <-retried.Done(); fault == "silent" {
				isSilent.Store(true)
			} else {
				cluster.control.stopNodes()
				cluster.source.stopNodes()
			}
			if err := <-result; err == nil || !strings.HasPrefix(err.Error(), "cannot reach the cluster") {
				t.Errorf("Get returned %v, expected the unreachable timeout's error", err)
			}
		})
	}
}

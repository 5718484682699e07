package client

import (
	"bytes"
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/rpc/multiplex"
)

// filteredConnection passes each write through beforeWrite, which may block or return false to drop it.
type filteredConnection struct {
	net.Conn
	beforeWrite func(data []byte) bool
}

func (c filteredConnection) Write(data []byte) (int, error) {
	if !c.beforeWrite(data) {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

// withWriteFilter gives each connection the filter that newFilter returns.
func withWriteFilter(newFilter func() func(data []byte) bool) Option {
	return WithDialOptions(grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return filteredConnection{socket, newFilter()}, err
	}))
}

// The calls' deadline is below the 20 s after which the keepalive would close the connection.
func TestCallsLeaveAStalledConnection(t *testing.T) {
	marker := []byte("stall-this-connection")
	for name, valueBytes := range map[string]int{"multiplexed": 0, "unary": multiplex.MaxPayloadBytes} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var hasStalled atomic.Bool
			cluster := startMockCluster(t)
			c := cluster.newWarmClient(t, withWriteFilter(func() func([]byte) bool {
				isStalled := false
				return func(data []byte) bool {
					isStalled = isStalled || bytes.Contains(data, marker) && hasStalled.CompareAndSwap(false, true)
					return !isStalled
				}
			}))
			ctx, cancel := context.WithTimeout(t.Context(), 9*time.Second)
			defer cancel()
			for range 20 {
				requireSuccess(t, c.Put(ctx, testPartition, marker, make([]byte, valueBytes)))
			}
			if !hasStalled.Load() {
				t.Fatal("no connection stalled")
			}
		})
	}
}

// Every connection that carries the write seems to have stalled, so a fixed timeout would abandon each attempt.
func TestWriteCompletesAlthoughItDelaysEachConnection(t *testing.T) {
	t.Parallel()
	marker := []byte("delay-this-connection")
	cluster := startMockCluster(t)
	c := cluster.newWarmClient(t, withWriteFilter(func() func([]byte) bool {
		return func(data []byte) bool {
			return !bytes.Contains(data, marker) || notify.Sleep(t.Context(), 3*maxStallTimeout) == nil
		}
	}))
	requireSuccess(t, c.Put(newTestContext(t), testPartition, marker, nil))
}

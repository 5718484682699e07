package client

import (
	"bytes"
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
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
		socket, err := dialInMemory(ctx, address)
		return filteredConnection{socket, newFilter()}, err
	}))
}

// withOneStalledConnection stalls the first connection that carries marker, and then sets hasStalled.
func withOneStalledConnection(marker []byte, hasStalled *atomic.Bool) Option {
	return withWriteFilter(func() func([]byte) bool {
		isStalled := false
		return func(data []byte) bool {
			isStalled = isStalled || bytes.Contains(data, marker) && hasStalled.CompareAndSwap(false, true)
			return !isStalled
		}
	})
}

// The calls' deadline is below the 20 s after which the keepalive would close the connection.
func TestCallsLeaveAStalledConnection(t *testing.T) {
	marker := []byte("stall-this-connection")
	for name, valueBytes := range map[string]int{"multiplexed": 0, "unary": multiplex.MaxPayloadBytes} {
		runSimulatedSubtest(t, name, func(t *testing.T) {
			var hasStalled atomic.Bool
			cluster := startMockCluster(t)
			c := cluster.newWarmClient(t, withOneStalledConnection(marker, &hasStalled))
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
	runSimulated(t, func(t *testing.T) {
		marker := []byte("delay-this-connection")
		cluster := startMockCluster(t)
		c := cluster.newWarmClient(t, withWriteFilter(func() func([]byte) bool {
			return func(data []byte) bool {
				return !bytes.Contains(data, marker) || notify.Sleep(t.Context(), 3*maxStallTimeout) == nil
			}
		}))
		requireSuccess(t, c.Put(newTestContext(t), testPartition, marker, nil))
	})
}

// The write may have applied, so the refusals that follow its change of connection must not end the call.
func TestWriteThatLeftAConnectionIsRepeatedUntilItsDeadline(t *testing.T) {
	for name, options := range map[string][]Option{"with retries": nil, "without retries": {WithoutRetries()}} {
		runSimulatedSubtest(t, name, func(t *testing.T) {
			marker := []byte("stall-this-connection")
			cluster := startMockCluster(t)
			c := cluster.newWarmClient(t, append(options, withOneStalledConnection(marker, new(atomic.Bool)))...)
			cluster.source.setLeader(0, func(_ context.Context, request any) (proto.Message, error) {
				if _, isPut := request.(*bulkmoverpb.PutRequest); isPut {
					return nil, bulkmoverpb.NewRefusal(bulkmoverpb.Refusal_REASON_OVERLOADED, nil, "overloaded")
				}
				return &bulkmoverpb.Empty{}, nil
			})
			deadline := time.Now().Add(4 * time.Second)
			ctx, cancel := context.WithDeadline(t.Context(), deadline)
			defer cancel()
			err := c.Put(ctx, testPartition, marker, nil)
			if remaining := time.Until(deadline); !errors.Is(err, ErrOutcomeUnknown) ||
				remaining > 50*time.Millisecond {
				t.Errorf("Put returns %v, %v before its deadline; expected an unknown outcome at it", err, remaining)
			}
		})
	}
}

// A creation is not sent again, so leaving its connection could only make its outcome unknown.
func TestCreationOutlastsAShortStallOfItsConnection(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		const name = "delay-this-connection"
		control := startMockGroup(t, 0, func(context.Context, any) (proto.Message, error) { return &bulkmoverpb.Empty{}, nil })
		admin := newTestClient(t, control.getAddresses(), withWriteFilter(func() func([]byte) bool {
			return func(data []byte) bool {
				return !bytes.Contains(data, []byte(name)) || notify.Sleep(t.Context(), 2*minAbandonedWriteAge) == nil
			}
		})).Admin()
		_, err := admin.CreatePartition(newTestContext(t), &bulkmoverpb.CreatePartitionRequest{Name: name, Group: 1})
		requireSuccess(t, err)
	})
}

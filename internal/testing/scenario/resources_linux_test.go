package scenario

import (
	"bytes"
	"fmt"
	"net"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/prometheus/procfs"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// connectClient opens a connection of its own to a node, as a gRPC client in any language would.
func (c *testCluster) connectClient(id uint64) bulkmoverpb.KVClient {
	connection, err := grpc.NewClient(c.getNode(id).Address, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(bulkmoverpb.MaxMessageBytes)))
	c.requireNoError(err)
	c.t.Cleanup(func() { _ = connection.Close() })
	return bulkmoverpb.NewKVClient(connection)
}

func TestConcurrentLargeReadsStayWithinTheMemoryLimit(t *testing.T) {
	const limitBytes, valueCount, connectionCount, callsPerConnection = 1 << 30, 4, 8, 50
	// The election timeout keeps the leader through the pauses that large values cause on a small machine.
	c := startCluster(t, "--memory-limit", "1GiB", "--log-retention", "256MiB", "--election-timeout", "2s")
	c.createPartition("large", sourceGroup)
	value := make([]byte, bulkmoverpb.MaxValueBytes)
	for index := range valueCount {
		c.requireNoError(c.client.Put(c.newContext(), "large", fmt.Append(nil, index), value))
	}
	leader := c.getLeader(sourceGroup)
	var valueTotal, refusalTotal atomic.Int64
	var calls sync.WaitGroup
	for range connectionCount {
		node := c.connectClient(leader)
		for index := range callsPerConnection {
			calls.Go(func() {
				request := &bulkmoverpb.GetRequest{Partition: "large", Key: fmt.Append(nil, index%valueCount)}
				switch response, err := node.Get(newDirectContext(t.Context()), request); {
				case err == nil && bytes.Equal(response.Value, value):
					valueTotal.Add(1)
				case !bulkmoverpb.GetRefusal(err).IsRetryable():
					t.Errorf("a Get returned %d bytes and error %v", len(response.GetValue()), err)
				case strings.Contains(err.Error(), "memory limit 1.0 GiB"):
					refusalTotal.Add(1)
				}
			})
		}
	}
	calls.Wait()
	if valueTotal.Load() == 0 || refusalTotal.Load() == 0 {
		t.Errorf("%d Gets returned the value and %d refusals named the limit; expected both",
			valueTotal.Load(), refusalTotal.Load())
	}
	process, err := procfs.NewProc(c.getNode(leader).PID)
	c.requireNoError(err)
	status, err := process.NewStatus()
	c.requireNoError(err)
	if status.VmHWM > limitBytes {
		t.Errorf("the leader's resident memory reached %d bytes; its limit is %d", status.VmHWM, limitBytes)
	}
}

// restartWithOpenFileLimit runs a node outside the cluster's control until the test ends, and fails the test if it
// exits.
func (c *testCluster) restartWithOpenFileLimit(id uint64, limit int) {
	c.requireNoError(c.KillNode(id))
	script := fmt.Sprintf(`ulimit -n %d && exec "$@"`, limit)
	command := exec.CommandContext(c.t.Context(),
		"sh", append([]string{"-c", script, "sh"}, c.getNode(id).Command...)...)
	var waiter sync.WaitGroup
	c.t.Cleanup(waiter.Wait)
	waiter.Go(func() {
		if output, err := command.CombinedOutput(); c.t.Context().Err() == nil {
			c.t.Errorf("node %d exited with %v:\n%s", id, err, output)
		} else if c.t.Failed() {
			c.t.Logf("the log of node %d after its restart:\n%s", id, output)
		}
	})
}

func TestWorkPastTheOpenFileLimitIsRefused(t *testing.T) {
	const openFileLimit = 300
	c := startCluster(t)
	for _, id := range listInitialMembers(destinationGroup) {
		c.restartWithOpenFileLimit(id, openFileLimit)
	}
	for _, id := range listInitialMembers(destinationGroup) {
		c.waitUntil(func() error { return c.checkReadiness(id) })
	}
	var names []string
	for {
		name := fmt.Sprint("resident", len(names))
		_, err := c.admin.CreatePartition(c.newContext(),
			&bulkmoverpb.CreatePartitionRequest{Name: name, Group: destinationGroup})
		if err != nil && len(names) > 0 && strings.Contains(err.Error(), "open file limit") {
			break
		}
		c.requireNoError(err)
		if names = append(names, name); len(names) > openFileLimit/10 {
			t.Fatalf("the group accepted %d partitions", len(names))
		}
	}
	c.createPartition("moving", sourceGroup)
	aborted := c.waitForState(c.startMove("moving", destinationGroup, nil), bulkmoverpb.MoveState_MOVE_STATE_ABORTED)
	if !strings.Contains(aborted.AbortReason, "open file limit") {
		t.Errorf("the move aborted with %q; expected the limit", aborted.AbortReason)
	}

	for _, id := range listInitialMembers(destinationGroup) {
		for range openFileLimit {
			socket, err := new(net.Dialer).DialContext(t.Context(), "tcp", c.getNode(id).Address)
			c.requireNoError(err)
			t.Cleanup(func() { _ = socket.Close() })
		}
	}
	// These writes make each node create log segments and tables beside the idle connections.
	for _, name := range names {
		c.requireNoError(c.client.Put(c.newContext(), name, []byte("key"), make([]byte, 1<<20)))
		if verification := c.verifyPartition(name); !verification.Consistent {
			t.Errorf("the replicas of %s differ: %v", name, verification)
		}
	}
}

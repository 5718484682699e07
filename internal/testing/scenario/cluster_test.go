// Package scenario holds directed tests of real node processes. Each test injects one planned fault or
// operator action, and checks every answer that the public client receives against a model.
//
// The harness is in cluster_test.go, partition_test.go and move_test.go. Tests read a node's own view
// through the peer protocol only to time a fault or to measure.
package scenario

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/client"
	"github.com/porchester-graph/bulkmover/internal/rpc/transport"
	"github.com/porchester-graph/bulkmover/internal/testing/faultinject"
	"github.com/porchester-graph/bulkmover/internal/testing/localcluster"
	"github.com/porchester-graph/bulkmover/internal/testing/testslot"
)

const (
	controlGroup, sourceGroup, destinationGroup uint64 = 0, 1, 2

	chunkBytes        = 64 << 10
	logRetentionBytes = 2 << 20

	pollInterval     = 20 * time.Millisecond
	statusTimeout    = 2 * time.Second
	logTailLineCount = 25
)

var (
	stepTimeout = flag.Duration("step-timeout", 90*time.Second, "the longest wait for one condition or command")

	binaryPath string
)

func TestMain(m *testing.M) {
	directory, err := os.MkdirTemp("", "bulkmover-scenario-")
	if err == nil {
		defer os.RemoveAll(directory)
		binaryPath, err = localcluster.BuildBinary(context.Background(), directory)
	}
	if err == nil && os.Getenv("GOMAXPROCS") == "" {
		// Dozens of nodes that each schedule on every core spend most of their time in the kernel.
		err = os.Setenv("GOMAXPROCS", "2")
	}
	if err != nil {
		panic(err)
	}
	defer testslot.UseMemoryDirectory()()
	m.Run()
}

// testCluster is a control group and two data groups. Its methods end the test on an error.
type testCluster struct {
	*localcluster.Cluster
	t      *testing.T
	client *client.Client
	admin  bulkmoverpb.AdminClient
	pool   *transport.Pool
	// allowedExits holds the IDs of the nodes that may exit by themselves.
	allowedExits sync.Map
}

// startCluster makes t parallel. nodeArguments override the small chunk size and log retention.
func startCluster(t *testing.T, nodeArguments ...string) *testCluster {
	t.Parallel()
	testslot.Acquire(t) // The slot is then released after the directory is removed.
	return startClusterIn(t, t.TempDir(), nodeArguments...)
}

// startClusterIn starts the cluster that directory holds, or a new one if it is empty.
func startClusterIn(t *testing.T, directory string, nodeArguments ...string) *testCluster {
	return startClusterWithBinary(t, binaryPath, directory, nodeArguments...)
}

func startClusterWithBinary(t *testing.T, nodeBinaryPath, directory string, nodeArguments ...string) *testCluster {
	return startClusterWithConfig(t, localcluster.Config{Binary: nodeBinaryPath, Directory: directory, NodeArguments: nodeArguments})
}

// startClusterWithConfig sets the fields of config that every scenario shares.
func startClusterWithConfig(t *testing.T, config localcluster.Config) *testCluster {
	testslot.Acquire(t)
	c := &testCluster{t: t}
	config.GroupCount, config.EnableFaults = 2, true
	config.NodeArguments = append([]string{
		"--chunk-size", strconv.Itoa(chunkBytes), "--log-retention", strconv.Itoa(logRetentionBytes),
	}, config.NodeArguments...)
	config.OnNodeExit = func(id uint64, err error) {
		if _, isAllowed := c.allowedExits.Load(id); !isAllowed {
			t.Errorf("unexpected exit: %v", err)
		}
	}
	var err error
	c.Cluster, err = localcluster.Start(t.Context(), config)
	c.requireNoError(err)
	t.Cleanup(c.stopNodes)
	c.pool = transport.NewPool(transport.Config{ClusterID: c.GetClusterID()})
	t.Cleanup(c.pool.Close)
	c.client = c.newClient()
	c.admin = c.client.Admin()
	return c
}

func (c *testCluster) stopNodes() {
	if c.t.Failed() {
		for _, node := range c.GetNodes() {
			lines := strings.Split(c.readNodeLog(node.ID), "\n")
			c.t.Logf("the log of node %d ends with:\n%s",
				node.ID, strings.Join(lines[max(0, len(lines)-logTailLineCount):], "\n"))
		}
	}
	for _, node := range c.GetNodes() {
		if node.PID != 0 {
			_ = c.KillNode(node.ID) // Faster than the leadership handover of Stop.
		}
	}
	c.requireNoError(c.Stop())
}

func (c *testCluster) readNodeLog(id uint64) string {
	content, err := os.ReadFile(c.getNode(id).LogFile)
	c.requireNoError(err)
	return string(content)
}

func (c *testCluster) requireNoError(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

// newContext returns the context of one step.
func (c *testCluster) newContext() context.Context {
	ctx, cancel := context.WithTimeout(c.t.Context(), *stepTimeout)
	c.t.Cleanup(cancel)
	return ctx
}

func (c *testCluster) newClient(options ...client.Option) *client.Client {
	created, err := client.New(c.GetEndpoints(), append(options, client.WithConnections(1))...)
	c.requireNoError(err)
	c.t.Cleanup(created.Close)
	return created
}

// waitUntil polls check until it returns nil.
func (c *testCluster) waitUntil(check func() error) {
	c.t.Helper()
	deadline := time.Now().Add(*stepTimeout)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			c.t.Fatalf("after %v: %v", *stepTimeout, err)
		}
		time.Sleep(pollInterval)
	}
}

// checkCondition returns nil if isMet, and otherwise the formatted error.
func checkCondition(isMet bool, format string, arguments ...any) error {
	if isMet {
		return nil
	}
	return fmt.Errorf(format, arguments...)
}

// runCommand runs a client command of the binary, which must exit with 0.
func (c *testCluster) runCommand(format string, arguments ...any) {
	c.t.Helper()
	c.requireNoError(c.tryCommand(format, arguments...))
}

// tryCommand is runCommand, but returns a failure with the command's output.
func (c *testCluster) tryCommand(format string, arguments ...any) error {
	words := strings.Fields(fmt.Sprintf(format, arguments...))
	command := exec.CommandContext(c.newContext(), binaryPath,
		append(words, "--endpoints", strings.Join(c.GetEndpoints(), ","))...)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("bulkmover %s: %w\n%s", strings.Join(words, " "), err, output)
	}
	return nil
}

// applyToNodes calls a method such as KillNode for each node.
func (c *testCluster) applyToNodes(action func(uint64) error, ids ...uint64) {
	c.t.Helper()
	for _, id := range ids {
		c.requireNoError(action(id))
	}
}

func (c *testCluster) setFaults(faults faultinject.Faults, ids ...uint64) {
	c.t.Helper()
	c.applyToNodes(func(id uint64) error { return c.SetFaults(id, faults) }, ids...)
}

func (c *testCluster) getFaultStatus(id uint64) faultinject.Status {
	status, err := c.GetFaultStatus(id)
	c.requireNoError(err)
	return status
}

// isolateNode blocks both directions between a node and otherIDs.
func (c *testCluster) isolateNode(id uint64, otherIDs []uint64) {
	c.setFaults(faultinject.Faults{BlockInbound: otherIDs, BlockOutbound: otherIDs}, id)
}

// destroyNode kills a node and deletes its data directory.
func (c *testCluster) destroyNode(id uint64) error {
	return errors.Join(c.KillNode(id), os.RemoveAll(c.getNode(id).DataDirectory))
}

func (c *testCluster) getNode(id uint64) localcluster.Node {
	node, err := c.GetNode(id)
	c.requireNoError(err)
	return node
}

// listInitialMembers returns the IDs of the three nodes that a group began with.
func listInitialMembers(group uint64) []uint64 {
	return []uint64{3*group + 1, 3*group + 2, 3*group + 3}
}

// listPeers returns the other initial members of an initial member's group.
func listPeers(id uint64) []uint64 {
	return slices.DeleteFunc(listInitialMembers((id-1)/3), func(other uint64) bool { return other == id })
}

func (c *testCluster) getConnection(id uint64) *grpc.ClientConn {
	connection, err := c.pool.Get(clusterpb.NewPeerAddress(c.getNode(id).Group, id, c.getNode(id).Address),
		transport.ClassControl)
	c.requireNoError(err)
	return connection
}

// getReplicaStatus returns a running node's own status, without the delay of the control group's polls.
func (c *testCluster) getReplicaStatus(id uint64) (status *clusterpb.ReplicaStatus) {
	c.t.Helper()
	c.waitUntil(func() (err error) {
		ctx, cancel := context.WithTimeout(c.t.Context(), statusTimeout)
		defer cancel()
		status, err = clustergrpc.NewPeerClient(c.getConnection(id)).ExchangeStatus(ctx,
			&clusterpb.ReplicaStatus{Group: c.getNode(id).Group})
		return err
	})
	return status
}

// getReceivedBytes returns the file bytes that a node has downloaded since it started.
func (c *testCluster) getReceivedBytes(id uint64) uint64 {
	status := c.getReplicaStatus(id).Node
	return status.ReceivedMoveBytes + status.ReceivedRepairBytes
}

// getGroupStatus waits for a leader of group and returns its report.
func (c *testCluster) getGroupStatus(group uint64) *bulkmoverpb.GroupStatus {
	c.t.Helper()
	var addresses []clusterpb.PeerAddress
	for _, node := range c.GetNodes() {
		if node.Group == group && node.PID != 0 {
			addresses = append(addresses, clusterpb.NewPeerAddress(group, node.ID, node.Address))
		}
	}
	status, err := clustergrpc.NewPeerClient(c.pool.NewGroupCaller(addresses)).GetGroupStatus(c.newContext(),
		&clusterpb.GetGroupStatusRequest{})
	if err != nil {
		c.t.Fatalf("get the status of group %d: %v", group, err)
	}
	return status
}

func (c *testCluster) getLeader(group uint64) uint64 {
	c.t.Helper()
	return c.getGroupStatus(group).LeaderNodeId
}

func (c *testCluster) getFollower(group uint64) uint64 {
	c.t.Helper()
	return listPeers(c.getLeader(group))[0]
}

// checkReadiness returns nil if a node's health service reports that it has caught up.
func (c *testCluster) checkReadiness(id uint64) error {
	ctx, cancel := context.WithTimeout(c.t.Context(), statusTimeout)
	defer cancel()
	response, err := grpc_health_v1.NewHealthClient(c.getConnection(id)).Check(ctx,
		&grpc_health_v1.HealthCheckRequest{})
	return checkCondition(response.GetStatus() == grpc_health_v1.HealthCheckResponse_SERVING,
		"node %d is %v (error: %v)", id, response.GetStatus(), err)
}

// waitUntilCurrent waits until every member of group is a ready voter that holds every partition, and has applied
// what the group had committed before the call. The leader's report alone is no barrier: it can be an exchange old.
func (c *testCluster) waitUntilCurrent(group uint64) {
	c.t.Helper()
	requiredIndex := uint64(math.MaxUint64)
	c.waitUntil(func() error {
		status := c.getGroupStatus(group)
		requiredIndex = min(requiredIndex, status.CommittedIndex) // An accepted restore can lower the index.
		for _, node := range status.Nodes {
			if err := errors.Join(checkCondition(node.Voter && node.Current, "not a current voter: %v", node),
				c.checkReadiness(node.Id)); err != nil {
				return err
			}
			if own := c.getReplicaStatus(node.Id).Node; own.AppliedIndex < requiredIndex || own.LaggingPartitionCount > 0 {
				return fmt.Errorf("node %d has not applied index %d in every store: %v", node.Id, requiredIndex, own)
			}
		}
		return nil
	})
}

func (c *testCluster) waitUntilExited(id uint64) {
	c.t.Helper()
	c.waitUntil(func() error { return checkCondition(c.getNode(id).PID == 0, "node %d is still running", id) })
}

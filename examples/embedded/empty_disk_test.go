package embedded_test

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/move/movetest"
)

func (n *testNode) getDirectory() string { return strings.TrimSuffix(n.logPath, ".log") }

func (c *testCluster) KillMember(index int) error {
	c.killNode(c.nodes[index])
	return nil
}

func (c *testCluster) StartMember(index int) error { return c.startNode(c.nodes[index]) }

func (c *testCluster) EraseMember(index int) error {
	return os.RemoveAll(c.nodes[index].getDirectory())
}

func TestNodeWithAnEmptyDiskRefusesToRunUntilItHasTheLeadersCopy(t *testing.T) {
	cluster := &movingCluster{testCluster: startCluster(t, "movingkv", 1, func(uint64) []string { return nil })}
	movetest.TestEmptyDisk(t, cluster, cluster)

	ctx, erased := newContext(t), cluster.nodes[1]
	process := erased.process
	defer time.AfterFunc(testTimeout, func() { _ = process.Process.Kill() }).Stop()
	err := process.Wait()
	erased.process = nil
	if output, _ := os.ReadFile(erased.logPath); !strings.Contains(string(output), "a copy of the leader's") {
		t.Fatalf("the erased node ended with %v, and did not print the steps to take", err)
	}

	restartLeader, err := cluster.KillLeader(ctx, 1)
	requireNoError(t, err)
	leader, follower := cluster.nodes[0], cluster.nodes[2]
	if follower.process == nil {
		leader, follower = follower, leader
	}
	replaceDirectory(t, leader.getDirectory(), erased.getDirectory())
	cluster.killNode(follower)
	requireNoError(t, restartLeader())
	requireNoError(t, cluster.startNode(erased))
	if _, isFound, err := cluster.Get(ctx, "kept", []byte("key")); err != nil || !isFound {
		t.Fatalf("with the replaced node in the majority, Get returned %t and %v", isFound, err)
	}
}

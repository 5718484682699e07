package embedded_test

import (
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/move/movetest"

	"example.com/embedded/kv"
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

func TestNodeWithAnEmptyDiskCatchesUpAndLosesNoWrite(t *testing.T) {
	cluster := &movingCluster{testCluster: startCluster(t, "movingkv", 1, func(uint64) []string { return nil })}
	movetest.TestEmptyDisk(t, cluster, cluster)

	ctx, erased := newContext(t), cluster.nodes[1]
	for _, err := cluster.sendOnce(ctx, erased, http.MethodGet, "/leader", nil); err != nil; time.Sleep(retryInterval) {
		requireNoError(t, ctx.Err())
		_, err = cluster.sendOnce(ctx, erased, http.MethodGet, "/leader", nil)
	}
	// A majority has this write, and so all that the erased node requires of a leader.
	requireNoError(t, cluster.writeRecords(ctx, "kept", kv.Record{Key: []byte("later")}))
	cluster.killNode(cluster.nodes[2])
	if _, isFound, err := cluster.Get(ctx, "kept", []byte("key")); err != nil || !isFound {
		t.Fatalf("with the erased node in the majority, Get returned %t and %v", isFound, err)
	}
}

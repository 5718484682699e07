package deploymenttest

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/rpc/transport"
	"github.com/porchester-graph/bulkmover/internal/testing/localcluster"
)

// writeRecords overwrites and deletes keys of partition "p". Each write exceeds 1 KiB, so that the log is truncated.
func (c *testCluster) writeRecords(t *testing.T, firstIndex, count int) {
	ctx := newStepContext(t)
	for index := firstIndex; index < firstIndex+count; index++ {
		key := fmt.Appendf(nil, "key-%d", index*7%250)
		waitUntil(t, func() error {
			if index%11 == 0 {
				return c.client.Delete(ctx, "p", key)
			}
			return c.client.Put(ctx, "p", key, fmt.Appendf(nil, "%4000d", index))
		})
	}
}

// waitForTruncation returns once the log of node lacks its first entries. A complete log can replace a lost store.
func (c *testCluster) waitForTruncation(t *testing.T, node localcluster.Node) {
	pool := transport.NewPool(transport.Config{ClusterID: c.GetClusterID()})
	defer pool.Close()
	connection, err := pool.Get(clusterpb.NewPeerAddress(node.Group, node.ID, node.Address), transport.ClassControl)
	requireNoError(t, err)
	waitUntil(t, func() error {
		status, err := clustergrpc.NewPeerClient(connection).ExchangeStatus(newStepContext(t), &clusterpb.ReplicaStatus{Group: node.Group})
		if err == nil && status.TruncatedIndex == 0 {
			return fmt.Errorf("node %d has not truncated its log", node.ID)
		}
		return err
	})
}

func computeFileChecksums(t *testing.T, directory string) map[string][sha256.Size]byte {
	checksums := map[string][sha256.Size]byte{}
	requireNoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			checksums[path] = sha256.Sum256([]byte(readFile(t, path)))
		}
		return err
	}))
	return checksums
}

// TestRecoveryFromALostMajority follows docs/lost-quorum.md, for a partition that arrived by a move.
func TestRecoveryFromALostMajority(t *testing.T) {
	c := startCluster(t, localcluster.Config{
		GroupCount: 2, NodeArguments: []string{"--log-retention", "256KiB", "--chunk-size", "64KiB"},
	})
	c.writeRecords(t, 0, 200)
	requireSuccess(t, c.addClientFlags("move", "start", "p", "--to", "2")...)
	nodes := c.GetNodes()[6:]
	requireFailure(t, "its node is running", "node", "export", nodes[0].DataDirectory)
	c.writeRecords(t, 200, 200)
	c.waitForTruncation(t, nodes[1])
	// With one node down, both of the others hold each later write, whichever leads.
	requireSuccess(t, c.addClientFlags("partition", "verify", "p")...)
	requireNoError(t, c.KillNode(nodes[2].ID))
	c.writeRecords(t, 400, 20)
	expected := requireSuccess(t, c.addClientFlags("export", "p")...)
	requireNoError(t, c.client.Put(newStepContext(t), "p", []byte("last"), []byte("acknowledged")))
	expected += `{"key":"last","value":"acknowledged"}` + "\n"
	requireNoError(t, c.KillNode(nodes[0].ID))
	requireNoError(t, c.KillNode(nodes[1].ID))

	for _, node := range nodes[:2] {
		checksums := computeFileChecksums(t, node.DataDirectory)
		if listed := requireSuccess(t, "node", "export", node.DataDirectory); !strings.Contains(listed, "\np ") {
			t.Errorf("node %d lists %q; expected partition p", node.ID, listed)
		}
		if exported := requireSuccess(t, "node", "export", node.DataDirectory, "p"); exported != expected {
			t.Fatalf("node %d exports %d bytes, which differ from the expected %d",
				node.ID, len(exported), len(expected))
		}
		if !maps.Equal(checksums, computeFileChecksums(t, node.DataDirectory)) {
			t.Errorf("the export changed the data directory of node %d", node.ID)
		}
	}
	requireFailure(t, `no complete copy of partition "q"`, "node", "export", nodes[0].DataDirectory, "q")
	storesDirectory := filepath.Join(nodes[1].DataDirectory, "stores")
	requireNoError(t, os.RemoveAll(storesDirectory))
	requireFailure(t, "under repair or needs one", "node", "export", nodes[1].DataDirectory, "p")

	for _, node := range nodes {
		requireNoError(t, os.RemoveAll(node.DataDirectory))
		requireNoError(t, c.StartNode(node.ID))
	}
	requireSuccess(t, c.addClientFlags("group", "rebuild", "2", "--yes")...)
	waitUntil(t, func() error {
		_, err := c.client.Admin().TransferLeader(newStepContext(t), &bulkmoverpb.TransferLeaderRequest{Group: 2})
		return err
	})
	requireSuccess(t, c.addClientFlags("partition", "create", "restored", "--group", "2")...)
	listed := requireSuccess(t, c.addClientFlags("partition", "list")...)
	if strings.Count(listed, "unavailable") != 1 || !strings.Contains(listed, "group 2 does not have the partition") {
		t.Errorf("expected only partition p to be unavailable:\n%s", listed)
	}
	exportFile := filepath.Join(t.TempDir(), "p.jsonl")
	requireNoError(t, os.WriteFile(exportFile, []byte(expected), 0o644))
	requireSuccess(t, c.addClientFlags("partition", "drop", "p", "--yes")...)
	requireSuccess(t, c.addClientFlags("partition", "create", "p", "--group", "2")...)
	requireSuccess(t, c.addClientFlags("import", "p", exportFile)...)
	requireSuccess(t, c.addClientFlags("move", "start", "p", "--to", "1")...)
	if restored := requireSuccess(t, c.addClientFlags("export", "p")...); restored != expected {
		t.Errorf("the restored partition has %d bytes, which differ from the expected %d", len(restored), len(expected))
	}
}

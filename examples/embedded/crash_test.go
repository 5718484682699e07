package embedded_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/embedded/kv"
)

func (c *testCluster) waitForLogText(node *testNode, expectedText string) {
	for ctx := newContext(c.t); ; time.Sleep(retryInterval) {
		if output, _ := os.ReadFile(node.logPath); strings.Contains(string(output), expectedText) {
			return
		} else if ctx.Err() != nil {
			c.t.Fatalf("node %d did not log %q", node.ID, expectedText)
		}
	}
}

// requireExitWithText starts node, and waits until it has logged expectedText and exited.
func (c *testCluster) requireExitWithText(node *testNode, expectedText string) {
	requireNoError(c.t, os.Remove(node.logPath))
	requireNoError(c.t, c.startNode(node))
	c.waitForLogText(node, expectedText)
	if err := node.process.Wait(); err == nil {
		c.t.Errorf("node %d exited without an error", node.ID)
	}
	node.process = nil
}

func TestPanicsOfBadgerAndBoltAreFollowedByRecoverySteps(t *testing.T) {
	cluster := startCluster(t, "plainkv", 1, func(uint64) []string { return nil })
	answer, err := cluster.sendRequest(newContext(t), cluster.nodes, http.MethodGet, "/leader", nil)
	requireNoError(t, err)
	node := answer.node
	cluster.killNode(node)
	writeRawRecords(t, node, kv.Record{Key: []byte("users/key")})
	requireNoError(t, os.Truncate(filepath.Join(node.getDirectory(), "data", "000001.sst"), 2))
	cluster.requireExitWithText(node, "delete the subdirectory data")

	// Only the two meta pages of the log stay intact.
	logPath := filepath.Join(node.getDirectory(), "log")
	content, err := os.ReadFile(logPath)
	requireNoError(t, err)
	clear(content[2*os.Getpagesize():])
	requireNoError(t, os.WriteFile(logPath, content, 0o600))
	cluster.requireExitWithText(node, "move this node's directory away")
}

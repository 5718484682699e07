package scenario

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// The leader's flushes fail because its store's directory is detached, so its memtables fill and Pebble
// blocks the store's next write. The log retention is too long for a checkpoint.
func TestLeaderInWriteStallHandsOverAndExitsOnOneSignal(t *testing.T) {
	const valueCount = 160 // The memtables of a store hold 128 MiB.
	c := startCluster(t, "--log-retention", "1GiB", "--election-timeout", "1s")
	c.createPartition("stalled", sourceGroup)
	c.checkReplicas("stalled", sourceGroup)
	leader := c.getLeader(sourceGroup)
	attachStore := c.detachStore(leader)
	for index := range valueCount {
		c.waitUntil(func() error {
			ctx, cancel := context.WithTimeout(t.Context(), statusTimeout)
			defer cancel()
			return c.client.Put(ctx, "stalled", fmt.Append(nil, index), make([]byte, 1<<20))
		})
	}

	if err := c.TerminateNode(leader); err == nil || !strings.Contains(err.Error(), "did not close its files") {
		t.Fatalf("SIGTERM gave %v; expected an exit with the store open", err)
	}
	attachStore()
	c.applyToNodes(c.StartNode, leader)
	c.checkReplicas("stalled", sourceGroup)
	described, err := c.admin.GetPartition(c.newContext(), &bulkmoverpb.PartitionRequest{Name: "stalled"})
	if described.GetKeyCount() != valueCount {
		t.Errorf("the partition has %d keys, error %v; expected %d keys", described.GetKeyCount(), err, valueCount)
	}
}

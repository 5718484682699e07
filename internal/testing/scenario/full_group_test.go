package scenario

import (
	"context"
	"errors"
	"sync"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/client"
	"github.com/porchester-graph/bulkmover/internal/testing/faultinject"
)

// The leader accepts writes until it learns of its followers' disks, so its log ends with some that they do not append.
func TestUncommittedWriteBlocksNoDropOnFullDisks(t *testing.T) {
	c := startCluster(t)
	records := c.newRecordSet("resident", sourceGroup)
	records.putRecord("key", "value")
	c.createPartition("dropped", sourceGroup)
	c.waitUntilCurrent(sourceGroup)
	leader := c.getLeader(sourceGroup)
	ctx, cancel := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	for range 8 {
		writers.Go(func() {
			for ctx.Err() == nil {
				_ = c.client.Put(ctx, "dropped", []byte("key"), nil)
			}
		})
	}
	c.limitFreeSpace(16<<20, append(listPeers(leader), leader)...)
	cancel()
	writers.Wait()
	c.waitUntil(func() error {
		_, err := c.admin.DropPartition(c.newContext(), &bulkmoverpb.PartitionRequest{Name: "dropped"})
		return checkCondition(err == nil || errors.Is(err, client.ErrNotFound), "the drop returned %v", err)
	})
	c.setFaults(faultinject.Faults{}, listInitialMembers(sourceGroup)...)
	records.checkRecords(sourceGroup)
	c.checkReplicas(records.partition, sourceGroup)
}

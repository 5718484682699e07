package scenario

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/testing/faultinject"
)

// Slow syncs keep a write of each writer in progress, and the writers call a follower of another group.
func TestStoppingNodeAnswersTheWritesThatItForwards(t *testing.T) {
	t.Parallel()
	for name, stopNode := range map[string]func(*testCluster, uint64){
		"signal": func(c *testCluster, id uint64) { c.applyToNodes(c.TerminateNode, id) },
		"removal": func(c *testCluster, id uint64) {
			c.allowedExits.Store(id, true)
			c.runCommand("node remove %d", id)
			c.waitUntilExited(id)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			records := c.newRecordSet("resident", sourceGroup)
			c.waitUntilCurrent(destinationGroup)
			c.setFaults(faultinject.Faults{SyncDelay: 50 * time.Millisecond}, listInitialMembers(sourceGroup)...)
			forwarderID := c.getFollower(destinationGroup)
			plainClient := bulkmoverpb.NewKVClient(c.getConnection(forwarderID))
			var writers sync.WaitGroup
			var writeCount atomic.Int64
			failedKeys := make([][]byte, 8)
			for index := range failedKeys {
				writers.Go(func() {
					for err := error(nil); err == nil; {
						failedKeys[index] = fmt.Append(nil, writeCount.Add(1))
						_, err = plainClient.Put(t.Context(), &bulkmoverpb.PutRequest{Partition: records.partition, Key: failedKeys[index]})
					}
				})
			}
			c.waitUntil(func() error { return checkCondition(writeCount.Load() > 40, "%d writes have begun", writeCount.Load()) })
			stopNode(c, forwarderID)
			writers.Wait()
			// Any write that the forwarder has sent precedes this one.
			records.putRecord("key", "value")
			reader := bulkmoverpb.NewKVClient(c.getConnection(c.getLeader(sourceGroup)))
			for _, key := range failedKeys {
				response, err := reader.Get(c.newContext(), &bulkmoverpb.GetRequest{Partition: records.partition, Key: key})
				if c.requireNoError(err); response.Found {
					t.Errorf("the write of key %s has failed, and has applied", key)
				}
			}
		})
	}
}

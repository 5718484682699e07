package scenario

import (
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

func TestKeptCopyRestoresItsWriteResultsFromTheOwner(t *testing.T) {
	c := startCluster(t, "--scrub-interval", "1s")
	records := c.newDamageRecordSet()
	service := bulkmoverpb.NewKVClient(c.client)
	position, err := service.GetWritePosition(c.newContext(), &bulkmoverpb.GetWritePositionRequest{Partition: records.partition})
	c.requireNoError(err)
	id := &bulkmoverpb.WriteID{Position: position.WritePosition, Nonce: records.newRandomValue(bulkmoverpb.NonceBytes)}
	_, err = service.Put(c.newContext(), &bulkmoverpb.PutRequest{Partition: records.partition, Key: []byte("key"), WriteId: id})
	c.requireNoError(err)
	// Later results, of over two blocks, keep that one out of the block that holds the store's state.
	var writers errgroup.Group
	writers.SetLimit(250)
	for range 2000 {
		writers.Go(func() error { return c.client.Put(c.newContext(), records.partition, []byte("key"), nil) })
	}
	c.requireNoError(writers.Wait())
	storeID := c.startMove(records.partition, destinationGroup, nil) // The results arrive in a table without records.
	c.waitForCompletion(storeID)
	c.waitForSourceRelease(storeID)
	c.waitForCompletion(c.startMove(records.partition, sourceGroup,
		&bulkmoverpb.MoveOptions{KeepSourceMs: uint64(time.Hour.Milliseconds())}))

	// The restart empties the caches, from which a replica could still export the results.
	members := listInitialMembers(destinationGroup)
	c.applyToNodes(c.KillNode, members...)
	for _, nodeID := range members {
		c.damagePattern(nodeID, id.Nonce)
	}
	c.applyToNodes(c.StartNode, members...)
	for _, nodeID := range members {
		c.waitUntil(func() error {
			return checkCondition(strings.Contains(c.readNodeLog(nodeID), "a table is damaged"), "node %d has found no damage", nodeID)
		})
	}
	c.waitUntil(func() error {
		report, err := clustergrpc.NewPeerClient(c.getConnection(members[0])).WatchStore(c.newContext(),
			&clusterpb.WatchStoreRequest{StoreId: storeID}, grpc.WaitForReady(true))
		c.requireNoError(err)
		return checkCondition(report.State != nil && !report.HasDamagedTable, "the kept copy has the report %v", report)
	})
}

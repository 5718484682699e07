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
	"github.com/porchester-graph/bulkmover/internal/testing/knownissue"
)

// damageKeptResults damages a write result in every replica of a kept copy. The partition's owner still has that
// result, unless isEvicted. checkCopy fails while the kept copy is damaged.
func damageKeptResults(t *testing.T, isEvicted bool) (_ *testCluster, checkCopy func() error) {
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
	if isEvicted {
		c.waitUntil(func() error {
			_, err := clustergrpc.NewPeerClient(c.getConnection(c.getLeader(sourceGroup))).Propose(c.newContext(),
				&clusterpb.Command{Kind: &clusterpb.Command_VerifyPartition{
					VerifyPartition: &clusterpb.VerifyPartition{Partition: records.partition, EvictsResults: true},
				}})
			return err
		})
		c.checkReplicas(records.partition, sourceGroup)
	}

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
	return c, func() error {
		report, err := clustergrpc.NewPeerClient(c.getConnection(members[0])).WatchStore(c.newContext(),
			&clusterpb.WatchStoreRequest{StoreId: storeID}, grpc.WaitForReady(true))
		c.requireNoError(err)
		return checkCondition(report.State != nil && !report.HasDamagedTable, "the kept copy has the report %v", report)
	}
}

func TestKeptCopyRestoresItsWriteResultsFromTheOwner(t *testing.T) {
	c, checkCopy := damageKeptResults(t, false)
	c.waitUntil(checkCopy)
}

// See journal/bug-damaged-results-block-move.md.
func TestKnownIssueKeptCopyCannotEvictDamagedWriteResults(t *testing.T) {
	// An owner's leader evicts the results in its restore after 6.3 s, and the restores after 12.7 s then succeed.
	const evictionTimeout = 15 * time.Second
	_, checkCopy := damageKeptResults(t, true)
	for deadline := time.Now().Add(evictionTimeout); checkCopy() != nil && time.Now().Before(deadline); {
		time.Sleep(pollInterval)
	}
	knownissue.ExpectFailure(t, checkCopy())
}

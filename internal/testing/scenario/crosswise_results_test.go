package scenario

import (
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// moveWithDistantResults moves a partition, and returns two of its writes whose results are blocks apart from each other and from
// the store's state. Each put "key", which was overwritten since.
func (c *testCluster) moveWithDistantResults() (records *recordSet, requests []*bulkmoverpb.PutRequest) {
	records, service := c.newRecordSet("moved", sourceGroup), bulkmoverpb.NewKVClient(c.client)
	for range 2 {
		position, err := service.GetWritePosition(c.newContext(), &bulkmoverpb.GetWritePositionRequest{Partition: records.partition})
		c.requireNoError(err)
		id := &bulkmoverpb.WriteID{Position: position.WritePosition, Nonce: records.newRandomValue(bulkmoverpb.NonceBytes)}
		requests = append(requests, &bulkmoverpb.PutRequest{Partition: records.partition, Key: []byte("key"), WriteId: id})
		_, err = service.Put(c.newContext(), requests[len(requests)-1])
		c.requireNoError(err)
		var writers errgroup.Group
		writers.SetLimit(250)
		for range 2000 {
			writers.Go(func() error { return c.client.Put(c.newContext(), records.partition, []byte("key"), nil) })
		}
		c.requireNoError(writers.Wait())
	}
	records.putRecord("key", "latest")
	records.moveAndReleaseSource()
	return records, requests
}

// repeatWrite requires that request still has its result. It reads the results from its own on.
func (c *testCluster) repeatWrite(request *bulkmoverpb.PutRequest) {
	c.t.Helper()
	c.waitUntil(func() error {
		_, err := bulkmoverpb.NewKVClient(c.client).Put(c.newContext(), request)
		return err
	})
}

// The second replica does not know of its damage when the first needs its write results.
func TestReplicaKeepsItsIntactWriteResultsBesideAPeerWithUndetectedDamage(t *testing.T) {
	c, members := startCluster(t), listInitialMembers(destinationGroup)
	records, requests := c.moveWithDistantResults()
	c.emptyDestinationCaches()
	c.applyToNodes(c.KillNode, members[2])
	c.damagePattern(members[0], requests[1].WriteId.Nonce)
	c.damagePattern(members[1], requests[0].WriteId.Nonce)
	c.repeatWrite(requests[1])
	c.waitForRestore(members[0])
	c.repeatWrite(requests[0])
	c.waitForRestore(members[1])
	records.checkRecords(destinationGroup)
}

func TestStoreThatCannotBeOpenedSuppliesWriteResults(t *testing.T) {
	c, members := startCluster(t, "--scrub-interval", "1s"), listInitialMembers(destinationGroup)
	records, requests := c.moveWithDistantResults()
	position, err := bulkmoverpb.NewKVClient(c.client).GetWritePosition(c.newContext(),
		&bulkmoverpb.GetWritePositionRequest{Partition: records.partition})
	c.requireNoError(err)
	// The latest result shares its block with the store's state.
	latest := &bulkmoverpb.WriteID{Position: position.WritePosition, Nonce: records.newRandomValue(bulkmoverpb.NonceBytes)}
	c.repeatWrite(&bulkmoverpb.PutRequest{Partition: records.partition, Key: []byte("key"), Value: []byte("latest"), WriteId: latest})
	c.waitForTableContent(members[1], "stores/*/*.sst", latest.Nonce)
	c.applyToNodes(c.KillNode, members...)
	c.damagePattern(members[0], requests[0].WriteId.Nonce)
	c.damagePattern(members[1], latest.Nonce)
	c.applyToNodes(c.StartNode, members[:2]...)
	c.waitForRestore(members[0])
	c.repeatWrite(requests[0])
	records.checkRecords(destinationGroup)
}

func TestAnnouncedNodeDoesNotPreventTheEvictionOfLostWriteResults(t *testing.T) {
	c, members := startCluster(t, "--scrub-interval", "1s"), listInitialMembers(destinationGroup)
	records, requests := c.moveWithDistantResults()
	announced, err := c.AddNode(destinationGroup)
	c.requireNoError(err)
	c.applyToNodes(c.KillNode, announced.ID)
	c.runCommand("node replace %d --with %d=%s", members[0], announced.ID, announced.Address)
	c.applyToNodes(c.KillNode, members...)
	for _, nodeID := range members {
		c.damagePattern(nodeID, requests[0].WriteId.Nonce)
	}
	c.applyToNodes(c.StartNode, members...)
	for _, nodeID := range members {
		c.waitForRestore(nodeID)
	}
	records.checkRecords(destinationGroup)
}

func TestReplicaUnderRepairSuppliesWriteResults(t *testing.T) {
	const recordCount = 5 * logRetentionBytes / valueBytes
	c, members := startCluster(t, "--scrub-interval", "1s"), listInitialMembers(destinationGroup)
	records, requests := c.moveWithDistantResults()
	lagging, peers := members[0], members[1:]
	c.applyToNodes(c.KillNode, lagging)
	records.putRandomRecords(0, recordCount, 1)
	// The repair needs this record, so it cannot end.
	pattern := []byte(records.values[formatRecordKey(recordCount/2)][:32])
	for _, nodeID := range peers {
		c.waitForTableContent(nodeID, "stores/*/*.sst", pattern)
	}
	c.damageAfterTruncation(peers, pattern)
	c.applyToNodes(c.StartNode, members...)
	c.waitUntil(func() error {
		return checkCondition(strings.Contains(c.readNodeLog(lagging), "repair started"), "node %d has started no repair", lagging)
	})
	c.applyToNodes(c.KillNode, peers...)
	for _, nodeID := range peers {
		c.damagePattern(nodeID, requests[0].WriteId.Nonce)
	}
	c.applyToNodes(c.StartNode, peers...)
	c.repeatWrite(requests[0])
}

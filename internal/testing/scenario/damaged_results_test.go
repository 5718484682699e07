package scenario

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

func TestPartitionMovesAfterEveryReplicaLostWriteResults(t *testing.T) {
	c := startCluster(t, "--scrub-interval", "1s")
	records := c.newDamageRecordSet()
	service := bulkmoverpb.NewKVClient(c.client)
	read := &bulkmoverpb.GetWritePositionRequest{Partition: records.partition}
	position, err := service.GetWritePosition(c.newContext(), read)
	c.requireNoError(err)
	id := &bulkmoverpb.WriteID{Position: position.WritePosition, Nonce: records.newRandomValue(bulkmoverpb.NonceBytes)}
	request := &bulkmoverpb.PutRequest{Partition: records.partition, Key: []byte("key"), WriteId: id}
	_, err = service.Put(c.newContext(), request)
	c.requireNoError(err)
	records.putRecord("key", "new")
	records.moveAndReleaseSource()

	members := listInitialMembers(destinationGroup)
	c.applyToNodes(c.PauseNode, members...)
	for _, nodeID := range members {
		c.damagePattern(nodeID, id.Nonce)
	}
	c.applyToNodes(c.ResumeNode, members...)
	for _, nodeID := range members {
		c.waitForRestore(nodeID)
	}
	c.waitForCompletion(c.startMove(records.partition, sourceGroup, nil))
	// The repeated write has its first result or is stale. Either way it must not apply again.
	_, _ = service.Put(c.newContext(), request)
	c.checkReplicas(records.partition, sourceGroup)
	records.checkRecords(sourceGroup)
}

package scenario

import (
	"strings"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

func TestIssuerOfAWriteIDIsFoundWithoutTheControlGroup(t *testing.T) {
	c := startCluster(t)
	c.newSplittableRecords("p")
	c.runCommand("partition split p --at m/ --to %d", destinationGroup)
	c.runCommand("partition split p --at x/")
	service := c.newPlainKVClient(c.getLeader(sourceGroup))
	ids := []*bulkmoverpb.WriteID{c.newWriteID("m/"), c.newWriteID("x/")}
	putKey := func(key string, id *bulkmoverpb.WriteID) uint64 {
		response, err := service.Put(c.newContext(), &bulkmoverpb.PutRequest{Partition: "p", Key: []byte(key), WriteId: id})
		c.requireNoError(err)
		return response.Version
	}
	// Any member can become the leader. Each forwards these writes, and so caches the ranges.
	for _, nodeID := range listInitialMembers(sourceGroup) {
		for _, key := range []string{"m/1", "x/1"} {
			_, err := c.newPlainKVClient(nodeID).Put(c.newContext(), &bulkmoverpb.PutRequest{Partition: "p", Key: []byte(key)})
			c.requireNoError(err)
		}
	}
	expectedVersions := []uint64{putKey("a/1", ids[0]), putKey("a/1", ids[1])}
	c.applyToNodes(c.KillNode, listInitialMembers(controlGroup)...)
	for index, id := range ids {
		if version := putKey("a/1", id); version != expectedVersions[index] {
			t.Errorf("the repetition of write %d returned version %d; expected %d", index, version, expectedVersions[index])
		}
	}
}

func TestCachedIssuerOfAWriteIDHasBeenMerged(t *testing.T) {
	c := startCluster(t)
	c.newSplittableRecords("p")
	c.runCommand("partition split p --at m/ --to %d", destinationGroup)
	c.runCommand("partition split p --at x/")
	service := c.newPlainKVClient(c.getLeader(sourceGroup))
	_, err := service.Put(c.newContext(), &bulkmoverpb.PutRequest{Partition: "p", Key: []byte("x/1")})
	c.requireNoError(err)
	request := &bulkmoverpb.PutRequest{Partition: "p", Key: []byte("a/1"), WriteId: c.newWriteID("x/")}
	c.runCommand("partition merge p --at x/")
	if _, err = service.Put(c.newContext(), request); err == nil || !strings.Contains(err.Error(), "keeps results for write_id.position") {
		t.Fatalf("the write returned %v; expected the error that no range has its result", err)
	}
}

package scenario

import (
	"strings"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

const smallKeyCount = 2000

func TestRecordsAtTheLimitsAreMoved(t *testing.T) {
	c := startCluster(t, "--log-retention", "16MiB")
	records := c.newRecordSet("p", sourceGroup)
	// Each value fills a chunk, so that chunk boundaries fall between keys that differ only in their suffix.
	for _, prefix := range []string{"\x00", "a", "\xff", strings.Repeat("\xff", bulkmoverpb.MaxKeyBytes-2)} {
		for _, suffix := range []string{"", "\x00", "\x00\x00", "\xff", "\xff\xff"} {
			records.putRecord(prefix+suffix, string(records.newRandomValue(chunkBytes)))
		}
	}
	records.putRecord("empty", "")
	records.putRecord("largest", string(records.newRandomValue(bulkmoverpb.MaxValueBytes)))
	neighbours := map[*recordSet]uint64{}
	for name, group := range map[string]uint64{
		"o": sourceGroup, "p/": sourceGroup, "o\x7f": destinationGroup, "p0": destinationGroup,
	} {
		neighbour := c.newRecordSet(name, group)
		neighbour.putRecord("a", name)
		neighbour.putRecord("only in a neighbour", name)
		neighbours[neighbour] = group
	}
	empty := c.newRecordSet("empty", sourceGroup)
	c.runMove(empty.partition, destinationGroup)
	empty.checkRecords(destinationGroup)

	// The change batches carry the same kinds of record.
	id := c.startReadyMove(records.partition, destinationGroup)
	records.putRecord("a\x00", "")
	records.putRecord("largest change", string(records.newRandomValue(bulkmoverpb.MaxValueBytes)))
	c.finishMove(id)
	records.checkRecords(destinationGroup)
	c.checkReplicas(records.partition, destinationGroup)
	c.waitForCleanUp(sourceGroup, 2)
	for neighbour, group := range neighbours {
		neighbour.checkRecords(group)
	}
}

func TestSingleChangesReachTheDestination(t *testing.T) {
	c := startCluster(t)
	records := c.newRecordSet("moving", sourceGroup)
	records.putRandomRecords(0, smallKeyCount, 1)
	id := c.startSlowMove(records.partition, destinationGroup)
	// Each of these keys changes once: before, while or after its range is exported.
	for offset := range 20 {
		records.putRandomRecords(offset, smallKeyCount, 100)
		records.deleteRecords(50+offset, smallKeyCount, 100)
		c.waitForCopiedBytes(id, uint64(offset)*chunkBytes/4)
	}
	// The last change follows several log retentions of writes to another partition.
	c.runCommand("move pause %d", id)
	neighbour := c.loadPartition("neighbour", sourceGroup, 4*logRetentionBytes)
	records.putRecord("last", "value")
	c.finishMove(id)
	records.checkRecords(destinationGroup)
	c.checkReplicas(records.partition, destinationGroup)
	c.checkPartition(neighbour, sourceGroup)
}

func TestMoveBackRestoresNoOldRecord(t *testing.T) {
	c := startCluster(t)
	records := c.newRecordSet("moving", sourceGroup)
	records.putRandomRecords(0, smallKeyCount, 1)
	// The source keeps its copy while a destination replica lacks the partition.
	absent := c.getFollower(destinationGroup)
	c.applyToNodes(c.KillNode, absent)
	first := c.startMove(records.partition, destinationGroup, nil)
	c.waitForCompletion(first)
	records.deleteRecords(0, smallKeyCount, 3)
	records.putRandomRecords(1, smallKeyCount, 3)
	if progress := c.getMove(first).Progress; !progress.SourceRetained {
		t.Fatalf("the source released its copy while node %d lacked the partition: %v", absent, progress)
	}

	second := c.startSlowMove(records.partition, sourceGroup)
	c.applyToNodes(c.StartNode, absent)
	c.finishMove(second)
	c.applyToNodes(c.KillNode, listInitialMembers(sourceGroup)...)
	c.applyToNodes(c.StartNode, listInitialMembers(sourceGroup)...)
	c.waitForCleanUp(sourceGroup, 1)
	c.waitForCleanUp(destinationGroup, 0)
	records.checkRecords(sourceGroup)
	c.checkReplicas(records.partition, sourceGroup)

	// The second source restarts just after its clean-up, and receives the partition again.
	c.applyToNodes(c.KillNode, listInitialMembers(destinationGroup)...)
	records.deleteRecords(1, smallKeyCount, 3)
	c.applyToNodes(c.StartNode, listInitialMembers(destinationGroup)...)
	c.runMove(records.partition, destinationGroup)
	records.checkRecords(destinationGroup)
	c.checkReplicas(records.partition, destinationGroup)
}

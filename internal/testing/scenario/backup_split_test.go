package scenario

import (
	"testing"

	"github.com/porchester-graph/bulkmover/internal/backup/repository"
)

func TestBackupOfSplitPartitionHasEveryKeyOnce(t *testing.T) {
	c := startCluster(t)
	records, target := c.newRecordSet("p", sourceGroup), c.newBackupTarget()
	records.putRandomRecords(0, smallKeyCount, 1)
	c.runCommand("partition set p --atomic-prefix until:/")
	records.putRecord("lower/", "value")
	records.putRecord("upper/", "value")
	c.runCommand("partition split p --at key/")
	// The range with most keys is split again while it is copied, and its upper part leaves.
	target.runAtFile(5, func() { c.runCommand("partition split p --at lower/ --to %d", destinationGroup) })
	first := target.createBackup("p")
	target.requireNotice("its bounds have changed")
	target.checkRestore(first.Manifest, "first", destinationGroup, records)
	if actual := c.getPartition("first").AtomicPrefix.Format(); actual != "until:/" || len(first.Manifest.Ranges) != 3 {
		t.Fatalf("the backup has %d ranges and restores the atomic prefix %q", len(first.Manifest.Ranges), actual)
	}

	// Only the range that is split is copied again. Each node restarts meanwhile.
	records.deleteRecords(0, smallKeyCount, 100)
	records.putRecord("upper/", "changed")
	c.runCommand("partition split p --at upper/")
	target.runAtFile(1, func() {
		for _, id := range listInitialMembers(sourceGroup) {
			c.applyToNodes(c.TerminateNode, id)
			c.applyToNodes(c.StartNode, id)
			c.waitUntilCurrent(sourceGroup)
		}
	})
	second := target.createBackup("p")
	if target.requireNotice(`from key "lower/" in full`); second.WrittenBytes > first.WrittenBytes/10 {
		t.Fatalf("the second backup wrote %d bytes and the first %d: %s", second.WrittenBytes, first.WrittenBytes, target.notices)
	}
	target.checkRestore(second.Manifest, "second", sourceGroup, records)
	if summary, described := repository.GetSummary(second.Manifest), c.getPartition("p"); summary.FormatDigest() != described.Digest ||
		summary.Version != described.Version {
		t.Fatalf("the backup has the summary {%v}, and the partition is {%v}", summary, described)
	}
	c.runCommand("partition split second --at lower/")
}

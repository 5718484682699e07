package scenario

import (
	"slices"
	"testing"
)

func TestBackupCopiesInFullBesideLaggingFollower(t *testing.T) {
	c := startCluster(t, "--change-index-size", "256KiB")
	records, target := c.newRecordSet("p", sourceGroup), c.newBackupTarget()
	records.putRandomRecords(0, smallKeyCount, 1)
	target.createBackup("p")
	follower := c.getFollower(sourceGroup)
	c.isolateNode(follower, slices.DeleteFunc(listInitialMembers(sourceGroup), func(id uint64) bool { return id == follower }))
	records.deleteRecords(0, smallKeyCount, 2)
	records.deleteRecords(smallKeyCount, 20*smallKeyCount, 1)
	result := target.createBackup("p")
	target.requireNotice("no longer listed")
	target.checkRestore(result.Manifest, "restored", destinationGroup, records)
}

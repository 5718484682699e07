package scenario

import "testing"

func TestVerificationFindsDamageOfCachedBlock(t *testing.T) {
	c := startCluster(t)
	records := c.newDamageRecordSet()
	records.moveAndReleaseSource()
	records.checkRecords(destinationGroup) // The leader caches every block.
	leader := c.getLeader(destinationGroup)
	records.damageRecord(leader, 500)
	if verification := c.verifyPartition(records.partition); verification.Consistent {
		// Another read can have found the damage first.
		if status := c.getScrubStatus(leader); status.RestoredRangeCount == 0 && status.DamagedTableCount == 0 {
			t.Fatalf("the verification found no damage: %v", verification)
		}
	}
	c.waitForRestore(leader)
	records.checkRecords(destinationGroup)
}

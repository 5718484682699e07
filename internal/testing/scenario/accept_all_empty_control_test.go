package scenario

import "testing"

func TestAcceptAllFailsBesideAnEmptyControlGroup(t *testing.T) {
	c := startCluster(t)
	c.newRecordSet("resident", sourceGroup).putRecord("key", "value")
	c.rebootWithOtherVolumes(allGroups...)
	c.waitForConflict("has no permit for a new cluster")
	for _, flag := range []string{"--dry-run", "--yes"} {
		c.requireCommandFailure("cannot list the data groups", "group accept-restore --all %s", flag)
	}
}

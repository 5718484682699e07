package scenario

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

func TestVerifyReportsFollowerThatReceivesNoEntries(t *testing.T) {
	c := startCluster(t)
	c.runCommand("partition create p --group %d", sourceGroup)
	c.runCommand("partition verify p")
	follower := c.getFollower(sourceGroup)
	c.isolateNode(follower, listPeers(follower))
	result, err := c.admin.VerifyPartition(c.newContext(), &bulkmoverpb.PartitionRequest{Name: "p"})
	c.requireNoError(err)
	for _, replica := range result.Replicas {
		if result.Consistent || (replica.Error != "") != (replica.NodeId == follower) {
			t.Fatalf("with node %d isolated, the verification is {%v}", follower, result)
		}
	}
}

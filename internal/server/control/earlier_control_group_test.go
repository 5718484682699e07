package control

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// announceForeignGroup announces a group that has applied an operation of another control group.
func (c *testCluster) announceForeignGroup() {
	_, err := RecorderServer{Service: c.waitForSession()}.AnnounceGroup(c.t.Context(), &bulkmoverpb.GroupStatus{
		Id: 7, Inventory: &bulkmoverpb.GroupInventory{HighestOperationId: 1, Registry: &bulkmoverpb.GroupRegistry{ControlIncarnation: 2}},
	})
	requireEqual(c.t, "the reason", getReason(err), reasonNotFound)
}

func TestEmptyRecordsDenyAndCreateNothingBesideAnEarlierCluster(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, Config{})
	c.log.changeLeader()
	_, err := c.waitForSession().Lookup(t.Context(), &bulkmoverpb.LookupRequest{Partition: "p"})
	requireErrorText(t, err, "the directory is empty")
	_, err = RecorderServer{Service: c.getLeader()}.GetGroupProgress(t.Context(),
		&clusterpb.GetGroupProgressRequest{Group: 2, NodeId: 7, FormingIncarnation: 100})
	requireErrorText(t, err, "the directory is empty")
	c.announceForeignGroup()
	_, err = c.getLeader().CreatePartition(t.Context(), &bulkmoverpb.CreatePartitionRequest{Name: "p", Group: 1})
	requireErrorText(t, err, "group 7 belongs to an earlier one")
}

func TestGroupOfAnEarlierClusterDoesNotStopOneInUse(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, Config{})
	c.createPartition("p", 1)
	c.log.changeLeader()
	c.announceForeignGroup()
	_, err := c.getLeader().CreatePartition(t.Context(), &bulkmoverpb.CreatePartitionRequest{Name: "q", Group: 1})
	requireNoError(t, err)
}

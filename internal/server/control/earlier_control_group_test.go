package control

import (
	"strings"
	"testing"
	"time"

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
	c := startEmptyCluster(t, clusterpb.ClusterPermit_CLUSTER_PERMIT_REUSABLE)
	_, err := c.waitForSession().Lookup(t.Context(), &bulkmoverpb.LookupRequest{Partition: "p"})
	requireErrorText(t, err, "the directory is empty")
	_, err = c.getLeader().DropPartition(t.Context(), &bulkmoverpb.PartitionRequest{Name: "p"})
	requireErrorText(t, err, "the directory is empty")
	_, err = RecorderServer{Service: c.getLeader()}.GetGroupProgress(t.Context(),
		&clusterpb.GetGroupProgressRequest{Group: 2, NodeId: 7, FormingIncarnation: 100})
	requireErrorText(t, err, "the directory is empty")
	c.announceForeignGroup()
	_, err = c.getLeader().CreatePartition(t.Context(), &bulkmoverpb.CreatePartitionRequest{Name: "p", Group: 1})
	requireErrorText(t, err, "group 7 belongs to an earlier one")
}

func TestEmptyRecordsDenyNoGroupAndNoNode(t *testing.T) {
	t.Parallel()
	c := startEmptyCluster(t, clusterpb.ClusterPermit_CLUSTER_PERMIT_REUSABLE)
	requireRetryableRefusals := func(expectedText string) {
		leader, ctx := c.waitForSession(), t.Context()
		for name, err := range map[string]error{
			"CreatePartition":  getError(leader.CreatePartition(ctx, &bulkmoverpb.CreatePartitionRequest{Name: "p", Group: 7})),
			"SetGroupDraining": getError(leader.SetGroupDraining(ctx, &bulkmoverpb.SetGroupDrainingRequest{Group: 7})),
			"TransferLeader":   getError(leader.TransferLeader(ctx, &bulkmoverpb.TransferLeaderRequest{Group: 7})),
			"AcceptRestore":    getError(leader.AcceptRestore(ctx, &bulkmoverpb.AcceptRestoreRequest{Group: 7})),
			"RemoveGroup":      getError(leader.RemoveGroup(ctx, &bulkmoverpb.RemoveGroupRequest{Id: 7})),
			"ListPartitions":   getError(leader.ListPartitions(ctx, &bulkmoverpb.ListPartitionsRequest{})),
			"RemoveNode":       getError(leader.RemoveNode(ctx, &bulkmoverpb.RemoveNodeRequest{NodeId: 70})),
			"ReplaceNode": getError(leader.ReplaceNode(ctx,
				&bulkmoverpb.ReplaceNodeRequest{OldNodeId: 70, NewNode: &bulkmoverpb.NodeAddress{Id: 71, Address: "host:1"}})),
		} {
			if !bulkmoverpb.GetRefusal(err).IsRetryable() || !strings.Contains(err.Error(), expectedText) {
				t.Errorf("%s returned %v; expected a retryable refusal with %q", name, err, expectedText)
			}
		}
	}
	requireRetryableRefusals("the directory is empty")
	c.announceForeignGroup()
	requireRetryableRefusals("group 7 belongs to an earlier one")
}

// The data groups that would announce themselves can be down for longer than emptyRecordsPeriod.
func TestEmptyRecordsDenyNoPartitionWhileTheDataGroupsAreDown(t *testing.T) {
	t.Parallel()
	for name, groupCount := range map[string]uint64{"without an announcement": 0, "after an announcement, beside a new group": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, groupCount, Config{})
			if groupCount > 0 {
				c.announceForeignGroup()
			}
			leader := c.waitForSession()
			time.Sleep(max(emptyRecordsPeriod, minOutageDuration) + 100*time.Millisecond)
			for name, err := range map[string]error{
				"Lookup":         getError(leader.Lookup(t.Context(), &bulkmoverpb.LookupRequest{Partition: "p"})),
				"DropPartition":  getError(leader.DropPartition(t.Context(), &bulkmoverpb.PartitionRequest{Name: "p"})),
				"ListPartitions": getError(leader.ListPartitions(t.Context(), &bulkmoverpb.ListPartitionsRequest{})),
			} {
				if !bulkmoverpb.GetRefusal(err).IsRetryable() {
					t.Errorf("%s returned %v; expected a retryable refusal", name, err)
				}
			}
		})
	}
}

func getError[Response any](_ Response, err error) error { return err }

func TestGroupOfAnEarlierClusterDoesNotStopOneInUse(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, Config{})
	c.createPartition("p", 1)
	c.log.changeLeader()
	c.announceForeignGroup()
	_, err := c.getLeader().CreatePartition(t.Context(), &bulkmoverpb.CreatePartitionRequest{Name: "q", Group: 1})
	requireNoError(t, err)
}

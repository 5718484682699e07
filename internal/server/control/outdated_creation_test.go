package control

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// restoreRecordsDuringCreation starts the control group on records in which the creation of "users" is unfinished, although
// group 2 has completed it. That group has confirmed the records, and has no leader. content is nil unless it is a restore.
func (c *testCluster) restoreRecordsDuringCreation(content *bulkmoverpb.RestoreContent) {
	c.createPartition("users", 2)
	c.groups[2].setLeader(0)
	current := c.waitForSession().session.Load()
	requireNoError(c.t, current.runTransaction(func(changes *changeSet) error {
		entry := changes.EditEntry(current.entries["users"])
		entry.State, entry.RestoreContent = clusterpb.DirectoryEntry_STATE_CREATING, content
		changes.EditGroup(current.groups[2].record).ReportedStartId = 1
		return nil
	}))
	c.backUpRecords()()
	c.waitForSession()
}

func TestRestoredRecordsDenyNoCreationThatCanHaveFinished(t *testing.T) {
	t.Parallel()
	for name, content := range map[string]*bulkmoverpb.RestoreContent{"creation": nil, "restore": {Digest: (&clusterpb.Summary{}).FormatDigest()}} {
		t.Run(name, func(t *testing.T) {
			c := startRestorableCluster(t)
			c.restoreRecordsDuringCreation(content)
			leader := c.getLeader()
			requireErrorText(t, getError(leader.Lookup(t.Context(), &bulkmoverpb.LookupRequest{Partition: "users"})), "group 2 has not confirmed")
			err := getError(leader.GetPartition(t.Context(), &bulkmoverpb.PartitionRequest{Name: "users"}))
			requireEqual(t, "whether GetPartition is refused as retryable", bulkmoverpb.GetRefusal(err).IsRetryable(), true)
			listed := mustCall(c, (*Service).ListPartitions, &bulkmoverpb.ListPartitionsRequest{AllowUnavailable: true})
			requireEqual(t, "the number of listed partitions", len(listed.Partitions), 2)

			c.resumeGroup(2)
			c.requireRoute("users", 2, 1)
		})
	}
}

func TestEmptyRecordsEndNoRestoreAndMarkTheirStatusIncomplete(t *testing.T) {
	t.Parallel()
	const expectedText = "node 3 has no permit for a new cluster"
	c := startEmptyCluster(t, clusterpb.ClusterPermit_CLUSTER_PERMIT_NONE)
	c.waitForConflict(controlGroupID, expectedText)
	for _, action := range []bulkmoverpb.UpdateRestoreRequest_Action{
		bulkmoverpb.UpdateRestoreRequest_ACTION_RENEW, bulkmoverpb.UpdateRestoreRequest_ACTION_COMMIT, bulkmoverpb.UpdateRestoreRequest_ACTION_ABORT,
	} {
		requireErrorText(t, getError(c.getLeader().UpdateRestore(t.Context(), &bulkmoverpb.UpdateRestoreRequest{Name: "p", Id: 1, Action: action})), expectedText)
	}
	if mustCall(c, (*Service).GetStatus, nil).IncompleteReason == "" {
		t.Error("incomplete_reason is empty; expected the missing permit")
	}
	c.setPermit(clusterpb.ClusterPermit_CLUSTER_PERMIT_ONE_TIME)
	mustCall(c, (*Service).AddGroup, &bulkmoverpb.AddGroupRequest{Id: 1, Nodes: c.groups[1].nodes})
	requireEqual(t, "incomplete_reason", mustCall(c, (*Service).GetStatus, nil).IncompleteReason, "")
}

func TestCreationWithoutAGroupAvoidsAQuarantinedCopyOfItsName(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, Config{})
	for _, group := range c.groups[1:] {
		group.runLocked(func() {
			group.incarnation = group.id
			group.editStatus = func(status *bulkmoverpb.GroupStatus) {
				status.Inventory.QuarantinedPartitions = []string{[]string{1: "first", 2: "second"}[status.Id]}
				for _, node := range status.Nodes {
					node.Current = true
				}
			}
		})
		c.waitForAnsweredPoll(group.id)
	}
	for name, expectedID := range map[string]uint64{"first": 2, "second": 1} {
		current := c.waitForSession().session.Load()
		id, err := current.findRestoreGroup(&bulkmoverpb.BeginRestoreRequest{Name: name, ChoosesGroup: true})
		requireNoError(t, err)
		requireEqual(t, "the group of "+name, id, expectedID)
	}
}

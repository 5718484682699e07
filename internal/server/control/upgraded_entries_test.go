package control

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/server/control/controlrecord"
)

func TestRestoreKeepsAStoreThatAnEarlierReleaseServedUnderALaterID(t *testing.T) {
	t.Parallel()
	for name, isPolled := range map[string]bool{"before the first poll": false, "after it": true} {
		t.Run(name, func(t *testing.T) {
			c := startRestorableCluster(t)
			c.createPartition("recreated", 1)
			restoreCatalog := c.backUpCatalog(1)
			mustCall(c, (*Service).DropPartition, &bulkmoverpb.PartitionRequest{Name: "recreated"})
			c.createPartition("recreated", 1)
			c.groups[1].setLeader(0)
			current := c.waitForSession().session.Load()
			requireNoError(t, current.runTransaction(func(changes *changeSet) error {
				changes.EditEntry(current.entries["p"]).OperationId = changes.AllocateID()
				return nil
			}))
			c.emulateUpgrade(1)
			if isPolled {
				c.resumeGroup(1)
				c.waitForAnsweredPoll(1)
			}
			c.restoreGroup(1, restoreCatalog)
			requireEqual(t, "whether the older store is served", c.groups[1].isServing("p"), true)
			if isPolled {
				requireEqual(t, "whether the dropped store is served", c.groups[1].isServing("recreated"), false)
			}
		})
	}
}

func TestRestoreKeepsPartitionsThatTheDirectoryOfAnEarlierReleaseHasMissed(t *testing.T) {
	t.Parallel()
	for name, isPolled := range map[string]bool{"before the first poll": false, "after it": true} {
		t.Run(name, func(t *testing.T) {
			c := startRestorableCluster(t)
			c.createPartition("unlisted", 2)
			c.completeMove(c.startMove("p", 2, nil))
			c.groups[2].setLeader(0)
			current := c.waitForSession().session.Load()
			requireNoError(t, current.runTransaction(func(changes *changeSet) error {
				entry := changes.EditEntry(current.entries["p"])
				entry.Group, entry.Epoch, entry.CompletedMoveId, changes.Entries["unlisted"] = 1, 1, 0, nil
				return nil
			}))
			c.emulateUpgrade(2)
			if isPolled {
				c.resumeGroup(2)
				c.waitForAnsweredPoll(2)
			}
			c.restoreGroup(2, func() {})
			c.requireRoute("p", 2, 2)
			requireEqual(t, "whether the moved partition is served", c.groups[2].isServing("p"), true)
			requireEqual(t, "whether the unlisted partition is kept", c.groups[2].getPartition("unlisted").StoreId != 0, true)
			requireEqual(t, "whether the unlisted partition is served", c.groups[2].isServing("unlisted"), false)
		})
	}
}

// emulateUpgrade starts a new control leader on a record of the group without has_checked_entries.
func (c *testCluster) emulateUpgrade(groupID uint64) {
	c.log.runLocked(func() {
		key, record := controlrecord.FormatGroupKey(groupID), &clusterpb.ControlRecord{}
		requireNoError(c.t, proto.Unmarshal(c.log.records[key], record))
		record.GetGroup().HasCheckedEntries = false
		value, err := proto.Marshal(record)
		requireNoError(c.t, err)
		c.log.records[key], c.log.term = value, c.log.term+1
	})
}

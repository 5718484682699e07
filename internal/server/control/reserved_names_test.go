package control

import (
	"fmt"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

func TestRemovalOfALostGroupReservesItsUnconfirmedNames(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, Config{})
	c.createPartition("p", 1)
	current := c.waitForSession().session.Load()
	hasState := func(name string, state clusterpb.DirectoryEntry_State) bool {
		current.mutex.RLock()
		defer current.mutex.RUnlock()
		entry := current.entries[name]
		return entry != nil && entry.State == state
	}
	c.groups[1].setLeader(0)
	c.groups[2].setLeader(0)
	// The creation must precede the detection of the outage.
	waitUntil(t, "the creation is recorded", func() bool {
		_, _ = c.getLeader().CreatePartition(newShortContext(t), &bulkmoverpb.CreatePartitionRequest{Name: "q", Group: 2})
		return hasState("q", clusterpb.DirectoryEntry_STATE_CREATING)
	})
	waitUntil(t, "the drop is recorded", func() bool {
		_, _ = c.getLeader().DropPartition(newShortContext(t), &bulkmoverpb.PartitionRequest{Name: "p"})
		return hasState("p", clusterpb.DirectoryEntry_STATE_DROPPING)
	})
	for _, groupID := range []uint64{1, 2} {
		c.stopGroup(groupID)
		mustCall(c, (*Service).RemoveGroup, &bulkmoverpb.RemoveGroupRequest{Id: groupID, Force: true})
	}
	c.log.changeLeader()
	for name, groupID := range map[string]uint64{"p": 1, "q": 2} {
		creation := &bulkmoverpb.CreatePartitionRequest{Name: name, Group: 3}
		requireRefusal(c, (*Service).CreatePartition, creation, reasonInvalid, fmt.Sprint("removed group ", groupID))
		c.resumeGroup(groupID)
		waitUntil(t, "the name is free", func() bool {
			_, err := callLeader(c, (*Service).CreatePartition, creation)
			return !isRejected(err)
		})
		requireEqual(t, "the partitions of the removed group", fmt.Sprint(c.groups[groupID].listOwnedPartitions()), "[]")
	}
}

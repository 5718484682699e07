package control

import (
	"strings"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/testing/knownissue"
)

// See journal/bug-copies-outlive-rebuilt-group.md.
func TestKnownIssueLostGroupWithAnUnconfirmedCreationOrDropCannotBeRemoved(t *testing.T) {
	c := startRestorableCluster(t)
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
		_, err := callLeader(c, (*Service).RemoveGroup, &bulkmoverpb.RemoveGroupRequest{Id: groupID, Force: true})
		if err != nil && !strings.Contains(err.Error(), "still owns") {
			t.Fatalf("the removal of group %d failed for another reason: %v", groupID, err)
		}
		knownissue.ExpectFailure(t, err)
	}
}

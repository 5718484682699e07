package scenario

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// waitForConflict waits until any group's status has a conflict with expectedText.
func (c *testCluster) waitForConflict(expectedText string) {
	c.t.Helper()
	c.waitUntil(func() error {
		status, err := c.admin.GetStatus(c.newContext(), &bulkmoverpb.GetStatusRequest{})
		var conflicts []string
		for _, group := range status.GetGroups() {
			conflicts = append(conflicts, group.Conflicts...)
		}
		return checkCondition(strings.Contains(fmt.Sprint(conflicts), expectedText), "the conflicts are %q (error: %v)", conflicts, err)
	})
}

func TestGroupThatEveryOtherDiskPredatesAnnouncesItself(t *testing.T) {
	c := startCluster(t)
	restores := []func(){c.backUpGroup(controlGroup), c.backUpGroup(sourceGroup), c.backUpGroup(destinationGroup)}
	restoredIDs := slices.Concat(listInitialMembers(controlGroup), listInitialMembers(sourceGroup), listInitialMembers(destinationGroup))
	added, err := c.StartGroup()
	c.requireNoError(err)
	c.waitUntilRecorded(c.getLeader(added))
	c.newRecordSet("later", added)
	c.waitUntil(func() error {
		registry := c.getGroupStatus(added).Inventory.Registry
		return checkCondition(registry.GetDataGroups()[added] != nil, "group %d has the registry %v", added, registry)
	})
	for _, restoreGroup := range restores {
		restoreGroup()
	}
	c.applyToNodes(c.rebootHost, restoredIDs...)
	c.applyToNodes(c.StartNode, restoredIDs...)
	c.waitForConflict(fmt.Sprintf("disks are old: group %d", added))
	if err := c.tryCommand("partition create later --group %d", sourceGroup); !strings.Contains(fmt.Sprint(err), "disks are old") {
		t.Fatalf(`the creation of a second partition "later" ended with %v`, err)
	}
}

func TestRestoredControlGroupFindsAGroupWhoseNodesWereAllReplaced(t *testing.T) {
	c := startCluster(t)
	records := c.newRecordSet("resident", sourceGroup)
	records.putRecord("key", "value")
	restoreControl := c.backUpGroup(controlGroup)
	for _, id := range listInitialMembers(sourceGroup) {
		c.replaceNode(sourceGroup, id)
	}
	restoreControl()
	c.applyToNodes(c.rebootHost, listInitialMembers(controlGroup)...)
	c.applyToNodes(c.StartNode, listInitialMembers(controlGroup)...)
	c.client = c.newClient()
	c.newRecordSet("later", sourceGroup)
	records.checkRecords(sourceGroup)
}

func TestGroupThatReturnsAfterItsPartitionWasCreatedAgainLeavesBothCopies(t *testing.T) {
	c := startCluster(t)
	restores := []func(){c.backUpGroup(controlGroup), c.backUpGroup(sourceGroup), c.backUpGroup(destinationGroup)}
	restoredIDs := slices.Concat(listInitialMembers(controlGroup), listInitialMembers(sourceGroup), listInitialMembers(destinationGroup))
	added, err := c.StartGroup()
	c.requireNoError(err)
	c.waitUntilRecorded(c.getLeader(added))
	c.newRecordSet("later", added).putRecord("key", "first")
	c.applyToNodes(c.KillNode, listInitialMembers(added)...)
	for _, restoreGroup := range restores {
		restoreGroup()
	}
	c.applyToNodes(c.rebootHost, restoredIDs...)
	c.applyToNodes(c.StartNode, restoredIDs...)
	c.client = c.newClient()
	second := c.newRecordSet("later", sourceGroup)
	second.putRecord("key", "second")

	c.applyToNodes(c.StartNode, listInitialMembers(added)...)
	c.waitForConflict(fmt.Sprintf("Group %d has stopped serving 1 of", added))
	c.checkQuarantine(second, added, sourceGroup, "first")
}

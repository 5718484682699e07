package scenario

import (
	"encoding/json"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// runAcceptAll returns "ID STATE" for each group in the output of accept-restore --all, and their missing log entries.
func (c *testCluster) runAcceptAll(flag string) (states []string, missingEntryCount uint64) {
	c.t.Helper()
	output, err := exec.CommandContext(c.newContext(), binaryPath, "group", "accept-restore", "--all", flag, "--json",
		"--endpoints", strings.Join(c.GetEndpoints(), ",")).Output()
	if err != nil {
		c.t.Fatalf("accept-restore --all %s ended with %v: %s", flag, err, output)
	}
	var result struct {
		Groups []struct {
			ID                uint64
			State             string
			MissingEntryCount uint64 `json:"missing_entry_count"`
		}
	}
	c.requireNoError(json.Unmarshal(output, &result))
	for _, group := range result.Groups {
		states, missingEntryCount = append(states, fmt.Sprint(group.ID, " ", group.State)), missingEntryCount+group.MissingEntryCount
	}
	return states, missingEntryCount
}

func (c *testCluster) requireAcceptAllStates(flag string, expected ...string) (missingEntryCount uint64) {
	c.t.Helper()
	states, missingEntryCount := c.runAcceptAll(flag)
	if !slices.Equal(states, expected) {
		c.t.Fatalf("accept-restore --all %s reports %q; expected %q", flag, states, expected)
	}
	return missingEntryCount
}

// The destination has all of its nodes, and waits only for the source, with which it shares a move.
func TestOneCommandAcceptsOnlyTheGroupsThatLostANodeInAPowerLoss(t *testing.T) {
	c := startCluster(t)
	moved := c.newRecordSet("moved", sourceGroup)
	moved.putRecord("key", "value")
	c.waitUntilRecorded(slices.Concat(listInitialMembers(sourceGroup), listInitialMembers(destinationGroup))...)
	id := c.startReadyMove(moved.partition, destinationGroup)
	c.rebootGroups(allGroups...)
	c.applyToNodes(c.StartNode, slices.Concat(listInitialMembers(controlGroup)[:2], listInitialMembers(sourceGroup)[:2],
		listInitialMembers(destinationGroup))...)
	c.waitForOwnReason("accept-restore 0", listInitialMembers(controlGroup)[:2]...)
	c.requireAcceptAllStates("--dry-run", "0 waiting")
	c.requireAcceptAllStates("--yes", "0 accepted", "1 accepted")
	c.requireAcceptAllStates("--yes")
	c.finishMoveAfterOutage(id)
	moved.checkRecords(destinationGroup)
}

func TestDryRunCountsTheEntriesThatARestoreLoses(t *testing.T) {
	c := startCluster(t)
	records, nodeIDs := c.newRecordSet("resident", sourceGroup), listInitialMembers(sourceGroup)
	restoreGroup := c.backUpGroup(sourceGroup)
	const writeCount = 20
	for index := range writeCount {
		records.putRecord(fmt.Sprint("key", index), "value")
	}
	c.waitUntilRecorded(nodeIDs...)
	restoreGroup()
	c.applyToNodes(c.StartNode, nodeIDs...)
	c.waitUntilFenced("old", nodeIDs...)
	for range 2 {
		if count := c.requireAcceptAllStates("--dry-run", "1 waiting"); count < writeCount {
			t.Errorf("the dry run reports %d missing entries; expected at least %d", count, writeCount)
		}
	}
	c.requireAcceptAllStates("--yes", "1 accepted")
}

package embedded_test

import (
	"os"
	"testing"
)

// This test is expected to show its bug, and fails once that is fixed. See journal/bug-example-old-disk-votes.md.
func TestKnownIssueRestoredMajorityIsServedAfterItsReboot(t *testing.T) {
	fixture := newOldDiskFixture(t)
	for _, node := range []*testNode{fixture.restored, fixture.intact} {
		fixture.restoreBackup(node)
		requireNoError(t, os.RemoveAll(node.GetMarkerPath()))
	}
	fixture.startNodes(fixture.nodes...)
	fixture.requireValue("old")
	t.Log(`expected failure: Get returned "old" after the group had acknowledged "new"`)
}

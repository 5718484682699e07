package control

import (
	"errors"
	"fmt"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/testing/knownissue"
)

func (c *testCluster) rebuildOnceRecordsAreOld() {
	c.t.Helper()
	waitUntil(c.t, "the records are old", func() bool { return c.waitForLeaderSession().session.Load().findOldRecords() != "" })
	mustCall(c, (*Service).RebuildControlGroup, &bulkmoverpb.RebuildControlGroupRequest{})
}

func TestKnownIssueRebuildForgetsAPartitionWithoutARange(t *testing.T) {
	c := startRestorableCluster(t)
	c.createPartition("lost", 2)
	c.rebuildAsNewIncarnation(2)
	isDenied := func() bool {
		_, err := c.getLeader().GetPartition(t.Context(), &bulkmoverpb.PartitionRequest{Name: "lost"})
		return bulkmoverpb.GetRefusal(err).GetReason() == reasonNotFound
	}
	requireEqual(t, "whether the partition is denied before the rebuild", isDenied(), false)
	restoreRecords := c.backUpRecords()
	c.createPartition("later", 1)
	restoreRecords()
	c.rebuildOnceRecordsAreOld()
	var violation error
	if isDenied() {
		violation = errors.New(`partition "lost" does not exist, although it was never dropped`)
	}
	knownissue.ExpectFailure(t, violation)
}

// See journal/bug-forgotten-incarnations.md.
func TestKnownIssueRebuildAdoptsSupersededDisksThatItSeesFirst(t *testing.T) {
	c := startRestorableCluster(t)
	group, restoreCatalog := c.groups[1], c.backUpCatalog(1)
	c.waitForAnsweredPoll(1)
	c.rebuildAsNewIncarnation(1)
	var earlierIncarnation, laterIncarnation uint64 = 1, 0
	group.runLocked(func() { laterIncarnation = group.incarnation })
	requireEqual(t, "whether the earlier disks are superseded before the rebuild", c.isSuperseded(1, earlierIncarnation), true)

	registry := &bulkmoverpb.GroupRegistry{ControlIncarnation: memoryStore{}.GetIncarnation(), DataGroups: map[uint64]*bulkmoverpb.GroupRegistry_NodeList{
		1: {Nodes: group.nodes}, 2: {Nodes: c.groups[2].nodes},
	}}
	c.log.runLocked(func() { c.log.records, c.log.term, c.log.unprovenStartID = map[string][]byte{}, c.log.term+1, 1 })
	current := c.waitForLeaderSession().session.Load()
	restoreCatalog()
	group.runLocked(func() { group.incarnation = earlierIncarnation })
	requireNoError(t, current.addUnknownGroups(registry))
	c.rebuildOnceRecordsAreOld()
	var violation error
	if !c.isSuperseded(1, earlierIncarnation) && c.isSuperseded(1, laterIncarnation) {
		violation = fmt.Errorf("incarnation %d is adopted, and its successor %d is fenced", earlierIncarnation, laterIncarnation)
	}
	knownissue.ExpectFailure(t, violation)
}

func TestKnownIssueGroupRestoredToBeforeAMergeKeepsItsEarlierPrefix(t *testing.T) {
	c := startRestorableCluster(t)
	c.declarePrefixLength(3)
	c.splitAndAdjustDigest(1, "mmm")
	restoreCatalog := c.backUpCatalog(1)
	mustCall(c, (*Service).MergePartition, newMergeRequest("mmm"))
	c.declarePrefixLength(2)
	c.restoreGroup(1, restoreCatalog)
	var violation error
	if prefix := mustCall(c, (*Service).GetPartition, &bulkmoverpb.PartitionRequest{Name: "p"}).AtomicPrefix; prefix.GetLength() != 2 {
		violation = fmt.Errorf("the atomic prefix is %s; expected bytes:2", prefix.Format())
	}
	knownissue.ExpectFailure(t, violation)
}

package control

import (
	"fmt"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/testing/knownissue"
)

func (c *testCluster) declarePrefixLength(length uint32) {
	c.t.Helper()
	mustCall(c, (*Service).SetAtomicPrefix, &bulkmoverpb.SetAtomicPrefixRequest{Name: "p", AtomicPrefix: &bulkmoverpb.AtomicPrefix{Length: length}})
}

// requirePrefixOfTwoBytes requires that partition p has that prefix before and after a split, and splits only between prefixes.
func (c *testCluster) requirePrefixOfTwoBytes() {
	c.t.Helper()
	requireDeclared := func() {
		described := mustCall(c, (*Service).GetPartition, &bulkmoverpb.PartitionRequest{Name: "p"})
		requireEqual(c.t, "the length of the prefix", described.AtomicPrefix.GetLength(), 2)
	}
	requireDeclared()
	requireRefusal(c, (*Service).SplitPartition, newSplitRequest("mmm"), reasonInvalid, "inside an atomic prefix")
	mustCall(c, (*Service).SplitPartition, newSplitRequest("mm"))
	c.requireBoundaries("mm")
	requireDeclared()
}

func TestDeclaredAtomicPrefixOutlastsRestores(t *testing.T) {
	t.Parallel()
	for name, declareAndRestore := range map[string]func(*testCluster){
		"of the control group": func(c *testCluster) {
			restoreRecords := c.backUpRecords()
			c.declarePrefixLength(2)
			restoreRecords()
		},
		"of the data group": func(c *testCluster) {
			restoreCatalog := c.backUpCatalog(1)
			c.declarePrefixLength(2)
			c.restoreGroup(1, restoreCatalog)
		},
		"of the data group, to within a move that was cancelled": func(c *testCluster) {
			move := c.startMove("p", 2, nil)
			c.waitForSource(move)
			restoreCatalog := c.backUpCatalog(1)
			mustCall(c, (*Service).CancelMove, &bulkmoverpb.MoveRequest{Id: move.Id})
			c.waitForState(move.Id, stateAborted)
			c.declarePrefixLength(2)
			c.restoreGroup(1, restoreCatalog)
			waitUntil(c.t, "the group has the prefix", func() bool {
				return mustCall(c, (*Service).GetPartition, &bulkmoverpb.PartitionRequest{Name: "p"}).AtomicPrefix.GetLength() == 2
			})
		},
		"of the control group, and later of current disks of the data group": func(c *testCluster) {
			restoreRecords := c.backUpRecords()
			c.declarePrefixLength(2)
			restoreRecords()
			c.createPartition("q", 2)
			c.createPartition("r", 2)
			c.restoreGroup(1, c.backUpCatalog(1))
		},
		"of the data group, after a rebuild of the control group": func(c *testCluster) {
			restoreRecords, restoreCatalog := c.backUpRecords(), c.backUpCatalog(1)
			c.declarePrefixLength(2)
			c.createPartition("q", 2)
			restoreRecords()
			waitUntil(c.t, "the records are old", func() bool { return c.waitForSession().session.Load().findOldRecords() != "" })
			mustCall(c, (*Service).RebuildControlGroup, &bulkmoverpb.RebuildControlGroupRequest{})
			c.restoreGroup(1, restoreCatalog)
		},
	} {
		for earlier, earlierLength := range map[string]uint32{"no earlier prefix": 0, "an earlier prefix": 3} {
			t.Run(name+", with "+earlier, func(t *testing.T) {
				c := startRestorableCluster(t)
				if earlierLength != 0 {
					c.declarePrefixLength(earlierLength)
				}
				declareAndRestore(c)
				c.requirePrefixOfTwoBytes()
			})
		}
	}
}

// See journal/bug-reverted-atomic-prefix.md.
func TestKnownIssueRestoredGroupKeepsAPrefixThatWasReplacedAtClusterVersion5(t *testing.T) {
	t.Parallel()
	c := &testCluster{t: t, log: &memoryLog{term: 1, records: map[string][]byte{}, clusterVersion: clusterpb.ClusterVersion5}}
	c.groups = []*fakeGroup{startFakeGroup(t, 0, c.log), startFakeGroup(t, 1, c.log)}
	c.groups[1].runLocked(func() { c.groups[1].incarnation = 1 })
	c.startServices(Config{})
	mustCall(c, (*Service).AddGroup, &bulkmoverpb.AddGroupRequest{Id: 1, Nodes: c.groups[1].nodes})
	c.createPartition("p", 1)
	c.declarePrefixLength(3)
	restoreCatalog := c.backUpCatalog(1)
	c.declarePrefixLength(2)
	c.restoreGroup(1, restoreCatalog)
	var violation error
	if prefix := mustCall(c, (*Service).GetPartition, &bulkmoverpb.PartitionRequest{Name: "p"}).AtomicPrefix; prefix.GetLength() != 2 {
		violation = fmt.Errorf("the atomic prefix is %s; expected bytes:2", prefix.Format())
	}
	knownissue.ExpectFailure(t, violation)
}

package control

import (
	"strings"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// describeMissingPartitions returns the conflicts that a new poll of group 1 with partitionCount gives.
func (c *testCluster) describeMissingPartitions(partitionCount uint64) string {
	current := c.waitForSession().session.Load()
	statuses := []*bulkmoverpb.GroupStatus{{PartitionCount: partitionCount}}
	poll := groupPoll{isAnswered: true, startTime: time.Now().Add(time.Hour), status: statuses[0]}
	current.addMissingPartitions(statuses, current.listSortedGroups()[1:2], []groupPoll{poll})
	return strings.Join(statuses[0].Conflicts, "\n")
}

func TestGroupThatHasAppliedAnUnfinishedMergeLacksNoPartition(t *testing.T) {
	t.Parallel()
	c := startSplitCluster(t, "m", "t")
	c.recordUnfinishedMerge("m")
	requireEqual(t, "the conflicts after the merge", c.describeMissingPartitions(2), "")
	requireEqual(t, "whether a lost range is reported", strings.Contains(c.describeMissingPartitions(1), "lacks 1 of"), true)
}

func TestRecordsFromBeforeAMergeReportNoMissingPartition(t *testing.T) {
	c := startRestorableCluster(t)
	mustCall(c, (*Service).SetAtomicPrefix, &bulkmoverpb.SetAtomicPrefixRequest{Name: "p", AtomicPrefix: &bulkmoverpb.AtomicPrefix{}})
	c.splitAndAdjustDigest(1, "m")
	restoreRecords := c.backUpRecords()
	mustCall(c, (*Service).MergePartition, newMergeRequest("m"))
	restoreRecords()
	c.waitForConflict(1, "disks are old")
	requireEqual(t, "the conflicts of the merged range", c.describeMissingPartitions(1), "")
}

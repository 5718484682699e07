package control

import (
	"errors"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/testing/knownissue"
)

// See journal/bug-old-control-records.md.
func TestKnownIssueRecordsOlderThanAGroupDoNotWaitForIt(t *testing.T) {
	c := startRestorableCluster(t)
	restoreRecords := c.backUpRecords()
	added := startFakeGroup(t, 3, c.log)
	mustCall(c, (*Service).AddGroup, &bulkmoverpb.AddGroupRequest{Id: added.id, Nodes: added.nodes})
	c.createPartition("later", added.id)
	added.setLeader(0)
	restoreRecords()
	var violation error
	if _, err := callLeader(c, (*Service).CreatePartition, &bulkmoverpb.CreatePartitionRequest{Name: "later", Group: 1}); err == nil {
		violation = errors.New(`groups 1 and 3 both own partition "later"`)
	}
	knownissue.ExpectFailure(t, violation)
}

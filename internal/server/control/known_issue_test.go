package control

import (
	"errors"
	"maps"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/testing/knownissue"
)

// See journal/bug-old-control-records.md.
func TestKnownIssueOldControlRecordsPassWhileTheirProofIsDown(t *testing.T) {
	c := startRestorableCluster(t)
	var backup map[string][]byte
	c.log.runLocked(func() { backup = maps.Clone(c.log.records) })
	c.createPartition("later", 2)
	c.groups[2].setLeader(0)
	c.log.runLocked(func() { c.log.records, c.log.term = backup, c.log.term+1 })
	var violation error
	if _, err := callLeader(c, (*Service).CreatePartition,
		&bulkmoverpb.CreatePartitionRequest{Name: "later", Group: 1}); err == nil {
		violation = errors.New(`groups 1 and 2 both own partition "later"`)
	}
	knownissue.ExpectFailure(t, violation)
}

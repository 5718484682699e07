package control

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/internal/testing/knownissue"
)

// See journal/bug-two-owners-after-control-and-data-restore.md.
func TestKnownIssueRestoresWhileTheOwnerIsDownLeaveTwoOwners(t *testing.T) {
	c := startRestorableCluster(t)
	var backup map[string][]byte
	c.log.runLocked(func() { backup = maps.Clone(c.log.records) })
	c.createPartition("later", 1)
	restoreSource := c.backUpCatalog(1)
	c.completeMove(c.startMove("p", 2, nil))
	c.groups[1].setLeader(0)
	c.groups[2].setLeader(0)
	c.log.runLocked(func() { c.log.records, c.log.term = backup, c.log.term+1 })
	c.restoreGroup(1, restoreSource)

	c.resumeGroup(2)
	current := c.waitForSession().session.Load()
	for _, groupID := range []uint64{2, 1} {
		target, err := current.getGroup(groupID)
		requireNoError(t, err)
		waitUntil(t, "the group answers a new poll", func() bool {
			return current.refreshGroup(t.Context(), target, time.Now()).isAnswered
		})
	}
	requireEqual(t, "the partitions of group 2", fmt.Sprint(c.groups[2].listOwnedPartitions()), "[p]")
	var violation error
	if slices.Contains(c.groups[1].listOwnedPartitions(), "p") {
		violation = errors.New("groups 1 and 2 both own partition p after both have answered a poll")
	}
	knownissue.ExpectFailure(t, violation)
}

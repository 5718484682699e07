package scenario

import (
	"strings"
	"testing"

	"github.com/porchester-graph/bulkmover/internal/testing/faultinject"
	"github.com/porchester-graph/bulkmover/internal/testing/testslot"
)

// Such a replica fetches every committed chunk from its peers, however full its disk is.
func TestMovePausesForALowDiskOfThePreviousRelease(t *testing.T) {
	previousBinary := getPreviousBinary(t)
	t.Parallel()
	testslot.Acquire(t)
	c := startClusterWithBinary(t, previousBinary, t.TempDir())
	model := c.loadPartition("moving", sourceGroup, partitionBytes)
	c.switchBinary(c.TerminateNode, binaryPath, listInitialMembers(sourceGroup)...)
	id := c.startSlowMove(model.Partition, destinationGroup)
	lowID := c.getFollower(destinationGroup)
	c.limitFreeSpace(freeBytesForWritesOnly, lowID)
	c.releaseMove(id)
	if progress := c.waitForState(id, statePaused); !strings.Contains(progress.LimitedBy, "disk space") {
		t.Fatalf("the paused move is limited by %q; expected disk space", progress.LimitedBy)
	}
	c.setFaults(faultinject.Faults{}, lowID)
	c.waitForCompletion(id)
	c.checkPartition(model, destinationGroup)
}

package control

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// See journal/bugs/ownership.md#lagging-destination-hides-abandoned-writes.
func TestMoveWithAbandonedWritesAbortsAlthoughTheDestinationLeaderHasNoCopy(t *testing.T) {
	c := startRestorableCluster(t)
	move := c.startMove("p", 2, nil)
	unfreeze := &clusterpb.Unfreeze{MoveId: move.Id, Attempt: c.prepareMove(move)}
	c.applyCommand(1, &clusterpb.Command{Kind: &clusterpb.Command_Unfreeze{Unfreeze: unfreeze}})
	restoreSource, destination := c.backUpCatalog(1), c.groups[2]
	destination.mutex.Lock()
	destination.followerChangesThrough = 1 << 20
	destination.mutex.Unlock()
	c.restoreGroup(1, restoreSource)
	c.requireSourceIsOnlyOwner(move)
}

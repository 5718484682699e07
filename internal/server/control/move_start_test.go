package control

import "testing"

func TestDryRunProjectsTheDestinationsCPUUse(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, Config{})
	for name, groupID := range map[string]uint64{"planned": 1, "incoming": 1, "unrelated": 1, "resident": 2} {
		c.createPartition(name, groupID)
	}
	c.startMove("incoming", 2, nil)
	c.startMove("unrelated", 3, nil)
	waitUntil(t, "the projection counts the resident, the incoming and the planned partition", func() bool {
		move := mustCall(c, (*Service).StartMove,
			&startRequest{Partition: "planned", DestinationGroup: 2, DryRun: true})
		return move.ProjectedDestinationCores == 3*fakePartitionCores && move.DestinationCoreCount == fakeCoreCount
	})
}

func TestMoveOfAPartitionThatMovedAwayAndBackIsRefused(t *testing.T) {
	c := startRestorableCluster(t)
	c.completeMove(c.startMove("p", 2, nil))
	c.completeMove(c.startMove("p", 1, nil))
	request := &startRequest{Partition: "p", DestinationGroup: 2, ExpectedSourceGroup: 1, ExpectedEpoch: 1}
	requireRefusal(c, (*Service).StartMove, request, reasonInvalid, "moved away and back")
	request.ExpectedEpoch = 3
	mustCall(c, (*Service).StartMove, request)
}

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

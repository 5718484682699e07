package simulation

import (
	"fmt"
	"testing"
	"time"
)

// setDiskLow sets the state of the first nodeCount nodes of g, its leader first.
func (g *group) setDiskLow(nodeCount int, isDiskLow bool) {
	for _, n := range append([]*node{g.getLeader()}, g.listFollowers()...)[:nodeCount] {
		n.isDiskLow = isDiskLow
	}
}

// The writes during the fault are twice the change index.
func TestMoveKeepsItsCopyWhileOneDiskIsLow(t *testing.T) {
	for _, role := range []int{groupSize, groupSize + 1} {
		for _, isFreed := range []bool{false, true} {
			t.Run(fmt.Sprintf("role=%d/isFreed=%t", role, isFreed), func(t *testing.T) {
				config := newConfig(1, 60)
				config.retainedChangeIndexLimit = 1000
				runScenario(t, config, requestInterval, func(s *simulation) {
					move, receiver := s.pauseInMidCopy(), s.getNodeByRole(role)
					receiver.isDiskLow = true
					s.runFor(20 * time.Second)
					receiver.isDiskLow = !isFreed
					move.setPaused(false)
					s.waitForCommit(move, time.Minute)
					s.requireRestartCount(0)
					receiver.isDiskLow = false
				})
			})
		}
	}
}

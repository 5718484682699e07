package simulation

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// progressTimeout exceeds the longest timeout of a call, which is all that ends a silently lost one.
const progressTimeout = 8 * time.Minute

// pollUntil is waitUntil for a condition that is too costly to evaluate after each event.
func (s *simulation) pollUntil(description string, timeout time.Duration, isDone func() bool) {
	for deadline := s.now + timeout; !isDone(); s.runFor(maintenanceInterval) {
		if s.now > deadline {
			s.failf("timeout of %s while waiting until %s\n%s", timeout, description, s.describeCluster())
		}
	}
}

// finishMoves lifts every operator's restriction, and waits until each move has released its source.
func (s *simulation) finishMoves() {
	s.pollUntil("every split and merge has committed", progressTimeout, func() bool {
		return !slices.ContainsFunc(s.models, func(model *partitionModel) bool { return model.isChangingBounds })
	})
	for _, model := range s.models {
		for _, move := range model.moves {
			move.editOptions(func(options *bulkmoverpb.MoveOptions) { options.Reset() })
		}
	}
	for _, model := range s.models {
		for _, move := range model.moves {
			s.pollUntil(fmt.Sprintf("move %d is finished", move.spec.Id), progressTimeout,
				func() bool { return move.isFinished })
		}
	}
}

// waitForCommit fails the run unless move completes.
func (s *simulation) waitForCommit(move *moveRecord, timeout time.Duration) {
	s.waitUntil(fmt.Sprintf("move %d has ended", move.spec.Id), timeout, func() bool { return move.hasEnded })
	if move.decision != catalog.Committed {
		s.failf("move %d aborted: %s", move.spec.Id, move.abortReason)
	}
}

// waitForConvergence requires that writes have stopped. It waits until each replica is a voter with
// exactly the reference's stores and an empty staging area, and each group has only what it owns.
func (s *simulation) waitForConvergence() {
	s.finishMoves()
	s.pollUntil("every replica has converged", progressTimeout, func() bool {
		return !slices.ContainsFunc(s.nodes, func(n *node) bool { return !n.hasConverged() })
	})
	storeCount := 0
	for _, g := range s.groups {
		storeCount += len(g.reference.GetLastIndexes())
	}
	if storeCount != len(s.models) {
		s.failf("the groups have %d stores for %d partitions\n%s", storeCount, len(s.models), s.describeCluster())
	}
	for _, model := range s.models {
		owned, err := model.owner.reference.ResolveWrite(model.name)
		if err != nil {
			s.failf("group %d refuses writes to %s: %v", model.owner.id, model.name, err)
		}
		for _, n := range model.owner.nodes {
			n.stores[owned.StoreID].checkAgainstModel("at the end, on "+n.address, model.version, 0, model.keyCount)
		}
	}
}

func (n *node) hasConverged() bool {
	if !n.isRunning() || len(n.staging)+len(n.downloads)+len(n.exports)+len(n.clones) > 0 || n.catalog.NeedsDivider() ||
		n.appliedIndex != uint64(len(n.group.committed)) {
		return false
	}
	appliedIndexes := map[uint64]uint64{}
	for id, local := range n.stores {
		if !n.copies[id].hasApplied(1) {
			return false
		}
		appliedIndexes[id] = local.state.AppliedIndex
	}
	self := catalog.FindMember(n.members, n.id)
	return self.Voter && self.ReplicaId == n.replicaID && len(n.log) <= n.logRetention &&
		maps.Equal(appliedIndexes, n.group.reference.GetLastIndexes())
}

func (s *simulation) describeCluster() string {
	var text strings.Builder
	for _, g := range s.groups {
		fmt.Fprintf(&text, "group %d: committed through %d, stores %v, members %v\n",
			g.id, len(g.committed), g.reference.GetLastIndexes(), g.reference.GetMembers())
		for _, model := range s.models {
			fmt.Fprintf(&text, "  %s: {%v}\n", model.name, g.reference.GetPartition(model.name))
		}
		for _, id := range g.reference.ListUnfinishedMoves() {
			fmt.Fprintf(&text, "  move: {%v}\n", g.reference.GetMove(id))
		}
		for _, n := range g.nodes {
			fmt.Fprintf(&text, "  %v: term %d, log (%d, %d], %d staged files\n",
				n, n.term, n.snapshot.index, n.getLastIndex(), len(n.staging))
			if n.process != nil {
				n.describeProcess(&text)
			}
		}
	}
	return text.String()
}

func (n *node) describeProcess(text *strings.Builder) {
	fmt.Fprintf(text, "    leader %v, applied %d, paused %t\n", n.leader, n.appliedIndex, n.isPaused)
	for _, id := range listKeys(n.copies) {
		local := n.copies[id]
		fmt.Fprintf(text, "    store %d: required %d, usable %t, waiting for a file %t, {%v}\n",
			id, local.machine.GetRequiredIndex(), local.isUsable, local.isWaitingForFile, local.store.state)
	}
	for _, id := range listKeys(n.movers) {
		if running := n.movers[id]; !running.isStopped {
			fmt.Fprintf(text, "    mover %d: {%v}\n", id, running.getProgress())
		}
	}
}

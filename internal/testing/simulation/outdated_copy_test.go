package simulation

import (
	"fmt"
	"testing"
	"time"
)

const outdatedCopySeedCount = 10

// discardLog gives a stopped node the snapshot of its peer's catalog, as a rejoin or a truncation does.
func (n *node) discardLog(peer *node) {
	n.snapshot = n.newSnapshot(peer.catalog, peer.appliedIndex, peer.appliedTerm)
	n.log, n.commitIndex, n.term = nil, peer.appliedIndex, peer.term
}

// leaveOutdatedCopy stops a follower of g after a flush, runs missCommands, and gives the follower a snapshot that is past
// its stores. The peers' logs reach back to those stores, but not to their creation.
func (s *simulation) leaveOutdatedCopy(g *group, missCommands func()) (outdated *node) {
	for _, n := range g.nodes {
		s.pollUntil("the log is truncated", time.Hour, func() bool { return n.truncatedIndex > 0 })
	}
	outdated = g.listFollowers()[0]
	for _, stored := range outdated.stores {
		stored.flush()
	}
	outdated.crashProcess(false)
	missCommands()
	outdated.discardLog(g.getLeader())
	return outdated
}

func (n *node) restartWithoutStores() {
	n.crashProcess(false)
	clear(n.stores)
	n.startProcess()
}

// loseRunningStores empties the stores of a node whose queues have already passed the outdated copy's index.
func (n *node) loseRunningStores() {
	for _, id := range listKeys(n.copies) {
		local := n.copies[id]
		local.store, local.isUsable, local.isDamaged = n.newStore(local.store.model), false, true
		n.stores[id] = local.store
		local.scheduleStep(false)
	}
}

func TestOutdatedCopyAndOneLogRestoreAStore(t *testing.T) {
	for name, loseStores := range map[string]func(first, second *node){
		"two restarts":       func(first, second *node) { first.restartWithoutStores(); second.restartWithoutStores() },
		"losses at run time": func(first, second *node) { first.loseRunningStores(); second.loseRunningStores() },
		"only one log reaches back": func(first, second *node) {
			if first.appliedIndex < second.getLastIndex() {
				first, second = second, first
			}
			second.crashProcess(false)
			second.discardLog(first)
			first.restartWithoutStores()
			second.restartWithoutStores()
		},
	} {
		for seed := range uint64(outdatedCopySeedCount) {
			t.Run(fmt.Sprint(name, ", seed ", seed), func(t *testing.T) {
				t.Parallel()
				runScenario(t, newConfig(seed, 5), 50*time.Millisecond, func(s *simulation) {
					outdated := s.leaveOutdatedCopy(s.models[0].owner, func() { s.runFor(2 * time.Second) })
					loseStores(outdated.listPeers()[0], outdated.listPeers()[1])
					s.runFor(s.drawDuration(0, time.Minute))
					outdated.startProcess()
					s.pollUntil("every copy is current", time.Minute, func() bool { return s.counts["repair finished"] >= groupSize })
					s.requireEvents("outdated copy read")
				})
			})
		}
	}
}

// The log names the files of a move, and does not contain them. Without them, the move copies the partition again.
func TestOutdatedCopyOfAnArrivingStoreLetsItsMoveEnd(t *testing.T) {
	for seed := range uint64(outdatedCopySeedCount) {
		areFilesLost := seed%2 == 1
		runScenario(t, newConfig(seed, 60), 50*time.Millisecond, func(s *simulation) {
			move := s.pauseInMidCopy()
			outdated := s.leaveOutdatedCopy(move.destination, func() {
				move.setPaused(false)
				s.waitForCopiedBytes(move, move.getIncomingState().Summary.LogicalBytes+chunkRecordBytes/2)
				move.setPaused(true)
				s.runFor(3 * time.Second)
			})
			for _, peer := range outdated.listPeers() {
				if peer.restartWithoutStores(); areFilesLost {
					clear(peer.staging)
				}
			}
			outdated.startProcess()
			s.pollUntil("a repair has finished", time.Minute, func() bool { return s.counts["repair finished"] > 0 })
			s.requireEvents("outdated copy read")
			move.setPaused(false)
			s.waitUntil("the move has ended", 5*time.Minute, func() bool { return move.hasEnded })
			if move.abortReason != "" {
				s.failf("the move aborted: %s", move.abortReason)
			}
		})
	}
}

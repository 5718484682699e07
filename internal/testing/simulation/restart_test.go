package simulation

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// pauseAndRepairFollowers returns a paused move whose older changes only the returned leader lists. The
// destination's disks are low until the move resumes, so it receives no changes.
func (s *simulation) pauseAndRepairFollowers() (*moveRecord, *node) {
	move := s.pauseInMidCopy()
	setDiskLow := func(isDiskLow bool) {
		for _, n := range move.destination.nodes {
			n.isDiskLow = isDiskLow
		}
	}
	setDiskLow(true)
	s.onCommit = func(_ *group, command *clusterpb.Command) {
		if spec := command.GetPutMove(); spec != nil && !spec.Options.GetPaused() {
			setDiskLow(false)
		}
	}
	for _, follower := range move.source.listFollowers() {
		s.missTruncatedWrites(follower)
	}
	return move, move.source.getLeader()
}

func (s *simulation) requireRestartCount(expectedCount int) {
	if count := s.counts["copy restarted"]; count != expectedCount {
		s.failf("the copy restarted %d times, expected %d", count, expectedCount)
	}
}

func TestCopyRestartsAfterEverySourceReplicaIsRepaired(t *testing.T) {
	runScenario(t, newConfig(1, 60), requestInterval, func(s *simulation) {
		move, leader := s.pauseAndRepairFollowers()
		s.missTruncatedWrites(leader)
		move.setPaused(false)
		s.waitForCommit(move, 30*time.Second)
		s.requireRestartCount(1)
	})
}

// The partition has grown past the move's reservation, and the disk has no other space.
func TestRestartThatDoesNotFitAborts(t *testing.T) {
	runScenario(t, newConfig(1, 60), requestInterval, func(s *simulation) {
		writeLargeRecord := func(value uint64) {
			s.sendWrite(s.groups[0].getLeader(), s.models[0], []record{{0, value}})
			s.runFor(time.Second)
		}
		writeLargeRecord(0)
		move, leader := s.pauseAndRepairFollowers()
		s.missTruncatedWrites(leader)
		writeLargeRecord(s.allocateID())
		move.destination.nodes[0].usedDiskBytes = availableDiskBytes
		s.runFor(time.Second)
		move.setPaused(false)
		s.waitForAbort(move, "the partition needs")
	})
}

func TestRestartWaitsForTheReplicaThatHasTheChanges(t *testing.T) {
	for downtime, expectedCount := range map[time.Duration]int{30 * time.Second: 0, 70 * time.Second: 1} {
		runScenario(t, newConfig(1, 60), time.Hour, func(s *simulation) {
			load := &workload{interval: requestInterval}
			s.startWorkload(s.models[0], load)
			move, leader := s.pauseAndRepairFollowers()
			// Without further writes the leader returns by the log, and keeps its change index.
			load.isStopped = true
			leader.crashProcess(false)
			move.setPaused(false)
			s.runFor(downtime)
			leader.startProcess()
			s.waitForCommit(move, 30*time.Second)
			s.requireEvents("export below the floor")
			s.requireRestartCount(expectedCount)
		})
	}
}

// The restart of an earlier mover arrives at each step of a later mover's cutover.
func TestDelayedRestartReplacesNoPreparedStore(t *testing.T) {
	for command, expectedCount := range map[string]int{"Freeze": 1, "Prepare": 0, "Commit": 0, "Activate": 0} {
		s := runScenario(t, newConfig(1, 2), requestInterval, func(s *simulation) {
			move := s.startFirstMove(&bulkmoverpb.MoveOptions{})
			s.waitForCopiedBytes(move, 1)
			outgoing := move.source.reference.GetMove(move.spec.Id)
			restart := &clusterpb.Command{Kind: &clusterpb.Command_BeginIncoming{BeginIncoming: &clusterpb.BeginIncoming{
				MoveId: move.spec.Id, Partition: move.model.name, Source: move.source.address, Epoch: outgoing.Epoch,
				StartIndex: outgoing.StartIndex, ReplacesStoreId: move.destinationStoreID,
				UnfrozenIndex: uint64(len(move.source.committed)),
			}}}
			s.waitForCommand(&s.onCommit, cutoverCommands[command])
			for range 2 {
				move.destination.getLeader().proposeCommand(restart, func(proto.Message, error) {})
			}
			s.waitForCommit(move, time.Minute)
			s.runFor(time.Second)
			s.requireRestartCount(expectedCount)
		})
		checkWriteGap(t, s)
	}
}

// The source has no record of the move, as after a rebuild. Only its leader can establish that.
func TestDestinationDiscardsAMoveThatItsSourceLacks(t *testing.T) {
	runScenario(t, newConfig(1, 2), requestInterval, func(s *simulation) {
		model, source, destination := s.models[0], s.groups[0], s.groups[1]
		spec := &clusterpb.MoveSpec{Id: s.allocateID(), Options: &bulkmoverpb.MoveOptions{}}
		model.moves = append(model.moves,
			&moveRecord{model: model, source: source, destination: destination, spec: spec, isFinished: true})
		heal := s.cutLinks(source.nodes, source.nodes, true)
		begin := &clusterpb.BeginIncoming{MoveId: spec.Id, Partition: model.name, Source: source.address, Epoch: 2}
		destination.getLeader().proposeCommand(&clusterpb.Command{
			Kind: &clusterpb.Command_BeginIncoming{BeginIncoming: begin},
		}, func(proto.Message, error) {})
		isIncoming := func() bool {
			return destination.reference.GetPartition(model.name).GetState() == catalog.Incoming
		}
		if s.runFor(time.Minute); !isIncoming() {
			s.failf("the destination discarded the move while its source had no leader")
		}
		heal()
		s.pollUntil("the destination has discarded the move", 20*time.Second, func() bool { return !isIncoming() })
	})
}

package simulation

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

const maxWriteGap = 2 * time.Second

var cutoverCommands = map[string]func(*clusterpb.Command) bool{
	"Freeze":        func(command *clusterpb.Command) bool { return command.GetFreeze() != nil },
	"Prepare":       func(command *clusterpb.Command) bool { return command.GetIngest().GetPrepareAttempt() != 0 },
	"Commit":        func(command *clusterpb.Command) bool { return command.GetCommitMove() != nil },
	"Activate":      func(command *clusterpb.Command) bool { return command.GetActivate() != nil },
	"MarkDelivered": func(command *clusterpb.Command) bool { return command.GetMarkDelivered() != nil },
}

// cutoverSteps are the moments in the life of a command. Each returns when it has come.
var cutoverSteps = map[string]func(s *simulation, isMatch func(*clusterpb.Command) bool){
	"appended": func(s *simulation, isMatch func(*clusterpb.Command) bool) { s.waitForCommand(&s.onAppend, isMatch) },
	"replicated": func(s *simulation, isMatch func(*clusterpb.Command) bool) {
		s.waitForCommand(&s.onAppend, isMatch)
		s.runFor(logSyncDuration)
	},
	"committed": func(s *simulation, isMatch func(*clusterpb.Command) bool) { s.waitForCommand(&s.onCommit, isMatch) },
	"applied": func(s *simulation, isMatch func(*clusterpb.Command) bool) {
		s.waitForCommand(&s.onCommit, isMatch)
		s.runFor(maxLatency)
	},
}

// waitForCommand returns after the event in which hook first sees a command that matches.
func (s *simulation) waitForCommand(hook *func(*group, *clusterpb.Command), isMatch func(*clusterpb.Command) bool) {
	isSeen := false
	*hook = func(_ *group, command *clusterpb.Command) { isSeen = isSeen || isMatch(command) }
	s.waitUntil("the command is seen", time.Minute, func() bool { return isSeen })
	*hook = nil
}

// The node stays out until the move has completed, and the gap is between acknowledged writes.
func TestOneNodeFailsAtEachCutoverStep(t *testing.T) {
	faults := map[string]func(*node){
		"kill":       func(n *node) { n.crashProcess(false) },
		"power loss": func(n *node) { n.crashProcess(true) },
		"pause":      (*node).pauseProcess,
	}
	var longestGap time.Duration
	var seed uint64
	for _, command := range listKeys(cutoverCommands) {
		for _, step := range listKeys(cutoverSteps) {
			for _, fault := range listKeys(faults) {
				for position := range 2 * groupSize {
					seed++
					t.Run(fmt.Sprintf("%s %s/%s/node %d", command, step, fault, position), func(t *testing.T) {
						s := runScenario(t, newConfig(seed, 2), 5*time.Millisecond, func(s *simulation) {
							move := s.startFirstMove(&bulkmoverpb.MoveOptions{})
							cutoverSteps[step](s, cutoverCommands[command])
							victim := s.getNodeByRole(position)
							faults[fault](victim)
							s.waitForCommit(move, 10*time.Second)
							endedAt := s.now
							s.waitUntil("the destination acknowledges a write", maxWriteGap, func() bool { return move.model.lastAcknowledgedAt > endedAt })
							if victim.isRunning() {
								s.failf("%v is running", victim)
							}
							victim.startProcess()
							victim.resumeProcess()
							s.runFor(500 * time.Millisecond)
						})
						gap := s.models[0].longestWriteGap
						if longestGap = max(longestGap, gap); gap >= maxWriteGap {
							t.Errorf("seed %d: no write was acknowledged for %s; the limit is %s", seed, gap, maxWriteGap)
						}
					})
				}
			}
		}
	}
	t.Logf("%d cases; the longest write gap is %s", seed, longestGap)
}

func TestSourceUnfreezesWithoutTheDestination(t *testing.T) {
	runScenario(t, newConfig(1, 2), requestInterval, func(s *simulation) {
		move := s.startFirstMove(&bulkmoverpb.MoveOptions{})
		s.waitForCommand(&s.onCommit, cutoverCommands["Freeze"])
		heal := s.cutLinks(move.source.nodes, move.destination.nodes, true)
		s.runFor(20 * time.Second)
		s.requireEvents("cutover attempt given up")
		heal()
		s.waitForCommit(move, time.Minute)
		if gap := move.model.longestWriteGap; gap >= maxWriteGap {
			s.failf("no write was acknowledged for %s; the limit is %s", gap, maxWriteGap)
		}
	})
}

// The destination tries to give the move up while the source's Commit is on its way.
func TestPreparedDestinationCannotGiveUp(t *testing.T) {
	runScenario(t, newConfig(1, 2), requestInterval, func(s *simulation) {
		held := s.holdCalls(func(_ *node, request proto.Message) bool { return asCommand(request).GetCommitMove() != nil })
		move := s.startFirstMove(&bulkmoverpb.MoveOptions{})
		s.waitUntil("the commit is proposed", time.Minute, func() bool { return len(*held) > 0 })
		discard := &clusterpb.DiscardIncoming{MoveId: move.spec.Id, Partition: move.model.name, Failure: abandonedFailure}
		move.destination.getLeader().proposeCommand(&clusterpb.Command{Kind: &clusterpb.Command_DiscardIncoming{DiscardIncoming: discard}}, func(proto.Message, error) {})
		s.runFor(50 * time.Millisecond)
		s.interceptCall = nil
		deliverCalls(*held)
		s.waitForCommit(move, time.Minute)
	})
}

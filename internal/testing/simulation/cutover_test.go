package simulation

import (
	"fmt"
	"strings"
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
							faultyNode := s.getNodeByRole(position)
							faults[fault](faultyNode)
							s.waitForCommit(move, 10*time.Second)
							endedAt := s.now
							s.waitUntil("the destination acknowledges a write", maxWriteGap,
								func() bool { return move.model.lastAcknowledgedAt > endedAt })
							if faultyNode.isRunning() {
								s.failf("%v is running", faultyNode)
							}
							faultyNode.startProcess()
							faultyNode.resumeProcess()
							s.runFor(500 * time.Millisecond)
						})
						longestGap = max(longestGap, s.models[0].longestWriteGap)
						checkWriteGap(t, s)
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
		held := s.holdCalls(func(_ *node, request proto.Message) bool {
			return asCommand(request).GetCommitMove() != nil
		})
		move := s.startFirstMove(&bulkmoverpb.MoveOptions{})
		s.waitUntil("the commit is proposed", time.Minute, func() bool { return len(*held) > 0 })
		discard := &clusterpb.DiscardIncoming{
			MoveId: move.spec.Id, Partition: move.model.name, Failure: abandonedFailure,
		}
		move.destination.getLeader().proposeCommand(&clusterpb.Command{
			Kind: &clusterpb.Command_DiscardIncoming{DiscardIncoming: discard},
		}, func(proto.Message, error) {})
		s.runFor(50 * time.Millisecond)
		s.interceptCall = nil
		deliverCalls(*held)
		s.waitForCommit(move, time.Minute)
	})
}

// Each Ingest is delayed as on a slow disk. The longer delay exceeds the configured freeze timeout.
func TestCutoverCompletesWithSlowChangeBatches(t *testing.T) {
	for _, delay := range []time.Duration{300 * time.Millisecond, 700 * time.Millisecond} {
		s := runScenario(t, newConfig(1, 2), requestInterval, func(s *simulation) {
			s.delayIngests(delay)
			s.waitForCommit(s.startFirstMove(&bulkmoverpb.MoveOptions{}), 30*time.Second)
			s.runFor(time.Second)
		})
		checkWriteGap(t, s)
	}
}

func TestNoFreezeWhileChangeBatchesExceedTheFreezeTimeout(t *testing.T) {
	runScenario(t, newConfig(1, 2), requestInterval, func(s *simulation) {
		s.delayIngests(1500 * time.Millisecond)
		move := s.startFirstMove(&bulkmoverpb.MoveOptions{})
		s.runFor(2 * time.Minute)
		progress := move.source.getLeader().movers[move.spec.Id].getProgress().String()
		if move.frozenAt != 0 || !strings.Contains(progress, "a cutover needs at most 750ms") {
			s.failf("the move froze at %s, or {%s} does not name the limit", move.frozenAt, progress)
		}
	})
}

func (s *simulation) delayIngests(delay time.Duration) {
	s.interceptCall = func(_ *node, request proto.Message, deliver func()) bool {
		isIngest := asCommand(request).GetIngest() != nil
		if isIngest {
			s.schedule(delay, deliver)
		}
		return isIngest
	}
}

// The follower has every chunk, and applies change batches more slowly than they arrive.
func TestCutoverCompletesAheadOfAFollowerThatStaysBehind(t *testing.T) {
	config := newConfig(1, 2)
	config.logRetention = 1_000_000
	runScenario(t, config, requestInterval, func(s *simulation) {
		move := s.startFirstMove(&bulkmoverpb.MoveOptions{HoldCutover: true})
		s.runFor(3 * time.Second)
		follower := move.destination.listFollowers()[0]
		follower.applyDelay = 2 * time.Second
		s.runFor(3 * time.Second)
		move.editOptions(func(options *bulkmoverpb.MoveOptions) { options.HoldCutover = false })
		s.waitForCommit(move, 30*time.Second)
		follower.applyDelay = 0
	})
}

func checkWriteGap(t *testing.T, s *simulation) {
	t.Helper()
	if gap := s.models[0].longestWriteGap; gap >= maxWriteGap {
		t.Errorf("seed %d: no write was acknowledged for %s; the limit is %s", s.seed, gap, maxWriteGap)
	}
}

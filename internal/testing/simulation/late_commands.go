package simulation

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// releaseProbability is the chance that a late command arrives just before any one later command.
const releaseProbability = 0.3

// lateCommand is a mover's command that is still in the network.
type lateCommand struct {
	target  *group
	command *clusterpb.Command
}

// delayCommandsPastSuccessor withholds some Ingest and CommitMove commands, replaces their mover, and delivers them
// among the commands of its successor. The acceptance rules exist for that order, which random delays rarely produce.
func (s *simulation) delayCommandsPastSuccessor(probability float64) {
	var pending []lateCommand
	s.interceptCall = func(to *node, request proto.Message, _ func()) bool {
		command, _ := request.(*clusterpb.Command)
		if command == nil || command.GetWrite() != nil {
			return false
		}
		pending = slices.DeleteFunc(pending, func(late lateCommand) bool {
			leader := late.target.getLeader()
			if leader == nil || !leader.isRunning() || !s.drawChance(releaseProbability) {
				return false
			}
			s.countEvent("command delayed past its mover", leader)
			leader.runAfter(0, func() { leader.proposeCommand(late.command, func(proto.Message, error) {}) })
			return true
		})
		// A move has many more ingests than commits.
		isDelayed := command.GetIngest() != nil && s.drawChance(probability/5) ||
			command.GetCommitMove() != nil && s.drawChance(probability)
		if !isDelayed {
			return false
		}
		pending = append(pending, lateCommand{to.group, command})
		source := s.findMove(max(command.GetIngest().GetMoveId(), command.GetCommitMove().GetMoveId())).source
		if leader := source.getLeader(); leader != nil {
			leader.runAfter(0, leader.transferLeadership)
		}
		return true
	}
}

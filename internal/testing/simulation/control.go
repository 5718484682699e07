package simulation

import (
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

const (
	controlPollInterval = 100 * time.Millisecond
	maxRangeCount       = 6
	operatorAbortReason = "cancelled by the operator"
)

// moveRecord is the control group's record of a move, and what the oracle has seen of it.
type moveRecord struct {
	model               *partitionModel
	source, destination *group
	// The move carries the keys [startKey, endKey).
	startKey, endKey int
	// spec is replaced, not modified, since commands share it.
	spec        *clusterpb.MoveSpec
	isCancelled bool
	// hasEnded is true once the control group would admit the partition's next move.
	hasEnded, isFinished bool
	// isDigestCorrupted is set by a test that expects the move to abort for a mismatch.
	isDigestCorrupted bool

	sourceStoreID, destinationStoreID uint64
	decision                          clusterpb.OutgoingMove_Decision
	abortReason                       string
	frozenAt                          time.Duration
	// prepareIndexes maps an attempt to the index of its first Prepare at the destination.
	prepareIndexes map[uint64]uint64
}

func (s *simulation) findMove(id uint64) *moveRecord {
	for _, model := range slices.Concat(s.models, s.mergedModels) {
		for _, move := range model.moves {
			if move.spec.Id == id {
				return move
			}
		}
	}
	s.failf("there is no move %d", id)
	return nil
}

// startMove requires that the partition's previous move has ended. reversesID may be 0.
func (s *simulation) startMove(
	model *partitionModel, destination *group, options *bulkmoverpb.MoveOptions, reversesID uint64,
) *moveRecord {
	move := &moveRecord{model: model, source: model.owner, destination: destination, startKey: model.startKey, endKey: model.endKey,
		prepareIndexes: map[uint64]uint64{}, spec: &clusterpb.MoveSpec{
			Id: s.allocateID(), Partition: model.name, Destination: destination.address, Options: options, Revision: 1,
			ReversesMoveId: reversesID,
		}}
	model.moves = append(model.moves, move)
	s.reconcileMove(move)
	return move
}

func (m *moveRecord) editOptions(edit func(*bulkmoverpb.MoveOptions)) {
	m.spec = proto.CloneOf(m.spec)
	m.spec.Revision++
	edit(m.spec.Options)
}

// reconcileMove models the control group's tracker: it polls a source leader, which may be deposed,
// and repeats the command that the source lacks.
func (s *simulation) reconcileMove(move *moveRecord) {
	if move.isFinished {
		return
	}
	s.schedule(controlPollInterval, func() { s.reconcileMove(move) })
	leaders := move.source.listLeaders()
	if len(leaders) == 0 {
		return
	}
	leader := drawElement(s.random, leaders...)
	outgoing := leader.catalog.GetMove(move.spec.Id)
	move.hasEnded = move.hasEnded || outgoing.GetDelivered() || outgoing.GetDecision() == catalog.Aborted
	move.isFinished = outgoing.GetFinished() || move.hasEnded && move.source.reference.GetMove(move.spec.Id) == nil
	command := &clusterpb.Command{Kind: &clusterpb.Command_PutMove{PutMove: move.spec}}
	switch {
	case move.isFinished || outgoing.GetDecision() == catalog.Aborted || move.hasEnded && outgoing == nil:
		return
	case move.isCancelled && outgoing.GetDecision() == catalog.Undecided:
		command.Kind = &clusterpb.Command_AbortMove{
			AbortMove: &clusterpb.AbortMove{Spec: move.spec, Reason: operatorAbortReason},
		}
	case outgoing.GetSpec().GetRevision() >= move.spec.Revision:
		return
	}
	s.startCall(nil, leader, command, 0, func(_ proto.Message, err error) {
		if outgoing == nil && bulkmoverpb.GetRefusal(err).GetReason() == bulkmoverpb.Refusal_REASON_INVALID {
			move.isCancelled = true
		}
	})
}

// classifyAbort returns the cause of an abort, and fails the run if no fault justifies that cause.
func (s *simulation) classifyAbort(move *moveRecord) string {
	causes := []string{
		operatorAbortReason, "no longer reaches back", "a staged file is lost", abandonedFailure,
		"no longer holds its copy",
	}
	if move.isDigestCorrupted {
		causes = []string{"digest mismatch"}
	}
	if move.destination.nodes[0].usedDiskBytes > 0 {
		causes = []string{"the partition needs"}
	}
	for _, cause := range causes {
		if strings.Contains(move.abortReason, cause) {
			return cause
		}
	}
	s.failf("move %d aborts with: %s", move.spec.Id, move.abortReason)
	return ""
}

// runOperator takes one random action on the partition's latest move, or starts another, a split or a merge.
func (s *simulation) runOperator(model *partitionModel) {
	if model.isChangingBounds {
		return
	}
	if model.isIdle() {
		if s.mergeProbability > 0 && model.nextRange != nil && s.drawChance(s.mergeProbability) {
			s.advanceMerge(model)
		} else if pairCount := (model.endKey - model.startKey) / 2; pairCount > 1 && len(s.models) < maxRangeCount && s.drawChance(s.splitProbability) {
			s.startSplit(model, model.startKey+2*(1+s.random.IntN(pairCount-1)))
		} else {
			s.startRandomMove(model)
		}
		return
	}
	move := model.moves[len(model.moves)-1]
	switch options := move.spec.Options; {
	case (options.Paused || options.HoldCutover) && s.drawChance(0.4):
		s.countEvent("operator resume", move.spec.Id)
		move.editOptions(func(edited *bulkmoverpb.MoveOptions) { edited.Paused, edited.HoldCutover = false, false })
	case s.drawChance(0.03):
		s.countEvent("operator cancel", move.spec.Id)
		move.isCancelled = true
	case s.drawChance(0.05):
		s.countEvent("operator pause", move.spec.Id)
		move.editOptions(func(edited *bulkmoverpb.MoveOptions) { edited.Paused = true })
	case s.drawChance(0.05):
		s.countEvent("operator hold-cutover", move.spec.Id)
		move.editOptions(func(edited *bulkmoverpb.MoveOptions) { edited.HoldCutover = true })
	case s.drawChance(0.05):
		s.countEvent("operator max-rate", move.spec.Id)
		move.editOptions(func(edited *bulkmoverpb.MoveOptions) {
			edited.MaxRate = drawElement[uint64](s.random, 0, 20e6, 200e6)
		})
	}
}

func (s *simulation) startRandomMove(model *partitionModel) {
	options := &bulkmoverpb.MoveOptions{
		HoldCutover: s.drawChance(0.1), KeepSourceMs: drawElement[uint64](s.random, 0, 0, 1000, 3_600_000),
	}
	var latest *moveRecord
	for _, move := range model.moves {
		if move.decision == catalog.Committed {
			latest = move
		}
	}
	if latest != nil && !latest.isFinished && latest.spec.Options.KeepSourceMs > 0 && s.drawChance(0.7) {
		s.startMove(model, latest.source, options, latest.spec.Id)
		return
	}
	s.startMove(model, s.drawOtherGroup(model.owner), options, 0)
}

func (s *simulation) drawOtherGroup(excluded *group) *group {
	return s.groups[(int(excluded.id)+s.random.IntN(len(s.groups)-1))%len(s.groups)]
}

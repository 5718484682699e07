package catalog

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
)

// Short names for the decisions of an outgoing move. A decision never changes once it is made, except that a commit
// is reverted if the destination can never activate it; see revoke.go.
const (
	Undecided = clusterpb.OutgoingMove_DECISION_NONE
	Committed = clusterpb.OutgoingMove_DECISION_COMMITTED
	Aborted   = clusterpb.OutgoingMove_DECISION_ABORTED
)

func (c *Catalog) putMove(spec *clusterpb.MoveSpec) (Effect, error) {
	if move := c.state.Moves[spec.GetId()]; move != nil {
		if spec.GetPartition() != move.Spec.Partition || spec.GetDestination().GetId() != move.Spec.Destination.GetId() {
			return Effect{}, messagepb.NewInvalid("move %d takes partition %q to group %d", move.Spec.Id, move.Spec.Partition, move.Spec.Destination.GetId())
		}
		if spec.Revision > move.Spec.Revision {
			move.Spec = proto.CloneOf(spec)
		}
		return Effect{StoreID: move.StoreId}, nil
	}
	record := c.state.Partitions[spec.GetPartition()]
	switch {
	case spec.GetId() <= c.getHighestID(spec.GetPartition()):
		return Effect{}, newEndedRefusal(spec.GetId())
	case record.GetOutgoingMoveId() != 0:
		return Effect{}, messagepb.NewInvalid("partition %q is being moved by move %d", spec.Partition, record.OutgoingMoveId)
	case record.GetState() != Serving:
		return Effect{}, messagepb.NewInvalid("the source group does not own partition %q", spec.Partition)
	case spec.ReversesMoveId != 0 && spec.ReversesMoveId != record.Incoming.GetId():
		return Effect{}, messagepb.NewInvalid("move %d is not the latest move of partition %q", spec.ReversesMoveId, spec.Partition)
	}
	store := c.state.Stores[record.StoreId]
	move := &clusterpb.OutgoingMove{
		Spec:       proto.CloneOf(spec),
		StoreId:    record.StoreId,
		Epoch:      record.Epoch + 1,
		StartIndex: store.LastIndex,
		Range:      proto.CloneOf(store.Range),
	}
	if spec.ReversesMoveId != 0 {
		// After a split, the destination refuses to use its kept copy, and the full copy must not start before that split.
		move.StartIndex = max(record.Incoming.ActivatedIndex, store.Splits.GetLastIndex())
	}
	record.OutgoingMoveId = spec.Id
	c.addMove(move)
	return Effect{StoreID: move.StoreId}, nil
}

// addMove records move in place of the finished moves of its partition.
func (c *Catalog) addMove(move *clusterpb.OutgoingMove) {
	maps.DeleteFunc(c.state.Moves, func(_ uint64, other *clusterpb.OutgoingMove) bool {
		return other.Finished && other.Spec.Partition == move.Spec.Partition
	})
	c.state.Moves[move.Spec.Id] = move
	c.raiseHighestID(move.Spec.Partition, move.Spec.Id)
}

func newEndedRefusal(moveID uint64) error {
	return messagepb.NewInvalid("move %d has ended", moveID)
}

// getUndecidedMove returns move id and its partition if the move's attempt in force is attempt.
func (c *Catalog) getUndecidedMove(id, attempt uint64) (*clusterpb.OutgoingMove, *clusterpb.PartitionRecord, error) {
	move := c.state.Moves[id]
	if move == nil || move.Decision != Undecided {
		return nil, nil, newEndedRefusal(id)
	}
	if move.Attempt != attempt {
		return nil, nil, messagepb.NewInvalid("move %d is at cutover attempt %d, not %d", id, move.Attempt, attempt)
	}
	return move, c.state.Partitions[move.Spec.Partition], nil
}

func (c *Catalog) freeze(index uint64, command *clusterpb.Freeze) (Effect, error) {
	move, record, err := c.getUndecidedMove(command.GetMoveId(), 0)
	if err != nil {
		return Effect{}, err
	}
	if options := move.Spec.Options; options.GetPaused() || options.GetHoldCutover() {
		return Effect{}, messagepb.NewInvalid("move %d is paused or holds its cutover", command.MoveId)
	}
	if c.state.Stores[move.StoreId].Splits.GetProvisionalIndex() != 0 {
		return Effect{}, messagepb.NewInvalid("the digest of move %d is provisional after a split", command.MoveId)
	}
	move.Attempt, move.FrozenUnixMs = index, command.UnixMs
	record.State = Frozen
	return Effect{StoreID: move.StoreId}, nil
}

func (c *Catalog) unfreeze(command *clusterpb.Unfreeze) error {
	move, record, err := c.getUndecidedMove(command.GetMoveId(), command.GetAttempt())
	if err != nil {
		return err
	}
	move.Attempt, move.UnfrozenAttempt = 0, max(move.UnfrozenAttempt, move.Attempt)
	record.State = Serving
	return nil
}

func (c *Catalog) commitMove(command *clusterpb.CommitMove) error {
	move, record, err := c.getUndecidedMove(command.GetMoveId(), command.GetAttempt())
	if err != nil {
		return err
	}
	if record.State != Frozen {
		return messagepb.NewInvalid("move %d is not in a cutover", command.MoveId)
	}
	move.Decision, move.Summary, move.DestinationSummary = Committed, proto.CloneOf(command.Summary), proto.CloneOf(command.DestinationSummary)
	move.LeftBehindNodeIds, move.DestinationIndex = slices.Clone(command.LeftBehindNodeIds), command.DestinationIndex
	c.state.Partitions[move.Spec.Partition] = &clusterpb.PartitionRecord{
		Epoch:     move.Epoch,
		HighestId: record.HighestId,
		Redirect:  proto.CloneOf(move.Spec.Destination),
	}
	if command.PreservesIncoming {
		c.state.Partitions[move.Spec.Partition].Incoming = record.Incoming
	}
	return nil
}

func (c *Catalog) abortMove(command *clusterpb.AbortMove) error {
	spec := command.GetSpec()
	move, state := c.state.Moves[spec.GetId()], c.state.Partitions[spec.GetPartition()].GetState()
	switch {
	case move == nil && command.GetRequiresPartition() && state != Serving && state != Frozen:
		return messagepb.NewRefusal(messagepb.Refusal_REASON_NOT_FOUND, nil,
			"this group has neither move %d nor partition %q", spec.GetId(), spec.GetPartition())
	case move == nil && spec.GetId() <= c.getHighestID(spec.GetPartition()):
		return newEndedRefusal(spec.GetId())
	case move == nil:
		c.addMove(&clusterpb.OutgoingMove{
			Spec: proto.CloneOf(spec), Decision: Aborted, AbortReason: command.Reason, Delivered: true, Finished: true,
		})
	case command.GetIsRevoked() && c.isRevertible(move):
		c.revertCommit(move, command.Reason)
	case move.Decision == Committed:
		return messagepb.NewInvalid("move %d has committed", spec.Id)
	case move.Decision == Undecided:
		c.abortUndecidedMove(move, command.Reason)
	}
	return nil
}

func (c *Catalog) abortUndecidedMove(move *clusterpb.OutgoingMove, reason string) {
	move.Decision, move.AbortReason, move.Attempt = Aborted, reason, 0
	record := c.state.Partitions[move.Spec.Partition]
	record.State, record.OutgoingMoveId = Serving, 0
}

// recordDelivery makes a commit final. It deletes the record of the move that had brought the partition here, which
// lets that move's source release its copy.
func (c *Catalog) recordDelivery(move *clusterpb.OutgoingMove) {
	move.Delivered = true
	record := c.state.Partitions[move.Spec.Partition]
	if incoming := record.GetIncoming(); move.Decision == Committed && record.GetState() == Absent &&
		incoming.GetActivatedIndex() != 0 && incoming.Id < move.Spec.Id {
		record.Incoming = nil
	}
}

func (c *Catalog) markDelivered(command *clusterpb.MarkDelivered) error {
	move := c.state.Moves[command.GetMoveId()]
	if move.GetDecision() == Undecided {
		return messagepb.NewInvalid("move %d has no decision to deliver", command.GetMoveId())
	}
	if !move.Delivered {
		c.recordDelivery(move)
		move.CutoverMs = command.CutoverMs
		move.Finished = move.Decision == Aborted
	}
	move.DestinationIndex = max(move.DestinationIndex, command.DestinationIndex)
	move.IsReadBack = move.IsReadBack || command.IsReadBack
	return nil
}

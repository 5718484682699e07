package catalog

import (
	"cmp"
	"math"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
)

// The leader makes these checks before it logs a command. They do not change what Apply does with a logged one, so they
// hold at every cluster version.

// CheckQuarantineIsKept returns a refusal if command is a creation or the start of a move, and its partition has a
// quarantined copy here. At cluster version 4, Apply protects only the copies that a later release has quarantined.
func (c *Catalog) CheckQuarantineIsKept(command *clusterpb.Command) error {
	name := cmp.Or(command.GetCreatePartition().GetPartition(), command.GetBeginIncoming().GetPartition())
	id := cmp.Or(command.GetCreatePartition().GetId(), command.GetBeginIncoming().GetMoveId())
	if record := c.state.Partitions[name]; record.GetIncoming().GetIsQuarantined() && id > record.HighestId {
		return c.newQuarantineRefusal(name, id)
	}
	return nil
}

// ProtectUnassignedCopies keeps command, which may be nil, from deleting a complete copy at cluster version 4. Its sender has
// done that for the copies that it has seen, but a rollback can have brought others back since. It adds each incoming one to
// command.RevokedMoveIds, and returns a quarantine of each owned one. Those must apply first.
func (c *Catalog) ProtectUnassignedCopies(command *clusterpb.ApplyDirectoryOwnership) (quarantines []*clusterpb.Command) {
	if !command.GetPreservesQuarantined() || command.RestoreCount < c.state.RestoreCount || c.GetClusterVersion() >= clusterpb.ClusterVersion5 {
		return nil
	}
	for _, name := range c.ListPartitions(Incoming, Serving, Frozen) {
		record := c.state.Partitions[name]
		switch _, isDecided, isAssigned := c.classifyCopy(command, name); {
		case !isDecided || isAssigned || !canBeComplete(record):
		case record.State == Incoming:
			command.RevokedMoveIds = append(command.RevokedMoveIds, record.Incoming.Id)
		default:
			quarantines = append(quarantines, &clusterpb.Command{Kind: &clusterpb.Command_QuarantinePartition{
				QuarantinePartition: &clusterpb.QuarantinePartition{
					Partition: name, OperationId: getOwningOperationID(record), ProtectedThroughId: math.MaxUint64,
				},
			}})
		}
	}
	return quarantines
}

// GetActivationSource returns the source of the move if activate would make the group serve its partition. It returns
// nil if no later state of the catalog lets it do that, and a refusal if only a later state can.
func (c *Catalog) GetActivationSource(activate *clusterpb.Activate) (*clusterpb.GroupAddress, error) {
	record := c.getIncoming(activate.GetPartition(), activate.GetMoveId())
	switch {
	case record.GetIncoming().GetIsRevoked(), record == nil && activate.GetMoveId() <= c.getHighestID(activate.GetPartition()):
		return nil, nil
	case record.GetIncoming().GetPreparedAttempt() < max(activate.GetAttempt(), 1):
		return nil, newUnpreparedRefusal(activate.GetMoveId())
	}
	return proto.CloneOf(record.Incoming.Source), nil
}

// IsCommittedAs reports whether move, which is the source's record or nil, has the commit that activate delivers.
func IsCommittedAs(move *clusterpb.OutgoingMove, activate *clusterpb.Activate) bool {
	return move.GetDecision() == Committed && move.Attempt == activate.GetAttempt() && proto.Equal(move.Summary, activate.GetSummary())
}

// IsAbortLate reports whether move id is aborted, and its partition has left this group since. The group then cannot know
// that the destination's copy is not the last one.
func (c *Catalog) IsAbortLate(id uint64) bool {
	move := c.state.Moves[id]
	return move.GetDecision() == Aborted && !IsOwned(c.state.Partitions[move.Spec.Partition])
}

// NewLateAbort returns nil unless command delivers such an abort. The result replaces command: it ends the move, and
// leaves the copy to the control group. Only a destination that has activated the move rejects it.
func (c *Catalog) NewLateAbort(command *clusterpb.Command) *clusterpb.Command {
	discard := command.GetDiscardIncoming()
	if !c.IsAbortLate(discard.GetMoveId()) {
		return nil
	}
	revocation := &clusterpb.Command{Kind: &clusterpb.Command_RevokeIncoming{
		RevokeIncoming: &clusterpb.RevokeIncoming{MoveId: discard.MoveId, Partition: discard.Partition, PreventsActivation: true},
	}}
	if c.state.ControlRebuildId != 0 {
		revocation.ControlStartId = c.state.ControlStartId
	}
	return revocation
}

func newUnpreparedRefusal(moveID uint64) error {
	return messagepb.NewInvalid("move %d is not prepared at the destination", moveID)
}

func (c *Catalog) newQuarantineRefusal(name string, id uint64) error {
	condition := ""
	if c.GetClusterVersion() < clusterpb.ClusterVersion5 {
		condition = " after 'bulkmover cluster finalize-upgrade', or choose another group"
	}
	return messagepb.NewInvalid("this group keeps a superseded copy of partition %q, which operation %d may not replace; "+
		"save it with 'bulkmover node export', and delete it with 'bulkmover partition discard-copy'%s", name, id, condition)
}

package catalog

import (
	"cmp"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
)

// A move is either activated or revoked at its destination, never both. After a revocation the destination has never
// served the partition, so the frozen store of a source that has committed is still current, and may serve again.

// revokeIncoming ensures that the move never completes: by rejecting its activation if the command prevents that, and
// otherwise only if it was never prepared here. The store stays until the source's abort arrives, because the source
// may have lost its own.
func (c *Catalog) revokeIncoming(command *clusterpb.RevokeIncoming) error {
	name, id := command.GetPartition(), command.GetMoveId()
	incoming, record := c.state.Partitions[name].GetIncoming(), c.getIncoming(name, id)
	switch isPrepared := incoming.GetId() == id && incoming.GetPreparedAttempt() != 0; {
	case isPrepared && !command.PreventsActivation:
		return messagepb.NewInvalid("move %d is prepared, so only its source can end it", id)
	case isPrepared && record == nil:
		return messagepb.NewInvalid("move %d has been activated", id)
	case record != nil:
		record.Incoming.IsRevoked, record.Incoming.ReservedBytes = true, 0
	}
	c.raiseHighestID(name, id)
	if command.GetPreventsActivation() {
		c.state.Partitions[name].RevokedMoveId = max(c.state.Partitions[name].RevokedMoveId, id)
	}
	return nil
}

// isRevertible reports whether move has committed, and the group has not learned of an activation.
func (c *Catalog) isRevertible(move *clusterpb.OutgoingMove) bool {
	return move.Decision == Committed && !move.Delivered && c.state.Partitions[move.Spec.Partition].GetState() == Absent
}

// revertCommit aborts move, which is revertible and revoked, and serves its store again.
func (c *Catalog) revertCommit(move *clusterpb.OutgoingMove, reason string) {
	name, freezeIndex := move.Spec.Partition, move.Attempt
	move.Decision, move.AbortReason, move.Attempt = Aborted, reason, 0
	c.state.Partitions[name] = &clusterpb.PartitionRecord{
		State: Serving, StoreId: move.StoreId, Epoch: move.Epoch - 1, HighestId: c.getHighestID(name),
		// The commit has erased the partition's fence. The freeze's index is above that of every earlier one.
		FenceIndex: freezeIndex,
		Incoming:   cmp.Or(c.state.Partitions[name].GetIncoming(), &clusterpb.IncomingMove{Id: move.Spec.Id}),
	}
}

func newRevokedRefusal(id uint64) error {
	return messagepb.NewInvalid("move %d was cancelled while its source was unavailable", id)
}

// checkNotRevoked returns the refusal for a command that would continue or restart a revoked move.
func (c *Catalog) checkNotRevoked(name string, id uint64) error {
	if c.getIncoming(name, id).GetIncoming().GetIsRevoked() {
		return newRevokedRefusal(id)
	}
	return nil
}

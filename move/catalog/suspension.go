package catalog

import (
	"cmp"
	"slices"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
)

// A restore completes for the whole group, except for the partitions that were moving out of it. Only the destination
// can tell whether such a move has completed, so its partition is suspended until a later fence covers it.

// isCoveredByOwnership reports whether command is the first fence of its restore that decides about partition name.
func (c *Catalog) isCoveredByOwnership(command *clusterpb.ApplyDirectoryOwnership, name string) bool {
	return !slices.Contains(command.GetSuspendedPartitions(), name) &&
		(command.GetRestoreCount() > c.state.RestoreCount || slices.Contains(c.state.SuspendedPartitions, name))
}

func (c *Catalog) checkNotSuspended(name string) error {
	if slices.Contains(c.state.SuspendedPartitions, name) {
		return messagepb.NewUnavailable(
			"partition %q was moving when its group's restore was accepted, and waits for the move's destination", name)
	}
	return nil
}

// IsMoveSuspended reports whether the partition of outgoing move id is suspended.
func (c *Catalog) IsMoveSuspended(id uint64) bool {
	move := c.state.Moves[id]
	return move != nil && slices.Contains(c.state.SuspendedPartitions, move.Spec.Partition)
}

// getMovedPartition returns the partition of a command for which IsMoveCommand holds, or "" if its move is unknown.
func (c *Catalog) getMovedPartition(command *clusterpb.Command) string {
	outgoingID := cmp.Or(command.GetFreeze().GetMoveId(), command.GetCommitMove().GetMoveId(),
		command.GetMarkDelivered().GetMoveId(), command.GetReleaseSource().GetMoveId())
	return cmp.Or(c.state.Moves[outgoingID].GetSpec().GetPartition(), command.GetPutMove().GetPartition(),
		command.GetAbortMove().GetSpec().GetPartition(), command.GetBeginIncoming().GetPartition(),
		command.GetIngest().GetPartition(), command.GetActivate().GetPartition(), command.GetDiscardIncoming().GetPartition())
}

package control

import (
	"context"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/server/ownership"
)

// getControlStart requires mutex.
func (s *session) getControlStart() ownership.ControlStart {
	return ownership.ControlStart{
		Incarnation: s.Store.GetIncarnation(), UnprovenStartID: s.getUnprovenStartID(), RebuildID: s.rebuild.GetId(),
		ClusterVersion: s.getClusterVersion(), Origins: s.origins,
	}
}

func (s *session) readControlStart() ownership.ControlStart {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.getControlStart()
}

// adoptControlStart reports whether target, which has sent inventory, has applied adoption. The next poll repeats a
// failure. It records no log index, because the group can be in a forced recovery.
func (s *session) adoptControlStart(
	ctx context.Context, target *group, inventory *bulkmoverpb.GroupInventory, adoption *clusterpb.Command,
) bool {
	if len(s.findOtherControlGroup(inventory.GetRegistry())) > 0 {
		return false // Copies of replaced control nodes must not displace their successors.
	}
	_, err := target.leader.Propose(ctx, adoption)
	if err != nil && s.ctx.Err() == nil {
		s.Logger.Warn("a group has not adopted the control group's start", "polled_group", target.id, "error", err)
	}
	return err == nil
}

// authorizeCommand must precede each proposal about the partitions or the registry of target. It modifies command.
func (s *session) authorizeCommand(target *group, command *clusterpb.Command) error {
	if err := s.readControlStart().AuthorizeCommand(s.getGroupRecord(target), command); err != nil || command.ControlStartId == 0 {
		return err
	}
	if command.GetCreatePartition() != nil || command.GetDropPartition() != nil || command.GetPutMove() != nil ||
		command.GetSplitPartition() != nil || command.GetMergePartitions() != nil || command.GetBeginIncoming() != nil {
		status := target.getLatestPoll().status
		if status == nil {
			return bulkmoverpb.NewUnavailable("the control leader has yet to poll group %d", target.id)
		}
		command.MaxTerm = status.Inventory.GetLastTerm()
	}
	return nil
}

// proposeInStart is group.proposeCommand for a command that needs authorizeCommand.
func (s *session) proposeInStart(ctx context.Context, target *group, command *clusterpb.Command) error {
	if err := s.authorizeCommand(target, command); err != nil {
		return err
	}
	return target.proposeCommand(ctx, command)
}

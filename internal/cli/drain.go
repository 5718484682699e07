package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/server/rebalance"
)

const drainConfirmationTimeout, drainConfirmationInterval = 10 * time.Second, 100 * time.Millisecond

func newGroupDrainCommand() *cobra.Command {
	var planning planFlags
	var flags moveOptionFlags
	var isDryRun bool
	cmd := newIDCommand("group", &cobra.Command{
		Use:   "drain GROUP",
		Short: "Move every partition out of a group",
		Long: `Spread a group's partitions over the other groups by load, and wait until it has none.
Ctrl-C only detaches, and repeating the command waits for the same moves.
From then on, drains and rebalancing plans move nothing into the group, until 'group undrain'.`,
		Example: "  bulkmover group drain 3 --dry-run\n  bulkmover group drain 3 --max-rate 80MB/s",
		Args:    requireArguments("GROUP"),
	}, func(in *invocation, id uint64) error {
		options, err := flags.getOptions()
		if err != nil {
			return err
		}
		planDrain := func() (*rebalance.Plan, error) { return in.planDrain(id, planning, isDryRun) }
		plan, err := planDrain()
		if err != nil {
			return err
		}
		if isDryRun {
			return in.printPlan(plan)
		}
		if err := in.applyPlan(plan, planDrain, options, flags.isDetached); err != nil || flags.isDetached ||
			options.HoldCutover || in.ctx.Err() != nil {
			return err
		}
		return in.waitUntilDrained(id)
	})
	cmd.Flags().BoolVar(&isDryRun, "dry-run", false, "show the moves and the projected load, but change nothing")
	return flags.addFlags(planning.addFlags(cmd))
}

// planDrain marks the group with id as draining before it measures the load, so that a concurrent drain or plan moves
// nothing into it. It takes the mark back if it has no plan, and sets none for a dry run.
func (in *invocation) planDrain(id uint64, planning planFlags, isDryRun bool) (plan *rebalance.Plan, err error) {
	// A wrong group ID is reported before the load is measured.
	immediate := planning
	immediate.window = min(planning.window, 0)
	cluster, err := immediate.measureCluster(in)
	if err != nil {
		return nil, err
	}
	wasDraining, err := cluster.CheckGroup(id)
	if err != nil {
		return nil, err
	}
	if !isDryRun && !wasDraining {
		if _, err := in.setGroupDraining(in.ctx, id, true); err != nil {
			return nil, err
		}
		defer func() {
			if err != nil {
				ctx, cancel := context.WithTimeout(context.WithoutCancel(in.ctx), drainConfirmationTimeout)
				defer cancel()
				if _, undoError := in.setGroupDraining(ctx, id, false); undoError != nil {
					err = errors.Join(err, fmt.Errorf("group %d is still marked as draining: %w", id, undoError))
				}
			}
		}()
	}
	if cluster, err = planning.measureCluster(in); err != nil {
		return nil, err
	}
	return cluster.PlanDrain(id)
}

// checkDataGroup returns an error unless cluster lists the data group with id.
func (in *invocation) checkDataGroup(cluster *bulkmoverpb.ClusterStatus, id uint64) error {
	isListed := func(cluster *bulkmoverpb.ClusterStatus) bool {
		return slices.ContainsFunc(cluster.Groups[1:], func(group *bulkmoverpb.GroupStatus) bool { return group.Id == id })
	}
	if isListed(cluster) {
		return nil
	}
	// Unlike the status, a list waits while the control group's records can be lost, or are new.
	if _, err := in.client.Admin().ListPartitions(in.ctx, &bulkmoverpb.ListPartitionsRequest{AllowUnavailable: true}); err != nil {
		return err
	}
	if cluster, err := in.client.Admin().GetStatus(in.ctx, &bulkmoverpb.GetStatusRequest{}); err != nil || isListed(cluster) {
		return err
	}
	return fmt.Errorf("data group %d does not exist", id)
}

func newGroupUndrainCommand() *cobra.Command {
	return newIDCommand("group", &cobra.Command{
		Use:     "undrain GROUP",
		Short:   "Let drains and rebalancing plans move partitions into a drained group again",
		Long:    "Let drains and rebalancing plans move partitions into a drained group again. It cancels no move.",
		Example: "  bulkmover group undrain 3",
		Args:    requireArguments("GROUP"),
	}, func(in *invocation, id uint64) error {
		return in.printGroup(in.setGroupDraining(in.ctx, id, false))
	})
}

func (in *invocation) setGroupDraining(ctx context.Context, id uint64, isDraining bool) (*bulkmoverpb.GroupStatus, error) {
	request := &bulkmoverpb.SetGroupDrainingRequest{Group: id, Draining: isDraining}
	return in.client.Admin().SetGroupDraining(ctx, request)
}

// waitUntilDrained waits for the other moves out of the group with id, and fails unless it is then empty.
func (in *invocation) waitUntilDrained(id uint64) error {
	cluster, err := in.client.Admin().GetStatus(in.ctx, &bulkmoverpb.GetStatusRequest{})
	if err != nil {
		return err
	}
	for _, move := range cluster.Moves {
		if move.SourceGroup == id {
			if _, err := in.watchMove(move, isMoveHeld); err != nil {
				return err
			}
		}
	}
	listed, err := in.client.Admin().ListPartitions(in.ctx, &bulkmoverpb.ListPartitionsRequest{AllowUnavailable: true})
	if err != nil {
		return err
	}
	for _, partition := range messagepb.FlattenRanges(listed.Partitions...) {
		if partition.Group == id {
			return fmt.Errorf("group %d still owns partition %q; see 'bulkmover move list', and repeat the drain",
				id, messagepb.GetPartitionName(partition.Name))
		}
	}
	// A status can be from before the last cutover.
	for deadline := time.Now().Add(drainConfirmationTimeout); ; {
		if err = in.checkGroupEmpty(id); err == nil {
			fmt.Fprintf(in.stderr, "Group %d owns no partition.\n", id)
			return nil
		}
		if time.Now().After(deadline) || notify.Sleep(in.ctx, drainConfirmationInterval) != nil {
			return err
		}
	}
}

// checkGroupEmpty returns an error unless the group with id itself reports no partition. The directory can be old.
func (in *invocation) checkGroupEmpty(id uint64) error {
	cluster, err := in.client.Admin().GetStatus(in.ctx, &bulkmoverpb.GetStatusRequest{})
	if err != nil {
		return err
	}
	for _, group := range cluster.Groups {
		switch {
		case group.Id != id:
		case group.LeaderNodeId == 0:
			return fmt.Errorf("group %d has no leader that could confirm that it owns no partition", id)
		case group.PartitionCount > 0:
			return fmt.Errorf("group %d reports %d partitions that the directory does not assign to it; "+
				"see 'bulkmover status'", id, group.PartitionCount)
		}
	}
	return nil
}

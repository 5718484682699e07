package cli

import (
	"fmt"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

func newGroupRebuildCommand() *cobra.Command {
	var isConfirmed, isDryRun bool
	var lostGroups []uint
	cmd := newIDCommand("group", &cobra.Command{
		Use:   "rebuild GROUP --yes",
		Short: "Let a group whose disks are lost start again from empty ones",
		Long: `Let a group start again after the loss of its disks. First start all of its voters with empty data directories.
They wait for this command, because their volumes may only be unmounted.

A data group starts without its partitions, and its earlier disks count as old. If they return, "bulkmover node export"
saves their partitions, and "bulkmover group accept-restore" goes back to them, without what the rebuilt group has received.
Afterwards, drop, create and import each partition that "bulkmover partition list" marks as unavailable.
If one has ranges in other groups, first save those with "bulkmover export --except-group".

Group 0, the control group, takes its directory and its running moves from the data groups, which keep serving. It copies
no data. Every data group must answer, or be named in --lost-groups. Control disks that "bulkmover status" calls old need
not be emptied first. No earlier control disk works again. The command can be interrupted and repeated.`,
		Example: "  bulkmover group rebuild 2 --yes\n  bulkmover group rebuild 0 --dry-run\n  bulkmover group rebuild 0 --yes",
		Args:    requireArguments("GROUP"),
	}, func(in *invocation, group uint64) error {
		switch {
		case group != 0 && (isDryRun || len(lostGroups) > 0):
			return newUsageError("--dry-run and --lost-groups apply only to group 0, not to group %d", group)
		case group != 0 && !isConfirmed:
			return newUsageError("rebuilding group %d gives up all of its partitions; add --yes", group)
		case group != 0:
			rebuilt, err := in.client.Admin().RebuildGroup(in.ctx, &bulkmoverpb.RebuildGroupRequest{Group: group})
			return in.printGroup(rebuilt, explainMissingRebuild(err))
		case !isConfirmed && !isDryRun:
			return newUsageError("rebuilding group 0 gives up the earlier control disks for good; add --yes, or --dry-run to see what it would find")
		}
		request := &bulkmoverpb.RebuildControlGroupRequest{DryRun: isDryRun}
		for _, id := range lostGroups {
			request.LostGroups = append(request.LostGroups, uint64(id))
		}
		report, err := in.client.Admin().RebuildControlGroup(in.ctx, request)
		if err != nil {
			return in.explainUnsupported(clusterpb.ClusterVersion6, "a rebuild of the control group", err)
		}
		return in.printControlRebuild(report)
	})
	cmd.Flags().BoolVar(&isConfirmed, "yes", false, "confirm the loss of the group's earlier disks")
	cmd.Flags().BoolVar(&isDryRun, "dry-run", false, "for group 0: show what the data groups hold, and change nothing")
	cmd.Flags().UintSliceVar(&lostGroups, "lost-groups", nil,
		"for group 0: the `IDs` of lost or removed data groups; the directory then lacks their partitions")
	return cmd
}

func explainMissingRebuild(err error) error {
	if status.Code(err) == codes.Unimplemented {
		return fmt.Errorf("the control leader runs an earlier release; upgrade the control nodes first: %w", err)
	}
	return err
}

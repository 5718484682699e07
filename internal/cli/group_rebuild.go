package cli

import (
	"fmt"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

func newGroupRebuildCommand() *cobra.Command {
	var isConfirmed bool
	cmd := newIDCommand("group", &cobra.Command{
		Use:   "rebuild GROUP --yes",
		Short: "Let a data group whose disks are lost start again from empty ones",
		Long: `Let a data group start again without its partitions. First start all of its voters with empty data directories.
They wait for this command, because their volumes may only be unmounted.

The group's earlier disks then count as old. If they return, "bulkmover node export" saves their partitions, and
"bulkmover group accept-restore" goes back to them, without what the rebuilt group has received.
Afterwards, drop, create and import each partition that "bulkmover partition list" marks as unavailable.
If one has ranges in other groups, first save those with "bulkmover export --except-group".`,
		Example: "  bulkmover group rebuild 2 --yes",
		Args:    requireArguments("GROUP"),
	}, func(in *invocation, group uint64) error {
		if !isConfirmed {
			return newUsageError("rebuilding group %d gives up all of its partitions; add --yes", group)
		}
		rebuilt, err := in.client.Admin().RebuildGroup(in.ctx, &bulkmoverpb.RebuildGroupRequest{Group: group})
		if status.Code(err) == codes.Unimplemented {
			return fmt.Errorf("the control leader runs an earlier release; upgrade the control nodes first: %w", err)
		}
		return in.printGroup(rebuilt, err)
	})
	cmd.Flags().BoolVar(&isConfirmed, "yes", false, "confirm the loss of the group's partitions")
	return cmd
}

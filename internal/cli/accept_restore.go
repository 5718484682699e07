package cli

import (
	"github.com/spf13/cobra"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

func newGroupAcceptRestoreCommand() *cobra.Command {
	var isConfirmed bool
	cmd := newIDCommand("group", &cobra.Command{
		Use:   "accept-restore GROUP --yes",
		Short: "Let a group serve from old disks, without the writes that they lack",
		Long: `Let a data group serve although "bulkmover status" shows its nodes as fenced for their old disks.

The acknowledged writes that those disks lack are lost. Before it serves, the group deletes its copies of
the partitions that have been moved away or dropped since. To keep one, save it with "bulkmover node export".`,
		Example: "  bulkmover group accept-restore 2 --yes",
		Args:    requireArguments("GROUP"),
	}, func(in *invocation, group uint64) error {
		if !isConfirmed {
			return newUsageError("accepting the restore of group %d loses the writes that its disks lack; add --yes",
				group)
		}
		return in.printGroup(in.client.Admin().AcceptRestore(in.ctx, &bulkmoverpb.AcceptRestoreRequest{Group: group}))
	})
	cmd.Flags().BoolVar(&isConfirmed, "yes", false, "confirm the loss of writes")
	return cmd
}

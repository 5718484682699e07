package cli

import (
	"github.com/spf13/cobra"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

func newPartitionDiscardCopyCommand() *cobra.Command {
	var group uint64
	var isConfirmed bool
	cmd := newClientCommand(&cobra.Command{
		Use:   "discard-copy NAME --group G --yes",
		Short: "Delete the copy of a partition that a group keeps in quarantine",
		Long: `Delete the copy of a partition that a group has stopped serving after a restore. "bulkmover status" names these copies,
and "bulkmover node export" saves one. The command never deletes a copy that is served or moving.`,
		Example: "  bulkmover partition discard-copy users --group 2 --yes",
		Args:    requireArguments("NAME"),
	}, func(in *invocation) error {
		name := in.arguments[0]
		if !isConfirmed {
			return newUsageError("the copy of partition %q in group %d can be its only one; pass --yes to delete it", name, group)
		}
		if _, err := in.client.Admin().DiscardCopy(in.ctx, &bulkmoverpb.DiscardCopyRequest{Name: name, Group: group}); err != nil {
			return err
		}
		return in.printResult(map[string]any{"name": name, "group": group, "discarded": true}, func(table *textTable) {
			table.addLine("Deleted the quarantined copy of partition %q in group %d.", name, group)
		})
	})
	cmd.Flags().Uint64Var(&group, "group", 0, "the ID of the data group `G` that keeps the copy")
	cmd.Flags().BoolVar(&isConfirmed, "yes", false, "confirm the deletion")
	requireFlags(cmd, "group")
	return cmd
}

package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

func newGroupAcceptRestoreCommand() *cobra.Command {
	var isConfirmed, isControlGroupLost bool
	var lostGroups []uint
	cmd := newIDCommand("group", &cobra.Command{
		Use:   "accept-restore GROUP --yes",
		Short: "Let a group serve from old disks, without the writes that they lack",
		Long: `Let a group serve although "bulkmover status" shows its nodes as fenced, because their disks are old or
cannot be proven current. Start every node that you have first: the group goes on from the most recent disk.

The acknowledged writes that all of those disks lack are lost. If no disk is a copy, as after a power loss, a majority
lacks none. A data group does not serve the partitions that have been moved away or dropped since. It keeps their
copies in quarantine, and the command names them. "bulkmover node export" saves one.

For group 0, the control group, the command needs no leader. Accept that group first. If it is lost for good, add
--without-control-group, and pass every node of the data group in --endpoints.

A control group that cannot prove its disks current waits for a report from every data group, and such a data group
waits for the other group of each of its moves. To go on without groups that are lost, run the command for group 0 with
--lost-groups, once it has a leader.`,
		Example: "  bulkmover group accept-restore 2 --yes",
		Args:    requireArguments("GROUP"),
	}, func(in *invocation, group uint64) error {
		if !isConfirmed {
			return newUsageError("accepting the restore of group %d loses the writes that its disks lack; add --yes",
				group)
		}
		if len(lostGroups) > 0 && group != 0 {
			return newUsageError("--lost-groups applies only to group 0, not to group %d", group)
		}
		if isControlGroupLost && group != 0 {
			return in.acceptWithoutControlGroup(group)
		}
		request := &bulkmoverpb.AcceptRestoreRequest{Group: group}
		for _, id := range lostGroups {
			request.LostGroups = append(request.LostGroups, uint64(id))
		}
		status, err := in.client.Admin().AcceptRestore(in.ctx, request)
		if err != nil {
			return err
		}
		if group != 0 {
			return in.printRestoredGroup(status)
		}
		// A control node answers before its group has elected a leader. This call waits for one.
		cluster, err := in.client.Admin().GetStatus(in.ctx, &bulkmoverpb.GetStatusRequest{})
		if err != nil {
			return fmt.Errorf("the restore of group 0 is accepted, and the group has no leader yet: %w", err)
		}
		return in.printGroup(cluster.Groups[0], nil)
	})
	cmd.Flags().BoolVar(&isConfirmed, "yes", false, "confirm the loss of writes")
	cmd.Flags().BoolVar(&isControlGroupLost, "without-control-group", false,
		"the control group is lost; a group on old disks then serves partitions that were moved away or dropped")
	cmd.Flags().UintSliceVar(&lostGroups, "lost-groups", nil,
		"the `IDs` of lost data groups; no group waits for them, and a rollback that only they know of goes unnoticed")
	return cmd
}

// printRestoredGroup is printGroup with the names of the copies that the group keeps without serving them.
func (in *invocation) printRestoredGroup(group *bulkmoverpb.GroupStatus) error {
	names := append([]string{}, group.Inventory.GetQuarantinedPartitions()...)
	view := struct {
		groupView
		QuarantinedPartitions []string `json:"quarantined_partitions"`
	}{newGroupView(group), names}
	return in.printResult(view, func(table *textTable) {
		writeNodeTable(table, group)
		for _, name := range names {
			table.addLine("Group %d keeps a quarantined copy of partition %q, which was dropped or moved away.", group.Id, name)
		}
		if len(names) > 0 {
			table.addLine("'bulkmover node export' saves a copy. 'bulkmover partition discard-copy' deletes it, and so does " +
				"a creation, drop or move of its name in this group.")
		}
	})
}

// acceptWithoutControlGroup starts each endpoint that is a node of group and waits only for the control group.
func (in *invocation) acceptWithoutControlGroup(group uint64) error {
	accepted := slices.DeleteFunc(slices.Clone(in.clientFlags.getEndpoints()), func(endpoint string) bool {
		return in.callEndpoint(endpoint, func(ctx context.Context, admin bulkmoverpb.AdminClient) error {
			_, err := admin.AcceptRestore(ctx, &bulkmoverpb.AcceptRestoreRequest{Group: group, WithoutControlGroup: true})
			return err
		}) != nil
	})
	if len(accepted) == 0 {
		return fmt.Errorf("no endpoint is a node of group %d that waits only for the control group", group)
	}
	return in.printResult(map[string]any{"id": group, "accepted_endpoints": accepted}, func(table *textTable) {
		table.addRow("These nodes start without the control group: " + strings.Join(accepted, ", "))
	})
}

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
	var isConfirmed, isControlGroupLost, isForAllGroups, isDryRun bool
	var lostGroups []uint
	cmd := newClientCommand(&cobra.Command{
		Use:   "accept-restore (GROUP | --all) --yes",
		Short: "Let a group serve from old disks, without the writes that they lack",
		Long: `Let a group serve although "bulkmover status" shows its nodes as fenced, because their disks are old or
cannot be proven current. Start every node that you have first: the group goes on from the most recent disk.

The acknowledged writes that all of those disks lack are lost. If no disk is a copy, as after a power loss, a majority
lacks none. A data group does not serve the partitions that have been moved away or dropped since. It keeps their
copies in quarantine, and the command names them. "bulkmover node export" saves one.

--all accepts the control group if it waits, and then every data group that needs it, together. With --dry-run it shows
what each would lose. Without --all, accept group 0, the control group, first. If that is lost for good, add
--without-control-group, and pass every node of the data group in --endpoints.

A control group that cannot prove its disks current waits for a report from every data group, and such a data group
waits for the other group of each of its moves. To go on without groups that are lost, run the command for group 0 with
--lost-groups, once it has a leader.`,
		Example: "  bulkmover group accept-restore --all --dry-run\n  bulkmover group accept-restore --all --yes\n" +
			"  bulkmover group accept-restore 2 --yes",
		Args: func(cmd *cobra.Command, arguments []string) error {
			if isForAllGroups {
				return requireArguments()(cmd, arguments)
			}
			return requireArguments("GROUP")(cmd, arguments)
		},
	}, func(in *invocation) (err error) {
		request := &bulkmoverpb.AcceptRestoreRequest{}
		if !isForAllGroups {
			if request.Group, err = parseID("group", in.arguments[0]); err != nil {
				return err
			}
		}
		for _, id := range lostGroups {
			request.LostGroups = append(request.LostGroups, uint64(id))
		}
		switch {
		case isForAllGroups && isControlGroupLost:
			return newUsageError("--without-control-group needs a GROUP, not --all")
		case isDryRun && !isForAllGroups:
			return newUsageError("--dry-run needs --all")
		case isDryRun:
			return in.previewAllRestores()
		case !isConfirmed && isForAllGroups:
			return newUsageError("accepting every restore loses the writes that the groups' disks lack; add --yes, or --dry-run to list them")
		case !isConfirmed:
			return newUsageError("accepting the restore of group %d loses the writes that its disks lack; add --yes", request.Group)
		case isForAllGroups:
			return in.acceptAllRestores(request.LostGroups)
		case len(lostGroups) > 0 && request.Group != 0:
			return newUsageError("--lost-groups applies only to group 0, not to group %d", request.Group)
		case isControlGroupLost && request.Group != 0:
			return in.acceptWithoutControlGroup(request.Group)
		}
		return in.acceptRestore(request)
	})
	cmd.Flags().BoolVar(&isConfirmed, "yes", false, "confirm the loss of writes")
	cmd.Flags().BoolVar(&isForAllGroups, "all", false, "accept every group that waits")
	cmd.Flags().BoolVar(&isDryRun, "dry-run", false, "with --all: show what each group would lose, and change nothing")
	cmd.Flags().BoolVar(&isControlGroupLost, "without-control-group", false,
		"the control group is lost; a group on old disks then serves partitions that were moved away or dropped")
	cmd.Flags().UintSliceVar(&lostGroups, "lost-groups", nil,
		"the `IDs` of lost data groups; no group waits for them, and a rollback that only they know of goes unnoticed")
	return cmd
}

func (in *invocation) acceptRestore(request *bulkmoverpb.AcceptRestoreRequest) error {
	status, err := in.client.Admin().AcceptRestore(in.ctx, request)
	if err != nil {
		return err
	}
	if request.Group != 0 {
		return in.printRestoredGroup(status)
	}
	// A control node answers before its group has elected a leader. This call waits for one.
	cluster, err := in.client.Admin().GetStatus(in.ctx, &bulkmoverpb.GetStatusRequest{})
	if err != nil {
		return fmt.Errorf("the restore of group 0 is accepted, and the group has no leader yet: %w", err)
	}
	return in.printGroup(cluster.Groups[0], nil)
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
		writeQuarantinedCopies(table, group.Id, names)
	})
}

func writeQuarantinedCopies(table *textTable, groupID uint64, names []string) {
	for _, name := range names {
		table.addLine("Group %d keeps a quarantined copy of partition %q, which was dropped or moved away.", groupID, name)
	}
	if len(names) > 0 {
		table.addLine("'bulkmover node export' saves a copy. 'bulkmover partition discard-copy' deletes it, and so does " +
			"a drop of its name in this group. Before an upgrade is finalized, so can a creation or a move.")
	}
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

package cli

import (
	"github.com/spf13/cobra"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// newNodeSubcommands returns the subcommands of "node" that change a group's membership.
func newNodeSubcommands() []*cobra.Command {
	return []*cobra.Command{newNodeAddCommand(), newNodeReplaceCommand(), newNodeRemoveCommand()}
}

func newNodeAddCommand() *cobra.Command {
	var group uint64
	cmd := newClientCommand(&cobra.Command{
		Use:     "add ID=HOST:PORT --group G",
		Short:   "Add a node to a group",
		Long:    "Add a node. It joins as a learner and becomes a voter once it is current.",
		Example: "  bulkmover node add 13=10.0.0.13:7001 --group 1",
		Args:    requireArguments("ID=HOST:PORT"),
	}, func(in *invocation) error {
		address, err := parseNodeAddress("node", in.arguments[0])
		if err != nil {
			return err
		}
		return in.printGroup(in.client.Admin().ReplaceNode(in.ctx,
			&bulkmoverpb.ReplaceNodeRequest{Group: group, NewNode: address}))
	})
	cmd.Flags().Uint64Var(&group, "group", 0, "the node's group")
	requireFlags(cmd, "group")
	return cmd
}

func newNodeReplaceCommand() *cobra.Command {
	var replacement string
	cmd := newIDCommand("node", &cobra.Command{
		Use:     "replace NODE --with ID=HOST:PORT",
		Short:   "Replace a node by a new one in the same group",
		Long:    "Replace a node. The new node joins as a learner and becomes a voter once it is current.",
		Example: "  bulkmover node replace 5 --with 13=10.0.0.13:7001",
		Args:    requireArguments("NODE"),
	}, func(in *invocation, id uint64) error {
		if id == 0 {
			return newUsageError("NODE is 0; node IDs start at 1")
		}
		address, err := parseNodeAddress("--with", replacement)
		if err != nil {
			return err
		}
		return in.printGroup(in.client.Admin().ReplaceNode(in.ctx,
			&bulkmoverpb.ReplaceNodeRequest{OldNodeId: id, NewNode: address}))
	})
	cmd.Flags().StringVar(&replacement, "with", "", "the new node, as `ID=HOST:PORT`")
	requireFlags(cmd, "with")
	return cmd
}

func newNodeRemoveCommand() *cobra.Command {
	return newIDCommand("node", &cobra.Command{
		Use:     "remove NODE",
		Short:   "Remove a node from its group",
		Example: "  bulkmover node remove 5",
		Args:    requireArguments("NODE"),
	}, func(in *invocation, id uint64) error {
		return in.printGroup(in.client.Admin().RemoveNode(in.ctx, &bulkmoverpb.RemoveNodeRequest{NodeId: id}))
	})
}

func newGroupCommand() *cobra.Command {
	var peers []string
	add := newIDCommand("group", &cobra.Command{
		Use:     "add GROUP --peers ID=HOST:PORT,...",
		Short:   "Register a data group whose nodes are running; a new group does so itself",
		Example: "  bulkmover group add 3 --peers 10=10.0.0.10:7001,11=10.0.0.11:7001,12=10.0.0.12:7001",
		Args:    requireArguments("GROUP"),
	}, func(in *invocation, id uint64) error {
		nodes, err := parsePeers(peers)
		if err != nil {
			return err
		}
		return in.printGroup(in.client.Admin().AddGroup(in.ctx, &bulkmoverpb.AddGroupRequest{Id: id, Nodes: nodes}))
	})
	add.Flags().StringSliceVar(&peers, "peers", nil, "the group's nodes, as `ID=HOST:PORT,...`")
	requireFlags(add, "peers")
	cmd := &cobra.Command{Use: "group", Short: "Manage Raft groups"}
	cmd.AddCommand(add, newGroupDrainCommand(), newGroupUndrainCommand(),
		newGroupRemoveCommand(), newGroupAcceptRestoreCommand(), newGroupRebuildCommand())
	return cmd
}

func newGroupRemoveCommand() *cobra.Command {
	var force bool
	cmd := newIDCommand("group", &cobra.Command{
		Use:   "remove GROUP",
		Short: "Unregister a drained group",
		Long: `Unregister a group that owns no partition, takes part in no move and confirms that it holds no copy.
Its nodes can then be stopped and deleted. The group's ID cannot be used again.`,
		Example: "  bulkmover group drain 3 && bulkmover group remove 3",
		Args:    requireArguments("GROUP"),
	}, func(in *invocation, id uint64) error {
		if _, err := in.client.Admin().RemoveGroup(in.ctx,
			&bulkmoverpb.RemoveGroupRequest{Id: id, Force: force}); err != nil {
			return err
		}
		return in.printResult(map[string]any{"id": id, "removed": true}, func(table *textTable) {
			table.addLine("Removed group %d. Stop its nodes, and delete their data directories.", id)
		})
	})
	cmd.Flags().BoolVar(&force, "force", false,
		"remove a group that is unavailable, and give up the copies that it retains")
	return cmd
}

func newLeaderCommand() *cobra.Command {
	var nodeID uint64
	transfer := newIDCommand("group", &cobra.Command{
		Use:   "transfer GROUP [--to NODE]",
		Short: "Transfer a group's leadership to another replica",
		Long: `Transfer a group's leadership to another replica.

A group moves its leadership off a slower machine by itself. A leader that this command has installed
is replaced only if it gets far slower, stalls or fails.`,
		Example: "  bulkmover leader transfer 1\n  bulkmover leader transfer 1 --to 6",
		Args:    requireArguments("GROUP"),
	}, func(in *invocation, group uint64) error {
		return in.printGroup(in.client.Admin().TransferLeader(in.ctx,
			&bulkmoverpb.TransferLeaderRequest{Group: group, NodeId: nodeID}))
	})
	transfer.Flags().Uint64Var(&nodeID, "to", 0, "the `NODE` ID of the new leader (default any current voter)")
	cmd := &cobra.Command{Use: "leader", Short: "Manage group leaders"}
	cmd.AddCommand(transfer)
	return cmd
}

// printGroup prints the result of a membership call, or returns its error.
func (in *invocation) printGroup(group *bulkmoverpb.GroupStatus, err error) error {
	if err != nil {
		return err
	}
	view := newGroupView(group)
	return in.printResult(view, func(table *textTable) { writeNodeTable(table, group) })
}

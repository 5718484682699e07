package cli

import (
	"github.com/spf13/cobra"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
)

func newFinalizeUpgradeCommand() *cobra.Command {
	return newClientCommand(&cobra.Command{
		Use:   "finalize-upgrade",
		Short: "Activate the formats and features of the running release",
		Long: `Activate the formats and features of the running release. No node can go back to an earlier one afterwards.

The command fails, and names the nodes, while a member runs an earlier release or does not answer. It is safe to repeat.`,
		Example: "  bulkmover cluster finalize-upgrade",
		Args:    requireArguments(),
	}, runFinalizeUpgrade)
}

func runFinalizeUpgrade(in *invocation) error {
	// A control leader of the previous release lacks FinalizeUpgrade, but its status names the nodes.
	cluster, err := in.client.Admin().GetStatus(in.ctx, &bulkmoverpb.GetStatusRequest{})
	if err != nil {
		return err
	}
	const version = clusterpb.MaxClusterVersion
	if blockers := cluster.ListUpgradeBlockers(version); cluster.ClusterVersion == 0 && len(blockers) > 0 {
		return messagepb.NewUpgradeBlockedRefusal(version, blockers)
	}
	response, err := in.client.Admin().FinalizeUpgrade(in.ctx, &bulkmoverpb.FinalizeUpgradeRequest{ClusterVersion: version})
	if err != nil {
		return err
	}
	return in.printResult(map[string]any{"cluster_version": response.ClusterVersion}, func(table *textTable) {
		table.addLine("Cluster version %d is active", response.ClusterVersion)
	})
}

type upgradeBlockerView struct {
	Group             uint64 `json:"group"`
	NodeID            uint64 `json:"node_id"`
	MaxClusterVersion uint32 `json:"max_cluster_version"`
}

func newUpgradeBlockerView(blocker *bulkmoverpb.UpgradeBlocker) upgradeBlockerView {
	return upgradeBlockerView{Group: blocker.Group, NodeID: blocker.NodeId, MaxClusterVersion: blocker.MaxClusterVersion}
}

// writeClusterVersion requires ClusterStatus.FillVersions.
func writeClusterVersion(table *textTable, cluster *bulkmoverpb.ClusterStatus) {
	switch {
	case len(cluster.UpgradeBlockers) > 0:
		table.addLine("Cluster version %d; version %d is blocked: %s", cluster.ClusterVersion, cluster.MaxClusterVersion,
			messagepb.DescribeUpgradeBlockers(cluster.UpgradeBlockers))
	case cluster.ClusterVersion < cluster.MaxClusterVersion:
		table.addLine("Cluster version %d; 'bulkmover cluster finalize-upgrade' activates version %d",
			cluster.ClusterVersion, cluster.MaxClusterVersion)
	default:
		table.addLine("Cluster version %d", cluster.ClusterVersion)
	}
}

package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/base/textformat"
)

func init() { registerCommand(newStatusCommand) }

type clusterView struct {
	ClusterID string      `json:"cluster_id"`
	Groups    []groupView `json:"groups"`
	Moves     []moveView  `json:"moves"`
}

type groupView struct {
	ID             uint64     `json:"id"`
	LeaderNodeID   uint64     `json:"leader_node_id"`
	Nodes          []nodeView `json:"nodes"`
	PartitionCount uint64     `json:"partition_count"`
	LogicalBytes   uint64     `json:"logical_bytes"`
	Load           loadView   `json:"load"`
}

type nodeView struct {
	ID                    uint64 `json:"id"`
	Address               string `json:"address"`
	Voter                 bool   `json:"voter"`
	Live                  bool   `json:"live"`
	Current               bool   `json:"current"`
	FenceReason           string `json:"fence_reason,omitempty"`
	AppliedIndex          uint64 `json:"applied_index"`
	LaggingPartitionCount uint64 `json:"lagging_partition_count"`
	FreeDiskBytes         uint64 `json:"free_disk_bytes"`
	AvailableDiskBytes    uint64 `json:"available_disk_bytes"`
	LogBytes              uint64 `json:"log_bytes"`
	StagingBytes          uint64 `json:"staging_bytes"`
	ReceivedMoveBytes     uint64 `json:"received_move_bytes"`
	ReceivedRepairBytes   uint64 `json:"received_repair_bytes"`

	DelayMs    float64 `json:"delay_ms"`
	SlowReason string  `json:"slow_reason,omitempty"`

	Scrub scrubView `json:"scrub"`
}

type loadView struct {
	ReadsPerSecond      float64 `json:"reads_per_second"`
	WritesPerSecond     float64 `json:"writes_per_second"`
	ReadBytesPerSecond  float64 `json:"read_bytes_per_second"`
	WriteBytesPerSecond float64 `json:"write_bytes_per_second"`
	ReadP99Ms           float64 `json:"read_p99_ms"`
	WriteP99Ms          float64 `json:"write_p99_ms"`
}

func newGroupView(group *bulkmoverpb.GroupStatus) groupView {
	return groupView{
		ID: group.Id, LeaderNodeID: group.LeaderNodeId, Nodes: mapSlice(group.Nodes, newNodeView),
		PartitionCount: group.PartitionCount, LogicalBytes: group.LogicalBytes, Load: newLoadView(group.Load),
	}
}

func newNodeView(node *bulkmoverpb.NodeStatus) nodeView {
	return nodeView{
		ID: node.Id, Address: node.Address, Voter: node.Voter, Live: node.Live, Current: node.Current,
		FenceReason:  node.FenceReason,
		AppliedIndex: node.AppliedIndex, LaggingPartitionCount: node.LaggingPartitionCount,
		FreeDiskBytes: node.FreeDiskBytes, AvailableDiskBytes: node.AvailableDiskBytes,
		LogBytes: node.LogBytes, StagingBytes: node.StagingBytes,
		ReceivedMoveBytes: node.ReceivedMoveBytes, ReceivedRepairBytes: node.ReceivedRepairBytes,
		DelayMs: node.DelayMs, SlowReason: node.SlowReason,
		Scrub: newScrubView(node.Scrub),
	}
}

func newLoadView(load *bulkmoverpb.Load) loadView {
	return loadView{
		ReadsPerSecond: load.GetReadsPerSecond(), WritesPerSecond: load.GetWritesPerSecond(),
		ReadBytesPerSecond: load.GetReadBytesPerSecond(), WriteBytesPerSecond: load.GetWriteBytesPerSecond(),
		ReadP99Ms: load.GetReadP99Ms(), WriteP99Ms: load.GetWriteP99Ms(),
	}
}

func newStatusCommand() *cobra.Command {
	return newClientCommand(&cobra.Command{
		Use:     "status",
		Short:   "Show groups, replicas, load and moves",
		Example: "  bulkmover status --endpoints 10.0.0.1:7001,10.0.0.2:7001",
		Args:    requireArguments(),
	}, runStatus)
}

func runStatus(in *invocation) error {
	cluster, err := in.client.Admin().GetStatus(in.ctx, &bulkmoverpb.GetStatusRequest{})
	if err != nil {
		return err
	}
	view := clusterView{ClusterID: cluster.ClusterId, Groups: mapSlice(cluster.Groups,
		newGroupView), Moves: mapSlice(cluster.Moves, newMoveView)}
	return in.printResult(view, func(table *textTable) {
		table.addLine("Cluster %s", textformat.EscapeText(view.ClusterID))
		table.addRow()
		table.addRow("GROUP", "LEADER", "PARTITIONS", "SIZE", "READS/S", "WRITES/S", "READ P99", "WRITE P99")
		for _, group := range view.Groups {
			leader := "none"
			if group.LeaderNodeID != 0 {
				leader = fmt.Sprint(group.LeaderNodeID)
			}
			table.addRow(group.ID, leader, group.PartitionCount, formatByteCount(group.LogicalBytes),
				uint64(group.Load.ReadsPerSecond), uint64(group.Load.WritesPerSecond),
				textformat.FormatLatency(group.Load.ReadP99Ms), textformat.FormatLatency(group.Load.WriteP99Ms))
		}
		table.addRow()
		writeNodeTable(table, view.Groups...)
		writeFenceReasons(table, view.Groups)
		if len(view.Moves) > 0 {
			table.addRow()
			writeMoveTable(table, view.Moves)
		}
	})
}

func writeNodeTable(table *textTable, groups ...groupView) {
	table.addRow("NODE", "GROUP", "ADDRESS", "ROLE", "HEALTH", "APPLIED", "FREE DISK", "SCRUB")
	for _, group := range groups {
		for _, node := range group.Nodes {
			role, health := describeNode(group, node)
			if node.FenceReason != "" {
				health = "fenced"
			}
			table.addRow(node.ID, group.ID, node.Address, role, health, node.AppliedIndex,
				formatByteCount(node.FreeDiskBytes), node.Scrub.formatSummary())
		}
	}
}

func writeFenceReasons(table *textTable, groups []groupView) {
	for _, group := range groups {
		isFenced := false
		for _, node := range group.Nodes {
			if node.FenceReason != "" {
				isFenced = true
				table.addLine("Node %d is fenced: %s.", node.ID, textformat.EscapeText(node.FenceReason))
			}
		}
		if isFenced && group.LeaderNodeID == 0 {
			table.addLine(
				"Group %d serves nothing. Start its other nodes, or see 'bulkmover group accept-restore --help'.",
				group.ID)
		}
	}
}

func describeNode(group groupView, node nodeView) (role, health string) {
	switch {
	case group.LeaderNodeID == 0:
		return "unknown", "unknown" // only a leader reports on its replicas
	case node.ID == group.LeaderNodeID:
		role = "leader"
	case node.Voter:
		role = "follower"
	default:
		role = "learner"
	}
	switch {
	case !node.Live:
		return role, "down"
	case node.LaggingPartitionCount > 0:
		return role, fmt.Sprintf("lagging (%d partitions)", node.LaggingPartitionCount)
	case node.SlowReason != "":
		return role, fmt.Sprintf("slow (%s)", textformat.EscapeText(node.SlowReason))
	case !node.Current:
		return role, "lagging"
	}
	return role, "current"
}

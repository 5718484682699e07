package cli

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/client"
	"github.com/porchester-graph/bulkmover/internal/base/statustext"
	"github.com/porchester-graph/bulkmover/internal/base/textformat"
)

type clusterView struct {
	ClusterID string      `json:"cluster_id"`
	Groups    []groupView `json:"groups"`
	Spares    []spareView `json:"spares"`
	Moves     []moveView  `json:"moves"`
	Problems  []string    `json:"problems"`

	ClusterVersion    uint32               `json:"cluster_version"`
	MaxClusterVersion uint32               `json:"max_cluster_version"`
	UpgradeBlockers   []upgradeBlockerView `json:"upgrade_blockers"`
}

type groupView struct {
	ID             uint64     `json:"id"`
	LeaderNodeID   uint64     `json:"leader_node_id"`
	Nodes          []nodeView `json:"nodes"`
	Draining       bool       `json:"draining"`
	PartitionCount uint64     `json:"partition_count"`
	LogicalBytes   uint64     `json:"logical_bytes"`
	Load           loadView   `json:"load"`
}

type nodeView struct {
	ID                    uint64 `json:"id"`
	Address               string `json:"address"`
	Zone                  string `json:"zone"`
	ReplacesNodeID        uint64 `json:"replaces_node_id,omitempty"`
	Voter                 bool   `json:"voter"`
	Live                  bool   `json:"live"`
	Current               bool   `json:"current"`
	Ready                 bool   `json:"ready"`
	Version               string `json:"version"`
	MaxClusterVersion     uint32 `json:"max_cluster_version"`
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

type spareView struct {
	ID            uint64 `json:"id"`
	Address       string `json:"address"`
	Zone          string `json:"zone"`
	Available     bool   `json:"available"`
	Version       string `json:"version"`
	FreeDiskBytes uint64 `json:"free_disk_bytes"`
}

func newSpareView(spare *bulkmoverpb.SpareStatus) spareView {
	return spareView{spare.Id, spare.Address, spare.Zone, spare.UnavailableReason == "", spare.Version, spare.FreeDiskBytes}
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
		ID: group.Id, Draining: group.Draining,
		LeaderNodeID: group.LeaderNodeId, Nodes: mapSlice(group.Nodes, newNodeView),
		PartitionCount: group.PartitionCount, LogicalBytes: group.LogicalBytes, Load: newLoadView(group.Load),
	}
}

func newNodeView(node *bulkmoverpb.NodeStatus) nodeView {
	return nodeView{
		ID: node.Id, Address: node.Address, Voter: node.Voter, Live: node.Live, Current: node.Current,
		Zone: node.Zone, ReplacesNodeID: node.ReplacesNodeId,
		Ready: node.Ready, Version: node.Version, MaxClusterVersion: node.GetSupportedVersion(), FenceReason: node.FenceReason,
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
		if errors.Is(err, client.ErrRetryable) {
			in.explainStatusFailure()
		}
		return err
	}
	cluster.FillVersions() // A control leader of the previous release leaves them out.
	view := clusterView{
		ClusterVersion: cluster.ClusterVersion, MaxClusterVersion: cluster.MaxClusterVersion,
		UpgradeBlockers: mapSlice(cluster.UpgradeBlockers, newUpgradeBlockerView),
		ClusterID:       cluster.ClusterId, Groups: mapSlice(cluster.Groups, newGroupView),
		Moves: mapSlice(cluster.Moves, newMoveView), Spares: mapSlice(cluster.Spares, newSpareView),
		Problems: append([]string{}, statustext.ListClusterProblems(cluster)...),
	}
	return in.printResult(view, func(table *textTable) {
		table.addLine("Cluster %s", textformat.EscapeText(view.ClusterID))
		writeVersions(table, cluster.Groups)
		writeClusterVersion(table, cluster)
		table.addRow()
		writeGroupTable(table, view.Groups)
		table.addRow()
		writeNodeTable(table, cluster.Groups...)
		writeSpareTable(table, view.Spares)
		if len(view.Moves) > 0 {
			table.addRow()
			writeMoveTable(table, view.Moves)
		}
		// The problems come last, where they stay on the screen.
		if len(view.Problems) > 0 {
			table.addRow()
		}
		for _, problem := range view.Problems {
			table.addRow(problem)
		}
	})
}

// writeVersions lists the nodes of each version only if the live nodes differ. Source builds of two releases can have
// the same version text, so the supported cluster version counts too.
func writeVersions(table *textTable, groups []*bulkmoverpb.GroupStatus) {
	type release struct {
		version           string
		maxClusterVersion uint32
	}
	nodeIDs := map[release][]string{}
	for _, group := range groups {
		for _, node := range group.Nodes {
			if node.Live {
				key := release{node.Version, node.GetSupportedVersion()}
				nodeIDs[key] = append(nodeIDs[key], fmt.Sprint(node.Id))
			}
		}
	}
	for _, key := range slices.SortedFunc(maps.Keys(nodeIDs), func(a, b release) int {
		return cmp.Or(cmp.Compare(a.maxClusterVersion, b.maxClusterVersion), cmp.Compare(a.version, b.version))
	}) {
		if len(nodeIDs) == 1 {
			table.addLine("Version %s", key.version)
		} else {
			table.addLine("Version %s (supports cluster version %d) on nodes %s", key.version, key.maxClusterVersion, strings.Join(nodeIDs[key], ", "))
		}
	}
}

func writeGroupTable(table *textTable, groups []groupView) {
	table.addRow("GROUP", "LEADER", "PARTITIONS", "SIZE", "READS/S", "WRITES/S", "READ P99", "WRITE P99")
	for _, group := range groups {
		name, load := fmt.Sprint(group.ID), group.Load
		if group.Draining {
			name += " (draining)"
		}
		if group.LeaderNodeID == 0 {
			table.addRow(name, "none", group.PartitionCount, "-", "-", "-", "-", "-")
			continue
		}
		table.addRow(name, group.LeaderNodeID, group.PartitionCount, formatByteCount(group.LogicalBytes),
			textformat.FormatRequestRate(load.ReadsPerSecond), textformat.FormatRequestRate(load.WritesPerSecond),
			textformat.FormatLatency(load.ReadP99Ms), textformat.FormatLatency(load.WriteP99Ms))
	}
}

// writeNodeTable has a column of zones only if a node has one.
func writeNodeTable(table *textTable, groups ...*bulkmoverpb.GroupStatus) {
	hasZones := slices.ContainsFunc(groups, func(group *bulkmoverpb.GroupStatus) bool {
		return slices.ContainsFunc(group.Nodes, func(node *bulkmoverpb.NodeStatus) bool { return node.Zone != "" })
	})
	addRow := func(zone string, cells ...any) {
		if hasZones {
			cells = slices.Insert(cells, 2, any(cmp.Or(zone, "-")))
		}
		table.addRow(cells...)
	}
	addRow("ZONE", "NODE", "GROUP", "ADDRESS", "ROLE", "HEALTH", "APPLIED", "FREE DISK", "SCRUB")
	for _, group := range groups {
		for _, node := range group.Nodes {
			role, health := statustext.DescribeRole(group, node), statustext.DescribeHealth(group, node)
			if !node.Live {
				addRow(node.Zone, node.Id, group.Id, node.Address, role, health, "-", "-", "-")
				continue
			}
			addRow(node.Zone, node.Id, group.Id, node.Address, role, health, node.AppliedIndex,
				formatByteCount(node.FreeDiskBytes), newScrubView(node.Scrub).formatSummary())
		}
	}
}

func writeSpareTable(table *textTable, spares []spareView) {
	if len(spares) > 0 {
		table.addRow()
		table.addRow("SPARE", "ZONE", "ADDRESS", "STATE", "FREE DISK")
	}
	for _, spare := range spares {
		state := "available"
		if !spare.Available {
			state = "unavailable"
		}
		table.addRow(spare.ID, cmp.Or(spare.Zone, "-"), spare.Address, state, formatByteCount(spare.FreeDiskBytes))
	}
}

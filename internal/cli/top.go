package cli

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/base/textformat"
	"github.com/porchester-graph/bulkmover/internal/server/rebalance"
)

const clearScreenSequence = "\x1b[H\x1b[2J"

type topView struct {
	Metric     rebalance.Metric   `json:"metric"`
	Groups     []topGroupView     `json:"groups"`
	Partitions []topPartitionView `json:"partitions"`
}

type topGroupView struct {
	groupView
	// ClusterShare is the group's fraction of the cluster's load.
	ClusterShare float64 `json:"cluster_share"`
}

type topPartitionView struct {
	partitionView
	// GroupShare is the partition's fraction of its group's load.
	GroupShare float64 `json:"group_share"`
	// MoveID is 0 unless the partition is moving or queued to move.
	MoveID uint64 `json:"move_id"`

	label string
}

func addMetricFlag(cmd *cobra.Command, metric *rebalance.Metric) {
	*metric = rebalance.Requests
	cmd.Flags().Var(metric, "by", "the `METRIC` of load: requests, writes, bandwidth or size; for a plan also all, which weighs CPU, requests, size and count")
}

func newTopCommand() *cobra.Command {
	var metric rebalance.Metric
	var limit uint32
	var isWatching, showsKeys bool
	cmd := newClientCommand(&cobra.Command{
		Use:   "top",
		Short: "Show the most loaded groups and partitions",
		Long: `Show the most loaded groups and partitions over the last 2 seconds. Except with --by size, the
partitions are chosen among the 32 of each group that have the most requests. Each range of a split
partition has its own row. --keys watches the 8 most requested ones for a second.`,
		Example: "  bulkmover top\n  bulkmover top --by writes --limit 20 --watch\n  bulkmover top --keys",
		Args:    requireArguments(),
	}, func(in *invocation) error {
		for {
			var view interface{ writeTables(*textTable) }
			var err error
			if showsKeys {
				view, err = in.fetchTopKeysView(int(limit))
			} else {
				view, err = in.fetchTopView(metric, int(limit))
			}
			if err == nil {
				if isWatching && !in.json && getTerminalWidth(in.stdout) > 0 {
					fmt.Fprint(in.stdout, clearScreenSequence)
				}
				err = in.printResult(view, view.writeTables)
			}
			if !isWatching || err != nil && in.ctx.Err() == nil {
				return err
			}
			if notify.Sleep(in.ctx, bulkmoverpb.LoadInterval) != nil {
				return nil
			}
		}
	})
	addMetricFlag(cmd, &metric)
	cmd.Flags().Uint32Var(&limit, "limit", 10, "show at most `N` groups and N partitions; 0 is no limit")
	cmd.Flags().BoolVar(&showsKeys, "keys", false, "show the most requested keys and atomic prefixes instead")
	cmd.Flags().BoolVar(&isWatching, "watch", false, "repeat every 2 seconds until Ctrl-C")
	return cmd
}

func (in *invocation) fetchTopView(metric rebalance.Metric, limit int) (topView, error) {
	cluster, err := in.client.Admin().GetStatus(in.ctx, &bulkmoverpb.GetStatusRequest{})
	if err != nil {
		return topView{}, err
	}
	groups := slices.DeleteFunc(cluster.Groups, func(group *bulkmoverpb.GroupStatus) bool { return group.Id == 0 })
	var partitions []*bulkmoverpb.Partition
	groupLoads, clusterLoad := map[uint64]float64{}, 0.0
	for _, group := range groups {
		partitions = append(partitions, group.HotPartitions...)
		groupLoads[group.Id] = metric.GetValue(group)
		clusterLoad += groupLoads[group.Id]
	}
	if metric == rebalance.Size {
		listed, err := in.client.Admin().ListPartitions(in.ctx,
			&bulkmoverpb.ListPartitionsRequest{AllowUnavailable: true})
		if err != nil {
			return topView{}, err
		}
		partitions = slices.DeleteFunc(messagepb.FlattenRanges(listed.Partitions...), func(partition *bulkmoverpb.Partition) bool {
			return partition.UnavailableReason != ""
		})
	}
	moveIDs := map[string]uint64{}
	for _, move := range cluster.Moves {
		moveIDs[move.Partition] = move.Id
	}
	getShare := func(subject rebalance.Subject, total float64) float64 {
		return min(metric.GetValue(subject)/cmp.Or(total, 1), 1)
	}
	return topView{
		Metric: metric,
		Groups: mapSlice(selectMostLoaded(groups, metric, limit), func(group *bulkmoverpb.GroupStatus) topGroupView {
			return topGroupView{newGroupView(group), getShare(group, clusterLoad)}
		}),
		Partitions: mapSlice(selectMostLoaded(partitions, metric, limit),
			func(partition *bulkmoverpb.Partition) topPartitionView {
				return topPartitionView{newPartitionView(partition), getShare(partition,
					groupLoads[partition.Group]), moveIDs[partition.Name], messagepb.FormatRangeLabel(partition.Name, partition.Bounds)}
			}),
	}, nil
}

func selectMostLoaded[Subject rebalance.Subject](subjects []Subject, metric rebalance.Metric, limit int) []Subject {
	slices.SortStableFunc(subjects, func(a, b Subject) int {
		return cmp.Compare(metric.GetValue(b), metric.GetValue(a))
	})
	return subjects[:min(len(subjects), cmp.Or(limit, len(subjects)))]
}

func (v topView) writeTables(table *textTable) {
	addRow := func(load loadView, logicalBytes uint64, share float64, first any, last ...any) {
		table.addRow(append([]any{
			first, fmt.Sprintf("%.0f%%", 100*share),
			textformat.FormatRequestRate(load.ReadsPerSecond), textformat.FormatRequestRate(load.WritesPerSecond),
			textformat.FormatByteRate(load.ReadBytesPerSecond + load.WriteBytesPerSecond),
			textformat.FormatLatency(load.ReadP99Ms), textformat.FormatLatency(load.WriteP99Ms),
			formatByteCount(logicalBytes),
		}, last...)...)
	}
	table.addRow("GROUP",
		"OF CLUSTER", "READS/S", "WRITES/S", "BANDWIDTH", "READ P99", "WRITE P99", "SIZE", "PARTITIONS")
	for _, group := range v.Groups {
		count := fmt.Sprint(group.PartitionCount)
		if group.LeaderNodeID == 0 {
			count += " (no leader)"
		}
		addRow(group.Load, group.LogicalBytes, group.ClusterShare, group.ID, count)
	}
	table.addRow()
	if len(v.Partitions) == 0 {
		table.addLine("No partition has load.")
		return
	}
	table.addRow("PARTITION", "OF GROUP", "READS/S", "WRITES/S", "BANDWIDTH", "READ P99", "WRITE P99", "SIZE", "GROUP")
	for _, partition := range v.Partitions {
		owner := fmt.Sprint(partition.Group)
		if partition.MoveID != 0 {
			owner += fmt.Sprintf(" (move %d)", partition.MoveID)
		}
		addRow(partition.Load, partition.LogicalBytes, partition.GroupShare, partition.label, owner)
	}
}

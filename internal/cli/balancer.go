package cli

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/status"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/internal/server/balancer"
)

func newBalancerCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "balancer", Short: "Let the cluster move and split partitions by itself"}
	cmd.AddCommand(
		newBalancerSettingsCommand(&cobra.Command{
			Use:   "enable",
			Short: "Start balancing",
			Long: `Let the control group relieve hot groups, fill new ones and empty draining ones. It splits only partitions that
have an atomic prefix. A setting whose flag is omitted stays as it was.`,
			Example: "  bulkmover balancer enable\n  bulkmover balancer enable --window 15m --hours 22:00-06:00 --max-bytes-per-day 2TB",
		}, new(true)),
		newBalancerSettingsCommand(&cobra.Command{
			Use:     "set",
			Short:   "Change the settings, and leave the balancer enabled or disabled",
			Example: "  bulkmover balancer set --max-rate 80MB/s\n  bulkmover balancer set --hours all",
		}, nil),
		newClientCommand(&cobra.Command{
			Use:     "disable",
			Short:   "Stop balancing",
			Long:    "Stop the balancer from starting anything. Its open moves continue; 'bulkmover move cancel' ends one.",
			Example: "  bulkmover balancer disable",
			Args:    requireArguments(),
		}, func(in *invocation) error {
			return in.updateBalancer(&bulkmoverpb.UpdateBalancerRequest{IsEnabled: new(false)})
		}),
		newClientCommand(&cobra.Command{
			Use:     "pin PARTITION",
			Short:   "Keep the balancer from moving or splitting a partition",
			Long:    "Keep the balancer from moving or splitting a partition. It cancels its own open moves of it. Operators can still move it.",
			Example: "  bulkmover balancer pin users",
			Args:    requireArguments("PARTITION"),
		}, func(in *invocation) error {
			return in.updateBalancer(&bulkmoverpb.UpdateBalancerRequest{Pin: in.arguments})
		}),
		newClientCommand(&cobra.Command{
			Use:     "unpin PARTITION",
			Short:   "Let the balancer move and split a pinned partition again",
			Example: "  bulkmover balancer unpin users",
			Args:    requireArguments("PARTITION"),
		}, runUnpin),
		newClientCommand(&cobra.Command{
			Use:     "status",
			Short:   "Show what the balancer has done and would do, and why",
			Long:    "Show what the balancer has done and would do next, also while it is disabled, and why each imbalance remains.",
			Example: "  bulkmover balancer status\n  bulkmover balancer status --json",
			Args:    requireArguments(),
		}, runBalancerStatus),
	)
	return cmd
}

// runUnpin refuses a name that is neither pinned nor that of a partition. A dropped partition can still be pinned.
func runUnpin(in *invocation) error {
	current, err := in.client.Admin().GetBalancerStatus(in.ctx, &bulkmoverpb.Empty{})
	if err != nil {
		return in.explainUnsupported(clusterpb.ClusterVersion6, "the balancer", err)
	}
	if name := in.arguments[0]; !slices.Contains(current.Settings.GetPinnedPartitions(), name) {
		if _, err := in.fetchListedPartition(name); err != nil {
			return fmt.Errorf("%q is not pinned: %w", name, err)
		}
	}
	return in.updateBalancer(&bulkmoverpb.UpdateBalancerRequest{Unpin: in.arguments})
}

// newBalancerSettingsCommand adds the settings' flags to cmd. isEnabled is as in UpdateBalancerRequest.
func newBalancerSettingsCommand(cmd *cobra.Command, isEnabled *bool) *cobra.Command {
	var window time.Duration
	var maxMoveCount uint32
	var maxRate, maxBytesPerDay uint64
	var hours string
	flags := cmd.Flags()
	flags.DurationVar(&window, "window", 0, fmt.Sprintf("act only on load that has lasted this long (at first %v)", balancer.DefaultWindow))
	flags.Uint32Var(&maxMoveCount, "max-moves", 0, fmt.Sprintf("have at most `N` moves open (at first %d)", balancer.DefaultMaxMoveCount))
	flags.Var(newSizeValue(&maxRate), "max-rate", "limit each new move to `RATE`, such as 80MB/s; 0 is no limit")
	flags.Var(newSizeValue(&maxBytesPerDay), "max-bytes-per-day", "start moves of at most `SIZE` within any 24 hours; 0 is no limit")
	flags.StringVar(&hours, "hours", "", "start actions only during `HH:MM-HH:MM` in UTC, or 'all'")
	cmd.Args = requireArguments()
	return newClientCommand(cmd, func(in *invocation) (err error) {
		request := &bulkmoverpb.UpdateBalancerRequest{IsEnabled: isEnabled}
		if flags.Changed("window") {
			request.WindowMs = new(uint64(max(window.Milliseconds(), 0)))
		}
		if flags.Changed("max-moves") {
			request.MaxMoveCount = &maxMoveCount
		}
		if flags.Changed("max-rate") {
			request.MaxRate = &maxRate
		}
		if flags.Changed("max-bytes-per-day") {
			request.MaxBytesPerDay = &maxBytesPerDay
		}
		if flags.Changed("hours") {
			if request.Hours, err = parseHours(hours); err != nil {
				return err
			}
		}
		if _, err := balancer.UpdateSettings(balancer.NewDefaultSettings(), request); err != nil {
			return newUsageError("%s", status.Convert(err).Message())
		}
		return in.updateBalancer(request)
	})
}

func parseHours(text string) (*bulkmoverpb.DailyPeriod, error) {
	if text == "all" {
		return &bulkmoverpb.DailyPeriod{}, nil
	}
	startText, endText, _ := strings.Cut(text, "-")
	if endText == "24:00" {
		endText = "00:00"
	}
	start, startError := time.Parse("15:04", startText)
	end, endError := time.Parse("15:04", endText)
	if startError != nil || endError != nil || start.Equal(end) && !strings.HasSuffix(text, "24:00") {
		return nil, newUsageError("--hours is %q; expected two different times of day in UTC, as in 22:00-06:00, or 'all'", text)
	}
	return &bulkmoverpb.DailyPeriod{StartMinute: uint32(60*start.Hour() + start.Minute()), EndMinute: uint32(60*end.Hour() + end.Minute())}, nil
}

func (in *invocation) updateBalancer(request *bulkmoverpb.UpdateBalancerRequest) error {
	settings, err := in.client.Admin().UpdateBalancer(in.ctx, request)
	if err != nil {
		return in.explainUnsupported(clusterpb.ClusterVersion6, "the balancer", err)
	}
	return in.printResult(newBalancerSettingsView(settings), func(table *textTable) {
		table.addLine("%s", balancer.DescribeStatus(&bulkmoverpb.BalancerStatus{Settings: settings}))
		writeBalancerSettings(table, settings)
	})
}

func writeBalancerSettings(table *textTable, settings *bulkmoverpb.BalancerSettings) {
	table.addLine("Settings: %s", balancer.DescribeSettings(settings))
	if len(settings.PinnedPartitions) > 0 {
		table.addLine("Pinned: %s", strings.Join(mapSlice(settings.PinnedPartitions, func(name string) string { return fmt.Sprintf("%q", name) }), ", "))
	}
}

type balancerSettingsView struct {
	IsEnabled        bool     `json:"is_enabled"`
	WindowMs         uint64   `json:"window_ms"`
	MaxMoves         uint32   `json:"max_moves"`
	MaxRate          uint64   `json:"max_rate"`
	MaxBytesPerDay   uint64   `json:"max_bytes_per_day"`
	Hours            string   `json:"hours"`
	PinnedPartitions []string `json:"pinned_partitions"`
}

func newBalancerSettingsView(settings *bulkmoverpb.BalancerSettings) balancerSettingsView {
	return balancerSettingsView{
		IsEnabled: settings.IsEnabled, WindowMs: settings.WindowMs, MaxMoves: settings.MaxMoveCount, MaxRate: settings.MaxRate,
		MaxBytesPerDay: settings.MaxBytesPerDay, Hours: balancer.FormatHours(settings.Hours),
		PinnedPartitions: append([]string{}, settings.PinnedPartitions...),
	}
}

type balancerStatusView struct {
	balancerSettingsView
	IsBalanced        bool                 `json:"is_balanced"`
	PauseReason       string               `json:"pause_reason"`
	MovedBytesLastDay uint64               `json:"moved_bytes_last_day"`
	Notes             []string             `json:"notes"`
	ProposedActions   []balancerActionView `json:"proposed_actions"`
	RecentActions     []balancerActionView `json:"recent_actions"`
	Groups            []balancerGroupView  `json:"groups"`
}

type balancerActionView struct {
	Kind             string      `json:"kind"`
	State            string      `json:"state"`
	UnixMs           int64       `json:"unix_ms,omitempty"`
	Partition        string      `json:"partition,omitempty"`
	Range            *boundsView `json:"range,omitempty"`
	Group            uint64      `json:"group"`
	DestinationGroup uint64      `json:"destination_group,omitempty"`
	NodeID           uint64      `json:"node_id,omitempty"`
	MoveID           uint64      `json:"move_id,omitempty"`
	LogicalBytes     uint64      `json:"logical_bytes"`
	Reason           string      `json:"reason"`
	Failure          string      `json:"failure,omitempty"`
}

func newBalancerActionView(action *bulkmoverpb.BalancerAction) balancerActionView {
	return balancerActionView{
		Kind: balancer.FormatKind(action), State: balancer.FormatState(action), UnixMs: action.UnixMs,
		Partition: messagepb.GetPartitionName(action.Partition), Range: newBoundsView(action.Bounds), Group: action.Group,
		DestinationGroup: action.DestinationGroup, NodeID: action.NodeId, MoveID: action.MoveId, LogicalBytes: action.LogicalBytes,
		Reason: action.Reason, Failure: action.Failure,
	}
}

type balancerGroupView struct {
	ID                uint64  `json:"id"`
	RequestsPerSecond float64 `json:"requests_per_second"`
	UsedCores         float64 `json:"used_cores"`
	LogicalBytes      uint64  `json:"logical_bytes"`
	PartitionCount    uint64  `json:"partition_count"`
	LoadRatio         float64 `json:"load_ratio"`
	SizeRatio         float64 `json:"size_ratio"`
}

func newBalancerGroupView(group *bulkmoverpb.BalancerGroup) balancerGroupView {
	return balancerGroupView{
		group.Id, group.RequestsPerSecond, group.UsedCores, group.LogicalBytes, group.PartitionCount, group.LoadRatio, group.SizeRatio,
	}
}

func runBalancerStatus(in *invocation) error {
	reported, err := in.client.Admin().GetBalancerStatus(in.ctx, &bulkmoverpb.Empty{})
	if err != nil {
		return in.explainUnsupported(clusterpb.ClusterVersion6, "the balancer", err)
	}
	view := balancerStatusView{
		balancerSettingsView: newBalancerSettingsView(reported.Settings), IsBalanced: reported.IsBalanced, PauseReason: reported.PauseReason,
		MovedBytesLastDay: reported.MovedBytesLastDay, Notes: append([]string{}, reported.Notes...),
		ProposedActions: mapSlice(reported.ProposedActions, newBalancerActionView),
		RecentActions:   mapSlice(reported.RecentActions, newBalancerActionView), Groups: mapSlice(reported.Groups, newBalancerGroupView),
	}
	return in.printResult(view, func(table *textTable) { writeBalancerStatus(table, reported) })
}

func writeBalancerStatus(table *textTable, reported *bulkmoverpb.BalancerStatus) {
	table.addLine("%s", balancer.DescribeStatus(reported))
	writeBalancerSettings(table, reported.Settings)
	if reported.MovedBytesLastDay > 0 {
		table.addLine("Moved in the last 24 hours: %s", formatByteCount(reported.MovedBytesLastDay))
	}
	for index, group := range reported.Groups {
		if index == 0 {
			table.addRow()
			table.addRow("GROUP", "REQUESTS/S", "OF TARGET", "SIZE", "OF TARGET", "CORES", "PARTITIONS")
		}
		table.addRow(group.Id, fmt.Sprintf("%.0f", group.RequestsPerSecond), fmt.Sprintf("%.0f%%", 100*group.LoadRatio),
			formatByteCount(group.LogicalBytes), fmt.Sprintf("%.0f%%", 100*group.SizeRatio), fmt.Sprintf("%.2f", group.UsedCores), group.PartitionCount)
	}
	for index, note := range reported.Notes {
		if index == 0 {
			table.addRow()
		}
		table.addLine("%s", note)
	}
	const maxProposalCount = 20
	for index, action := range reported.ProposedActions {
		if index == 0 {
			table.addRow()
			table.addLine("It would:")
		} else if index == maxProposalCount {
			table.addLine("  and %d more, which --json lists", len(reported.ProposedActions)-index)
			break
		}
		table.addLine("  %s, because %s", balancer.DescribeAction(action), action.Reason)
	}
	for index, action := range reported.RecentActions {
		if index == 0 {
			table.addRow()
			table.addLine("Recent actions (UTC):")
		}
		table.addLine("  %s  %-7s  %s, because %s", time.UnixMilli(action.UnixMs).UTC().Format(time.DateTime),
			balancer.FormatState(action), balancer.DescribeAction(action), action.Reason)
		if action.Failure != "" {
			table.addLine("    %s", action.Failure)
		}
	}
}

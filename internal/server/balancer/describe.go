package balancer

import (
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/base/textformat"
	"github.com/porchester-graph/bulkmover/internal/server/rebalance"
)

// The command line and the status page share these texts.

// DescribeStatus returns the balancer's state in one or two sentences.
func DescribeStatus(status *bulkmoverpb.BalancerStatus) string {
	text := "The balancer is disabled"
	if status.Settings.GetIsEnabled() {
		text = "The balancer is enabled"
	}
	switch {
	case status.IsBalanced:
		text += ", and the cluster is balanced"
	case len(status.Groups) > 0:
		text += ", and the cluster is not balanced"
	}
	if status.PauseReason != "" {
		return text + ". It starts nothing now, because " + status.PauseReason + "."
	}
	return text + "."
}

// DescribeSettings returns the window and the limits as a list.
func DescribeSettings(settings *bulkmoverpb.BalancerSettings) string {
	parts := []string{fmt.Sprintf("window %v", getWindow(settings)), fmt.Sprintf("at most %d moves at once", settings.MaxMoveCount)}
	if settings.MaxRate != 0 {
		parts = append(parts, textformat.FormatByteRate(float64(settings.MaxRate))+" for each move")
	}
	if settings.MaxBytesPerDay != 0 {
		parts = append(parts, humanize.Bytes(settings.MaxBytesPerDay)+" per day")
	}
	if settings.Hours != nil {
		parts = append(parts, "during "+FormatHours(settings.Hours)+" UTC")
	}
	return strings.Join(parts, ", ")
}

// FormatKind returns the kind of action as JSON and metrics spell it, such as "leader_transfer".
func FormatKind(action *bulkmoverpb.BalancerAction) string {
	return strings.ToLower(strings.TrimPrefix(action.Kind.String(), "KIND_"))
}

// DescribeAction returns what action does, without its reason.
func DescribeAction(action *bulkmoverpb.BalancerAction) string {
	subject := fmt.Sprintf("%s (%s)", rebalance.FormatLabel(action.Partition, action.Bounds), humanize.Bytes(action.LogicalBytes))
	switch action.Kind {
	case bulkmoverpb.BalancerAction_KIND_MOVE:
		return fmt.Sprintf("move %s from group %d to %d", subject, action.Group, action.DestinationGroup)
	case bulkmoverpb.BalancerAction_KIND_LEADER_TRANSFER:
		return fmt.Sprintf("make node %d the leader of group %d", action.NodeId, action.Group)
	case bulkmoverpb.BalancerAction_KIND_MERGE:
		return fmt.Sprintf("merge %s into its lower neighbor in group %d", subject, action.Group)
	default:
		return fmt.Sprintf("%s %s in group %d", FormatKind(action), subject, action.Group)
	}
}

// FormatState returns proposed, running, failed or done.
func FormatState(action *bulkmoverpb.BalancerAction) string {
	switch {
	case action.UnixMs == 0:
		return "proposed"
	case action.IsOpen:
		return "running"
	case action.Failure != "":
		return "failed"
	}
	return "done"
}

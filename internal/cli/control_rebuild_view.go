package cli

import (
	"fmt"
	"strings"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
)

// recordsLostInRebuild names what only the control group's disks held.
var recordsLostInRebuild = []string{
	"queued moves", "creations, drops, splits and merges that had not reached their groups", "the history of earlier moves",
	"drain flags", "the list of removed groups", "the balancer's settings", "the times of the latest backups", "shutdown tokens",
	"the names of partitions of which no group has a range",
}

type controlRebuildView struct {
	IsDryRun       bool                 `json:"is_dry_run"`
	Groups         []rebuiltGroupView   `json:"groups"`
	PartitionCount uint64               `json:"partition_count"`
	RangeCount     uint64               `json:"range_count"`
	OpenMoveIDs    []uint64             `json:"open_move_ids"`
	KeptCopyCount  uint64               `json:"kept_copy_count"`
	Findings       []rebuildFindingView `json:"findings"`
	FindingCount   uint64               `json:"finding_count"`
	LostRecords    []string             `json:"lost_records"`
}

type rebuiltGroupView struct {
	ID uint64 `json:"id"`
	// State is adopted, lost or awaited.
	State      string `json:"state"`
	RangeCount uint64 `json:"range_count"`
}

type rebuildFindingView struct {
	// Kind is missing_range, quarantined_copy or ended_restore.
	Kind      string `json:"kind"`
	Group     uint64 `json:"group"`
	Partition string `json:"partition"`
	// Name is that of the range in its group.
	Name string `json:"name"`
}

func newControlRebuildView(report *bulkmoverpb.ControlRebuildReport) controlRebuildView {
	view := controlRebuildView{
		IsDryRun: report.CompletedUnixMs == 0, PartitionCount: report.PartitionCount, RangeCount: report.RangeCount,
		OpenMoveIDs: append([]uint64{}, report.OpenMoveIds...), KeptCopyCount: report.KeptCopyCount,
		Findings: []rebuildFindingView{}, FindingCount: report.FindingCount, LostRecords: recordsLostInRebuild,
	}
	for _, group := range report.Groups {
		view.Groups = append(view.Groups, rebuiltGroupView{group.Id, strings.ToLower(strings.TrimPrefix(group.State.String(), "STATE_")), group.RangeCount})
	}
	for _, finding := range report.Findings {
		view.Findings = append(view.Findings, rebuildFindingView{
			strings.ToLower(strings.TrimPrefix(finding.Kind.String(), "KIND_")), finding.Group, messagepb.GetPartitionName(finding.Name), finding.Name,
		})
	}
	return view
}

func (in *invocation) printControlRebuild(report *bulkmoverpb.ControlRebuildReport) error {
	view := newControlRebuildView(report)
	return in.printResult(view, func(table *textTable) {
		table.addRow("GROUP", "STATE", "RANGES")
		finalizesUpgrade := false
		for index, group := range view.Groups {
			if view.IsDryRun && group.State == "adopted" {
				group.State = "would be adopted"
			}
			table.addRow(group.ID, group.State, group.RangeCount)
			version := report.Groups[index].ClusterVersion // It is 0 if the group has not answered.
			finalizesUpgrade = finalizesUpgrade || version != 0 && version < clusterpb.MaxClusterVersion
		}
		outcome := "Dry run: nothing was changed."
		if !view.IsDryRun {
			outcome = fmt.Sprintf("The control group was rebuilt at %s.", time.UnixMilli(report.CompletedUnixMs).Format(time.DateTime))
		}
		table.addLine("%s Partitions: %d, in %d ranges. Running moves: %v. Kept copies: %d.",
			outcome, view.PartitionCount, view.RangeCount, view.OpenMoveIDs, view.KeptCopyCount)
		for _, group := range report.Groups {
			switch group.State {
			case messagepb.ControlRebuildReport_Group_STATE_AWAITED:
				table.addLine("Group %d does not answer. Start it, or name it in --lost-groups.", group.Id)
			case messagepb.ControlRebuildReport_Group_STATE_LOST:
				table.addLine("The directory lacks the partitions of group %d. If the group returns, repeat this command; "+
					"otherwise rebuild or remove it.", group.Id)
			}
		}
		for _, finding := range report.Findings {
			table.addLine("%s", describeRebuildFinding(finding))
		}
		if omittedCount := report.FindingCount - uint64(len(report.Findings)); omittedCount > 0 {
			table.addLine("'bulkmover status' and 'bulkmover partition list' show %d more.", omittedCount)
		}
		if finalizesUpgrade {
			table.addLine("The rebuild also finalizes the upgrade, after which no node can run the earlier release.")
		}
		table.addLine("Not recovered: %s.", strings.Join(recordsLostInRebuild, "; "))
	})
}

func describeRebuildFinding(finding *messagepb.ControlRebuildReport_Finding) string {
	label := messagepb.FormatRangeLabel(finding.Name, finding.Bounds)
	switch finding.Kind {
	case messagepb.ControlRebuildReport_Finding_KIND_MISSING_RANGE:
		return fmt.Sprintf("No group serves %s, which is assigned to group %d: it is lost, or its drop was interrupted. See docs/lost-quorum.md.",
			label, finding.Group)
	case messagepb.ControlRebuildReport_Finding_KIND_ENDED_RESTORE:
		return fmt.Sprintf("The restore or load of %s into group %d is unfinished; repeat it.", label, finding.Group)
	}
	return fmt.Sprintf("Group %d keeps a copy of %s in quarantine. 'bulkmover node export' saves it, and 'bulkmover partition discard-copy' deletes it.",
		finding.Group, label)
}

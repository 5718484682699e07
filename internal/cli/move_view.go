package cli

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/client"
	"github.com/porchester-graph/bulkmover/internal/base/statustext"
	"github.com/porchester-graph/bulkmover/internal/base/textformat"
)

// The values of --cutover.
const (
	cutoverAutomatic = "auto"
	cutoverManual    = "manual"
)

type moveView struct {
	ID                 uint64            `json:"id"`
	Partition          string            `json:"partition"`
	SourceGroup        uint64            `json:"source_group"`
	DestinationGroup   uint64            `json:"destination_group"`
	State              string            `json:"state"`
	CopiedBytes        uint64            `json:"copied_bytes"`
	CopiedBytesUnknown bool              `json:"copied_bytes_unknown,omitempty"`
	TotalBytes         uint64            `json:"total_bytes"`
	SendsOnlyChanges   bool              `json:"sends_only_changes"`
	Rate               float64           `json:"rate"`
	TimeLeftMs         uint64            `json:"time_left_ms"` // 0 if unknown
	LagWrites          uint64            `json:"lag_writes"`
	LimitedBy          string            `json:"limited_by"`
	CutoverMs          float64           `json:"cutover_ms"`
	SourceDigest       string            `json:"source_digest"`
	DestinationDigest  string            `json:"destination_digest"`
	AbortReason        string            `json:"abort_reason"`
	Replicas           []moveReplicaView `json:"replicas"`
	LeftBehindNodeIDs  []uint64          `json:"left_behind_node_ids"`
	Paused             bool              `json:"paused"`
	PauseAllowanceMs   uint64            `json:"pause_allowance_ms"`
	MaxRate            uint64            `json:"max_rate"`
	Cutover            string            `json:"cutover"`
	KeepSourceMs       uint64            `json:"keep_source_ms"`
	SourceRetained     bool              `json:"source_retained"`
	ReversesMoveID     uint64            `json:"reverses_move_id"`
	CreatedUnixMs      int64             `json:"created_unix_ms"`
	StartedUnixMs      int64             `json:"started_unix_ms"`
	EndedUnixMs        int64             `json:"ended_unix_ms"`

	RequiredDiskBytes  uint64 `json:"required_disk_bytes"`
	AvailableDiskBytes uint64 `json:"available_disk_bytes"`

	// BalancerReason is absent if an operator has started the move.
	BalancerReason string `json:"balancer_reason,omitempty"`

	// Range is absent unless the partition is split.
	Range *boundsView `json:"range,omitempty"`

	label    string
	progress *bulkmoverpb.MoveProgress
	state    bulkmoverpb.MoveState
	hasEnded bool
	limit    string
}

type moveReplicaView struct {
	NodeID      uint64 `json:"node_id"`
	Live        bool   `json:"live"`
	Current     bool   `json:"current"`
	CopiedBytes uint64 `json:"copied_bytes"`
}

func newMoveView(move *bulkmoverpb.Move) moveView {
	progress, options := move.GetProgress(), move.GetOptions()
	state := cmp.Or(progress.GetState(), bulkmoverpb.MoveState_MOVE_STATE_QUEUED)
	view := moveView{
		ID: move.Id, Partition: messagepb.ResolvePartitionName(move.Partition, move.Bounds),
		Range: newBoundsView(move.Bounds), label: messagepb.FormatRangeLabel(move.Partition, move.Bounds),
		SourceGroup: move.SourceGroup, DestinationGroup: move.DestinationGroup,
		State: state.FormatName(), TimeLeftMs: progress.EstimateTimeLeftMs(),
		CopiedBytes: progress.GetCopiedBytes(), TotalBytes: progress.GetTotalBytes(), Rate: progress.GetRate(),
		LagWrites: progress.GetLagWrites(), LimitedBy: progress.GetLimitedBy(), CutoverMs: progress.GetCutoverMs(),
		SourceDigest: progress.GetSourceDigest(), DestinationDigest: progress.GetDestinationDigest(),
		CopiedBytesUnknown: progress.GetCopiedBytesUnknown(),
		AbortReason:        progress.GetAbortReason(), SendsOnlyChanges: progress.GetSendsOnlyChanges(),
		Replicas: mapSlice(progress.GetReplicas(), func(replica *bulkmoverpb.MoveProgress_Replica) moveReplicaView {
			return moveReplicaView{
				NodeID: replica.NodeId, Live: replica.Live, Current: replica.Current, CopiedBytes: replica.CopiedBytes,
			}
		}),
		Paused: options.GetPaused(), PauseAllowanceMs: progress.GetPauseAllowanceMs(), MaxRate: options.GetMaxRate(),
		Cutover: cutoverAutomatic, KeepSourceMs: options.GetKeepSourceMs(),
		SourceRetained: progress.GetSourceRetained(),
		BalancerReason: move.BalancerReason,
		ReversesMoveID: move.ReversesMoveId, LeftBehindNodeIDs: append([]uint64{}, progress.GetLeftBehindNodeIds()...),
		CreatedUnixMs: move.CreatedUnixMs, StartedUnixMs: move.StartedUnixMs, EndedUnixMs: move.EndedUnixMs,
		RequiredDiskBytes: move.RequiredDiskBytes, AvailableDiskBytes: move.AvailableDiskBytes,
		progress: progress, state: state, hasEnded: client.HasEnded(move), limit: statustext.DescribeLimit(move),
	}
	if options.GetHoldCutover() {
		view.Cutover = cutoverManual
	}
	return view
}

func (v moveView) formatCopied(copiedBytes uint64) string {
	total := formatByteCount(v.TotalBytes)
	if v.SendsOnlyChanges {
		total += " of changes"
	}
	if v.CopiedBytesUnknown {
		return "unknown, of " + total
	}
	return fmt.Sprintf("%d%% (%s of %s)",
		int(100*v.progress.GetFraction(copiedBytes)), formatByteCount(copiedBytes), total)
}

// formatProgress returns the state of a running move on one line.
func (v moveView) formatProgress() string {
	parts := []string{v.State + " " + v.formatCopied(v.CopiedBytes)}
	isCatchingUp := v.state == bulkmoverpb.MoveState_MOVE_STATE_CATCHING_UP
	switch {
	case v.state == bulkmoverpb.MoveState_MOVE_STATE_COPYING, isCatchingUp && v.SendsOnlyChanges:
		parts = append(parts, textformat.FormatByteRate(v.Rate))
		if v.TimeLeftMs > 0 {
			parts = append(parts, textformat.FormatMilliseconds(v.TimeLeftMs)+" left")
		}
	case isCatchingUp, v.state == bulkmoverpb.MoveState_MOVE_STATE_READY:
		parts = append(parts, fmt.Sprintf("%d writes behind", v.LagWrites))
	}
	if v.LimitedBy != "" {
		parts = append(parts, "limited by "+textformat.EscapeText(v.LimitedBy))
	}
	return strings.Join(parts, ", ")
}

func writeMoveTable(table *textTable, moves []moveView) {
	table.addRow("MOVE", "PARTITION", "FROM", "TO", "STATE", "COPIED", "RATE", "TIME LEFT")
	for _, move := range moves {
		rate, timeLeft := "-", "-"
		if !move.hasEnded {
			rate = textformat.FormatByteRate(move.Rate)
		}
		if move.TimeLeftMs > 0 {
			timeLeft = textformat.FormatMilliseconds(move.TimeLeftMs)
		}
		table.addRow(move.ID, move.label, move.SourceGroup, move.DestinationGroup, move.State,
			move.formatCopied(move.CopiedBytes), rate, timeLeft)
	}
}

// printMove prints the result of a call that returns a move, or returns its error.
func (in *invocation) printMove(move *bulkmoverpb.Move, err error) error {
	if err != nil {
		return err
	}
	view := newMoveView(move)
	return in.printResult(view, func(table *textTable) {
		table.addRow("Move:", view.ID)
		table.addRow("Partition:", view.label)
		table.addRow("Groups:", fmt.Sprintf("%d -> %d", view.SourceGroup, view.DestinationGroup))
		if view.ReversesMoveID != 0 {
			table.addRow("Reverses move:", view.ReversesMoveID)
		}
		if view.BalancerReason != "" {
			table.addRow("Started by:", "the balancer, because "+view.BalancerReason)
		}
		table.addRow("State:", view.State)
		table.addRow("Copied:", view.formatCopied(view.CopiedBytes))
		if view.hasEnded {
			view.writeOutcome(table)
		} else {
			view.writeActivity(table)
		}
	})
}

func (v moveView) writeActivity(table *textTable) {
	limit := "no limit"
	if v.MaxRate > 0 {
		limit = "limit " + textformat.FormatByteRate(float64(v.MaxRate))
	}
	table.addRow("Rate:", fmt.Sprintf("%s (%s)", textformat.FormatByteRate(v.Rate), limit))
	if v.TimeLeftMs > 0 {
		table.addRow("Time left:", textformat.FormatMilliseconds(v.TimeLeftMs))
	}
	table.addRow("Limited by:", v.limit)
	table.addRow("Lag:", fmt.Sprintf("%d writes", v.LagWrites))
	if v.PauseAllowanceMs > 0 {
		table.addRow("Can stay paused:", textformat.FormatMilliseconds(v.PauseAllowanceMs)+" at the current write rate")
	} else if v.state == bulkmoverpb.MoveState_MOVE_STATE_PAUSED {
		table.addRow("Can stay paused:", "indefinitely; changes are still sent if they would overflow the change index")
	}
	if v.Cutover == cutoverManual {
		table.addRow("Cutover:", fmt.Sprintf("manual; run 'bulkmover move cutover %d'", v.ID))
	}
	for _, replica := range v.progress.GetReplicas() {
		table.addRow(fmt.Sprintf("Node %d:", replica.NodeId),
			v.formatCopied(replica.CopiedBytes)+", "+replica.FormatHealth())
	}
}

func (v moveView) getDuration() time.Duration {
	if v.StartedUnixMs == 0 || v.EndedUnixMs <= v.StartedUnixMs {
		return 0
	}
	return time.Duration(v.EndedUnixMs-v.StartedUnixMs) * time.Millisecond
}

func (v moveView) writeOutcome(table *textTable) {
	if v.state == bulkmoverpb.MoveState_MOVE_STATE_ABORTED {
		table.addRow("Abort reason:", v.AbortReason)
		return
	}
	if duration := v.getDuration(); duration > 0 {
		table.addRow("Duration:", textformat.FormatMilliseconds(uint64(duration.Milliseconds())))
	}
	table.addRow("Cutover:", fmt.Sprintf("%.1f ms", v.CutoverMs))
	table.addRow("Source digest:", v.SourceDigest)
	table.addRow("Destination digest:", v.DestinationDigest)
	for _, id := range v.LeftBehindNodeIDs {
		table.addRow("Left behind:",
			fmt.Sprintf(
				"node %d was down or lagging at the cutover; 'bulkmover status' shows whether it has caught up", id))
	}
	if v.SourceRetained && v.KeepSourceMs > 0 {
		table.addRow("Source copy:", fmt.Sprintf("kept until %s; see 'move reverse' and 'move finalize'",
			time.UnixMilli(v.EndedUnixMs+int64(v.KeepSourceMs)).Format("2006-01-02 15:04:05 MST")))
	} else if v.SourceRetained {
		table.addRow("Source copy:",
			fmt.Sprintf("kept until every node of group %d has read the partition back", v.DestinationGroup))
	}
}

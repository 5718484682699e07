package cli

import (
	"fmt"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

type scrubView struct {
	ReadBackPendingBytes uint64 `json:"read_back_pending_bytes"`
	CheckedBytes         uint64 `json:"checked_bytes"`
	OldestCheckUnixMs    int64  `json:"oldest_check_unix_ms"`
	DamagedTableCount    uint64 `json:"damaged_table_count"`
	RestoredRangeCount   uint64 `json:"restored_range_count"`
}

func newScrubView(status *bulkmoverpb.ScrubStatus) scrubView {
	return scrubView{
		ReadBackPendingBytes: status.GetReadBackPendingBytes(), CheckedBytes: status.GetCheckedBytes(),
		OldestCheckUnixMs: status.GetOldestCheckUnixMs(),
		DamagedTableCount: status.GetDamagedTableCount(), RestoredRangeCount: status.GetRestoredRangeCount(),
	}
}

// formatSummary returns what an operator should know of a node's scrub, or "-" if there is nothing.
func (v scrubView) formatSummary() string {
	switch {
	case v.DamagedTableCount > 0:
		return fmt.Sprintf("%d damaged tables", v.DamagedTableCount)
	case v.ReadBackPendingBytes > 0:
		return formatByteCount(v.ReadBackPendingBytes) + " to read back"
	case v.RestoredRangeCount > 0:
		return fmt.Sprintf("%d ranges restored", v.RestoredRangeCount)
	}
	return "-"
}

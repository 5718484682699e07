package node

import "github.com/porchester-graph/bulkmover/api/bulkmoverpb"

func collectScrub(w sampleWriter, status *bulkmoverpb.ScrubStatus) {
	w.add("scrub_checked_bytes_total",
		"The bytes of stored files that were read from the disk and checked.", float64(status.GetCheckedBytes()))
	w.add("scrub_read_back_pending_bytes",
		"The bytes of moved partitions that are not read back yet.", float64(status.GetReadBackPendingBytes()))
	w.add("scrub_oldest_check_timestamp_seconds",
		"When the least recently checked partition was last read in full; 0 without partitions.",
		float64(status.GetOldestCheckUnixMs())/1000)
	w.add("damaged_tables",
		"The table files that are damaged and not replaced yet.", float64(status.GetDamagedTableCount()))
	w.add("restored_ranges_total",
		"The damaged key ranges that were replaced.", float64(status.GetRestoredRangeCount()))
}

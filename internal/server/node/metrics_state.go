package node

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/server/balancer"
	"github.com/porchester-graph/bulkmover/move/bulk"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

const (
	// maxPartitionSeries bounds the partitions that one scrape names for their load.
	maxPartitionSeries    = 8
	controlMetricsTimeout = 2 * time.Second
)

// stateCollector reads the node's state at each scrape.
type stateCollector struct{ *node }

// Describe sends nothing, which permits series that only a leader has.
func (stateCollector) Describe(chan<- *prometheus.Desc) {}

func (c stateCollector) Collect(output chan<- prometheus.Metric) {
	c.collectReplica(output)
	c.collectPartitions(output)
	c.collectStores(output)
	c.collectSnapshots(output)
	c.collectShares(output)
	if c.replica.GetLeadership().IsLeader {
		c.collectMembers(output)
		c.collectOutgoingMoves(output)
		if c.control != nil {
			c.collectGroups(output)
			c.collectBackups(output)
			c.collectBalancer(output)
			c.collectMoveHistory(output)
		}
	}
}

type sampleWriter chan<- prometheus.Metric

// add sends a gauge, or a counter if name ends with _total. labelPairs alternates names and values.
func (w sampleWriter) add(name, help string, value float64, labelPairs ...string) {
	labels, valueType := prometheus.Labels{}, prometheus.GaugeValue
	for pair := range slices.Chunk(labelPairs, 2) {
		labels[pair[0]] = pair[1]
	}
	if strings.HasSuffix(name, "_total") {
		valueType = prometheus.CounterValue
	}
	description := prometheus.NewDesc("bulkmover_"+name, help, nil, labels)
	sample, err := prometheus.NewConstMetric(description, valueType, value)
	if err != nil {
		sample = prometheus.NewInvalidMetric(description, err)
	}
	w <- sample
}

func convertFlag(isSet bool) float64 {
	if isSet {
		return 1
	}
	return 0
}

func (c stateCollector) collectReplica(w sampleWriter) {
	leadership, status := c.replica.GetLeadership(), c.replica.GetStatus()
	w.add("ready", "1 if the node is a current voter, as /readyz reports.", convertFlag(c.replica.CheckReady() == nil))
	w.add("build_info", "1 for the version of the node's binary.", 1, "version", status.Node.Version)
	w.add("raft_is_leader", "1 if the node leads its group.", convertFlag(leadership.IsLeader))
	w.add("raft_term", "The Raft term.", float64(leadership.Term))
	w.add("raft_last_log_index", "The index of the log's last entry.", float64(status.LastLogIndex))
	w.add("raft_applied_index",
		"The index through which every partition has applied the log.", float64(status.Node.AppliedIndex))
	w.add("raft_log_bytes", "The size of the Raft log.", float64(status.Node.LogBytes))
	w.add("lagging_partitions",
		"The partitions that are under repair or waiting for a file.", float64(status.Node.LaggingPartitionCount))
	w.add("disk_free_bytes", "The free space of the data directory's file system.", float64(status.Node.FreeDiskBytes))
	if usage, err := c.config.FS.GetDiskUsage(c.config.DataDirectory); err == nil {
		w.add("disk_total_bytes", "The size of that file system.", float64(usage.TotalBytes))
	}
	w.add("has_sync_marker", "1 if the node has a sync marker, which proves its log after a crash.", convertFlag(c.replica.HasSyncMarker()))
	w.add("cores", "The number of cores that the node may use.", float64(c.load.coreCount))
	w.add("disk_available_bytes", "The free space less the safety margin and the reservations of moves.",
		float64(status.Node.AvailableDiskBytes))
	w.add("staging_bytes", "The size of the staged files.", float64(status.Node.StagingBytes))
	const receivedHelp = "The bytes received as staged files."
	w.add("received_bytes_total", receivedHelp, float64(status.Node.ReceivedMoveBytes), "purpose", "move")
	w.add("received_bytes_total", receivedHelp, float64(status.Node.ReceivedRepairBytes), "purpose", "repair")
	w.add("sent_bytes_total", "The bytes of files sent to other nodes.", float64(status.Node.SentFileBytes))
	for activity, duration := range c.bulk.GetActivityTimes() {
		direction, name := bulk.Activity(activity).GetLabels()
		w.add("transfer_seconds_total", "The time in which the node's file transfers did, or waited for, one activity.",
			duration.Seconds(), "direction", direction, "activity", name)
	}
	w.add("delay_seconds", "How much the node's machine would delay a request.", status.Node.DelayMs/1000)
	w.add("slow", "1 if the node would serve clearly worse than another voter of its group.",
		convertFlag(status.Node.SlowReason != ""), "reason", cmp.Or(status.Node.SlowReason, "none"))
	collectScrub(w, status.Node.Scrub)
	w.add("warmed_bytes_total", "The bytes loaded into the cache before a cutover or a handover.",
		float64(c.warming.loader.GetLoadedBytes()))
	w.add("pacing_bytes_per_second", "The rate that the node permits its bulk work.", c.budget.GetRate())
	w.add("pacing_limited",
		"1 if foreground latency is limiting the node's bulk work.", convertFlag(c.budget.GetLimit() != ""))
	const unaryHelp = "The size of the unary reads and writes in progress."
	requestBytes, responseBytes := c.dataLimiter.GetUsedBytes()
	w.add("unary_message_bytes", unaryHelp, float64(requestBytes), "kind", "request")
	w.add("unary_message_bytes", unaryHelp, float64(responseBytes), "kind", "response")
	w.add("memory_limit_bytes",
		"The memory limit that sizes the node's caches and buffers.", float64(c.resources.MemoryBytes))
	w.add("client_connections", "The connections that serve clients.", float64(c.connections.GetClientCount()))
	w.add("client_connection_limit",
		"The most connections that may serve clients.", float64(c.resources.ClientConnectionCount))
	w.add("partition_limit", "The most partitions that the node may hold.", float64(c.resources.StoreCount))
	c.collectCertificateExpiry(w)
}

func (n *node) collectCertificateExpiry(w sampleWriter) {
	var expiry int64
	if n.credentials != nil {
		expiry = n.credentials.GetExpiry().Unix()
	}
	w.add("certificate_expiry_timestamp_seconds",
		"When the node's certificate or its CA expires; 0 without TLS.", float64(expiry))
}

func (c stateCollector) collectPartitions(w sampleWriter) {
	if c.config.Group == controlGroupID {
		return
	}
	owned := c.listOwnedPartitions()
	w.add("partitions", "The partitions that the group owns.", float64(len(owned)))
	w.add("logical_bytes", "The size of their keys and values.", float64(c.sumLogicalBytes(owned)))
	_, loads := c.load.getLoads()
	names := sortByRequestRate(loads)
	for _, name := range names[:min(len(names), maxPartitionSeries)] {
		w.add("hot_partition_requests_per_second", "The request rate of the node's most requested partitions.",
			getRequestRate(loads[name]), "partition", name)
	}
}

func (c stateCollector) collectMembers(w sampleWriter) {
	for health, count := range countByHealth(c.replica.ListNodeStatuses()) {
		w.add("group_members", "The group's members as its leader sees them.", count, "health", health)
	}
}

// collectOutgoingMoves reports at the source, so the series continue while the control group is down.
// A partition has one running move at most, so they need no move ID.
func (c stateCollector) collectOutgoingMoves(w sampleWriter) {
	var moves []*clusterpb.OutgoingMove
	c.replica.InspectCatalog(func(current *catalog.Catalog, _ uint64) {
		for _, id := range current.ListUnfinishedMoves() {
			if move := current.GetMove(id); move.Decision == clusterpb.OutgoingMove_DECISION_NONE {
				moves = append(moves, move)
			}
		}
	})
	for _, move := range moves {
		progress := c.replica.GetMoves().DescribeMove(move)
		labels := []string{
			"partition", move.Spec.Partition,
			"destination_group", strconv.FormatUint(move.Spec.Destination.GetId(), 10),
		}
		w.add("move_state",
			"1 for the state of a running move.", 1, append(labels, "state", progress.State.FormatName())...)
		w.add("move_copied_bytes",
			"The logical bytes at a move's destination.", float64(progress.CopiedBytes), labels...)
		w.add("move_size_bytes", "The logical bytes at a move's source.", float64(progress.TotalBytes), labels...)
		w.add("move_bytes_per_second", "A move's logical rate over the last 5 seconds.", progress.Rate, labels...)
		w.add("move_time_left_seconds", "The time to copy the rest at the present rate; 0 if it is unknown.",
			float64(progress.EstimateTimeLeftMs())/1000, labels...)
		w.add("move_lag_writes",
			"The writes that a move's destination has not applied.", float64(progress.LagWrites), labels...)
		w.add("move_pause_allowance_seconds",
			"How long a move survives a destination that cannot receive changes; 0 is no limit.",
			float64(progress.PauseAllowanceMs)/1000, labels...)
	}
}

// collectMoveHistory reports from the move records, so its series survive a change of control leader.
func (c stateCollector) collectMoveHistory(w sampleWriter) {
	ctx, cancel := context.WithTimeout(context.Background(), controlMetricsTimeout)
	defer cancel()
	listed, err := c.control.ListMoves(ctx, &bulkmoverpb.ListMovesRequest{MaxEndedCount: math.MaxInt32})
	if err != nil {
		return // This node has lost its leadership or its quorum, which the Raft series show.
	}
	counts := map[bulkmoverpb.MoveState]float64{}
	var lastCompleted *bulkmoverpb.Move
	var lastFailureUnixMs int64
	for _, move := range listed.Moves {
		state := move.Progress.State
		counts[state]++
		if state == bulkmoverpb.MoveState_MOVE_STATE_COMPLETED && move.EndedUnixMs >= lastCompleted.GetEndedUnixMs() {
			lastCompleted = move
		} else if state == bulkmoverpb.MoveState_MOVE_STATE_ABORTED &&
			!balancer.IsCancelled(move) {
			lastFailureUnixMs = max(lastFailureUnixMs, move.EndedUnixMs)
		}
	}
	for state := bulkmoverpb.MoveState_MOVE_STATE_QUEUED; state <= bulkmoverpb.MoveState_MOVE_STATE_ABORTED; state++ {
		w.add("moves", "The open moves and those in the history.", counts[state], "state", state.FormatName())
	}
	w.add("last_move_failure_timestamp_seconds",
		"When a move last aborted without being cancelled; 0 if none has.", float64(lastFailureUnixMs)/1000)
	w.add("last_cutover_timestamp_seconds",
		"When a move last completed; 0 if none has.", float64(lastCompleted.GetEndedUnixMs())/1000)
	w.add("last_cutover_duration_seconds",
		"The time from that move's freeze to its activation.", lastCompleted.GetProgress().GetCutoverMs()/1000)
}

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

package benchmark

import (
	"encoding/json"
	"math"

	"github.com/porchester-graph/bulkmover/internal/bench/workload"
	"github.com/porchester-graph/bulkmover/internal/testing/history"
)

// reportVersion is the version of the JSON encoding of Report and TrafficReport.
const reportVersion = 1

// Number is a float64 that JSON encodes as "infinite" if it is +Inf, and as null if it has no value.
type Number float64

const infiniteJSON = `"infinite"`

// MarshalJSON implements json.Marshaler.
func (n Number) MarshalJSON() ([]byte, error) {
	switch value := float64(n); {
	case math.IsInf(value, 1):
		return []byte(infiniteJSON), nil
	case math.IsNaN(value) || math.IsInf(value, -1):
		return []byte("null"), nil
	default:
		return json.Marshal(value)
	}
}

// UnmarshalJSON implements json.Unmarshaler.
func (n *Number) UnmarshalJSON(data []byte) error {
	switch string(data) {
	case infiniteJSON:
		*n = Number(math.Inf(1))
	case "null":
		*n = Number(math.NaN())
	default:
		return json.Unmarshal(data, (*float64)(n))
	}
	return nil
}

// Report is the result of a move benchmark. Rates are logical MB/s, where MB is 10^6 bytes.
type Report struct {
	Version int `json:"version"`
	// The medians are those of the variant of the last run.
	MedianScore float64   `json:"median_score"`
	MedianRate  float64   `json:"median_mb_per_second"`
	Config      Config    `json:"config"`
	Machine     *Machine  `json:"machine"`
	Roofline    *Roofline `json:"roofline"`
	// LoadSeconds is the time before the first run.
	LoadSeconds float64      `json:"load_seconds"`
	Runs        []*RunResult `json:"runs"`
}

// RunResult is the result of one run.
type RunResult struct {
	Number  int    `json:"number"`
	Variant string `json:"variant,omitempty"`
	// Rate is that of the slowest move. Score equals it, or is 0 if there are ZeroScoreReasons.
	Rate             float64  `json:"mb_per_second"`
	Score            float64  `json:"score"`
	ZeroScoreReasons []string `json:"zero_score_reasons"`
	// CheckFailure describes the wrong answers, or why they could not be checked.
	CheckFailure string `json:"check_failure,omitempty"`
	// The Unix seconds in [MoveStartSecond, MoveEndSecond) contain the moves.
	MoveStartSecond int64 `json:"move_start_unix_second"`
	MoveEndSecond   int64 `json:"move_end_unix_second"`
	// MovingRates are Config.MovingRates, after any scaling by Config.SourceLoad.
	MovingRates Rates `json:"moving_rates"`
	// EndSecond is the end of the traffic.
	EndSecond int64 `json:"end_unix_second"`
	// CleanupSeconds runs from the end of the moves until their read-back, deletion and compactions have ended.
	// It is infinite after Config.CleanupTimeout, and has no value if that is 0.
	CleanupSeconds Number `json:"cleanup_seconds"`
	// The highest steal time of the generator's and the nodes' machines, during the second baseline and the moves.
	BaselineStealPercent Number        `json:"baseline_steal_percent"`
	MoveStealPercent     Number        `json:"move_steal_percent"`
	Stalls               []*NodeStalls `json:"stalls,omitempty"`
	// During the moves: the cores that the generator used, and the use of its machine by all processes.
	GeneratorCores     Number `json:"generator_cores"`
	MachineBusyPercent Number `json:"machine_busy_percent"`
	// TotalSeconds consists of PreparationSeconds, the traffic and CheckSeconds.
	TotalSeconds       float64 `json:"total_seconds"`
	PreparationSeconds float64 `json:"preparation_seconds"`
	CheckSeconds       float64 `json:"check_seconds"`
	// PairedRun is the repetition of this run with suspensions, and the only kind of run that has Phases.
	PairedRun *RunResult `json:"paired_run,omitempty"`
	Phases    []Phase    `json:"phases,omitempty"`

	Latencies       []LatencyResult         `json:"latencies"`
	Kill            *KillResult             `json:"kill,omitempty"`
	Nodes           []NodeResult            `json:"nodes"`
	HistoryOutcomes map[history.Outcome]int `json:"history_outcomes"`
	// SendDelayP99Ms is the generator's own share of the latencies.
	SendDelayP99Ms Number                            `json:"send_delay_p99_ms"`
	Moves          []*MoveResult                     `json:"moves"`
	Streams        map[string]*workload.StreamResult `json:"streams"`
	FailedHistory  *history.History                  `json:"failed_history,omitempty"`
}

// MoveResult describes one move.
type MoveResult struct {
	ID               uint64 `json:"id"`
	Partition        string `json:"partition"`
	SourceGroup      uint64 `json:"source_group"`
	DestinationGroup uint64 `json:"destination_group"`
	// The generator counts the live keys and bytes when the move ends.
	KeyCount     uint64 `json:"key_count"`
	LogicalBytes uint64 `json:"logical_bytes"`
	// The size of one replica: at the source before the run, and at the destination after it.
	SourceStoredBytes uint64 `json:"source_stored_bytes"`
	StoredBytes       uint64 `json:"stored_bytes"`
	// Seconds runs from the command until every live destination replica is current.
	Seconds             float64 `json:"seconds"`
	AcknowledgedSeconds float64 `json:"acknowledged_seconds"`
	// CopiedSeconds has, for each of copiedShares, the time at which the status first showed that share as copied.
	CopiedSeconds []float64 `json:"copied_seconds"`
	Rate          float64   `json:"mb_per_second"`
	RooflineRate  float64   `json:"roofline_mb_per_second,omitempty"`
	KeysPerSecond float64   `json:"keys_per_second"`
	CutoverMs     float64   `json:"cutover_ms"`
	// WriteGapMs covers the move and the period after. It is 0 for an idle run.
	WriteGapMs float64 `json:"write_gap_ms"`
	// CutoverLatencies describe the destination just after this move's cutover.
	CutoverLatencies []CutoverLatency `json:"cutover_latencies"`
	Samples          []MoveSample     `json:"samples"`
}

// CutoverLatency compares the 10 s that start with the second of a cutover with the last 20 s of the traffic.
type CutoverLatency struct {
	// Partitions is "moved", or "other" for the destination's other partitions.
	Partitions       string `json:"partitions"`
	Operation        string `json:"operation"`
	P99Ms            Number `json:"p99_ms"`
	WorstSecondP99Ms Number `json:"worst_second_p99_ms"`
	SteadyP99Ms      Number `json:"steady_p99_ms"`
	Ratio            Number `json:"ratio"`
}

// GoodputResult describes the successful requests. Under overload, where over 1% fail, it replaces the p99.
type GoodputResult struct {
	BaselineRate  Number `json:"baseline_successes_per_second"`
	MoveRate      Number `json:"move_successes_per_second"`
	RateRatio     Number `json:"rate_ratio"`
	BaselineP99Ms Number `json:"baseline_successful_p99_ms"`
	MoveP99Ms     Number `json:"move_successful_p99_ms"`
	P99Ratio      Number `json:"p99_ratio"`
}

// MoveSample is a move's reported progress, Seconds after the command.
type MoveSample struct {
	Seconds     float64 `json:"seconds"`
	State       string  `json:"state"`
	CopiedBytes uint64  `json:"copied_bytes"`
	LimitedBy   string  `json:"limited_by"`
}

// LatencyResult compares the p99 of one group's reads or writes with that of the second baseline.
type LatencyResult struct {
	Group uint64 `json:"group"`
	// Role is "destination" for the group's other partitions, or "source" for those together with the
	// partitions that leave it.
	Role      string `json:"role"`
	Operation string `json:"operation"`

	FirstBaselineP99Ms Number `json:"first_baseline_p99_ms"`
	BaselineP99Ms      Number `json:"baseline_p99_ms"`
	MoveP99Ms          Number `json:"move_p99_ms"`
	// WindowP99Ms is the 95th percentile of the p99s of the move's 5-second windows.
	WindowP99Ms Number `json:"window_p99_ms"`
	AfterP99Ms  Number `json:"after_p99_ms"`

	NoiseRatio  Number `json:"noise_ratio"`
	MoveRatio   Number `json:"move_ratio"`
	WindowRatio Number `json:"window_ratio"`
	AfterRatio  Number `json:"after_ratio"`
	// JumpRatio compares the traffic jump during the move with the one during the baseline.
	JumpRatio Number `json:"jump_ratio"`
	// RepairRatio covers the time from the restart of a killed node until it is current.
	RepairRatio Number `json:"repair_ratio"`
	// WorstSecondRatio is that of the worst 1-second window from the start of the moves to the end of the traffic,
	// and WorstSecond is its start, in seconds from the move command.
	WorstSecondRatio Number `json:"worst_second_ratio"`
	WorstSecond      int64  `json:"worst_second"`
	// WorstMinuteRatio is that of the worst 60-second window from the end of the moves to the end of the traffic.
	WorstMinuteRatio Number `json:"worst_minute_ratio"`

	Goodput GoodputResult `json:"goodput"`
	// Paired is set with Config.IsPaired. Its ratio replaces MoveRatio in the score if IsDecidedByPairedRatio.
	Paired                 *PairedResult `json:"paired,omitempty"`
	IsDecidedByPairedRatio bool          `json:"decided_by_paired_ratio"`

	MoveRequestCount uint64 `json:"move_request_count"`
	MoveFailureCount uint64 `json:"move_failure_count"`

	timeline workload.Timeline
}

// KillResult describes a node's fault. Its times are in seconds from the start of the moves.
type KillResult struct {
	Kind               FaultKind `json:"kind"`
	Group              uint64    `json:"group"`
	NodeID             uint64    `json:"node_id"`
	KilledAtSeconds    float64   `json:"killed_at_seconds"`
	RestartedAtSeconds float64   `json:"restarted_at_seconds"`
	CurrentAtSeconds   float64   `json:"current_at_seconds"`

	// WriteGapMs is that of one of the group's other partitions, and FailureCount covers all traffic.
	WriteGapMs   Number `json:"write_gap_ms"`
	FailureCount uint64 `json:"failure_count"`
	// RecoverySeconds is the time until the group's p99 is back within twice its baseline, and EndRatio the
	// p99 ratio of the fault's last seconds. Each is the worse of reads and writes.
	RecoverySeconds Number `json:"recovery_seconds"`
	EndRatio        Number `json:"end_ratio"`
	// The first move's MB/s in the 5 s before the fault, and from 5 s after its start.
	RateBefore Number `json:"mb_per_second_before"`
	RateDuring Number `json:"mb_per_second_during"`
}

// NodeResult is one node's work from the start of the moves through the period after.
type NodeResult struct {
	ID                  uint64 `json:"id"`
	Group               uint64 `json:"group"`
	ReceivedMoveBytes   uint64 `json:"received_move_bytes"`
	ReceivedRepairBytes uint64 `json:"received_repair_bytes"`
	// LogGrowthBytes is the growth of the Raft log: in an idle run, the size of the moves' commands.
	LogGrowthBytes uint64 `json:"log_growth_bytes"`
	// Network bytes are those of all gRPC messages, without framing or TLS.
	NetworkSentBytes     uint64 `json:"network_sent_bytes"`
	NetworkReceivedBytes uint64 `json:"network_received_bytes"`
	// These describe the block cache, which exports and compactions use too.
	PeakCacheBytes  uint64 `json:"peak_cache_bytes"`
	AddedCacheBytes uint64 `json:"added_cache_bytes"`
	CacheHitRate    Number `json:"cache_hit_rate"`
	// ElectionCount is the rise of the node's Raft term, which includes handovers.
	ElectionCount uint64 `json:"election_count"`
	// PeakDiskRatio is the most space that the moving partitions took on the node, per logical byte: their stored size
	// before the run, plus the highest growth of the disk use since the traffic began.
	PeakDiskRatio Number `json:"peak_disk_ratio"`
	// Process is nil for a node of an existing cluster that does not report its usage.
	Process *ProcessResult `json:"process,omitempty"`
}

// ProcessResult is the kernel's account of a node. An Added figure excludes the baseline's share.
type ProcessResult struct {
	// Reads and CPU time cover the moves. Writes and RSS also cover the period after.
	DiskReadBytes    uint64 `json:"disk_read_bytes"`
	DiskWrittenBytes uint64 `json:"disk_written_bytes"`
	// Stored bytes are those of the partitions that enter the group or, if none does, that leave it.
	WrittenPerStoredByte      Number `json:"written_per_stored_byte"`
	AddedWrittenPerStoredByte Number `json:"added_written_per_stored_byte"`
	// GB are the logical bytes of all moves that enter or leave the group.
	CPUSecondsPerGB      Number `json:"cpu_seconds_per_gb"`
	AddedCPUSecondsPerGB Number `json:"added_cpu_seconds_per_gb"`
	PeakRSSBytes         uint64 `json:"peak_rss_bytes"`
	AddedRSSBytes        int64  `json:"added_rss_bytes"`
}

package benchmark

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/bench/workload"
	"github.com/porchester-graph/bulkmover/internal/testing/faultinject"
)

// KillTarget names the node that a run kills or gives another fault, by its role in the first move.
type KillTarget string

// The kill targets. The empty target kills no node.
const (
	KillSourceLeader        KillTarget = "source-leader"
	KillSourceFollower      KillTarget = "source-follower"
	KillDestinationLeader   KillTarget = "destination-leader"
	KillDestinationFollower KillTarget = "destination-follower"
)

// ClusterConfig selects an existing cluster if Endpoints is set, and otherwise a new local one.
type ClusterConfig struct {
	Endpoints []string `json:"endpoints,omitempty"`
	// ClusterID names an existing cluster; see client.WithClusterID.
	ClusterID string `json:"cluster_id,omitempty"`
	// CertificateDirectory selects TLS for an existing cluster, and TLS for a local one.
	CertificateDirectory string `json:"certificate_directory,omitempty"`
	TLS                  bool   `json:"tls,omitempty"`
	// Profile limits the nodes of a local cluster. For an existing one it only selects the roofline.
	Profile string `json:"profile"`
	// GroupIDs are the data groups to use. A local cluster has groups 1 to len(GroupIDs).
	GroupIDs []uint64 `json:"group_ids"`
	// Binary runs the nodes of a local cluster, in a new subdirectory of ParentDirectory.
	Binary          string   `json:"-"`
	ParentDirectory string   `json:"-"`
	NodeArguments   []string `json:"node_arguments,omitempty"`
	// Seed determines the data, and the names of the partitions and of a kept directory.
	Seed uint64 `json:"seed"`
	// KeepData keeps the local directory, or the partitions of an existing cluster, at the end. A later
	// benchmark with the same seed uses them instead of loading.
	KeepData bool `json:"-"`
	// SettleTimeout bounds each wait for compactions and deletions to finish.
	SettleTimeout time.Duration `json:"settle_timeout_ns"`
	// OnStep receives one line of text per step, from any goroutine.
	OnStep func(line string) `json:"-"`

	needsFaultFiles bool
	// directorySuffix separates the kept data of a variant with its own binary.
	directorySuffix string
}

// Rates are requests per second.
type Rates struct {
	Reads  float64 `json:"reads"`
	Writes float64 `json:"writes"`
}

// Config describes a move benchmark.
type Config struct {
	ClusterConfig
	Shape workload.Shape `json:"shape"`
	// OtherShape is that of the partitions that do not move. Empty means workload.ShapeSmall.
	OtherShape workload.Shape `json:"other_shape,omitempty"`
	// Size is the logical size of each moving partition, and OtherSize that of a group's other partitions.
	Size      uint64 `json:"size_bytes"`
	OtherSize uint64 `json:"other_size_bytes"`
	MoveCount int    `json:"move_count"`
	RunCount  int    `json:"run_count"`
	MaxRate   uint64 `json:"max_rate"`
	// MoveTimeout, unless it is 0, fails a run whose moves take longer.
	MoveTimeout time.Duration `json:"move_timeout_ns"`
	// Variants, if set, take turns, for RunCount runs each.
	Variants []Variant `json:"variants,omitempty"`
	// IsPaired repeats each run with suspensions of the moves, for the paired ratio.
	IsPaired bool `json:"paired"`
	// StalledNodeCount data nodes each lose a drifting share of their time, from MinStallShare to MaxStallShare.
	StalledNodeCount int     `json:"stalled_node_count"`
	MaxStallShare    float64 `json:"max_stall_share"`

	// A run is Warmup, two periods of Baseline, the moves and After. All are whole seconds.
	Warmup   time.Duration `json:"warmup_ns"`
	Baseline time.Duration `json:"baseline_ns"`
	After    time.Duration `json:"after_ns"`
	// CleanupTimeout, unless it is 0, extends the traffic after the moves until their read-back, deletion and
	// compactions have ended, or until this long after the moves.
	CleanupTimeout time.Duration `json:"cleanup_timeout_ns"`

	// OtherRates are the mean over the groups' other partitions; the share of the Nth group is
	// proportional to N^-Skew. MovingRates are shared by the partitions that leave one group.
	Skew        float64 `json:"skew"`
	OtherRates  Rates   `json:"other_rates"`
	MovingRates Rates   `json:"moving_rates"`
	// OverwriteRate adds uniform writes of this many bytes per second to each moving partition.
	OverwriteRate uint64 `json:"overwrite_rate"`
	// SourceLoad, unless it is 0, scales MovingRates to this multiple of the highest rates that the sources can serve.
	SourceLoad float64 `json:"source_load"`
	// SourceCapacity, unless it is 0, is taken for the sum of those highest rates. Runs then get equal traffic.
	SourceCapacity float64 `json:"source_capacity,omitempty"`
	// NeighborCommand, if set, starts a process that calls ServeNeighbors.
	NeighborCommand []string `json:"-"`
	// SourceCPU, unless it is 0, scales MovingRates until the busiest source's leader uses this share of its cores.
	SourceCPU float64 `json:"source_cpu"`
	// HotReads adds this many reads per second, over a hot set of HotSetSize bytes, to each moving partition.
	HotReads   float64 `json:"hot_reads"`
	HotSetSize uint64  `json:"hot_set_bytes"`
	// IsIdle turns off all traffic, including the probe and the history.
	IsIdle bool `json:"idle"`

	// Destination traffic is multiplied by JumpFactor for JumpDuration, JumpStart after the start of
	// the moves. Each baseline has the same jump, so that the ratios compare the same traffic.
	JumpFactor   float64       `json:"jump_factor"`
	JumpStart    time.Duration `json:"jump_start_ns"`
	JumpDuration time.Duration `json:"jump_duration_ns"`

	// The node Kill gets Fault for RestartAfter, once the first move has copied KillFraction of its bytes.
	// FaultCommand, if set, is a program that applies it instead of the local cluster.
	Fault        FaultKind     `json:"fault,omitempty"`
	FaultCommand string        `json:"fault_command,omitempty"`
	Kill         KillTarget    `json:"kill,omitempty"`
	KillFraction float64       `json:"kill_fraction"`
	RestartAfter time.Duration `json:"restart_after_ns"`
	// DownNodeIDs are the nodes that the operator takes down. A move does not wait for them while they are down.
	DownNodeIDs []uint64 `json:"down_node_ids,omitempty"`

	// SkipPreparation omits the restart, the wait for compactions, the page cache eviction and the
	// roofline. It makes a run quick, and its figures unrepresentative.
	SkipPreparation bool `json:"skip_preparation"`
	// OnMoveProgress receives every report of a move, from any goroutine.
	OnMoveProgress func(*bulkmoverpb.Move) `json:"-"`
}

// ListGroupIDs returns the IDs 1 to groupCount.
func ListGroupIDs(groupCount int) []uint64 {
	var groupIDs []uint64
	for id := 1; id <= groupCount; id++ {
		groupIDs = append(groupIDs, uint64(id))
	}
	return groupIDs
}

func (c *ClusterConfig) isLocal() bool { return len(c.Endpoints) == 0 }

func (c *ClusterConfig) validate(minGroupCount int) error {
	if c.Profile == "" || faultinject.ValidateProfile(c.Profile) != nil {
		return fmt.Errorf("profile %q is not one of %s", c.Profile, faultinject.ProfileNames)
	}
	distinct := slices.Compact(slices.Sorted(slices.Values(c.GroupIDs)))
	switch {
	case len(c.GroupIDs) < minGroupCount || len(distinct) != len(c.GroupIDs) || distinct[0] == 0:
		return fmt.Errorf("groups are %v; expected at least %d distinct data groups", c.GroupIDs, minGroupCount)
	case c.isLocal() && distinct[len(distinct)-1] != uint64(len(distinct)):
		return fmt.Errorf("groups are %v; a local cluster has groups 1 to %d", c.GroupIDs, len(distinct))
	case !c.isLocal() && c.TLS:
		return errors.New("--tls needs a local cluster, but endpoints are set; use --certs")
	case !c.isLocal() && len(c.NodeArguments) > 0:
		return errors.New("node arguments need a local cluster, but endpoints are set")
	}
	return nil
}

func (r Rates) validate() error {
	if !(r.Reads >= 0 && r.Reads <= 1e7 && r.Writes >= 0 && r.Writes <= 1e7) {
		return fmt.Errorf("rates are %v reads/s and %v writes/s; each must be 0 to 10,000,000", r.Reads, r.Writes)
	}
	return nil
}

func (r Rates) scale(factor float64) Rates { return Rates{r.Reads * factor, r.Writes * factor} }

func validateSkew(skew float64) error {
	if !(skew >= 0 && skew <= 10) {
		return fmt.Errorf("skew is %v; it must be 0 to 10", skew)
	}
	return nil
}

// computeShares returns count fractions that sum to 1, of which the Nth is proportional to N^-skew.
func computeShares(count int, skew float64) []float64 {
	shares := make([]float64, count)
	var total float64
	for index := range shares {
		shares[index] = math.Pow(float64(index+1), -skew)
		total += shares[index]
	}
	for index := range shares {
		shares[index] /= total
	}
	return shares
}

func validateSeconds(name string, duration, minimum time.Duration) error {
	if duration < minimum || duration%time.Second != 0 {
		return fmt.Errorf("%s is %v; it must be a whole number of seconds, at least %v", name, duration, minimum)
	}
	return nil
}

func (c *Config) getFaultKind() FaultKind { return cmp.Or(c.Fault, FaultKill) }

func (c *Config) hasJump() bool { return c.JumpFactor != 0 && c.JumpFactor != 1 }

// Validate returns an error that names each invalid setting.
func (c *Config) Validate() error {
	errs := []error{
		c.validate(2), c.Shape.Validate(), c.OtherRates.validate(), c.MovingRates.validate(),
		validateSeconds("warm-up", c.Warmup, 0), validateSeconds("baseline", c.Baseline, time.Second),
		validateSeconds("after", c.After, 0), validateSkew(c.Skew), c.validateVariants(), c.validateStalls(),
	}
	if c.Size == 0 || c.MoveCount < 1 {
		errs = append(errs, fmt.Errorf("size %d and move count %d must be positive", c.Size, c.MoveCount))
	}
	if !(c.SourceLoad >= 0 && c.SourceLoad <= 10) || c.SourceLoad > 0 && (c.IsIdle || c.MovingRates == Rates{}) {
		errs = append(errs,
			fmt.Errorf("source load is %v; it must be 0 to 10, and needs traffic on the moving partitions",
				c.SourceLoad))
	}
	if !(c.SourceCPU >= 0 && c.SourceCPU < 1) || c.SourceCPU > 0 && (c.IsIdle || c.MovingRates == Rates{}) {
		errs = append(errs, fmt.Errorf(
			"source CPU share is %v; it must be at least 0 and below 1, and needs traffic on the moving partitions",
			c.SourceCPU))
	}
	if !(c.SourceCapacity >= 0 && c.SourceCapacity <= 1e9) || c.SourceCapacity > 0 && c.SourceLoad == 0 {
		errs = append(errs, fmt.Errorf("capacity is %v requests/s; it must be 0 to 1e9, and needs a source load", c.SourceCapacity))
	}
	if c.SourceCPU > 0 && c.SourceLoad > 0 {
		errs = append(errs, errors.New("source load and source CPU share both set the moving partitions' rates"))
	}
	if c.OtherShape != "" {
		errs = append(errs, c.OtherShape.Validate())
	}
	if !(c.HotReads >= 0 && c.HotReads <= 1e7) || c.HotReads > 0 && c.HotSetSize == 0 {
		errs = append(errs,
			fmt.Errorf("hot reads are %v/s on %d bytes; the rate must be 0 to 10,000,000 and the size positive",
				c.HotReads, c.HotSetSize))
	}
	if c.RunCount < 0 || c.RunCount == 0 && !c.KeepData {
		errs = append(errs,
			fmt.Errorf("run count is %d; it must be positive, or 0 to load data that is kept", c.RunCount))
	}
	if c.hasJump() {
		errs = append(errs, validateSeconds("jump start", c.JumpStart, 0),
			validateSeconds("jump duration", c.JumpDuration, time.Second))
		if !(c.JumpFactor > 0 && c.JumpFactor <= 1000) || c.JumpStart+c.JumpDuration > c.Baseline {
			errs = append(errs,
				fmt.Errorf(
					"jump factor %v must be in (0, 1000], and the jump must end (at %v) within the baseline of %v",
					c.JumpFactor, c.JumpStart+c.JumpDuration, c.Baseline))
		}
	}
	switch {
	case localFaults[c.getFaultKind()] == nil:
		errs = append(errs, fmt.Errorf("fault %q is not one of %s", c.Fault, FormatFaultKinds()))
	case c.Kill == "" && (c.Fault != "" || c.FaultCommand != ""):
		errs = append(errs, errors.New("a fault needs a node; set --fault-node"))
	case c.Kill == "":
	case !slices.Contains([]KillTarget{
		KillSourceLeader, KillSourceFollower, KillDestinationLeader, KillDestinationFollower,
	}, c.Kill):
		errs = append(errs, fmt.Errorf(
			"kill target %q is not one of source-leader, source-follower, destination-leader or destination-follower",
			c.Kill))
	case !c.isLocal() && c.FaultCommand == "":
		errs = append(errs, errors.New("a fault needs a local cluster or --fault-command, but only endpoints are set"))
	case !(c.KillFraction >= 0 && c.KillFraction <= 1):
		errs = append(errs, fmt.Errorf("kill fraction is %v; it must be 0 to 1", c.KillFraction))
	}
	return errors.Join(errs...)
}

// getMoveGroups returns the two groups between which a partition moves, where it starts first. If there
// are enough groups, no two moves share one. Otherwise the moves form a ring: the first len(GroupIDs)
// go to the next group, the following ones to the group after that, and so on.
func (c *Config) getMoveGroups(moveIndex int) (first, second uint64) {
	groupCount := len(c.GroupIDs)
	if 2*c.MoveCount <= groupCount {
		return c.GroupIDs[2*moveIndex], c.GroupIDs[2*moveIndex+1]
	}
	return c.GroupIDs[moveIndex%groupCount], c.GroupIDs[(moveIndex+1+moveIndex/groupCount%(groupCount-1))%groupCount]
}

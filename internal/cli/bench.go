package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/bench/benchmark"
	"github.com/porchester-graph/bulkmover/internal/testing/faultinject"
)

// benchClusterFlags are the flags that "bench" and "bench traffic" share.
type benchClusterFlags struct {
	config     *benchmark.ClusterConfig
	groupCount int
	groupIDs   []uint
	json       bool
}

func addBenchClusterFlags(
	cmd *cobra.Command, config *benchmark.ClusterConfig, defaultGroupCount int,
) *benchClusterFlags {
	f := &benchClusterFlags{config: config}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringSliceVar(&config.Endpoints, "endpoints", nil,
		"use the existing cluster at `HOST:PORT,...` instead of a local one")
	addClusterIDFlag(cmd, &config.ClusterID)
	addCertificatesFlag(cmd, &config.CertificateDirectory)
	flags.BoolVar(&config.TLS, "tls", false, "use mutual TLS in a local cluster, which ignores --certs")
	flags.StringVar(&config.Profile, "profile", "native",
		"the limits of a local cluster's nodes: "+faultinject.ProfileNames)
	flags.IntVar(&f.groupCount, "groups", defaultGroupCount, "use data groups 1 to `N`")
	flags.UintSliceVar(&f.groupIDs, "group-ids", nil, "use the data groups `G,...` of an existing cluster")
	flags.StringVar(&config.ParentDirectory, "dir", "",
		"create a local cluster's directory in `DIR` (default: the temporary directory)")
	flags.Uint64Var(&config.Seed, "seed", 0, "the seed of the data and the traffic (default: random)")
	flags.BoolVar(&config.KeepData, "keep-data", false,
		"keep the data, which a later benchmark with the same --seed uses instead of loading")
	flags.DurationVar(&config.SettleTimeout, "settle-timeout", time.Minute,
		"the longest wait for compactions before a measurement")
	flags.BoolVar(&f.json, "json", false, "print the report as JSON")
	cmd.MarkFlagsMutuallyExclusive("groups", "group-ids")
	cmd.Args = cobra.ArbitraryArgs
	return f
}

// completeConfig sets the fields that no flag sets directly.
func (f *benchClusterFlags) completeConfig(cmd *cobra.Command, arguments []string) (err error) {
	if err := acceptNodeArguments(cmd, arguments); err != nil {
		return err
	}
	const maxGroupCount = 100_000
	if f.groupCount > maxGroupCount {
		return newUsageError("--groups is %d; it must be at most %d", f.groupCount, maxGroupCount)
	}
	f.config.NodeArguments, f.config.GroupIDs = arguments, benchmark.ListGroupIDs(f.groupCount)
	if len(f.groupIDs) > 0 {
		f.config.GroupIDs = mapSlice(f.groupIDs, func(id uint) uint64 { return uint64(id) })
	}
	if !cmd.Flags().Changed("seed") {
		f.config.Seed = drawBenchSeed()
	}
	var mutex sync.Mutex
	start := time.Now()
	f.config.OnStep = func(line string) {
		mutex.Lock()
		defer mutex.Unlock()
		fmt.Fprintf(cmd.ErrOrStderr(), "[%6.1fs] %s\n", time.Since(start).Seconds(), line)
	}
	f.config.Binary, err = os.Executable()
	return err
}

// drawBenchSeed returns a seed that is short enough to type.
func drawBenchSeed() uint64 { return rand.Uint64N(1e9) }

func newBenchCommand() *cobra.Command {
	config := benchmark.Config{Size: 5e9, OtherSize: 2e9, HotSetSize: 1.5e9}
	var outputDirectory string
	var totalRates benchmark.Rates
	var downNodeIDs []uint
	var variants []string
	cmd := &cobra.Command{
		Use:   "bench [flags] [-- NODE_FLAGS...]",
		Short: "Measure moves under foreground traffic, and check every answer",
		Long: `Load data, send open-loop traffic, move partitions, and check every answer.

The score is the logical MB/s of a run's slowest move, or 0 if an answer is wrong, the write gap exceeds
2 s or a p99 more than doubles. The last line of the output is the median score of the runs. The exit
code is 1 for a wrong answer or a failed move, but not for a low score.

Without --endpoints the benchmark starts its own cluster, and passes the arguments after -- to every
node. It ignores $` + endpointsVariable + `.`,
		Example: `  bulkmover bench --profile reference --shape edges --runs 3 --output results
  bulkmover bench --size 500MB --other-size 100MB --baseline 5s --after 5s -- --cache-size 256MiB
  bulkmover bench --profile reference --groups 4 --moves 8 --size 1GB
  bulkmover bench --profile reference --shape graph --source-load 1.2
  bulkmover bench --profile fast --dir /dev/shm --runs 3 --variant old=./bulkmover-old --variant new=
  bulkmover bench --profile reference --stalls 2 --paired
  bulkmover bench --shape large --overwrite-rate 30MB/s
  bulkmover bench --profile reference --jump-factor 5
  bulkmover bench --profile reference --kill destination-follower
  bulkmover bench --endpoints db1.example.com:7001 --size 20GB`,
	}
	cluster := addBenchClusterFlags(cmd, &config.ClusterConfig, 2)
	flags := cmd.Flags()
	flags.StringVar(&outputDirectory, "output", "", "write report.json and a plot of each run, run-N.svg, into `DIR`")
	flags.StringVar((*string)(&config.Shape), "shape", "blobs",
		"the moving records: blobs, edges, graph, mixed, small (200 B), large (16 KiB) or huge (128 KiB)")
	flags.StringVar((*string)(&config.OtherShape), "other-shape", "small",
		"the records of the other partitions, as for --shape")
	flags.Var(newSizeValue(&config.Size), "size", "the logical size of each moving partition")
	flags.Var(newSizeValue(&config.OtherSize), "other-size",
		"the logical size of each group's other partitions; 0 omits them and their traffic")
	flags.IntVar(&config.MoveCount, "moves", 1,
		"the number of concurrent moves; they share groups only if there are too few")
	flags.IntVar(&config.RunCount, "runs", 1,
		"the number of runs, back and forth on the same data; 0 only loads, with --keep-data")
	flags.StringArrayVar(&variants, "variant", nil,
		"alternate between the variants `NAME=[BINARY] [NODE_FLAGS]`, for --runs runs each; repeat the flag")
	flags.BoolVar(&config.IsPaired, "paired", false,
		"repeat each run with the moves paused for 3 s of every 12 s; on a noisy machine that ratio decides")
	flags.IntVar(&config.StalledNodeCount, "stalls", 0,
		"stop `N` data nodes at random for milliseconds, as a shared host does")
	flags.Float64Var(&config.MaxStallShare, "max-stall", 0.7,
		"the highest `SHARE` of its time that such a node loses; the lowest is 0.03")
	flags.Var(newSizeValue(&config.MaxRate), "max-rate", "limit each move to `RATE`; 0 is no limit")
	flags.DurationVar(&config.MoveTimeout, "move-timeout", 30*time.Minute,
		"fail if a run's moves take longer; 0 is no limit")
	flags.DurationVar(&config.Warmup, "warmup", 5*time.Second, "the traffic before the baselines")
	flags.DurationVar(&config.Baseline, "baseline", 15*time.Second, "the length of each of the two baselines")
	flags.DurationVar(&config.After, "after", time.Minute, "the traffic after the moves")
	flags.DurationVar(&config.CleanupTimeout, "cleanup-timeout", 5*time.Minute,
		"extend that traffic until read-back, deletion and compactions end, to at most this long; 0 does not")
	flags.Float64Var(&config.OtherRates.Reads, "reads", 5000, "the mean reads/s of a group's other partitions")
	flags.Float64Var(&config.OtherRates.Writes, "writes", 750, "the mean writes/s of a group's other partitions")
	flags.Float64Var(&totalRates.Reads, "total-reads", 0, "--reads as a sum over all groups")
	flags.Float64Var(&totalRates.Writes, "total-writes", 0, "--writes as a sum over all groups")
	flags.Float64Var(&config.Skew, "skew", 0, "make the Nth group's share of that traffic proportional to N^-`S`")
	flags.Float64Var(&config.MovingRates.Reads, "moving-reads", 5000,
		"the reads/s of the partitions that leave one group")
	flags.Float64Var(&config.MovingRates.Writes, "moving-writes", 750,
		"the writes/s of the partitions that leave one group")
	flags.Var(newSizeValue(&config.OverwriteRate), "overwrite-rate",
		"also overwrite uniform keys of each moving partition at `RATE`")
	flags.Float64Var(&config.SourceLoad, "source-load", 0,
		"scale those rates to `FACTOR` times the most that the source can serve, which each run measures")
	flags.Float64Var(&config.SourceCapacity, "capacity", 0, "take this many requests/s as that most (default: measured)")
	flags.Float64Var(&config.SourceCPU, "source-cpu", 0,
		"scale those rates until the source's leader uses `SHARE` of its cores, such as 0.9")
	flags.Float64Var(&config.HotReads, "hot-reads", 0,
		"the added reads/s of each moving partition's hot set (default: 10000 with --profile cold)")
	flags.Var(newSizeValue(&config.HotSetSize), "hot-size", "the logical size of that hot set")
	flags.BoolVar(&config.IsIdle, "idle", false, "send no traffic at all")
	flags.Float64Var(&config.JumpFactor, "jump-factor", 1,
		"multiply the destination's traffic in mid-move, and in each baseline")
	flags.DurationVar(&config.JumpStart, "jump-start", 5*time.Second, "the time from the move command to the jump")
	flags.DurationVar(&config.JumpDuration, "jump-duration", 8*time.Second, "the length of the jump")
	flags.StringVar((*string)(&config.Kill), "fault-node", "",
		"apply --fault to `NODE`: source-leader, source-follower, destination-leader or destination-follower")
	flags.StringVar((*string)(&config.Fault),
		"fault", "", "the `KIND` of fault (default kill): "+benchmark.FormatFaultKinds())
	flags.StringVar(&config.FaultCommand, "fault-command", "",
		"apply the fault with `PROGRAM` begin|end KIND NODE_ID, as an existing cluster needs")
	flags.StringVar((*string)(&config.Kill), "kill", "", "short for --fault kill --fault-node `NODE`")
	cmd.MarkFlagsMutuallyExclusive("kill", "fault-node")
	cmd.MarkFlagsMutuallyExclusive("kill", "fault")
	flags.Float64Var(&config.KillFraction, "kill-at", 0.4,
		"the fraction of the first move that is copied before the fault")
	flags.DurationVar(&config.RestartAfter, "restart-after", 10*time.Second, "the duration of the fault")
	flags.UintSliceVar(&downNodeIDs, "down-nodes", nil,
		"do not wait for the replicas on the nodes `N,...` while you keep them down")
	flags.BoolVar(&config.SkipPreparation, "quick", false,
		"skip the wait for compactions, the cache eviction and the roofline; the figures are not comparable")
	cmd.MarkFlagsMutuallyExclusive("reads", "total-reads")
	cmd.MarkFlagsMutuallyExclusive("writes", "total-writes")
	cmd.RunE = func(cmd *cobra.Command, arguments []string) error {
		if err := cluster.completeConfig(cmd, arguments); err != nil {
			return err
		}
		if flags.Changed("total-reads") {
			config.OtherRates.Reads = totalRates.Reads / float64(len(config.GroupIDs))
		}
		if flags.Changed("total-writes") {
			config.OtherRates.Writes = totalRates.Writes / float64(len(config.GroupIDs))
		}
		if config.Profile == benchmark.ProfileCold && !flags.Changed("hot-reads") {
			config.HotReads = 10_000
		}
		config.NeighborCommand = listNeighborCommand(config.Binary)
		config.Variants = mapSlice(variants, benchmark.ParseVariant)
		config.DownNodeIDs = mapSlice(downNodeIDs, func(id uint) uint64 { return uint64(id) })
		return runMoveBenchmark(cmd, config, outputDirectory, cluster.json)
	}
	cmd.AddCommand(newBenchTrafficCommand(), newBenchMergeCommand(), newBenchOverloadCommand(), newBenchReliefCommand(),
		newBenchSendOverloadCommand(), newBenchSendNeighborsCommand(), newBenchBalanceCommand())
	return cmd
}

func runMoveBenchmark(cmd *cobra.Command, config benchmark.Config, outputDirectory string, isJSON bool) error {
	if err := config.Validate(); err != nil {
		return newUsageError("%w", err)
	}
	if outputDirectory != "" {
		if err := os.MkdirAll(outputDirectory, 0o777); err != nil {
			return err
		}
	}
	var mutex sync.Mutex
	var printedAt time.Time
	config.OnMoveProgress = func(move *bulkmoverpb.Move) {
		mutex.Lock()
		defer mutex.Unlock()
		if time.Since(printedAt) >= plainProgressInterval {
			printedAt = time.Now()
			config.OnStep(fmt.Sprintf("Move %d: %s", move.Id, newMoveView(move).formatProgress()))
		}
	}
	config.OnStep(fmt.Sprintf("Seed %d", config.Seed))
	report, err := benchmark.Run(cmd.Context(), config)
	if report == nil {
		return explainInterruption(cmd, err)
	}
	errs := []error{explainInterruption(cmd, err), printBenchReport(cmd, report, isJSON)}
	if outputDirectory != "" {
		errs = append(errs, writeBenchReport(filepath.Join(outputDirectory, "report.json"), report))
		for _, run := range report.Runs {
			errs = append(errs, os.WriteFile(filepath.Join(outputDirectory, fmt.Sprintf("run-%d.svg", run.Number)),
				report.RenderPlot(run), 0o666))
		}
	}
	return errors.Join(errs...)
}

// explainInterruption says first that a signal ended the command, if one did.
func explainInterruption(cmd *cobra.Command, err error) error {
	if err != nil && cmd.Context().Err() != nil {
		return fmt.Errorf("interrupted: %w", err)
	}
	return err
}

func printBenchReport(cmd *cobra.Command, report interface{ FormatText() string }, isJSON bool) error {
	if isJSON {
		return json.NewEncoder(cmd.OutOrStdout()).Encode(report)
	}
	_, err := fmt.Fprint(cmd.OutOrStdout(), report.FormatText())
	return err
}

func writeBenchReport(path string, report any) error {
	content, err := json.Marshal(report)
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(content, '\n'), 0o666)
}

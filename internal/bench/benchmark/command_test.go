package benchmark

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/client"
	"github.com/porchester-graph/bulkmover/internal/testing/history"
	"github.com/porchester-graph/bulkmover/internal/testing/localcluster"
	"github.com/porchester-graph/bulkmover/internal/testing/testslot"
)

const tinyBenchArguments = "bench --seed 1 --size 4MB --other-size 200kB --warmup 0s --baseline 1s --after 1s " +
	"--cleanup-timeout 0s " +
	"--reads 100 --writes 50 --moving-reads 100 --moving-writes 50"

var (
	binaryDirectory string
	buildBinary     = sync.OnceValues(func() (string, error) {
		return localcluster.BuildBinary(context.Background(), binaryDirectory)
	})
)

func TestMain(m *testing.M) {
	var err error
	if binaryDirectory, err = os.MkdirTemp("", "bulkmover-test-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(binaryDirectory)
	m.Run()
}

// getBinary also waits for a test slot for the processes that t starts.
func getBinary(t *testing.T) string {
	t.Helper()
	testslot.Acquire(t)
	binary, err := buildBinary()
	if err != nil {
		t.Fatal(err)
	}
	return binary
}

// newCommand returns a bulkmover command whose working and temporary directory is directory.
func newCommand(t *testing.T, directory, arguments string) *exec.Cmd {
	command := exec.CommandContext(t.Context(), getBinary(t), strings.Fields(arguments)...)
	command.Dir, command.Env = directory, append(os.Environ(), "TMPDIR="+directory)
	return command
}

// executeCommand requires exit code 0, and returns the standard output and the standard error.
func executeCommand(t *testing.T, directory, arguments string) (string, string) {
	t.Helper()
	var stdout, stderr strings.Builder
	command := newCommand(t, directory, arguments)
	command.Stdout, command.Stderr = &stdout, &stderr
	if err := command.Run(); err != nil {
		t.Fatalf("bulkmover %s: %v\n%s\n%s", arguments, err, &stderr, &stdout)
	}
	return stdout.String(), stderr.String()
}

func decodeReport[T any](t *testing.T, content string) *T {
	t.Helper()
	var report T
	if err := json.Unmarshal([]byte(content), &report); err != nil {
		t.Fatal(err)
	}
	return &report
}

func expectEntries(t *testing.T, directory string, expected ...string) {
	t.Helper()
	entries, err := os.ReadDir(directory)
	var names []string
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	if err != nil || !slices.Equal(names, expected) {
		t.Errorf("%s holds %v (error %v); expected %v", directory, names, err, expected)
	}
}

func expectCheckedMove(t *testing.T, run *RunResult, expectedSource, expectedDestination uint64) {
	t.Helper()
	move := run.Moves[0]
	if move.SourceGroup != expectedSource || move.DestinationGroup != expectedDestination ||
		move.LogicalBytes < 3.9e6 || move.LogicalBytes > 4.1e6 {
		t.Errorf("run %d moved %d bytes from group %d to %d; expected 4 MB from %d to %d",
			run.Number, move.LogicalBytes, move.SourceGroup, move.DestinationGroup, expectedSource, expectedDestination)
	}
	if run.CheckFailure != "" || run.HistoryOutcomes[history.OutcomeOK] == 0 || len(run.Latencies) != 4 ||
		move.WriteGapMs == 0 {
		t.Errorf("run %d has check failure %q, history outcomes %v, %d latencies and write gap %v",
			run.Number, run.CheckFailure, run.HistoryOutcomes, len(run.Latencies), move.WriteGapMs)
	}
}

func TestDemoVerifiesAMoveAndRemovesItsFiles(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	if stdout, _ := executeCommand(t, directory, "demo"); !strings.Contains(stdout, "from group 1 to group 2") ||
		!strings.Contains(stdout, "Verified") {
		t.Errorf("the demo printed:\n%s", stdout)
	}
	expectEntries(t, directory)
}

func TestInterruptedDemoRemovesItsFiles(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	command := newCommand(t, directory, "demo")
	stderr, err := command.StderrPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	reader := bufio.NewReader(stderr)
	for line := ""; !strings.HasPrefix(line, "Move ") && err == nil; {
		line, err = reader.ReadString('\n')
	}
	if err := command.Process.Signal(os.Interrupt); err != nil {
		t.Fatal(err)
	}
	remainder, _ := io.ReadAll(reader)
	if err := command.Wait(); command.ProcessState.ExitCode() != 1 ||
		!strings.Contains(string(remainder), "interrupted") {
		t.Errorf("the demo ended with %v and %q; expected exit code 1 and an interruption", err, remainder)
	}
	expectEntries(t, directory)
}

func TestLocalBenchMovesBackAndForthAndRestartsAFollower(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	stdout, _ := executeCommand(t, directory, tinyBenchArguments+
		" --runs 2 --settle-timeout 0s --cleanup-timeout 2s --hot-reads 50 --kill destination-follower --kill-at 0 "+
		"--restart-after 1s --output results -- --chunk-size 1MiB")
	if !regexp.MustCompile(`\nscore [0-9.]+ MB/s\n$`).MatchString(stdout) {
		t.Errorf("the last line is not the score:\n%s", stdout)
	}
	expectEntries(t, directory, "results")
	expectEntries(t, filepath.Join(directory, "results"), "report.json", "run-1.svg", "run-2.svg")
	content, err := os.ReadFile(filepath.Join(directory, "results", "report.json"))
	if err != nil {
		t.Fatal(err)
	}
	for index, run := range decodeReport[Report](t, string(content)).Runs {
		expectCheckedMove(t, run, uint64(1+index), uint64(2-index))
		if run.Kill == nil || (run.Kill.NodeID-1)/replicaCount != run.Moves[0].DestinationGroup {
			t.Errorf("run %d has kill %+v; expected a node of the destination", run.Number, run.Kill)
		}
	}
}

func TestBenchAlternatesBinariesUnderStalls(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	script := fmt.Sprintf("#!/bin/sh\necho \"$*\" >> %s/calls\nexec %s \"$@\"\n", directory, getBinary(t))
	if err := os.WriteFile(filepath.Join(directory, "other"), []byte(script), 0o700); err != nil {
		t.Fatal(err)
	}
	command := newCommand(t, directory, tinyBenchArguments+" --quick --json --stalls 1 --max-stall 0.2 --variant own=")
	command.Args = append(command.Args, "--variant", "other=./other --chunk-size 1MiB")
	var stderr strings.Builder
	command.Stderr = &stderr
	output, err := command.Output()
	if err != nil {
		t.Fatalf("%v\n%s", err, &stderr)
	}
	runs := decodeReport[Report](t, string(output)).Runs
	for index, name := range []string{"own", "other"} {
		expectCheckedMove(t, runs[index], 1, 2)
		if stalls := runs[index].Stalls; runs[index].Variant != name || len(stalls[0].SecondsByUnixSecond) == 0 {
			t.Errorf("run %d has variant %q and stalls %+v; expected %q and some", index, runs[index].Variant, stalls, name)
		}
	}
	if calls, err := os.ReadFile(filepath.Join(directory, "calls")); strings.Count(string(calls), "--chunk-size") != 9 {
		t.Errorf("the other binary had the calls %q (error %v); expected nine with its flag", calls, err)
	}
	expectEntries(t, directory, "calls", "other")
}

func TestPairedRunSuspendsAMoveOfAnExistingCluster(t *testing.T) {
	t.Parallel()
	endpoints, _ := startCluster(t, "--chunk-size", "1MiB")
	stdout, _ := executeCommand(t, t.TempDir(), tinyBenchArguments+" --quick --json --paired --max-rate 700kB/s"+endpoints)
	runs := decodeReport[Report](t, stdout).Runs
	if len(runs) != 1 || len(runs[0].Phases) > 0 {
		t.Fatalf("the report has the runs %+v; expected one, without suspensions", runs)
	}
	expectCheckedMove(t, runs[0].PairedRun, 2, 1)
	if process := runs[0].Nodes[0].Process; runtime.GOOS == "linux" && (process == nil || process.PeakRSSBytes == 0) {
		t.Errorf("the first node has the process figures %+v; expected those of its status", process)
	}
	if !slices.ContainsFunc(runs[0].PairedRun.Moves[0].Samples, func(s MoveSample) bool { return s.State == "paused" }) {
		t.Errorf("the move was never paused: %+v", runs[0].PairedRun.Moves[0].Samples)
	}
	for _, latency := range runs[0].Latencies {
		if !(latency.Paired.Ratio > 0) {
			t.Errorf("%s %ss have the paired result %+v; expected a ratio", latency.Role, latency.Operation, latency.Paired)
		}
	}
}

func TestBenchFailsAfterTheMoveTimeout(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	output, err := newCommand(t, directory,
		tinyBenchArguments+" --quick --max-rate 1kB/s --move-timeout 1s -- --chunk-size 1MiB").CombinedOutput()
	if err == nil || !strings.Contains(string(output), "move timeout of 1s") {
		t.Errorf("the benchmark ended with %v; expected a move timeout:\n%s", err, output)
	}
	expectEntries(t, directory)
}

// startCluster returns the --endpoints flag of a new cluster of two data groups, and a client of it.
func startCluster(t *testing.T, nodeArguments ...string) (string, *client.Client) {
	cluster, err := localcluster.Start(t.Context(),
		localcluster.Config{Binary: getBinary(t), Directory: t.TempDir(), GroupCount: 2, NodeArguments: nodeArguments})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = cluster.Stop() })
	store, err := client.New(cluster.GetEndpoints())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(store.Close)
	return " --endpoints " + strings.Join(cluster.GetEndpoints(), ","), store
}

func TestBenchReusesKeptDataAndReportsAForeignKey(t *testing.T) {
	t.Parallel()
	endpoints, store := startCluster(t)
	directory, arguments := t.TempDir(), tinyBenchArguments+" --quick --json"+endpoints
	stdout, _ := executeCommand(t, directory, arguments+" --keep-data")
	expectCheckedMove(t, decodeReport[Report](t, stdout).Runs[0], 1, 2)
	stdout, stderr := executeCommand(t, directory, arguments+" --keep-data")
	expectCheckedMove(t, decodeReport[Report](t, stdout).Runs[0], 2, 1)
	if !strings.Contains(stderr, "Reusing the data of 5 partitions") {
		t.Errorf("the second benchmark did not reuse the data:\n%s", stderr)
	}

	if output, err := newCommand(t, directory, arguments+" --moves 2").CombinedOutput(); err == nil ||
		!strings.Contains(string(output), "repeat the --moves") {
		t.Errorf("another move count ended with %v; expected a refusal:\n%s", err, output)
	}

	if err := store.Put(t.Context(), "bench-1-moving-1", []byte("foreign"), nil); err != nil {
		t.Fatal(err)
	}
	output, err := newCommand(t, directory, arguments).Output()
	if report := decodeReport[Report](t, string(output)); err == nil || report.MedianScore != 0 ||
		!strings.Contains(report.Runs[0].CheckFailure, "never written") {
		t.Errorf("the benchmark ended with %v, score %v and check failure %q; expected a failure",
			err, report.MedianScore, report.Runs[0].CheckFailure)
	}
	if list, err := store.Admin().ListPartitions(t.Context(), &bulkmoverpb.ListPartitionsRequest{}); err != nil ||
		len(list.Partitions) > 0 {
		t.Errorf("the cluster still has partitions %v (error %v)", list, err)
	}
}

func TestTrafficShardsMerge(t *testing.T) {
	t.Parallel()
	endpoints, _ := startCluster(t)
	directory := t.TempDir()
	arguments := "bench traffic --seed 1 --groups 2 --size 200kB --skew 1 --reads 400 --writes 100 " +
		"--warmup 0s --shard-count 2" + endpoints
	// The shards must start and load their records before then, which has taken 11 s on a busy machine.
	arguments += fmt.Sprintf(" --duration 2s --start-at %d", time.Now().Unix()+30)
	var shards errgroup.Group
	for index := range 2 {
		command := newCommand(t, directory, fmt.Sprintf("%s --shard-index %d --output %[2]d.json", arguments, index))
		shards.Go(func() error {
			if output, err := command.CombinedOutput(); err != nil {
				return fmt.Errorf("shard %d: %w\n%s", index, err, output)
			}
			return nil
		})
	}
	if err := shards.Wait(); err != nil {
		t.Fatal(err)
	}
	stdout, _ := executeCommand(t, directory, "bench merge 0.json 1.json --interval 0-1 --interval 1-2 --json")
	merged := decodeReport[TrafficReport](t, stdout)
	if len(merged.Summaries) != 6 || len(merged.Comparisons) != 1 ||
		merged.History.CountOutcomes()[history.OutcomeOK] == 0 {
		t.Fatalf("the merged report has summaries %v, comparisons %v and history outcomes %v",
			merged.Summaries, merged.Comparisons, merged.History.CountOutcomes())
	}
	// The schedule is open-loop, so the number of requests does not depend on the machine's speed.
	if reads := merged.Summaries[0]; reads.SuccessRate+float64(reads.FailureCount)/2 < 300 || reads.SuccessRate > 500 {
		t.Errorf("the reads of both shards are %+v; expected about 400 per second", reads)
	}
}

func TestBenchChecksGraphTrafficBesideHugeValues(t *testing.T) {
	t.Parallel()
	stdout, _ := executeCommand(t, t.TempDir(),
		tinyBenchArguments+" --quick --json --shape graph --other-shape huge --reads 20 --writes 5")
	run := decodeReport[Report](t, stdout).Runs[0]
	if requestCount, _ := run.CountRequests(); run.CheckFailure != "" || requestCount == 0 {
		t.Errorf("the run has %d requests and the check failure %q", requestCount, run.CheckFailure)
	}
	for _, node := range run.Nodes {
		if node.Group == run.Moves[0].DestinationGroup && !(node.PeakDiskRatio > 0.1) {
			t.Errorf("node %d has a peak disk ratio of %v; expected the size of a compressed copy",
				node.ID, node.PeakDiskRatio)
		}
	}
}

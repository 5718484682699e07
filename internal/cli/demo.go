package cli

import (
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/base/textformat"
	"github.com/porchester-graph/bulkmover/internal/bench/benchmark"
	"github.com/porchester-graph/bulkmover/internal/bench/workload"
)

// demoMaxRate keeps the move on the screen for long enough to watch it.
const demoMaxRate = 10e6

func newDemoCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "demo",
		Short: "Move a partition under traffic in a temporary cluster, and verify it",
		Long: `Start a control group and two data groups on free loopback ports, load a partition, move it while
clients read and write it, and check every answer. The nodes and their temporary directory are
removed at the end, also after Ctrl-C.`,
		Args: requireArguments(),
		RunE: func(cmd *cobra.Command, _ []string) error { return runDemo(cmd) },
	}
}

func runDemo(cmd *cobra.Command) error {
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	rates := benchmark.Rates{Reads: 100, Writes: 30}
	config := benchmark.Config{
		ClusterConfig: benchmark.ClusterConfig{
			Binary: binary, Profile: "native", GroupIDs: benchmark.ListGroupIDs(2), Seed: drawBenchSeed(),
			NodeArguments: []string{"--chunk-size", "1MiB"},
		},
		Shape: workload.ShapeBlobs, Size: 30e6, OtherSize: 1e6, MoveCount: 1, RunCount: 1, MaxRate: demoMaxRate,
		MoveTimeout: 2 * time.Minute,
		Baseline:    time.Second, After: time.Second, OtherRates: rates, MovingRates: rates, SkipPreparation: true,
	}
	var mutex sync.Mutex
	progress := newProgressPrinter(cmd.ErrOrStderr())
	config.OnStep = func(line string) {
		mutex.Lock()
		defer mutex.Unlock()
		progress.clear()
		fmt.Fprintln(cmd.ErrOrStderr(), line)
	}
	config.OnMoveProgress = func(move *bulkmoverpb.Move) {
		mutex.Lock()
		defer mutex.Unlock()
		view := newMoveView(move)
		progress.update("", formatProgressBar(view.progress.GetFraction(view.CopiedBytes))+" "+view.formatProgress())
	}
	report, err := benchmark.Run(cmd.Context(), config)
	progress.clear()
	if err != nil {
		return explainInterruption(cmd, err)
	}
	return printDemoSummary(cmd.OutOrStdout(), report.Runs[0])
}

func printDemoSummary(output io.Writer, run *benchmark.RunResult) error {
	move := run.Moves[0]
	requestCount, failureCount := run.CountRequests()
	_, err := fmt.Fprintf(output, `
Moved %s (%d keys) from group %d to group %d in %.1f s; the demo limits the rate to %s.
Clients sent %d requests, of which %d failed. The longest gap between writes was %.0f ms.
Verified: every answer was correct, and all replicas hold every acknowledged write.

Next: 'bulkmover dev' runs a cluster to experiment with, and 'bulkmover bench' measures full speed.
`, formatByteCount(move.LogicalBytes), move.KeyCount, move.SourceGroup, move.DestinationGroup, move.Seconds,
		textformat.FormatByteRate(demoMaxRate),
		requestCount, failureCount, move.WriteGapMs)
	return err
}

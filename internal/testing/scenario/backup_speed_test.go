package scenario

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/internal/bench/workload"
	"github.com/porchester-graph/bulkmover/internal/testing/localcluster"
)

var (
	backupMegabytes = flag.Uint64("backup-megabytes", 0, "the size of the partition that TestSpeedOfBackupsBesideAMove copies; 0 skips it")
	backupProfile   = flag.String("backup-profile", "reference", "the profile of that test's nodes")
	backupShape     = flag.String("backup-shape", string(workload.ShapeBlobs), "the shape of that partition")
	backupReadRate  = flag.Float64("backup-reads", 5000, "the reads per second of each group in that test; it sends 15% as many writes")
	backupBinary    = flag.String("backup-binary", "", "the executable that it measures, instead of the present one")
)

const (
	backupRoundCount = 3
	// Files are read back and freed after each command, which would raise the next baseline.
	backupSettlingDuration, backupBaselineDuration = 10 * time.Second, 6 * time.Second
)

// TestSpeedOfBackupsBesideAMove logs the rates of a backup, its restore and a move, in turns. It also logs each one's p99 on the
// groups that it involves, and the ratio of that to the p99 of the idle time before it.
func TestSpeedOfBackupsBesideAMove(t *testing.T) {
	if *backupMegabytes == 0 {
		t.Skip("a measurement; set -backup-megabytes")
	}
	binary := cmp.Or(*backupBinary, binaryPath)
	c := startClusterWithConfig(t, localcluster.Config{
		Binary: binary, Directory: t.TempDir(), Profile: *backupProfile, NodeArguments: []string{"--chunk-size", "0"},
	})
	c.loadShapedPartition("large", sourceGroup, workload.Shape(*backupShape), *backupMegabytes*1e6)
	var phases phaseLog
	stopTraffic := c.startResidentTraffic(&phases, *backupReadRate)
	time.Sleep(speedBaselineDuration) // Compactions follow the load.

	type measurement struct {
		name     string
		groups   []uint64
		duration time.Duration
	}
	var measurements []measurement
	measureCommand := func(name, commandLine string, groups ...uint64) {
		time.Sleep(backupSettlingDuration)
		phases.beginPhase("before " + name)
		time.Sleep(backupBaselineDuration)
		phases.beginPhase(name)
		startedAt := time.Now()
		c.requireOutput(binary, commandLine, "")
		measurements = append(measurements, measurement{name, groups, time.Since(startedAt)})
		phases.beginPhase("")
	}
	directory := filepath.Join(t.TempDir(), "backups")
	for round, owner, other := 1, sourceGroup, destinationGroup; round <= backupRoundCount; round, owner, other = round+1, other, owner {
		measureCommand(fmt.Sprint("create ", round), "backup create large "+directory, owner)
		measureCommand(fmt.Sprint("restore ", round), fmt.Sprintf("backup restore %s restored --group %d", directory, other), other)
		if restored, original := c.getPartition("restored"), c.getPartition("large"); restored.Digest != original.Digest {
			t.Errorf("the restored digest is %s; expected %s", restored.Digest, original.Digest)
		}
		c.requireOutput(binary, "partition drop restored --yes", "")
		c.requireNoError(os.RemoveAll(directory))
		measureCommand(fmt.Sprint("move ", round), fmt.Sprintf("move start large --to %d", other), owner, other)
	}
	results, megabytes := stopTraffic(), float64(c.getPartition("large").LogicalBytes)/1e6
	for _, measured := range measurements {
		line := fmt.Sprintf("%-9s %4.0f MB/s", measured.name, megabytes/measured.duration.Seconds())
		for _, group := range measured.groups {
			for index, kind := range []string{"reads", "writes"} {
				latencies := results[group][index].Phases
				during, before := latencies[measured.name].GetQuantile(0.99), latencies["before "+measured.name].GetQuantile(0.99)
				line += fmt.Sprintf("; group %d %s %.1f ms, %.2fx", group, kind, during, during/before)
			}
		}
		t.Log(line)
	}
}

// startResidentTraffic creates a small partition in each group, and sends it requests. stopTraffic returns the results of
// each group's reads and writes.
func (c *testCluster) startResidentTraffic(phases *phaseLog, readRate float64) (stopTraffic func() map[uint64]*[2]*workload.StreamResult) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var streams sync.WaitGroup
	c.t.Cleanup(streams.Wait)
	results := map[uint64]*[2]*workload.StreamResult{sourceGroup: {}, destinationGroup: {}}
	for group, groupResults := range results {
		model := c.loadShapedPartition(fmt.Sprint("resident-", group), group, workload.ShapeSmall, 20e6)
		for index, rate := range []float64{readRate, 0.15 * readRate} {
			streams.Go(func() {
				result, err := workload.Stream{
					Store: c.client, Model: model, Seed: uint64(rate), Rate: rate, IsWrite: index == 1, GetPhase: phases.getPhase,
				}.Run(ctx)
				if err = cmp.Or(err, model.TakeViolations()); err != nil || result.FirstError != "" {
					c.t.Errorf("the requests to group %d ended with %v and %+v", group, err, result)
				}
				groupResults[index] = result
			})
		}
	}
	return func() map[uint64]*[2]*workload.StreamResult {
		cancel()
		streams.Wait()
		return results
	}
}

package scenario

import (
	"bufio"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/porchester-graph/bulkmover/internal/base/processusage"
	"github.com/porchester-graph/bulkmover/internal/testing/localcluster"
)

var (
	loadMegabytes = flag.Int("load-megabytes", 0, "the size of the records in TestSpeedOfLoadBesideImport; 0 skips it")
	loadImports   = flag.Bool("load-imports", true, "whether that test ends with an import of the same files")
)

const loadRoundCount, loadFileCount, edgeBytes = 3, 4, 64

// writeEdgeFile writes JSON Lines records of edgeBytes in random order, which compress about 2.5 times.
func writeEdgeFile(path string, seed uint64, recordCount int) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	output, random := bufio.NewWriterSize(file, 1<<20), rand.New(rand.NewPCG(seed, 0))
	for range recordCount {
		fmt.Fprintf(output, `{"key":"%07x/%08x","value":"type=follows;since=%d;source=mobile;weight=%03x"}`+"\n",
			random.Uint64N(1<<22)*0x9e3779b1%(1<<28), random.Uint32(), 2010+random.IntN(16), random.IntN(1<<12))
	}
	return errors.Join(output.Flush(), file.Close())
}

// TestSpeedOfLoadBesideImport logs the rates and costs of load, export, verify and import for unsorted edges.
func TestSpeedOfLoadBesideImport(t *testing.T) {
	if *loadMegabytes == 0 {
		t.Skip("a measurement; set -load-megabytes")
	}
	c := startClusterWithConfig(t, localcluster.Config{
		Binary: binaryPath, Directory: t.TempDir(), NodeArguments: []string{"--chunk-size", "0", "--log-retention", "256MiB"},
	})
	inputDirectory, paths := t.TempDir(), make([]string, loadFileCount)
	var writers errgroup.Group
	for index := range paths {
		paths[index] = filepath.Join(inputDirectory, fmt.Sprintf("edges-%d.jsonl", index))
		writers.Go(func() error {
			return writeEdgeFile(paths[index], uint64(index), *loadMegabytes*1e6/edgeBytes/loadFileCount)
		})
	}
	c.requireNoError(writers.Wait())
	var loadedDigest string
	for range loadRoundCount {
		c.logCommandCost(*loadMegabytes, append([]string{"load", "edges", "--group", fmt.Sprint(sourceGroup)}, paths...)...)
		loaded := c.getPartition("edges")
		t.Logf("stored %d MB", loaded.StoredBytes/1e6)
		time.Sleep(speedBaselineDuration) // Each replica reads its new files back.
		c.logCommandCost(*loadMegabytes, "export", "edges")
		c.logCommandCost(*loadMegabytes, "partition", "verify", "edges")
		c.requireOutput(binaryPath, "partition drop edges --yes", "")
		loadedDigest = loaded.Digest
		time.Sleep(speedBaselineDuration) // The files are freed gradually.
	}
	if !*loadImports {
		return
	}
	c.createPartition("edges", sourceGroup)
	startedAt := time.Now()
	for _, path := range paths {
		c.logCommandCost(*loadMegabytes/loadFileCount, "import", "edges", path)
	}
	t.Logf("all imports: %.1f MB/s", float64(*loadMegabytes)/time.Since(startedAt).Seconds())
	if digest := c.getPartition("edges").Digest; digest != loadedDigest {
		t.Errorf("the imported digest is %s; expected %s", digest, loadedDigest)
	}
}

// logCommandCost runs a command that handles megabytes of records on sourceGroup, and discards its output.
func (c *testCluster) logCommandCost(megabytes int, arguments ...string) {
	var cpuSeconds, writtenBytes [3]float64
	addUsage := func(sign float64) {
		for index, member := range c.getGroupStatus(sourceGroup).Nodes {
			node, err := c.GetNode(member.Id)
			c.requireNoError(err)
			usage, err := processusage.ReadProcess(node.PID)
			c.requireNoError(err)
			cpuSeconds[index] += sign * usage.CpuSeconds
			writtenBytes[index] += sign * float64(usage.DiskWrittenBytes)
		}
	}
	command := exec.CommandContext(c.t.Context(), binaryPath, append(arguments, "--endpoints", strings.Join(c.GetEndpoints(), ","))...)
	var stderr strings.Builder
	command.Stderr = &stderr
	addUsage(-1)
	startedAt := time.Now()
	if err := command.Run(); err != nil {
		c.t.Fatalf("%v gave %v: %s", arguments, err, &stderr)
	}
	duration, state, gigabytes := time.Since(startedAt), command.ProcessState, float64(megabytes)/1000
	addUsage(1)
	c.t.Logf("%s: %.1f MB/s; the command took %.1f CPU s/GB and %d MiB; the busiest node took %.1f CPU s/GB and wrote %.0f MB to a disk",
		strings.Join(arguments[:2], " "), float64(megabytes)/duration.Seconds(), (state.UserTime()+state.SystemTime()).Seconds()/gigabytes,
		state.SysUsage().(*syscall.Rusage).Maxrss>>10, max(cpuSeconds[0], cpuSeconds[1], cpuSeconds[2])/gigabytes,
		max(writtenBytes[0], writtenBytes[1], writtenBytes[2])/1e6)
}

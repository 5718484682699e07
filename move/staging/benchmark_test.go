package staging

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/porchester-graph/bulkmover/internal/storage/raftlog"
	"github.com/porchester-graph/bulkmover/move/pacing"
)

var writeModes = []struct {
	name    string
	options []Option
}{{"direct", nil}, {"buffered", []Option{WithBufferedWrites()}}}

// BenchmarkStage measures one unpaced download from memory.
func BenchmarkStage(b *testing.B) {
	f := newTestFile(1, 32<<20+123)
	for _, mode := range writeModes {
		b.Run(mode.name, func(b *testing.B) {
			a, err := openOn(vfs.Default, b.TempDir(), mode.options...)
			requireError(b, err, nil)
			b.SetBytes(int64(f.Size))
			for b.Loop() {
				requireError(b, f.stageIn(a, testStoreID), nil)
				b.StopTimer()
				a.Discard(testStoreID, f.File)
				b.StartTimer()
			}
		})
	}
}

// BenchmarkLogSync measures the commit latency of 1 KiB entries while files are staged on the same
// disk. The variant append-only is a plain growing file, for comparison with raftlog.
func BenchmarkLogSync(b *testing.B) {
	for _, variant := range []string{"raftlog", "append-only"} {
		b.Run(variant+"/idle", func(b *testing.B) { measureCommits(b, variant) })
		for _, mode := range writeModes {
			for _, mebibytesPerSecond := range []int{200, 0} {
				b.Run(fmt.Sprintf("%s/%s/limit=%d", variant, mode.name, mebibytesPerSecond), func(b *testing.B) {
					defer startStagingLoad(b, mode.options, mebibytesPerSecond<<20)()
					measureCommits(b, variant)
				})
			}
		}
	}
}

func measureCommits(b *testing.B, variant string) {
	data := make([]byte, 1024)
	var commit func(index uint64) error
	if variant == "raftlog" {
		log, err := raftlog.Open(vfs.Default, b.TempDir())
		requireError(b, err, nil)
		defer log.Close()
		commit = func(index uint64) error {
			return errors.Join(log.Append(nil, []*raftpb.Entry{{Index: &index, Data: data}}), log.Sync())
		}
	} else {
		file, err := vfs.Default.Create(b.TempDir()+"/log", "staging")
		requireError(b, err, nil)
		defer file.Close()
		commit = func(uint64) error {
			_, err := file.Write(data)
			return errors.Join(err, file.SyncData())
		}
	}
	var latencies []time.Duration
	for b.Loop() {
		start := time.Now()
		requireError(b, commit(uint64(len(latencies)+1)), nil)
		latencies = append(latencies, time.Since(start))
	}
	slices.Sort(latencies)
	for unit, perMille := range map[string]int{"p50-µs": 500, "p99-µs": 990, "p99.9-µs": 999} {
		b.ReportMetric(float64(latencies[len(latencies)*perMille/1000].Microseconds()), unit)
	}
}

// startStagingLoad stages and discards files at bytesPerSecond (0: unpaced) until stop is called.
func startStagingLoad(b *testing.B, options []Option, bytesPerSecond int) (stop func()) {
	a, err := openOn(vfs.Default, b.TempDir(), options...)
	requireError(b, err, nil)
	f, totalBytes, start := newTestFile(1, 32<<20+123), 0, time.Now()
	nextTime := start
	var pacer pacing.Pacer = pacerFunc(func(ctx context.Context, byteCount int) error {
		totalBytes += byteCount
		if bytesPerSecond > 0 {
			if earliest := time.Now().Add(-2 * time.Millisecond); nextTime.Before(earliest) {
				nextTime = earliest
			}
			nextTime = nextTime.Add(time.Duration(byteCount) * time.Second / time.Duration(bytesPerSecond))
			time.Sleep(time.Until(nextTime))
		}
		return ctx.Err()
	})
	ctx, cancel := context.WithCancel(b.Context())
	var worker sync.WaitGroup
	worker.Go(func() {
		for a.Stage(ctx, testStoreID, f.File, f.openContent, pacer) == nil {
			a.Discard(testStoreID, f.File)
		}
		if ctx.Err() == nil {
			b.Error("staging failed before the benchmark ended")
		}
	})
	return func() {
		cancel()
		worker.Wait()
		b.ReportMetric(float64(totalBytes)/(1<<20)/time.Since(start).Seconds(), "staged-MiB/s")
	}
}

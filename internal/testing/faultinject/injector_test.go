package faultinject

import (
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newTestInjector(t testing.TB, config Config) *Injector {
	t.Helper()
	if config.FaultFile == "" {
		config.FaultFile = filepath.Join(t.TempDir(), "faults.json")
	}
	injector, err := New(config)
	requireNoError(t, err)
	t.Cleanup(injector.Close)
	return injector
}

func setFaults(t *testing.T, injector *Injector, faults Faults) {
	t.Helper()
	requireNoError(t, WriteFaults(injector.config.FaultFile, faults))
	requireNoError(t, WaitForFaults(t.Context(), injector.config.FaultFile))
}

func waitForStatus(t *testing.T, injector *Injector, isExpected func(Status) bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) {
		status, err := ReadStatus(injector.config.FaultFile)
		requireNoError(t, err)
		if isExpected(status) {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("timed out with status %+v", status)
		}
	}
}

func TestNativeProfileWrapsNothing(t *testing.T) {
	injector, err := New(Config{Profile: "native"})
	requireNoError(t, err)
	defer injector.Close()
	if listener := listenOnLoopback(t); injector.WrapFS(vfs.Default) != vfs.Default ||
		injector.WrapListener(listener) != listener {
		t.Error("the native profile wrapped the file system or the listener")
	}
}

func TestProfileSetsCoreCount(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(3))
	injector := newTestInjector(t, Config{Profile: "slow"})
	limited := runtime.GOMAXPROCS(0)
	injector.Close()
	if restored := runtime.GOMAXPROCS(0); limited != 2 || restored != 3 {
		t.Errorf("GOMAXPROCS was %d, then %d; expected 2, then 3", limited, restored)
	}
}

func TestNewRejectsInvalidInput(t *testing.T) {
	if _, err := New(Config{Profile: "rapid"}); err == nil || !strings.Contains(err.Error(), `"rapid"`) {
		t.Errorf("error = %v; expected one that names the profile", err)
	}
	for content, expected := range map[string]string{
		`{"format_version": 2}`:      "format_version is 2",
		`{"block_inbund": [1]}`:      "block_inbund",
		`{"disk_capacity_bytes": 1}`: "data_directory",
	} {
		path := filepath.Join(t.TempDir(), "faults.json")
		requireNoError(t, os.WriteFile(path, []byte(content), 0o644))
		if _, err := New(Config{FaultFile: path}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("fault file %s: error = %v; expected %q", content, err, expected)
		}
	}
}

func TestRateQueueIsFIFOWithoutBurst(t *testing.T) {
	var queue rateQueue
	queue.setRate(1000)
	start := time.Now()
	for _, step := range []struct{ arrivalMs, byteCount, expectedMs int64 }{
		{0, 500, 500}, {100, 1, 501}, {200, 0, 501}, {5000, 10, 5010},
	} {
		request := queue.reserve(start.Add(time.Duration(step.arrivalMs)*time.Millisecond), step.byteCount)
		if completionMs := request.completesAt.Sub(start).Milliseconds(); completionMs != step.expectedMs {
			t.Errorf("request %+v completes at %d ms", step, completionMs)
		}
	}
}

// BenchmarkSleepOvershoot compares sleepUntil with the runtime's timers in an idle process.
func BenchmarkSleepOvershoot(b *testing.B) {
	for name, sleep := range map[string]func(time.Time){
		"timerfd": sleepUntil,
		"runtime": func(deadline time.Time) { time.Sleep(time.Until(deadline)) },
	} {
		b.Run(name, func(b *testing.B) {
			listenOnLoopback(b) // Starts the network poller.
			var overshoots []time.Duration
			for b.Loop() {
				deadline := time.Now().Add(300 * time.Microsecond)
				sleep(deadline)
				overshoots = append(overshoots, time.Since(deadline))
			}
			reportPercentiles(b, overshoots)
		})
	}
}

func reportPercentiles(b *testing.B, samples []time.Duration) {
	slices.Sort(samples)
	b.ReportMetric(float64(samples[len(samples)/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(samples[len(samples)*99/100].Microseconds()), "p99-µs")
}

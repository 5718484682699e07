package leadership

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func requireDelay(t *testing.T, name string, actual, expected time.Duration) {
	t.Helper()
	if (actual - expected).Abs() > expected/50 {
		t.Errorf("%s: the delay is %v; expected %v", name, actual, expected)
	}
}

func TestStopwatchReportsSlowAndUnfinishedOperations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var stopwatch Stopwatch
		timeOperation := func(duration time.Duration) {
			stopwatch.Start(0)
			time.Sleep(duration)
			stopwatch.Stop()
		}
		for range 100 {
			timeOperation(5 * time.Microsecond)
		}
		timeOperation(100 * time.Millisecond)
		requireDelay(t, "a slow operation among cached ones", stopwatch.TakeDelay(), 100*time.Millisecond)
		requireDelay(t, "idle after one slow operation", stopwatch.TakeDelay(), 0)
		timeOperation(150 * time.Millisecond)
		stopwatch.TakeDelay()
		requireDelay(t, "idle after two", stopwatch.TakeDelay(), 100*time.Millisecond)
		time.Sleep(idleValidity)
		requireDelay(t, "idle for long", stopwatch.TakeDelay(), 0)
		stopwatch.Start(0)
		time.Sleep(time.Minute)
		if stopwatch.Start(0) {
			t.Error("a second operation has replaced the one that hangs")
		}
		requireDelay(t, "an operation that hangs", stopwatch.TakeDelay(), time.Minute)
	})
}

func TestLargeReadHasAnAllowance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var probe DiskProbe
		memory := vfs.NewMem()
		if _, err := memory.Create("table", vfs.WriteCategoryUnspecified); err != nil {
			t.Fatal(err)
		}
		slow := errorfs.Wrap(memory,
			errorfs.InjectorFunc(func(errorfs.Op) error { time.Sleep(time.Second); return nil }))
		file, err := TimeReads(slow, &probe).Open("table")
		if err != nil {
			t.Fatal(err)
		}
		_, _ = file.ReadAt(make([]byte, 4096), 0)
		requireDelay(t, "a block", probe.stopwatch.TakeDelay(), time.Second)
		_, _ = file.ReadAt(make([]byte, minReadBytesPerSecond/4), 0)
		requireDelay(t, "a large read", probe.stopwatch.TakeDelay(), 750*time.Millisecond)
	})
}

func TestWaitingThatTheProcessCausesItselfIsNoDelay(t *testing.T) {
	const lateness = 40 * time.Millisecond
	var probe CPUProbe
	probe.recordProbe(probeInterval+lateness, probeInterval+lateness)
	overloaded := Sample{LogSync: 50 * time.Millisecond, Network: 70 * time.Millisecond}
	if probe.TakeDelays(&overloaded); overloaded != (Sample{}) {
		t.Errorf("an overloaded process has the delays %v; expected none", overloaded)
	}
	if factor := ComputeTimeoutFactor(probe.GetPeakQueueing(), 300*time.Millisecond); factor != 2 {
		t.Errorf("an overloaded leader's timeout factor is %d; expected 2", factor)
	}
	probe = CPUProbe{}
	probe.recordProbe(probeInterval+lateness, 0)
	probe.recordStealTime(time.Second, 0.5, 2)
	var deprived Sample
	probe.TakeDelays(&deprived)
	requireDelay(t, "a quarter stolen", deprived[StealTime], 25*time.Millisecond)
	requireDelay(t, "the rest of the lateness", deprived[Scheduling], 15*time.Millisecond)
	probe.TakeDelays(&deprived)
	requireDelay(t, "a sample between two pauses", deprived[Scheduling], 15*time.Millisecond)
}

package benchmark

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"testing"
)

func TestFaultFiguresUseTheFaultsPeriodAndGroup(t *testing.T) {
	for lastSlowSecond, expected := range map[int64][2]Number{33: {2.5, 1}, 60: {Number(math.Inf(1)), 8}} {
		run, config := newTestRun(), newTestConfig()
		run.Kill = &KillResult{Group: 2, KilledAtSeconds: 10.5, RestartedAtSeconds: 30.5}
		setLatency(run, "group-2/read", 30, lastSlowSecond, 8000)
		setLatency(run, "group-1/read", 30, 60, 9000)
		run.Streams["group-2/write"].Latencies[31].FailureCount = 7
		run.Streams["group-2/write"].Latencies[70].FailureCount = 1
		for seconds, copiedBytes := range []uint64{6: 6e8, 10: 10e8, 16: 11e8, 26: 16e8} {
			if copiedBytes > 0 {
				run.Moves[0].Samples = append(run.Moves[0].Samples,
					MoveSample{Seconds: float64(seconds), State: "copying",
						CopiedBytes: copiedBytes})
			}
		}
		run.computeScore(&config, nil)
		fault := run.Kill
		if [2]Number{fault.RecoverySeconds, fault.EndRatio} != expected || fault.FailureCount != 7 ||
			fault.RateBefore != 100 || fault.RateDuring != 50 {
			t.Errorf("the figures are %+v; expected recovery and end ratio %v, 7 failures, and rates of 100 and 50",
				fault,
				expected)
		}
	}
}

func TestLocalBenchAppliesEachFaultToALeader(t *testing.T) {
	t.Parallel()
	// The other kinds differ from these only in their values.
	for _, kind := range []FaultKind{"isolate", "slow-cpu"} {
		stdout, _ := executeCommand(t, t.TempDir(), fmt.Sprint(tinyBenchArguments,
			" --quick --json --fault ", kind, " --fault-node destination-leader --kill-at 0 --restart-after 2s"))
		fault := decodeReport[Report](t, stdout).Runs[0].Kill
		// No write succeeds while the leader is paused, or until it is replaced.
		if fault.Kind != kind || fault.Group != 2 || !(fault.WriteGapMs > 50) {
			t.Errorf("the fault is %+v; expected %s in group 2, with a write gap over 50 ms", fault, kind)
		}
	}
}

func TestFaultCommandBeginsAndEndsTheFault(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	command := filepath.Join(directory, "fault")
	if err := os.WriteFile(command, []byte("#!/bin/sh\necho \"$@\" >> \"$0.calls\"\n"), 0o700); err != nil {
		t.Fatal(err)
	}
	endpoints, _ := startCluster(t)
	stdout, _ := executeCommand(t, directory, fmt.Sprint(tinyBenchArguments, " ", endpoints,
		" --quick --json --fault pause --fault-node source-follower --kill-at 0 --restart-after 1s --fault-command ",
		command))
	nodeID := decodeReport[Report](t, stdout).Runs[0].Kill.NodeID
	calls, err := os.ReadFile(command + ".calls")
	if expected := fmt.Sprintf("begin pause %d\nend pause %d\n", nodeID, nodeID); string(calls) != expected {
		t.Errorf("the calls are %q, with error %v; expected %q", calls, err, expected)
	}
}

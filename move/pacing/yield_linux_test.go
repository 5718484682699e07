package pacing

import (
	"os"
	"runtime"
	"sync/atomic"
	"testing"
)

// The reader waits in the network poller, as that of a socket does. After runtime.Gosched it would have run in almost no round.
func TestYieldOnTheOnlyProcessorRunsAGoroutineWhoseInputHasArrived(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	defer writer.Close()
	var readCount atomic.Int64
	go func() {
		for content := make([]byte, 1); ; readCount.Add(1) {
			if _, err := reader.Read(content); err != nil {
				return
			}
		}
	}()
	const roundCount = 200
	promptCount := 0
	for round := range int64(roundCount) {
		if _, err := writer.Write([]byte{0}); err != nil {
			t.Fatal(err)
		}
		if YieldToRequests(); readCount.Load() > round {
			promptCount++
		}
		for readCount.Load() <= round {
			runtime.Gosched()
		}
	}
	// The scheduler takes the global queue first in one round of 61, and another test's goroutine can be in a system call.
	if promptCount < roundCount/2 {
		t.Errorf("the reader ran during %d of %d yields; expected nearly all", promptCount, roundCount)
	}
}

package pacing

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
)

// If one of the callers stayed runnable, only the runtime's monitor would poll the network, every 10 ms.
func TestManyConcurrentYieldsRunAGoroutineWhoseInputHasArrived(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	defer writer.Close()
	const workerCount, roundCount = 32, 50
	var yieldCount atomic.Int64
	var isStopped atomic.Bool
	var workers sync.WaitGroup
	for range workerCount {
		workers.Go(func() {
			for ; !isStopped.Load(); yieldCount.Add(1) {
				waitForNetworkPoll()
			}
		})
	}
	defer workers.Wait()
	defer isStopped.Store(true)
	arrivals := make(chan struct{})
	go func() {
		for content := make([]byte, 1); ; arrivals <- struct{}{} {
			if _, err := reader.Read(content); err != nil {
				return
			}
		}
	}()
	promptCount := 0
	for range roundCount {
		runtime.Gosched() // The reader waits in the poller again.
		initialCount := yieldCount.Load()
		if _, err := writer.Write([]byte{0}); err != nil {
			t.Fatal(err)
		}
		if <-arrivals; yieldCount.Load()-initialCount <= 3*workerCount {
			promptCount++
		}
	}
	if promptCount < roundCount/2 {
		t.Errorf("the reader ran within three yields of each worker in %d of %d rounds; expected nearly all", promptCount, roundCount)
	}
}

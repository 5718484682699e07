package workerpool

import (
	"sync"
	"sync/atomic"
	"testing"
)

func TestTasksRunConcurrentlyAndCloseWaits(t *testing.T) {
	const taskCount = maxIdleWorkers + 100
	var finishedCount atomic.Int64
	pool := New(func(barrier *sync.WaitGroup) {
		barrier.Done()
		barrier.Wait()
		finishedCount.Add(1)
	})
	for range 3 {
		barrier := &sync.WaitGroup{}
		barrier.Add(taskCount)
		for range taskCount {
			pool.Start(barrier)
		}
		barrier.Wait()
	}
	pool.Close()
	if actual := finishedCount.Load(); actual != 3*taskCount {
		t.Fatalf("%d tasks finished, expected %d", actual, 3*taskCount)
	}
}

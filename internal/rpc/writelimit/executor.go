package writelimit

import (
	"runtime"
	"sync/atomic"

	"github.com/porchester-graph/bulkmover/internal/base/lockfree"
)

// serialExecutor runs functions one at a time, each caller's in order, and never blocks a caller.
type serialExecutor struct {
	// taskCount rises before a task is queued, and falls after it has run.
	taskCount atomic.Int64
	queued    lockfree.Queue[func()]
}

// submitTask calls run before it returns if the executor is idle, and otherwise queues it.
func (e *serialExecutor) submitTask(run func()) {
	if e.taskCount.Add(1) == 1 {
		run()
		if e.taskCount.Add(-1) > 0 {
			go e.runQueuedTasks()
		}
		return
	}
	e.queued.Push(run)
}

func (e *serialExecutor) runQueuedTasks() {
	for {
		isEmpty := true
		for run := range e.queued.PopAll() {
			isEmpty = false
			run()
			if e.taskCount.Add(-1) == 0 {
				return
			}
		}
		if isEmpty {
			runtime.Gosched() // A task has been counted, and is about to be queued.
		}
	}
}

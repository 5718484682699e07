package writelimit

import (
	"runtime"
	"sync/atomic"
)

// serialExecutor runs functions one at a time, each caller's in order, and never blocks a caller. In a
// saturated process, thousands of goroutines would hand a mutex over more slowly than writes arrive.
type serialExecutor struct {
	// taskCount rises before a task is queued, and falls after it has run.
	taskCount atomic.Int64
	// queued is a stack, newest first.
	queued atomic.Pointer[task]
}

type task struct {
	run  func()
	next *task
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
	for added := (&task{run: run}); ; {
		if added.next = e.queued.Load(); e.queued.CompareAndSwap(added.next, added) {
			return
		}
	}
}

func (e *serialExecutor) runQueuedTasks() {
	for {
		var oldest *task
		for current := e.queued.Swap(nil); current != nil; {
			current.next, oldest, current = oldest, current, current.next
		}
		if oldest == nil {
			runtime.Gosched() // A task has been counted, and is about to be queued.
		}
		for ; oldest != nil; oldest = oldest.next {
			oldest.run()
			if e.taskCount.Add(-1) == 0 {
				return
			}
		}
	}
}

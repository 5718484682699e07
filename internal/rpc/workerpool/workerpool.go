// Package workerpool runs each task on a goroutine of its own, and reuses the goroutines, whose
// stacks have already grown.
package workerpool

import "sync"

// maxIdleWorkers bounds the stacks that remain after a burst. Every garbage collection scans and shrinks
// them, and a long collection causes the next burst (journal/store-speed.md).
const maxIdleWorkers = 256

// Pool is safe for concurrent use. Its workers share no channel: the runtime lock of a contended
// channel blocks whole threads (journal/request-path.md).
type Pool[Task any] struct {
	run     func(Task)
	workers sync.WaitGroup

	mutex sync.Mutex
	// idle has each idle worker's channel. The last, whose stack is in the CPU's cache, is used first.
	idle     []chan Task
	isClosed bool
}

// New returns a pool that passes each task to run.
func New[Task any](run func(Task)) *Pool[Task] { return &Pool[Task]{run: run} }

// Start runs task without waiting for another to end. The caller bounds the number of tasks.
func (p *Pool[Task]) Start(task Task) {
	p.mutex.Lock()
	var tasks chan Task
	if last := len(p.idle) - 1; last >= 0 {
		tasks, p.idle = p.idle[last], p.idle[:last]
	}
	p.mutex.Unlock()
	if tasks == nil {
		tasks = make(chan Task, 1)
		p.workers.Go(func() { p.runWorker(tasks) })
	}
	tasks <- task
}

func (p *Pool[Task]) runWorker(tasks chan Task) {
	for task := range tasks {
		p.run(task)
		if !p.tryAddIdleWorker(tasks) {
			return
		}
	}
}

func (p *Pool[Task]) tryAddIdleWorker(tasks chan Task) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed || len(p.idle) >= maxIdleWorkers {
		return false
	}
	p.idle = append(p.idle, tasks)
	return true
}

// Close waits for the running tasks, and ends the workers. Start must not be called during or after it.
func (p *Pool[Task]) Close() {
	p.mutex.Lock()
	for _, tasks := range p.idle {
		close(tasks)
	}
	p.idle, p.isClosed = nil, true
	p.mutex.Unlock()
	p.workers.Wait()
}

// Package recordsort sorts more records than fit in memory, on all cores. Of the records of one key it keeps the latest.
//
// Each worker sorts a buffer of records and writes it as a run. The runs are then merged in parallel, by key range. Every
// temporary file is unlinked when it is created, so a killed process leaves none. See journal/bulk-load.md.
package recordsort

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/cpu"

	"github.com/porchester-graph/bulkmover/internal/storage/durablefs"
)

const (
	// minWorkerBytes limits the number of workers: smaller runs would make the merge wider than more cores repay.
	minWorkerBytes = 32 << 20
	// maxQueuedBytes bounds the input of the tasks that have not ended. A larger task runs alone.
	maxQueuedBytes = 32 << 20
	// Once a level has maxLevelRuns runs, mergedRunCount of them become one run of the next level.
	maxLevelRuns, mergedRunCount = 320, 64
)

// Options configure a Sorter.
type Options struct {
	// Directory holds the temporary files.
	Directory string
	// MemoryBytes bounds the workers' buffers.
	MemoryBytes int
}

// Task calls add with each of its records. Add copies its arguments.
type Task func(add func(key, value []byte) error) error

type queuedTask struct {
	run         Task
	sequence    uint64
	queuedBytes int64
}

// Sorter collects records with Submit until Finish, and then serves Ranges. Its owner must call Close.
type Sorter struct {
	options                      Options
	maxLevelRuns, mergedRunCount int
	tasks                        chan queuedTask
	queuedBytes                  *semaphore.Weighted
	workers                      sync.WaitGroup
	endTasks                     func()
	values                       *valueFile
	ctx                          context.Context
	cancel                       context.CancelFunc

	mutex sync.Mutex
	// levels has every run that no worker is merging. A run of level N has been merged N times.
	levels [][]*run
	// failure is the error of the failed task with the lowest sequence, failureSequence.
	failure         error
	failureSequence uint64
}

// New starts the workers. Canceling ctx ends all work.
func New(ctx context.Context, options Options) (*Sorter, error) {
	workerCount := max(1, min(runtime.GOMAXPROCS(0), options.MemoryBytes/minWorkerBytes))
	return newSorter(ctx, options, workerCount, maxLevelRuns, mergedRunCount)
}

func newSorter(ctx context.Context, options Options, workerCount, maxLevelRuns, mergedRunCount int) (*Sorter, error) {
	file, err := durablefs.CreateUnlinkedFile(options.Directory)
	if err != nil {
		return nil, err
	}
	s := &Sorter{
		options: options, maxLevelRuns: maxLevelRuns, mergedRunCount: mergedRunCount, values: &valueFile{file: file},
		tasks: make(chan queuedTask, workerCount), queuedBytes: semaphore.NewWeighted(maxQueuedBytes),
	}
	s.ctx, s.cancel = context.WithCancel(ctx)
	s.endTasks = sync.OnceFunc(func() { close(s.tasks) })
	for range workerCount {
		s.workers.Go(func() { s.runWorker(min(options.MemoryBytes/workerCount, maxBufferBytes)) })
	}
	return s, nil
}

// Submit queues a task that holds inputBytes of memory. Its records are numbered from sequence on, and no two
// tasks may use one number: of the records of one key, the highest wins. Submit is safe for concurrent use, but not beside Finish or Close. It fails
// once a task with a lower sequence has failed.
func (s *Sorter) Submit(sequence uint64, inputBytes int, task Task) error {
	if err := s.getFailure(sequence); err != nil {
		return err
	}
	queued := queuedTask{run: task, sequence: sequence, queuedBytes: int64(min(inputBytes, maxQueuedBytes))}
	if s.queuedBytes.Acquire(s.ctx, queued.queuedBytes) != nil {
		return context.Cause(s.ctx)
	}
	select {
	case s.tasks <- queued:
		return nil
	case <-s.ctx.Done():
		return context.Cause(s.ctx)
	}
}

// Finish waits for every task. It returns the error of the failed task with the lowest sequence.
func (s *Sorter) Finish() error {
	s.endTasks()
	s.workers.Wait()
	if s.ctx.Err() != nil {
		return context.Cause(s.ctx)
	}
	return s.failure
}

// Close ends all work and frees the temporary files.
func (s *Sorter) Close() error {
	s.cancel()
	s.endTasks()
	s.workers.Wait()
	return errors.Join(closeRuns(slices.Concat(s.levels...)), s.values.file.Close())
}

func (s *Sorter) runWorker(capacity int) {
	// Each record changes these, so no other worker's may share their cache lines.
	state := new(struct {
		_        cpu.CacheLinePad
		buffer   sortBuffer
		sequence uint64
		_        cpu.CacheLinePad
	})
	buffer := &state.buffer
	buffer.capacity = capacity
	add := func(key, value []byte) error {
		added := &record{key: key, value: value, sequence: state.sequence}
		err := s.values.storeLongValue(added)
		if state.sequence++; err == nil && !buffer.hasRoom(added) {
			err = s.writeBuffer(buffer)
		}
		if err == nil {
			buffer.add(added)
		}
		return err
	}
	for task := range s.tasks {
		if state.sequence = task.sequence; s.getFailure(task.sequence) == nil {
			s.recordFailure(task.sequence, task.run(add))
		}
		s.queuedBytes.Release(task.queuedBytes)
	}
	if s.getFailure(^uint64(0)) == nil {
		s.recordFailure(state.sequence, s.writeBuffer(buffer))
	}
}

// getFailure returns the error that makes the task of sequence pointless.
func (s *Sorter) getFailure(sequence uint64) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.failure != nil && s.failureSequence <= sequence {
		return s.failure
	}
	return context.Cause(s.ctx)
}

func (s *Sorter) recordFailure(sequence uint64, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err != nil && (s.failure == nil || sequence < s.failureSequence) {
		s.failure, s.failureSequence = err, sequence
	}
}

// writeBuffer empties buffer into a run, and merges the levels that this fills.
func (s *Sorter) writeBuffer(buffer *sortBuffer) error {
	if buffer.entryCount == 0 {
		return nil
	}
	output, err := writeRun(s.options.Directory, buffer.drainSorted)
	for level := 0; err == nil; level++ {
		inputs := s.addRun(level, output)
		if inputs == nil {
			return nil
		}
		output, err = writeRun(s.options.Directory, func(visit func(*record) error) error {
			return mergeRuns(s.ctx, inputs, nil, nil, visit)
		})
		_ = closeRuns(inputs) // An unlinked file has nothing left to lose.
	}
	return err
}

// addRun returns the runs that the caller must merge, if level is full.
func (s *Sorter) addRun(level int, added *run) []*run {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if level == len(s.levels) {
		s.levels = append(s.levels, nil)
	}
	runs := append(s.levels[level], added)
	if s.levels[level] = runs; len(runs) < s.maxLevelRuns {
		return nil
	}
	s.levels[level] = slices.Clone(runs[s.mergedRunCount:])
	return runs[:s.mergedRunCount]
}

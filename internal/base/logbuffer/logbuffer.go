// Package logbuffer keeps a log's destination from blocking the goroutines that write to it.
//
// A node logs from its Raft loop and during a handover. A standard error that blocks, as on a hung disk or
// with a stopped log collector, must not stop either.
package logbuffer

import (
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/porchester-graph/bulkmover/internal/base/notify"
)

// maxPendingBytes bounds the lines that wait for the destination. As many more can be in its Write.
const maxPendingBytes = 1 << 20

// Writer passes each write to its destination in the background. It is safe for concurrent use.
type Writer struct {
	wake chan struct{}
	// stopped is closed once everything before Close has been written.
	stopped chan struct{}

	mutex   sync.Mutex
	pending []byte
	// droppedCount counts the writes that came after those in pending, and did not fit.
	droppedCount int
	isClosed     bool
}

// New returns a Writer for destination. The caller must call Close.
func New(destination io.Writer) *Writer {
	w := &Writer{wake: make(chan struct{}, 1), stopped: make(chan struct{})}
	go w.run(destination)
	return w
}

// Write never blocks or fails. It drops line if the buffer is full, and the log then says how many were dropped.
func (w *Writer) Write(line []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.droppedCount > 0 || len(w.pending)+len(line) > maxPendingBytes {
		w.droppedCount++
	} else {
		w.pending = append(w.pending, line...)
	}
	notify.Wake(w.wake)
	return len(line), nil
}

func (w *Writer) run(destination io.Writer) {
	defer close(w.stopped)
	for range w.wake {
		w.mutex.Lock()
		lines, droppedCount, isClosed := w.pending, w.droppedCount, w.isClosed
		w.pending, w.droppedCount = nil, 0
		w.mutex.Unlock()
		if droppedCount > 0 {
			lines = fmt.Appendf(lines,
				"time=%s level=WARN msg=\"dropped log lines, because the log's destination was too slow\" count=%d\n",
				time.Now().Format(time.RFC3339), droppedCount)
		}
		if len(lines) > 0 {
			// There is nowhere to report a failure to write the log.
			_, _ = destination.Write(lines)
		}
		if isClosed {
			return
		}
	}
}

// Close waits until the earlier writes have reached the destination, for timeout at most.
func (w *Writer) Close(timeout time.Duration) {
	w.mutex.Lock()
	w.isClosed = true
	w.mutex.Unlock()
	notify.Wake(w.wake)
	select {
	case <-w.stopped:
	case <-time.After(timeout):
	}
}

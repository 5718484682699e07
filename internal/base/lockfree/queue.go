// Package lockfree has a queue whose producers never block. In a saturated process, thousands of goroutines hand
// over a mutex one thread wake-up at a time, which is slower than requests arrive. See journal/overload.md.
package lockfree

import (
	"iter"
	"sync/atomic"
)

// Queue is a FIFO queue for many producers and one consumer: calls of PopAll and Close must not overlap.
// It has no size limit, so its owner must bound what it pushes. The zero value is an empty queue.
type Queue[T any] struct {
	// newest is the head of a list in reverse order, or &closedMarker after Close.
	newest       atomic.Pointer[element[T]]
	closedMarker element[T]
}

type element[T any] struct {
	value T
	next  *element[T]
}

// Push appends value and returns true, or returns false if the queue is closed.
func (q *Queue[T]) Push(value T) bool {
	for added := (&element[T]{value: value}); ; {
		added.next = q.newest.Load()
		if added.next == &q.closedMarker {
			return false
		}
		if q.newest.CompareAndSwap(added.next, added) {
			return true
		}
	}
}

// PopAll removes all values, and returns them oldest first.
func (q *Queue[T]) PopAll() iter.Seq[T] { return q.replaceList(nil).yieldValues }

// Close is like PopAll, and makes every later Push fail.
func (q *Queue[T]) Close() iter.Seq[T] { return q.replaceList(&q.closedMarker).yieldValues }

// replaceList sets newest to replacement unless the queue is closed, and returns the removed list, oldest first.
func (q *Queue[T]) replaceList(replacement *element[T]) (oldest *element[T]) {
	if q.newest.Load() == &q.closedMarker {
		return nil
	}
	for current := q.newest.Swap(replacement); current != nil; {
		current.next, oldest, current = oldest, current, current.next
	}
	return oldest
}

func (e *element[T]) yieldValues(yield func(T) bool) {
	for e != nil && yield(e.value) {
		e = e.next
	}
}

package faultinject

import (
	"math/bits"
	"slices"
	"sync"
	"time"
)

const (
	// segmentBytes is the unit of scheduling, as in TCP segmentation offload: 0.2 ms at 2.5 Gbit/s.
	segmentBytes = 64 << 10
	// largeSegmentBytes replaces it on a link that transfers as much in maxSegmentDuration. Each segment costs a
	// wake-up at both ends (journal/benchmark-method.md).
	largeSegmentBytes  = 4 * segmentBytes
	maxSegmentDuration = 250 * time.Microsecond
	// segmentOverheadBytes approximates the memory of a segment beyond its data.
	segmentOverheadBytes = 64
)

// segmentBuffers holds a pool of *[]byte for each power of two. A real network causes no garbage collections.
var segmentBuffers [bits.UintSize]sync.Pool

func getSegmentPool(sizeBytes int) *sync.Pool { return &segmentBuffers[bits.Len(uint(sizeBytes-1))] }

// takeSegmentBuffer rounds sizeBytes, which is positive, up to a power of two.
func takeSegmentBuffer(sizeBytes int) *[]byte {
	if buffer, isPooled := getSegmentPool(sizeBytes).Get().(*[]byte); isPooled {
		return buffer
	}
	return new(make([]byte, 1<<bits.Len(uint(sizeBytes-1))))
}

// segment is a part of a byte stream that must not be delivered before dueAt.
type segment struct {
	data []byte
	// buffer backs data.
	buffer *[]byte
	dueAt  time.Time
}

// copySegment copies data, which is not empty.
func copySegment(data []byte, dueAt time.Time) segment {
	buffer := takeSegmentBuffer(len(data))
	return segment{data: (*buffer)[:copy(*buffer, data)], buffer: buffer, dueAt: dueAt}
}

// delayLine is a FIFO queue of segments between one producer and one consumer.
type delayLine struct {
	mutex   sync.Mutex
	changed sync.Cond
	// segments includes the one that the consumer is working on.
	segments  []segment
	sizeBytes int
	// err ends the stream: the producer gets it at once, the consumer after the last segment.
	err error
}

func newDelayLine() *delayLine {
	line := &delayLine{}
	line.changed.L = &line.mutex
	return line
}

// waitForSpace blocks until the line holds less than limitBytes.
func (l *delayLine) waitForSpace(limitBytes int) (isEmpty bool, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for l.err == nil && l.sizeBytes >= limitBytes {
		l.changed.Wait()
	}
	return len(l.segments) == 0, l.err
}

func (l *delayLine) pushSegment(next segment) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.segments = append(l.segments, next)
	l.sizeBytes += len(next.data) + segmentOverheadBytes
	l.changed.Broadcast()
}

// waitForSegment returns the first segment once it is due, and leaves it in the line.
func (l *delayLine) waitForSegment() ([]byte, error) {
	l.mutex.Lock()
	for l.err == nil && len(l.segments) == 0 {
		l.changed.Wait()
	}
	if len(l.segments) == 0 {
		defer l.mutex.Unlock()
		return nil, l.err
	}
	first := l.segments[0]
	l.mutex.Unlock()
	sleepUntil(first.dueAt)
	return first.data, nil
}

// consumeBytes removes byteCount bytes of the first segment. It returns the next data if that is due.
func (l *delayLine) consumeBytes(byteCount int) []byte {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	first := &l.segments[0]
	first.data = first.data[byteCount:]
	l.sizeBytes -= byteCount
	if len(first.data) == 0 {
		getSegmentPool(len(*first.buffer)).Put(first.buffer)
		l.segments = slices.Delete(l.segments, 0, 1)
		l.sizeBytes -= segmentOverheadBytes
	}
	l.changed.Broadcast()
	if len(l.segments) == 0 || !isDue(l.segments[0].dueAt) {
		return nil
	}
	return l.segments[0].data
}

// endStream records the first error.
func (l *delayLine) endStream(err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.err == nil {
		l.err = err
	}
	l.changed.Broadcast()
}

package raftlog

import (
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/internal/base/notify"
)

const zeroFillRetryInterval = time.Second

// record is one element of a batch. Its payload is message's encoding, or data if message is nil.
type record struct {
	kind    recordKind
	message proto.Message
	data    []byte
	// offset and sizeBytes, which includes the header, are set by appendBatch.
	offset, sizeBytes uint64
}

// writer buffers records and writes them in whole blocks, so that the kernel never has to read a
// recycled block before overwriting it. Lock order: syncMutex, flushMutex, bufferMutex.
type writer struct {
	segments *segmentSet
	seed     uint64

	// syncedOffset <= writtenOffset <= appendedOffset. Each is the end of a batch.
	syncedOffset, writtenOffset, appendedOffset atomic.Uint64

	// syncMutex serializes syncs, so that none can succeed before an earlier failure is recorded.
	syncMutex sync.Mutex
	// observeSync is the argument of Log.SetSyncObserver, or nil. It is guarded by syncMutex.
	observeSync func(syncedOffset uint64) error

	flushMutex sync.Mutex
	// idleBuffer is the next value of buffer. It is guarded by flushMutex.
	idleBuffer []byte

	bufferMutex sync.Mutex
	// buffer holds the stream from a block boundary at or before writtenOffset up to appendedOffset.
	buffer []byte

	zeroFillRequests chan struct{}
	stopRequested    chan struct{}
	zeroFiller       sync.WaitGroup
}

// startWriter returns a writer that appends at offset, before which the stream must be durable.
func startWriter(segments *segmentSet, seed, offset uint64) (*writer, error) {
	w := &writer{
		segments:         segments,
		seed:             seed,
		buffer:           make([]byte, offset%blockBytes),
		zeroFillRequests: make(chan struct{}, 1),
		stopRequested:    make(chan struct{}),
	}
	if err := segments.readAt(w.buffer, offset-offset%blockBytes); err != nil {
		return nil, err
	}
	w.syncedOffset.Store(offset)
	w.writtenOffset.Store(offset)
	w.appendedOffset.Store(offset)
	if segments.getEndOffset() == offset {
		if err := segments.addZeroFilledSegment(offset); err != nil {
			return nil, fmt.Errorf("prepare a segment: %w", err)
		}
	}
	// A log that cannot be written then fails to open, instead of failing at its first entry.
	if err := segments.visitRange(offset, offset+1, func(current *segment, _, _ uint64) error {
		_, err := segments.getWritableFile(current)
		return err
	}); err != nil {
		return nil, err
	}
	w.zeroFiller.Go(w.runZeroFiller)
	return w, nil
}

// appendBatch buffers records, of which recovery keeps all or none.
func (w *writer) appendBatch(records []record) error {
	if err := w.segments.getFailure(); err != nil {
		return err
	}
	totalBytes := 0
	for i := range records {
		payloadBytes := len(records[i].data) + proto.Size(records[i].message)
		if payloadBytes > maxPayloadBytes {
			return fmt.Errorf("record of %d bytes exceeds the limit of %d", payloadBytes, maxPayloadBytes)
		}
		totalBytes += headerBytes + payloadBytes
	}

	w.bufferMutex.Lock()
	defer w.bufferMutex.Unlock()
	buffer := slices.Grow(w.buffer, totalBytes+blockBytes) // with capacity for flush's padding
	offset, syncedOffset := w.appendedOffset.Load(), w.syncedOffset.Load()
	for i := range records {
		current, start := &records[i], len(buffer)
		buffer = append(buffer[:start+headerBytes], current.data...)
		if current.message != nil {
			var err error
			if buffer, err = (proto.MarshalOptions{UseCachedSize: true}).MarshalAppend(buffer, current.message); err != nil {
				return fmt.Errorf("encode record: %w", err)
			}
		}
		sealRecord(buffer[start:], w.seed, offset, syncedOffset, current.kind, i == len(records)-1)
		current.offset, current.sizeBytes = offset, uint64(len(buffer)-start)
		offset += current.sizeBytes
	}
	w.buffer = buffer
	w.appendedOffset.Store(offset)
	return nil
}

// flushIfFull bounds the buffer.
func (w *writer) flushIfFull() error {
	writtenOffset := w.writtenOffset.Load()
	if w.appendedOffset.Load()-writtenOffset < w.segments.limits.bufferBytes {
		return nil
	}
	return w.flush()
}

// flush writes the buffer, with one write per segment. appendBatch can run during the write.
func (w *writer) flush() error {
	w.flushMutex.Lock()
	defer w.flushMutex.Unlock()
	if err := w.segments.getFailure(); err != nil || w.appendedOffset.Load() == w.writtenOffset.Load() {
		return err
	}
	w.bufferMutex.Lock()
	data, endOffset := w.buffer, w.appendedOffset.Load()
	partialBytes := len(data) % blockBytes
	w.buffer = append(w.idleBuffer[:0], data[len(data)-partialBytes:]...)
	w.bufferMutex.Unlock()

	startOffset := endOffset - uint64(len(data))
	data = append(data, zeros[:(blockBytes-partialBytes)%blockBytes]...)
	if err := w.segments.writeAt(data, startOffset); err != nil {
		return w.segments.recordFailure(fmt.Errorf("write raft log: %w", err))
	}
	w.writtenOffset.Store(endOffset)
	w.idleBuffer = nil
	if uint64(cap(data)) <= w.segments.limits.bufferBytes {
		w.idleBuffer = data
	}
	if w.segments.needsSpareSegment(endOffset) {
		notify.Wake(w.zeroFillRequests)
	}
	return nil
}

// syncThrough makes the stream durable up to offset at least.
func (w *writer) syncThrough(offset uint64) error {
	if w.syncedOffset.Load() >= offset {
		return w.segments.getFailure()
	}
	w.syncMutex.Lock()
	defer w.syncMutex.Unlock()
	if w.syncedOffset.Load() >= offset {
		return w.segments.getFailure()
	}
	if err := w.flush(); err != nil {
		return err
	}
	writtenOffset := w.writtenOffset.Load()
	err := w.segments.syncRange(w.syncedOffset.Load(), writtenOffset)
	if err == nil && w.observeSync != nil {
		err = w.observeSync(writtenOffset)
	}
	if err != nil {
		return w.segments.recordFailure(fmt.Errorf("sync raft log: %w", err))
	}
	w.syncedOffset.Store(writtenOffset)
	return nil
}

func (w *writer) syncAll() error {
	return w.syncThrough(w.appendedOffset.Load())
}

// runZeroFiller prepares segments until stop. Its failure, usually a full disk, does not fail the
// log, which continues in its spare and recycled segments.
func (w *writer) runZeroFiller() {
	for wasFailing := false; ; {
		select {
		case <-w.stopRequested:
			return
		case <-w.zeroFillRequests:
		}
		var err error
		for err == nil && w.segments.needsSpareSegment(w.writtenOffset.Load()) {
			err = w.segments.addZeroFilledSegment(w.writtenOffset.Load())
		}
		if err != nil && !wasFailing && w.segments.getFailure() == nil {
			slog.Warn("cannot prepare a raft log segment", "directory", w.segments.directory, "error", err)
		}
		wasFailing = err != nil
		if wasFailing {
			select {
			case <-w.stopRequested:
			case <-time.After(zeroFillRetryInterval):
			}
		}
	}
}

// stop fails later writes with ErrClosed and waits for those in progress.
func (w *writer) stop() {
	w.syncMutex.Lock()
	defer w.syncMutex.Unlock()
	w.flushMutex.Lock()
	defer w.flushMutex.Unlock()
	_ = w.segments.recordFailure(ErrClosed)
	close(w.stopRequested)
	w.zeroFiller.Wait()
}

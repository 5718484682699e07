package bulk

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/pacing"
	"github.com/porchester-graph/bulkmover/move/storemachine"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

var errExportsClosed = errors.New("the node's exports are closed")

// Exports builds a node's chunks and change batches and holds their files in memory, within a
// budget. It is safe for concurrent use.
type Exports struct {
	closed     chan struct{}
	activities activityClock

	// mutex guards the fields below and the files' fields.
	mutex                     sync.Mutex
	chunkBudget, changeBudget exportBudget
	// files holds each file that has a reference or a reader.
	files map[exportKey]*exportedFile
}

type exportKey struct{ checksumHigh, checksumLow, size uint64 }

func getExportKey(file *clusterpb.File) exportKey {
	return exportKey{file.GetChecksumHigh(), file.GetChecksumLow(), file.GetSize()}
}

type exportedFile struct {
	key    exportKey
	buffer *move.Buffer
	// budget is charged the buffer's size.
	budget *exportBudget
	// referenceCount counts the unreleased exports with this content.
	referenceCount, readerCount int
	// expiresAt applies while readerCount is 0.
	expiresAt   time.Time
	expiryTimer *time.Timer
}

// exportBudget admits exports in order of priority, then of arrival.
type exportBudget struct {
	// availableBytes is negative after a cutover export, a forwarded file or a file over its limit has overdrawn it.
	availableBytes int64
	waiters        []*exportWaiter
}

type exportWaiter struct {
	byteCount int64
	priority  clusterpb.Priority
	// admitted is closed once byteCount has been deducted.
	admitted chan struct{}
}

// addBytes changes the available bytes, and admits the waiters that fit.
func (b *exportBudget) addBytes(byteCount int64) {
	b.availableBytes += byteCount
	for len(b.waiters) > 0 {
		waiter := b.waiters[0]
		if waiter.byteCount > b.availableBytes && waiter.priority != clusterpb.Priority_PRIORITY_CUTOVER {
			return
		}
		b.availableBytes -= waiter.byteCount
		b.waiters = b.waiters[1:]
		close(waiter.admitted)
	}
}

// newExports gives change batches their own budget, so that they never wait behind chunks.
func newExports(chunkBudgetBytes, changeBudgetBytes int64) *Exports {
	return &Exports{
		closed:       make(chan struct{}),
		chunkBudget:  exportBudget{availableBytes: chunkBudgetBytes},
		changeBudget: exportBudget{availableBytes: changeBudgetBytes},
		files:        map[exportKey]*exportedFile{},
	}
}

// Close releases every file and fails later and waiting exports. Open readers stay valid.
func (e *Exports) Close() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if !e.isClosed() {
		close(e.closed)
	}
	for _, held := range e.files {
		held.referenceCount = 0
		e.freeUnusedFile(held)
	}
}

func (e *Exports) isClosed() bool {
	select {
	case <-e.closed:
		return true
	default:
		return false
	}
}

// Export builds the requested chunk or change batch. It calls openView only once it has its share of
// the budget, so that a waiting export pins no snapshot; openView must wait for request.MinIndex.
// A file that is not inline is held until Release, or until it has had no reader for 5 seconds.
func (e *Exports) Export(
	ctx context.Context, request *clusterpb.ExportRequest, openView func() (move.View, error), pacer pacing.Pacer,
) (*clusterpb.ExportResponse, error) {
	budget, maxBytes := &e.changeBudget, uint64(transfer.MaxChangeFileBytes)
	if request.GetChanges() == nil {
		budget, maxBytes = &e.chunkBudget, transfer.MaxChunkFileBytes
	}
	if request.MaxChunkBytes > 0 {
		maxBytes = min(maxBytes, request.MaxChunkBytes)
	}
	if err := e.reserveBytes(ctx, budget, int64(maxBytes), request.Priority); err != nil {
		return nil, err
	}
	e.activities.beginActivity(SendExport)
	response, buffer, err := buildExport(ctx, request, int(maxBytes), openView, pacer)
	e.activities.endActivity(SendExport)

	e.mutex.Lock()
	defer e.mutex.Unlock()
	defer budget.addBytes(int64(maxBytes))
	if buffer == nil {
		return response, err
	}
	if e.isClosed() {
		buffer.Release()
		return nil, errExportsClosed
	}
	e.holdFile(getExportKey(response.Transfer.ListStagedFiles()[0]), buffer, budget)
	return response, nil
}

func (e *Exports) reserveBytes(ctx context.Context, budget *exportBudget, byteCount int64, priority clusterpb.Priority) error {
	if e.isClosed() {
		return errExportsClosed
	}
	waiter := &exportWaiter{byteCount: byteCount, priority: priority, admitted: make(chan struct{})}
	e.mutex.Lock()
	index := len(budget.waiters)
	for index > 0 && budget.waiters[index-1].priority.GetRank() < priority.GetRank() {
		index--
	}
	budget.waiters = slices.Insert(budget.waiters, index, waiter)
	budget.addBytes(0)
	e.mutex.Unlock()

	err := errExportsClosed
	select {
	case <-waiter.admitted:
		return nil
	case <-e.closed:
	case <-ctx.Done():
		err = fmt.Errorf("wait for %d bytes of export memory: %w", byteCount, ctx.Err())
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if index := slices.Index(budget.waiters, waiter); index >= 0 {
		budget.waiters = slices.Delete(budget.waiters, index, index+1)
		byteCount = 0 // It was not deducted.
	}
	budget.addBytes(byteCount)
	return err
}

// tryReserveChunkBytes takes memory from the chunks' budget, ahead of waiting exports, and up to overdraftBytes past it.
func (e *Exports) tryReserveChunkBytes(byteCount, overdraftBytes int64) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	isAvailable := byteCount <= e.chunkBudget.availableBytes+overdraftBytes
	if isAvailable {
		e.chunkBudget.availableBytes -= byteCount
	}
	return isAvailable
}

func (e *Exports) releaseChunkBytes(byteCount int64) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.chunkBudget.addBytes(byteCount)
}

// buildExport returns a buffer only if it succeeds and the transfer has a file that is not inline.
func buildExport(
	ctx context.Context, request *clusterpb.ExportRequest, maxBytes int, openView func() (move.View, error), pacer pacing.Pacer,
) (*clusterpb.ExportResponse, *move.Buffer, error) {
	if request.Kind == nil {
		return nil, nil, fmt.Errorf("the export request for store %d has neither a range nor changes", request.StoreId)
	}
	view, err := openView()
	if err != nil {
		return nil, nil, err
	}
	defer view.Close()
	state := view.GetState()
	if state.AppliedIndex < request.MinIndex {
		return nil, nil, fmt.Errorf("store %d is at index %d, below min_index %d", request.StoreId, state.AppliedIndex, request.MinIndex)
	}
	var buffer *move.Buffer
	exported := &clusterpb.Transfer{}
	if changes := request.GetChanges(); changes != nil {
		exported.Changes, buffer, err = view.ExportChanges(ctx, changes, maxBytes, pacer)
		if buffer != nil && buffer.Size() <= move.MaxInlineBytes {
			exported.Changes.File.InlineData, buffer = buffer.TakeBytes(), nil
		}
	} else {
		exported.Chunks = make([]*clusterpb.Chunk, 1)
		exported.Chunks[0], buffer, err = view.ExportChunk(ctx, request.GetRange(), maxBytes, pacer)
		if request.InlineChunk && buffer != nil {
			exported.Chunks[0].File.InlineData, buffer = buffer.TakeBytes(), nil
		}
	}
	if unreadable, isUnreadable := errors.AsType[*move.UnreadableKeyError](err); isUnreadable && request.ReportsDamage {
		return &clusterpb.ExportResponse{
			State: state, NextReadableKey: unreadable.NextKey, NewerRecords: unreadable.NewerRecords,
		}, nil, nil
	}
	if errors.Is(err, storemachine.ErrBelowFloor) {
		return &clusterpb.ExportResponse{State: state}, nil, nil
	}
	if err != nil {
		buffer.Release()
		return nil, nil, err
	}
	response := &clusterpb.ExportResponse{Transfer: exported, State: state}
	if buffer != nil {
		response.BlockSizes = buffer.BlockSizes
	}
	return response, buffer, nil
}

// holdFile takes ownership of buffer. It requires e.mutex.
func (e *Exports) holdFile(key exportKey, buffer *move.Buffer, budget *exportBudget) {
	held := e.files[key]
	if held == nil {
		held = &exportedFile{key: key, buffer: buffer, budget: budget}
		held.expiryTimer = time.AfterFunc(transfer.UnreadExportTimeout, func() { e.expireFile(held) })
		e.files[key] = held
		budget.addBytes(-buffer.Size())
	} else {
		buffer.Release()
	}
	held.referenceCount++
	held.postponeExpiry()
}

func (f *exportedFile) postponeExpiry() {
	f.expiresAt = time.Now().Add(transfer.UnreadExportTimeout)
	f.expiryTimer.Reset(transfer.UnreadExportTimeout)
}

func (e *Exports) expireFile(held *exportedFile) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if held.readerCount == 0 && !time.Now().Before(held.expiresAt) {
		held.referenceCount = 0
		e.freeUnusedFile(held)
	}
}

// freeUnusedFile requires e.mutex.
func (e *Exports) freeUnusedFile(held *exportedFile) {
	if held.referenceCount > 0 || held.readerCount > 0 || e.files[held.key] != held {
		return
	}
	delete(e.files, held.key)
	held.expiryTimer.Stop()
	held.budget.addBytes(held.buffer.Size())
	held.buffer.Release()
}

// Release drops the reference of one Export. It ignores a file that is not held.
func (e *Exports) Release(file *clusterpb.File) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if held := e.files[getExportKey(file)]; held != nil && held.referenceCount > 0 {
		held.referenceCount--
		e.freeUnusedFile(held)
	}
}

// OpenFile returns a reader of file, or false if it is not held. The reader is for one goroutine. It
// keeps the file, and its share of the budget, until it is closed.
func (e *Exports) OpenFile(file *clusterpb.File) (io.ReadCloser, bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	held := e.files[getExportKey(file)]
	if held == nil {
		return nil, false
	}
	held.readerCount++
	return &exportReader{exports: e, held: held}, true
}

type exportReader struct {
	exports *Exports
	// held is nil after Close.
	held   *exportedFile
	offset int64
}

func (r *exportReader) Read(destination []byte) (int, error) {
	if r.held == nil {
		return 0, io.ErrClosedPipe
	}
	byteCount, err := r.held.buffer.ReadAt(destination, r.offset)
	r.offset += int64(byteCount)
	return byteCount, err
}

func (r *exportReader) Close() error {
	r.exports.mutex.Lock()
	defer r.exports.mutex.Unlock()
	if r.held != nil {
		r.held.readerCount--
		r.held.postponeExpiry()
		r.exports.freeUnusedFile(r.held)
		r.held = nil
	}
	return nil
}

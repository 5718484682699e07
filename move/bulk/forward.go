package bulk

import (
	"context"
	"io"
	"slices"
	"sync"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
)

// forwardedFiles holds the downloads that other receivers read while they arrive. Their blocks count against the
// memory for exported chunks, which they may overdraw by reservedBytes: exports would otherwise leave them none.
type forwardedFiles struct {
	exports       *Exports
	reservedBytes int64
	// offered announces each new element of files, and each staging of one.
	offered notify.Signal

	// mutex guards files and the fields of each file.
	mutex sync.Mutex
	files map[exportKey]*forwardedFile
}

// forwardedFile is the part of a file that has arrived. Its methods do nothing on nil.
type forwardedFile struct {
	owner *forwardedFiles
	key   exportKey
	// changed announces a new block, and hasEnded.
	changed notify.Signal

	// The first freedCount elements of blocks are nil. The others are charged to the exports. The download has finished with
	// the first writtenCount.
	blocks                   []*block
	freedCount, writtenCount int
	// readers are open. No block is freed before openedCount has reached expectedReaderCount, or if that is 0.
	readers                          []*forwardedReader
	openedCount, expectedReaderCount int
	// hasEnded is true once no further block will be added, whether or not the file is complete.
	hasEnded bool
	// isReleased is true once the download has been closed. All blocks are freed when there is no reader either.
	isReleased bool
}

func newForwardedFiles(exports *Exports, reservedBytes int64) *forwardedFiles {
	return &forwardedFiles{exports: exports, reservedBytes: reservedBytes, files: map[exportKey]*forwardedFile{}}
}

// offerFile returns a file that the caller must fill and release, or nil if it is offered already.
func (f *forwardedFiles) offerFile(file *clusterpb.File, expectedReaderCount int) *forwardedFile {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	key := getExportKey(file)
	if f.files[key] != nil {
		return nil
	}
	f.files[key] = &forwardedFile{owner: f, key: key, expectedReaderCount: expectedReaderCount}
	f.offered.Broadcast()
	return f.files[key]
}

// openFile returns a reader whose Read waits for more of the file until ctx ends, or nil if the start of file is not offered.
func (f *forwardedFiles) openFile(ctx context.Context, file *clusterpb.File) io.ReadCloser {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	offered := f.files[getExportKey(file)]
	if offered == nil || offered.freedCount > 0 {
		return nil
	}
	reader := &forwardedReader{ctx: ctx, file: offered}
	offered.readers, offered.openedCount = append(offered.readers, reader), offered.openedCount+1
	return reader
}

// appendBlock takes ownership of b. Without memory for it, the offer ends, and the readers continue from the holder.
// Such a block is left to the garbage collector, because the download has yet to write it.
func (f *forwardedFile) appendBlock(b *block) {
	f.update(func() {
		if f.hasEnded = f.hasEnded || !f.owner.exports.tryReserveChunkBytes(int64(len(b.data)), f.owner.reservedBytes); !f.hasEnded {
			f.blocks = append(f.blocks, b)
		}
	})
}

func (f *forwardedFile) endContent() {
	f.update(func() { f.hasEnded = true })
}

// recordWrittenBlock follows the download's last use of each block, in order.
func (f *forwardedFile) recordWrittenBlock() {
	f.owner.mutex.Lock()
	defer f.owner.mutex.Unlock()
	f.writtenCount++
	f.freeUnusedBlocksLocked()
}

func (f *forwardedFile) release() {
	f.update(func() {
		f.isReleased = true
		f.freeUnusedBlocksLocked()
	})
}

// freeUnusedBlocksLocked frees the blocks that neither the download nor a reader needs, so that the next ones reuse memory
// that is in the CPU's cache. It ends the offer of a released file that has no reader.
func (f *forwardedFile) freeUnusedBlocksLocked() {
	endIndex := min(f.writtenCount, len(f.blocks))
	if f.isReleased && len(f.readers) == 0 {
		endIndex = len(f.blocks)
		delete(f.owner.files, f.key)
	} else if f.expectedReaderCount == 0 || f.openedCount < f.expectedReaderCount {
		return
	}
	for _, reader := range f.readers {
		endIndex = min(endIndex, reader.nextIndex-1)
	}
	for ; f.freedCount < endIndex; f.freedCount++ {
		freed := f.blocks[f.freedCount]
		f.blocks[f.freedCount] = nil
		f.owner.exports.releaseChunkBytes(int64(len(freed.data)))
		freed.release()
	}
}

func (f *forwardedFile) update(change func()) {
	if f == nil {
		return
	}
	f.owner.mutex.Lock()
	change()
	f.owner.mutex.Unlock()
	f.changed.Broadcast()
}

type forwardedReader struct {
	ctx  context.Context
	file *forwardedFile
	// unread is the remainder of the block before nextIndex. The owner's mutex guards changes of nextIndex.
	unread    []byte
	nextIndex int
}

func (r *forwardedReader) Read(destination []byte) (int, error) {
	if len(r.unread) == 0 {
		if err := r.file.changed.WaitUntil(r.ctx, r.takeNextBlock); err != nil {
			return 0, err
		}
		if len(r.unread) == 0 {
			return 0, io.EOF
		}
	}
	byteCount := copy(destination, r.unread)
	r.unread = r.unread[byteCount:]
	return byteCount, nil
}

// takeNextBlock returns false if the next block may still arrive.
func (r *forwardedReader) takeNextBlock() bool {
	r.file.owner.mutex.Lock()
	defer r.file.owner.mutex.Unlock()
	if r.nextIndex == len(r.file.blocks) {
		return r.file.hasEnded
	}
	r.unread = r.file.blocks[r.nextIndex].data
	r.nextIndex++
	r.file.freeUnusedBlocksLocked()
	return true
}

func (r *forwardedReader) Close() error {
	r.file.update(func() {
		r.file.readers = slices.DeleteFunc(r.file.readers, func(other *forwardedReader) bool { return other == r })
		r.file.freeUnusedBlocksLocked()
	})
	return nil
}

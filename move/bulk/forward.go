package bulk

import (
	"context"
	"io"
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

	blocks []*block
	// sizeBytes is the size of blocks, which is charged to the exports.
	sizeBytes int64
	// hasEnded is true once no further block will be added, whether or not the file is complete.
	hasEnded bool
	// referenceCount counts the download and the readers. The blocks are released when it reaches 0.
	referenceCount int
}

func newForwardedFiles(exports *Exports, reservedBytes int64) *forwardedFiles {
	return &forwardedFiles{exports: exports, reservedBytes: reservedBytes, files: map[exportKey]*forwardedFile{}}
}

// offerFile returns a file that the caller must fill and release, or nil if it is offered already.
func (f *forwardedFiles) offerFile(file *clusterpb.File) *forwardedFile {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	key := getExportKey(file)
	if f.files[key] != nil {
		return nil
	}
	f.files[key] = &forwardedFile{owner: f, key: key, referenceCount: 1}
	f.offered.Broadcast()
	return f.files[key]
}

// openFile returns a reader whose Read waits for more of the file until ctx ends, or nil if file is not offered.
func (f *forwardedFiles) openFile(ctx context.Context, file *clusterpb.File) io.ReadCloser {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	offered := f.files[getExportKey(file)]
	if offered == nil {
		return nil
	}
	offered.referenceCount++
	return &forwardedReader{ctx: ctx, file: offered}
}

// appendBlock takes ownership of b. Without memory for it, the offer ends, and the readers continue from the holder.
// Such a block is left to the garbage collector, because the download has yet to write it.
func (f *forwardedFile) appendBlock(b *block) {
	f.update(func() {
		byteCount := int64(len(b.data))
		if f.hasEnded = f.hasEnded || !f.owner.exports.tryReserveChunkBytes(byteCount, f.owner.reservedBytes); !f.hasEnded {
			f.blocks, f.sizeBytes = append(f.blocks, b), f.sizeBytes+byteCount
		}
	})
}

func (f *forwardedFile) endContent() {
	f.update(func() { f.hasEnded = true })
}

func (f *forwardedFile) release() {
	f.update(func() {
		if f.referenceCount--; f.referenceCount > 0 {
			return
		}
		for _, b := range f.blocks {
			b.release()
		}
		delete(f.owner.files, f.key)
		f.owner.exports.releaseChunkBytes(f.sizeBytes)
	})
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
	// unread is the remainder of the block before nextIndex.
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
	return true
}

func (r *forwardedReader) Close() error {
	r.file.release()
	return nil
}

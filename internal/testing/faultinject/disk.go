package faultinject

import (
	"cmp"
	"io/fs"
	"math"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// pageBytes is the unit of writeback and of space allocation.
const pageBytes = 4096

func roundUpToPage(byteCount int64) int64 {
	return (byteCount + pageBytes - 1) / pageBytes * pageBytes
}

// WrapFS returns base with the node's disk limits and faults.
func (i *Injector) WrapFS(base vfs.FS) vfs.FS {
	if i.isPassThrough() {
		return base
	}
	if i.volatileDisk != nil {
		base = i.volatileDisk.fs
	}
	return &limitedFS{FS: base, injector: i}
}

type limitedFS struct {
	vfs.FS
	injector *Injector
}

func (l *limitedFS) Unwrap() vfs.FS { return l.FS }

func (l *limitedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := l.FS.Create(name, category)
	return l.wrapFile(name, file, err)
}

func (l *limitedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := l.FS.Open(name, options...)
	return l.wrapFile(name, file, err)
}

func (l *limitedFS) OpenReadWrite(
	name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption,
) (vfs.File, error) {
	file, err := l.FS.OpenReadWrite(name, category, options...)
	return l.wrapFile(name, file, err)
}

func (l *limitedFS) OpenDir(name string) (vfs.File, error) {
	file, err := l.FS.OpenDir(name)
	return l.wrapFile(name, file, err)
}

func (l *limitedFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := l.FS.ReuseForWrite(oldName, newName, category)
	return l.wrapFile(newName, file, err)
}

func (l *limitedFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	faults := l.injector.faults.Load()
	if faults.DiskCapacityBytes == 0 {
		return l.FS.GetDiskUsage(path)
	}
	usedBytes := min(MeasureDirectory(faults.DataDirectory), faults.DiskCapacityBytes)
	return vfs.DiskUsage{
		TotalBytes: faults.DiskCapacityBytes, UsedBytes: usedBytes, AvailBytes: faults.DiskCapacityBytes - usedBytes,
	}, nil
}

func (l *limitedFS) wrapFile(name string, file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	wrapped := &limitedFile{File: file, injector: l.injector, descriptor: file.Fd(), path: name}
	if path, err := filepath.Abs(name); err == nil {
		wrapped.path = path
	}
	if info, err := file.Stat(); err == nil && !info.IsDir() {
		wrapped.allocatedBytes = roundUpToPage(info.Size())
		wrapped.memoryInode = getMemoryInode(wrapped.descriptor)
	}
	return wrapped, nil
}

type limitedFile struct {
	vfs.File
	injector   *Injector
	descriptor uintptr
	path       string
	// memoryInode is 0 unless the file is on tmpfs.
	memoryInode uint64

	mutex sync.Mutex
	// offset is the position of Read and Write.
	offset int64
	// allocatedBytes is the length within which a write needs no more space.
	allocatedBytes int64
	// dirtyBytes counts the buffered bytes that have not entered the write queue. They are taken to
	// be the last bytes before writtenBytes, the highest offset written.
	dirtyBytes, writtenBytes int64
	// writeback is the latest request of SyncTo.
	writeback reservation
}

func (f *limitedFile) Read(data []byte) (int, error) {
	byteCount, err := f.chargeRead(f.advanceOffset(0), func() (int, error) { return f.File.Read(data) })
	f.advanceOffset(byteCount)
	return byteCount, err
}

func (f *limitedFile) ReadAt(data []byte, offset int64) (int, error) {
	if f.injector.faults.Load().ReadDelay > 0 {
		f.injector.incrementCount(&f.injector.status.SlowedDiskOperationCount)
		// The delay is read again in each iteration, so that clearing the fault ends a long delay.
		for start := time.Now(); !sleepAtMost(pollInterval, start.Add(f.injector.faults.Load().ReadDelay)); {
			continue
		}
	}
	return f.chargeRead(offset, func() (int, error) { return f.File.ReadAt(data, offset) })
}

// Prefetch waits for its reads on a real device, because the reads that follow are cache hits and do not wait. On
// tmpfs it only queues them, as readahead does.
func (f *limitedFile) Prefetch(offset, length int64) error {
	if f.memoryInode == 0 {
		_, err := f.chargeRead(offset, func() (int, error) { return 0, f.File.Prefetch(offset, length) })
		return err
	}
	info, err := f.Stat()
	if err == nil {
		f.loadPages(time.Now(), offset, min(length, info.Size()-offset))
	}
	return err
}

func (f *limitedFile) chargeRead(offset int64, read func() (int, error)) (byteCount int, err error) {
	start := time.Now()
	var request reservation
	switch {
	case f.memoryInode != 0 && !isDirect(f.descriptor):
		byteCount, err = read()
		request = f.loadPages(start, offset, int64(byteCount))
	case f.memoryInode == 0 && f.descriptor != vfs.InvalidFd && hasReadAccounting():
		request = f.reserveRead(start, measureDeviceReads(func() { byteCount, err = read() }))
	default:
		byteCount, err = read()
		request = f.reserveRead(start, int64(byteCount))
	}
	f.injector.diskReads.waitFor(request)
	return byteCount, err
}

// loadPages queues a read of the pages in a byte range that the page cache model lacks.
func (f *limitedFile) loadPages(now time.Time, offset, length int64) reservation {
	return f.injector.pageCache.addRange(f.memoryInode, offset, length,
		func(absentBytes int64) reservation { return f.reserveRead(now, absentBytes) })
}

func (f *limitedFile) reserveRead(now time.Time, deviceBytes int64) reservation {
	if deviceBytes == 0 {
		return reservation{}
	}
	if profile := f.injector.profile; profile.diskReadsPerSecond > 0 {
		deviceBytes = max(deviceBytes, int64(profile.diskBytesPerSecond/profile.diskReadsPerSecond))
	}
	return f.reserveDisk(&f.injector.diskReads, now, deviceBytes)
}

func (f *limitedFile) reserveDisk(queue *rateQueue, now time.Time, byteCount int64) reservation {
	if faults := f.injector.faults.Load(); faults.DiskBytesPerSecond > 0 || faults.SyncDelay > 0 {
		f.injector.incrementCount(&f.injector.status.SlowedDiskOperationCount)
	}
	return queue.reserve(now, byteCount)
}

// advanceOffset returns the new offset.
func (f *limitedFile) advanceOffset(byteCount int) int64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.offset += int64(byteCount)
	return f.offset
}

func (f *limitedFile) Write(data []byte) (int, error) {
	byteCount, err := f.chargeWrite(f.advanceOffset(0), len(data), func() (int, error) { return f.File.Write(data) })
	f.advanceOffset(byteCount)
	return byteCount, err
}

func (f *limitedFile) WriteAt(data []byte, offset int64) (int, error) {
	return f.chargeWrite(offset, len(data), func() (int, error) { return f.File.WriteAt(data, offset) })
}

func (f *limitedFile) chargeWrite(offset int64, length int, write func() (int, error)) (int, error) {
	if err := f.allocateThrough(offset + int64(length)); err != nil {
		return 0, err
	}
	if f.descriptor != vfs.InvalidFd && isDirect(f.descriptor) {
		if f.memoryInode != 0 {
			f.injector.pageCache.removeRange(f.memoryInode, offset, int64(length))
		}
		defer f.injector.diskWrites.waitFor(f.reserveDisk(&f.injector.diskWrites, time.Now(), int64(length)))
		return write()
	}
	byteCount, err := write()
	if f.memoryInode != 0 {
		f.injector.pageCache.addRange(f.memoryInode, offset, int64(byteCount),
			func(int64) reservation { return reservation{} })
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.dirtyBytes += int64(byteCount)
	f.writtenBytes = max(f.writtenBytes, offset+int64(byteCount))
	return byteCount, err
}

func (f *limitedFile) Preallocate(offset, length int64) error {
	if err := f.allocateThrough(offset + length); err != nil {
		return err
	}
	return f.File.Preallocate(offset, length)
}

func (f *limitedFile) allocateThrough(end int64) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if end <= f.allocatedBytes {
		return nil
	}
	end = roundUpToPage(end)
	if !f.injector.space.allocateBytes(uint64(end - f.allocatedBytes)) {
		f.injector.incrementCount(&f.injector.status.RejectedWriteCount)
		return &fs.PathError{Op: "write", Path: f.path, Err: syscall.ENOSPC}
	}
	f.allocatedBytes = end
	return nil
}

// queueDirtyBytes queues the writeback of the dirty bytes before offset end.
func (f *limitedFile) queueDirtyBytes(end int64) reservation {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	byteCount := max(0, f.dirtyBytes-max(0, f.writtenBytes-end))
	f.dirtyBytes -= byteCount
	f.writeback = f.reserveDisk(&f.injector.diskWrites, time.Now(), roundUpToPage(byteCount))
	return f.writeback
}

func (f *limitedFile) Sync() error     { return f.chargeSync(f.File.Sync) }
func (f *limitedFile) SyncData() error { return f.chargeSync(f.File.SyncData) }

func (f *limitedFile) chargeSync(syncFile func() error) error {
	if faults := f.injector.faults.Load(); faults.FailNextSync != "" {
		prefix := filepath.Join(faults.DataDirectory, faults.FailNextSync) + "/"
		if strings.HasPrefix(f.path+"/", prefix) && f.injector.claimSyncFailure(faults.Revision) {
			return &fs.PathError{Op: "sync", Path: f.path, Err: syscall.EIO}
		}
	}
	isCounted := f.injector.faults.Load().SyncDelay > 0
	request := f.queueDirtyBytes(math.MaxInt64)
	f.injector.volatileDisk.waitForPower()
	err := syncFile()
	f.injector.volatileDisk.waitForPower()
	f.injector.diskWrites.waitFor(request)
	// The delay is read again in each iteration, so that clearing the fault ends a long delay.
	for start := time.Now(); ; {
		delay := f.injector.faults.Load().SyncDelay
		if delay > 0 && !isCounted {
			// The fault was set during this sync.
			isCounted = true
			f.injector.incrementCount(&f.injector.status.SlowedDiskOperationCount)
		}
		if sleepAtMost(pollInterval, start.Add(cmp.Or(delay, f.injector.profile.syncDelay))) {
			return err
		}
	}
}

// SyncTo behaves as sync_file_range does: it waits for the previous writeback and starts the next.
// If the underlying file system performs a full sync instead, that is charged.
func (f *limitedFile) SyncTo(length int64) (fullSync bool, err error) {
	f.mutex.Lock()
	previous := f.writeback
	f.mutex.Unlock()
	f.injector.diskWrites.waitFor(previous)
	f.queueDirtyBytes(length)
	if fullSync, err = f.File.SyncTo(length); err == nil && fullSync {
		err = f.chargeSync(func() error { return nil })
	}
	return fullSync && err == nil, err
}

// Close waits for the writeback of dirty bytes, which bounds the write queue.
func (f *limitedFile) Close() error {
	f.mutex.Lock()
	isDirty := f.dirtyBytes > 0
	f.mutex.Unlock()
	if isDirty {
		f.injector.diskWrites.waitFor(f.queueDirtyBytes(math.MaxInt64))
	}
	return f.File.Close()
}

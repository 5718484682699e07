package partition

import (
	"container/list"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// descriptorPool bounds the descriptors of the tables of all stores, apart from the size of the table cache.
//
// Pebble keeps a file open for each table in that cache, and a miss reads the table's footer and properties from the
// disk, even if the requested block is cached. With the pool, every table can stay in the cache. A table whose
// descriptor was closed opens it again only to read an uncached block. See journal/many-tables.md.
type descriptorPool struct {
	limit int

	mutex sync.Mutex
	// openCount exceeds limit only while idleTables is empty.
	openCount int
	// idleTables has each *pooledTable with a descriptor and no read in progress, the least recently used first.
	idleTables list.List
}

// closeExcessLocked closes idle descriptors until the pool is within its limit.
func (p *descriptorPool) closeExcessLocked() {
	for p.openCount > p.limit && p.idleTables.Len() > 0 {
		_ = p.idleTables.Front().Value.(*pooledTable).closeIdleLocked() // The file was only read.
	}
}

// pooledFS takes the descriptors of tables from a pool. A table never changes, and Pebble closes it before removing it.
type pooledFS struct {
	vfs.FS
	pool *descriptorPool
}

func (fs *pooledFS) Unwrap() vfs.FS { return fs.FS }

func (fs *pooledFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if !strings.HasSuffix(path, tableSuffix) {
		return fs.FS.Open(path, options...)
	}
	table := &pooledTable{fs: fs, path: path, options: options}
	if err := table.useDescriptor(func(vfs.File) error { return nil }); err != nil {
		return nil, err
	}
	return table, nil
}

// pooledTable is a table file that is open for reading. It has the methods that Pebble calls on such a file.
type pooledTable struct {
	vfs.File // Always nil.
	fs       *pooledFS
	path     string
	options  []vfs.OpenOption

	// The pool's mutex guards these fields. descriptor is nil while the file is closed.
	descriptor vfs.File
	readCount  int
	idleEntry  *list.Element
}

// useDescriptor calls use with the table's descriptor, which it opens if necessary.
func (t *pooledTable) useDescriptor(use func(descriptor vfs.File) error) error {
	pool := t.fs.pool
	pool.mutex.Lock()
	t.readCount++
	if t.idleEntry != nil {
		pool.idleTables.Remove(t.idleEntry)
		t.idleEntry = nil
	}
	descriptor := t.descriptor
	pool.mutex.Unlock()
	defer t.releaseDescriptor()
	if descriptor == nil {
		var err error
		if descriptor, err = t.openDescriptor(); err != nil {
			return err
		}
	}
	return use(descriptor)
}

// openDescriptor can wait for the disk, so it opens the file without the pool's mutex.
func (t *pooledTable) openDescriptor() (vfs.File, error) {
	opened, err := t.fs.FS.Open(t.path, t.options...)
	if err != nil {
		return nil, err
	}
	pool := t.fs.pool
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if t.descriptor != nil {
		return t.descriptor, opened.Close() // A concurrent read has opened it too.
	}
	t.descriptor = opened
	pool.openCount++
	pool.closeExcessLocked()
	return opened, nil
}

func (t *pooledTable) releaseDescriptor() {
	pool := t.fs.pool
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	t.readCount--
	if t.readCount == 0 && t.descriptor != nil {
		t.idleEntry = pool.idleTables.PushBack(t)
		pool.closeExcessLocked()
	}
}

func (t *pooledTable) closeIdleLocked() error {
	pool, descriptor := t.fs.pool, t.descriptor
	pool.idleTables.Remove(t.idleEntry)
	pool.openCount--
	t.descriptor, t.idleEntry = nil, nil
	return descriptor.Close()
}

// Close must not overlap a read.
func (t *pooledTable) Close() error {
	t.fs.pool.mutex.Lock()
	defer t.fs.pool.mutex.Unlock()
	if t.descriptor == nil {
		return nil
	}
	return t.closeIdleLocked()
}

func (t *pooledTable) ReadAt(output []byte, offset int64) (byteCount int, err error) {
	err = t.useDescriptor(func(descriptor vfs.File) error {
		byteCount, err = descriptor.ReadAt(output, offset)
		return err
	})
	return byteCount, err
}

func (t *pooledTable) Prefetch(offset, length int64) error {
	return t.useDescriptor(func(descriptor vfs.File) error { return descriptor.Prefetch(offset, length) })
}

func (t *pooledTable) Stat() (info vfs.FileInfo, err error) {
	err = t.useDescriptor(func(descriptor vfs.File) error {
		info, err = descriptor.Stat()
		return err
	})
	return info, err
}

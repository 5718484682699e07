// Package staging holds the files that a replica has received and may have to apply.
//
// An Area owns its directory, which has one subdirectory per store. A file is named after its
// checksum and size, and gets that name only once its content is verified and synced. When Stage
// returns nil, the file and its name are durable. Removals are not synced: a file that reappears
// after power loss is collected again. All methods are safe for concurrent use.
package staging

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/filesystem"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

const (
	defaultMaxUnappliedBytes = 2 << 30 // per store
	unappliedRetention       = transfer.UnappliedFileRetention
	// A node keeps applied files for a peer whose download failed. That peer can be a whole window behind, and
	// falls further behind while it fetches. Most such files are links to a store's tables, and take no space.
	defaultMaxAppliedBytes = 2 << 30
	appliedRetention       = 20 * time.Second

	// unknownUseCount is the useCount of a file from before a restart.
	unknownUseCount = 2

	// fileNameFormat has the checksum, the size and the version of the naming scheme.
	fileNameFormat = "%016x%016x-%d.v1.sst"
	partialSuffix  = ".partial"
	removedSuffix  = ".removed"
)

var (
	// ErrFull reports that a file would take its store past the limit on unapplied bytes.
	ErrFull = errors.New("staging area is full")
	// ErrDamaged reports that content does not match its file's size or checksum.
	ErrDamaged = errors.New("file content is damaged")
	// ErrStoreRemoved reports that RemoveStore ended a call to Stage.
	ErrStoreRemoved = errors.New("store was removed from the staging area")
)

// Option configures an Area.
type Option func(*Area)

// WithBufferedWrites stages files through the page cache, so that applying one reads no disk. It is
// off by default because the fsync then sends the whole file to the disk unpaced, which delays log
// syncs. Turn it on if the log is on another disk. See journal/staging-writes.md.
func WithBufferedWrites() Option {
	return func(a *Area) { a.usesBufferedWrites = true }
}

// WriteQueue runs one write to the disk, after it has waited for its turn.
type WriteQueue func(ctx context.Context, write func() error) error

// WithWriteQueue passes every write of a file's content through queue.
func WithWriteQueue(queue WriteQueue) Option {
	return func(a *Area) { a.runWrite = queue }
}

// Area is the staging area of one node.
type Area struct {
	fs                 filesystem.FS
	directory          string
	usesBufferedWrites bool
	runWrite           WriteQueue
	getTime            func() time.Time
	maxUnappliedBytes  uint64
	maxAppliedBytes    uint64

	// mutex guards the fields below, store.files and every stagedFile. It is never held during I/O.
	mutex  sync.Mutex
	stores map[uint64]*store
	// removedDirectories are those of removed stores, which still have to be deleted.
	removedDirectories []*removedDirectory
}

// store is one subdirectory. After RemoveStore, the same store ID gets a new store.
type store struct {
	directory string
	files     map[fileID]*stagedFile
	// ctx is cancelled, under directoryMutex, when the store is removed.
	ctx    context.Context
	cancel context.CancelFunc
	// directoryMutex is held for reading while a name in directory changes, and for writing while
	// directory itself is created or renamed.
	directoryMutex sync.RWMutex
	// hasDirectory is whether directory is durable. It is guarded by directoryMutex.
	hasDirectory bool
}

type fileID struct {
	checksum xxh3.Uint128
	size     uint64
}

// operation is exclusive I/O on one file.
type operation int

const (
	operationNone operation = iota
	operationDownload
	operationVerify
	operationRemove
)

// stagedFile is a file that is on disk or is being downloaded.
type stagedFile struct {
	id    fileID
	store *store
	// While operation is not operationNone, only its owner may remove the file from store.files.
	// It closes operationDone when it ends.
	operation     operation
	operationDone chan struct{}
	// verifiedModTime is the modification time at which the checksum matched; zero after a restart.
	verifiedModTime time.Time
	isApplied       bool
	// useCount is the number of RecordUse calls, and usedAt the time of the latest. Above 1, two commands may name the file.
	useCount int
	usedAt   time.Time
	// retainedSince is the time of MarkApplied if isApplied, else that of the last Stage or of Open;
	// zero for an ingested file that Open found.
	retainedSince time.Time
}

func getFileID(file *clusterpb.File) fileID {
	return fileID{checksum: xxh3.Uint128{Hi: file.GetChecksumHigh(), Lo: file.GetChecksumLow()}, size: file.GetSize()}
}

func (id fileID) formatName() string {
	return fmt.Sprintf(fileNameFormat, id.checksum.Hi, id.checksum.Lo, id.size)
}

func parseFileName(name string) (id fileID, isValid bool) {
	_, err := fmt.Sscanf(name, fileNameFormat, &id.checksum.Hi, &id.checksum.Lo, &id.size)
	return id, err == nil && name == id.formatName()
}

// Open indexes the files in directory as unapplied and removes partial ones. It reads no content.
func Open(fs filesystem.FS, directory string, options ...Option) (*Area, error) {
	a := &Area{
		fs:                fs,
		directory:         directory,
		runWrite:          func(_ context.Context, write func() error) error { return write() },
		getTime:           time.Now,
		maxUnappliedBytes: defaultMaxUnappliedBytes,
		maxAppliedBytes:   defaultMaxAppliedBytes,
		stores:            map[uint64]*store{},
	}
	for _, option := range options {
		option(a)
	}
	if err := a.loadStores(); err != nil {
		return nil, fmt.Errorf("open staging area %s: %w", directory, err)
	}
	return a, nil
}

func (a *Area) loadStores() error {
	if err := filesystem.CreateDirectory(a.fs, a.directory); err != nil {
		return err
	}
	names, err := a.fs.List(a.directory)
	if err != nil {
		return err
	}
	for _, name := range names {
		if storeID, parseErr := strconv.ParseUint(name, 10, 64); parseErr == nil {
			err = a.loadStore(a.getOrAddStore(storeID))
		} else if strings.HasSuffix(name, removedSuffix) {
			a.removedDirectories = append(a.removedDirectories,
				&removedDirectory{path: filepath.Join(a.directory, name)})
		}
		if err != nil {
			return err
		}
	}
	// The previous process may have exited before its directory syncs, here and in loadStore.
	return a.syncLoadedDirectory(a.directory)
}

// syncLoadedDirectory repeats a failed sync once, so that a transient error does not keep the node from starting.
// That trusts no more than an exit would, because the next process would find the same names and sync them again.
func (a *Area) syncLoadedDirectory(directory string) error {
	if filesystem.SyncDirectory(a.fs, directory) == nil {
		return nil
	}
	return filesystem.SyncDirectory(a.fs, directory)
}

func (a *Area) loadStore(s *store) error {
	names, err := a.fs.List(s.directory)
	if err != nil {
		return err
	}
	for _, name := range names {
		if id, isValid := parseFileName(name); isValid {
			s.files[id] = &stagedFile{id: id, store: s, retainedSince: a.getTime()}
			// Only an ingest links a file, and a restart must not add such files to the limits. The
			// ingest may have been interrupted, so the file stays until its store is idle.
			if info, err := a.fs.Stat(filepath.Join(s.directory, name)); err == nil && hasOtherLink(info) {
				s.files[id].retainedSince = time.Time{}
			} else {
				s.files[id].useCount, s.files[id].usedAt = unknownUseCount, a.getTime()
			}
		} else if err := a.fs.RemoveAll(filepath.Join(s.directory, name)); err != nil {
			return err
		}
	}
	s.hasDirectory = true
	return a.syncLoadedDirectory(s.directory)
}

// getOrAddStore needs mutex.
func (a *Area) getOrAddStore(storeID uint64) *store {
	s := a.stores[storeID]
	if s == nil {
		s = &store{directory: a.getStoreDirectory(storeID), files: map[fileID]*stagedFile{}}
		s.ctx, s.cancel = context.WithCancel(context.Background())
		a.stores[storeID] = s
	}
	return s
}

func (a *Area) getStoreDirectory(storeID uint64) string {
	return filepath.Join(a.directory, strconv.FormatUint(storeID, 10))
}

func (a *Area) getFilePath(f *stagedFile) string {
	return filepath.Join(f.store.directory, f.id.formatName())
}

// findFile returns nil if there is no such file. It needs mutex.
func (a *Area) findFile(storeID uint64, id fileID) *stagedFile {
	if s := a.stores[storeID]; s != nil {
		return s.files[id]
	}
	return nil
}

// changeNames runs change unless s is removed. RemoveStore waits for it.
func (s *store) changeNames(change func() error) error {
	s.directoryMutex.RLock()
	defer s.directoryMutex.RUnlock()
	if s.ctx.Err() != nil {
		return ErrStoreRemoved
	}
	return change()
}

// beginOperation needs mutex, and f must have no operation.
func (f *stagedFile) beginOperation(kind operation) {
	f.operation, f.operationDone = kind, make(chan struct{})
}

// endOperation records that f is held with verifiedModTime or, if !isHeld, forgets it.
func (a *Area) endOperation(f *stagedFile, isHeld bool, verifiedModTime time.Time) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if f.operation == operationDownload {
		f.retainedSince = a.getTime()
	}
	f.operation, f.verifiedModTime = operationNone, verifiedModTime
	if !isHeld {
		delete(f.store.files, f.id)
	}
	close(f.operationDone)
}

// RecordUse records that a transfer has staged file, and may propose a command that names it. It returns false if the
// file is not held. Two items of a transfer can have the same content, and a repeated request looks like a second item.
// A file with several uses is therefore kept like an unapplied one, whichever commands have been applied.
func (a *Area) RecordUse(storeID uint64, file *clusterpb.File) (isHeld bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	f := a.findFile(storeID, getFileID(file))
	if f == nil || f.operation == operationRemove {
		return false
	}
	f.useCount, f.usedAt = f.useCount+1, a.getTime()
	return true
}

// MarkApplied records that a command no longer needs file, even after power loss. Unless it has several
// uses, the file is now retained only for lagging peers, until it is staged again.
func (a *Area) MarkApplied(storeID uint64, file *clusterpb.File) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if f := a.findFile(storeID, getFileID(file)); f != nil && !f.isApplied {
		f.isApplied, f.retainedSince = true, a.getTime()
	}
}

// ListStores returns, in ascending order, the stores that were staged to and not removed since.
func (a *Area) ListStores() []uint64 {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return slices.Sorted(maps.Keys(a.stores))
}

// GetSizeBytes returns the size of the files that are held, being downloaded or being removed.
func (a *Area) GetSizeBytes() uint64 {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	var sizeBytes uint64
	for _, s := range a.stores {
		for id := range s.files {
			sizeBytes += id.size
		}
	}
	for _, removed := range a.removedDirectories {
		sizeBytes += removed.sizeBytes
	}
	return sizeBytes
}

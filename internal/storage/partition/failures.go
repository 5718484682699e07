package partition

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/porchester-graph/bulkmover/internal/storage/durablefs"
	"github.com/porchester-graph/bulkmover/move"
)

// retryDelay separates the attempts of a failing flush, compaction or manifest write.
const retryDelay = 100 * time.Millisecond

// emptyFlushMessage accompanies the successful flush of an empty memtable. Pebble exports no error value for it.
const emptyFlushMessage = "pebble: empty table"

// newDamagedStoreError returns an error that matches only ErrDamaged, whatever cause matches.
func newDamagedStoreError(cause error) error { return fmt.Errorf("%w: %s", ErrDamaged, cause.Error()) }

// isDamagedFile adds two cases to Pebble's corruption errors: a table that is truncated while it is open
// gives io.EOF, and a bad sector gives EIO. A failed write damages no stored data.
func isDamagedFile(err error) bool {
	pathError, _ := errors.AsType[*os.PathError](err)
	return pebble.IsCorruptionError(err) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) ||
		pathError != nil && pathError.Op == "read" && errors.Is(pathError, syscall.EIO)
}

// IsDamaged reports whether the store has damage that no Restore can replace, such as a malformed state.
func (s *Store) IsDamaged() bool { return s.isDamaged.Load() }

func (s *Store) markDamaged(cause error) {
	if !s.isDamaged.Swap(true) {
		s.logger.Error("store is damaged", "error", cause)
	}
}

// classifyError records a corruption error, and makes it match ErrRangeDamaged or ErrDamaged. A *move.FileError
// concerns a transfer file, not the store.
func (s *Store) classifyError(err error) error {
	if _, isFileError := errors.AsType[*move.FileError](err); err == nil || isFileError {
		return err
	}
	switch {
	case errors.Is(err, ErrDamaged):
		s.markDamaged(err)
	case !errors.Is(err, ErrRangeDamaged) && isDamagedFile(err):
		return fmt.Errorf("%w: %w", s.markFileDamaged(findDamagedPath(err), err), err)
	}
	return err
}

// attributeIngestError keeps an unreadable input of an ingest from counting as damage to the store. The error of a
// table that the store already has matches ErrRangeDamaged.
func attributeIngestError(err error) error {
	if !errors.Is(err, ErrRangeDamaged) && isDamagedFile(err) {
		return errors.New(err.Error())
	}
	return err
}

// detectMissingDirectory marks the store as damaged if cause, from the creation of a file, is due to the loss of its
// directory. It does nothing if the parent is missing too, as on a detached volume: the store's files may then return,
// and a repair could create no replacement.
func (s *Store) detectMissingDirectory(cause error) {
	if !errors.Is(cause, os.ErrNotExist) || s.isClosed.Load() {
		return
	}
	fs := s.engine.fs
	if names, err := fs.List(fs.PathDir(s.directory)); err == nil && !slices.Contains(names, fs.PathBase(s.directory)) {
		s.markDamaged(fmt.Errorf("directory %s is missing: %w", s.directory, cause))
	}
}

func (s *Store) newEventListener(fs *retryFS) *pebble.EventListener {
	// A load that outruns the flushes stalls once for each memtable, several times a second.
	stallLog := &rate.Sometimes{Interval: time.Minute}
	return &pebble.EventListener{
		DataCorruption: func(info pebble.DataCorruptionInfo) { _ = s.markFileDamaged(info.Path, info.Details) },
		BackgroundError: func(err error) {
			if errors.Is(err, pebble.ErrCancelledCompaction) {
				return
			}
			s.detectMissingDirectory(err)
			if err = s.classifyError(err); s.IsDamaged() || errors.Is(err, ErrRangeDamaged) {
				time.Sleep(retryDelay) // Pebble retries at once, and fails before it creates a file.
				return
			}
			fs.hasFailed.Store(true)
			s.logger.Warn("background work failed and will be retried", "error", err)
		},
		FlushBegin: s.memtables.recordFlushBegin,
		FlushEnd: func(info pebble.FlushInfo) {
			s.startSweepIfNeeded()
			if info.Err == nil || info.Err.Error() == emptyFlushMessage {
				s.memtables.recordFlushEnd()
				return
			}
			select {
			case s.flushErrors <- info.Err:
			default:
			}
		},
		WriteStallBegin: func(info pebble.WriteStallBeginInfo) {
			stallLog.Do(func() { s.logger.Warn("writes are stalled", "reason", info.Reason) })
		},
	}
}

// retryFS adapts Pebble to a full disk. Pebble keeps the memtables of a failed flush, but retries
// without a delay, and it treats a failed manifest write as fatal, during Open too.
type retryFS struct {
	vfs.FS
	// hasFailed is set by a background error and delays the next file creation.
	hasFailed atomic.Bool
}

func (fs *retryFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if fs.hasFailed.Swap(false) {
		time.Sleep(retryDelay)
	}
	base := fs.PathBase(name)
	if strings.HasPrefix(base, "marker.manifest.") {
		// Pebble syncs the directory only after this file, so a power loss could keep the marker and
		// lose the manifest that it names.
		if err := durablefs.SyncDirectory(fs.FS, fs.PathDir(name)); err != nil {
			return nil, err
		}
	} else if !strings.HasPrefix(base, manifestPrefix) {
		return fs.FS.Create(name, category)
	}
	for {
		file, err := fs.FS.Create(name, category)
		if err == nil && strings.HasPrefix(base, manifestPrefix) {
			return beginManifestCopy(fs.FS, name, manifestFile{File: file, fs: fs}), nil
		} else if err == nil {
			return manifestFile{File: file, fs: fs}, nil
		}
		if !fs.waitForSpace(err) {
			return nil, err
		}
	}
}

func (fs *retryFS) Unwrap() vfs.FS { return fs.FS }

// waitForSpace reports whether the operation that returned err should be retried, after a delay.
func (fs *retryFS) waitForSpace(err error) bool {
	if !errors.Is(err, syscall.ENOSPC) {
		return false
	}
	time.Sleep(retryDelay)
	return true
}

// manifestFile retries writes until the disk has space. A failed sync is never retried.
type manifestFile struct {
	vfs.File
	fs *retryFS
}

func (f manifestFile) Write(data []byte) (int, error) {
	writtenBytes := 0
	for {
		byteCount, err := f.File.Write(data[writtenBytes:])
		writtenBytes += byteCount
		if !f.fs.waitForSpace(err) {
			return writtenBytes, err
		}
	}
}

package staging

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/filesystem"
)

// Has reports whether file is held and durable. It does not wait for a download. It reads the
// file once after a restart and whenever its size or modification time has changed, and removes it
// if it is damaged.
func (a *Area) Has(storeID uint64, file *clusterpb.File) bool {
	isHeld, err := a.verifyFile(context.Background(), storeID, getFileID(file))
	if err != nil {
		slog.Warn("cannot verify a staged file", "store", storeID, "file", file.FormatChecksum(), "error", err)
	}
	return isHeld
}

// GetPath verifies file as Has does and returns its path, which does not exist if it is not held.
func (a *Area) GetPath(storeID uint64, file *clusterpb.File) string {
	a.Has(storeID, file)
	return filepath.Join(a.getStoreDirectory(storeID), getFileID(file).formatName())
}

// OpenFile opens file for reading; it stays readable if it is removed. The error matches
// os.ErrNotExist if file is not held.
func (a *Area) OpenFile(storeID uint64, file *clusterpb.File) (filesystem.File, error) {
	if !a.Has(storeID, file) {
		return nil, fmt.Errorf("staged file %s of store %d: %w", file.FormatChecksum(), storeID, os.ErrNotExist)
	}
	return a.fs.Open(a.GetPath(storeID, file))
}

// verifyFile reports whether the file is held. It returns false if ctx ends while it waits. An error
// that does not indicate damage, such as EMFILE, is returned and leaves the file in place.
func (a *Area) verifyFile(ctx context.Context, storeID uint64, id fileID) (bool, error) {
	f := a.acquireFile(ctx, storeID, id, operationVerify)
	if f == nil {
		return false, nil
	}
	modTime, err := a.checkContent(f)
	if errors.Is(err, ErrDamaged) || errors.Is(err, os.ErrNotExist) || errors.Is(err, syscall.EIO) {
		if f.store.ctx.Err() == nil {
			slog.Warn("discarding a staged file", "path", a.getFilePath(f), "error", err)
		}
		_ = a.removeFile(f) // the next download replaces a file that cannot be removed
		return false, nil
	}
	a.endOperation(f, true, modTime)
	return err == nil && f.store.ctx.Err() == nil, err
}

// acquireFile waits for any verification of the file, then begins an operation of the given kind.
// It returns nil if the file is absent, being downloaded or being removed, or if ctx ends.
func (a *Area) acquireFile(ctx context.Context, storeID uint64, id fileID, kind operation) *stagedFile {
	for {
		a.mutex.Lock()
		f := a.findFile(storeID, id)
		if f == nil || f.operation == operationDownload || f.operation == operationRemove {
			a.mutex.Unlock()
			return nil
		}
		if f.operation == operationNone {
			f.beginOperation(kind)
			a.mutex.Unlock()
			return f
		}
		operationDone := f.operationDone
		a.mutex.Unlock()
		select {
		case <-operationDone:
		case <-ctx.Done():
			return nil
		}
	}
}

// checkContent returns the modification time at which f is valid. The caller owns f's operation.
func (a *Area) checkContent(f *stagedFile) (time.Time, error) {
	info, err := a.fs.Stat(a.getFilePath(f))
	if err != nil {
		return time.Time{}, err
	}
	if uint64(info.Size()) != f.id.size {
		return time.Time{}, fmt.Errorf("%w: size is %d, expected %d", ErrDamaged, info.Size(), f.id.size)
	}
	if !f.verifiedModTime.IsZero() && info.ModTime().Equal(f.verifiedModTime) {
		return f.verifiedModTime, nil
	}
	file, err := a.fs.Open(a.getFilePath(f))
	if err != nil {
		return time.Time{}, err
	}
	defer file.Close()
	buffer := bufferPool.Get().(*writeBuffer)
	defer bufferPool.Put(buffer)
	hasher := xxh3.New()
	if _, err := io.CopyBuffer(hasher, io.LimitReader(file, info.Size()), buffer[:]); err != nil {
		return time.Time{}, err
	}
	return info.ModTime(), f.id.checkChecksum(hasher)
}

func (id fileID) checkChecksum(hasher *xxh3.Hasher) error {
	if actual := hasher.Sum128(); actual != id.checksum {
		return fmt.Errorf("%w: checksum is %x, expected %x", ErrDamaged, actual.Bytes(), id.checksum.Bytes())
	}
	return nil
}

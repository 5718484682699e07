package staging

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/filesystem"
	"github.com/porchester-graph/bulkmover/move/pacing"
)

// Stage makes file durable, reading it from open unless it is already held. A held file counts as
// unapplied again. Concurrent calls for one file share a download; if that fails, the next caller
// starts its own. pacer is charged once for each byte downloaded.
//
// The reader is used and closed only by the calling goroutine, so a blocked Read must end by itself
// when ctx does.
func (a *Area) Stage(
	ctx context.Context, storeID uint64, file *clusterpb.File, open func() (io.ReadCloser, error), pacer pacing.Pacer,
) error {
	if !file.NeedsStaging() {
		return fmt.Errorf("stage file %s for store %d: file is nil or inline", file.FormatChecksum(), storeID)
	}
	if err := a.stageFile(ctx, storeID, getFileID(file), open, pacer); err != nil {
		return fmt.Errorf("stage file %s for store %d: %w", file.FormatChecksum(), storeID, err)
	}
	return nil
}

func (a *Area) stageFile(
	ctx context.Context, storeID uint64, id fileID, open func() (io.ReadCloser, error), pacer pacing.Pacer,
) error {
	a.mutex.Lock()
	s := a.getOrAddStore(storeID)
	a.mutex.Unlock()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(s.ctx, func() { cancel(ErrStoreRemoved) })()

	for ctx.Err() == nil && s.ctx.Err() == nil {
		download, otherOperationDone, err := a.claimFile(s, id)
		switch {
		case err != nil:
			return err
		case download != nil:
			modTime, err := a.downloadFile(ctx, download, open, pacer)
			a.endOperation(download, err == nil, modTime)
			if err != nil && s.ctx.Err() != nil {
				return ErrStoreRemoved
			}
			return err
		case otherOperationDone != nil:
			select {
			case <-otherOperationDone:
			case <-ctx.Done():
			}
		default:
			if isHeld, err := a.verifyFile(ctx, storeID, id); isHeld || err != nil {
				return err
			}
		}
	}
	if s.ctx.Err() != nil {
		return ErrStoreRemoved
	}
	return ctx.Err()
}

// claimFile begins a download if the file is absent. Otherwise it renews the file's retention, and
// returns the channel of the operation in progress, if there is one.
func (a *Area) claimFile(s *store, id fileID) (download *stagedFile, otherOperationDone <-chan struct{}, err error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if f := s.files[id]; f != nil {
		f.isApplied, f.retainedSince = false, a.getTime()
		if f.operation != operationNone {
			return nil, f.operationDone, nil
		}
		return nil, nil, nil
	}
	var unappliedBytes uint64
	for _, f := range s.files {
		if !f.isApplied {
			unappliedBytes += f.id.size
		}
	}
	if id.size > a.maxUnappliedBytes || unappliedBytes > a.maxUnappliedBytes-id.size {
		return nil, nil, fmt.Errorf("%w: %d unapplied bytes plus %d exceed the limit of %d",
			ErrFull, unappliedBytes, id.size, a.maxUnappliedBytes)
	}
	download = &stagedFile{id: id, store: s}
	download.beginOperation(operationDownload)
	s.files[id] = download
	return download, nil, nil
}

// downloadFile returns the modification time of the durable file. On failure it leaves no file, so
// that a retry never trusts pages whose sync failed.
func (a *Area) downloadFile(
	ctx context.Context, f *stagedFile, open func() (io.ReadCloser, error), pacer pacing.Pacer,
) (modTime time.Time, err error) {
	if err := a.createStoreDirectory(f.store); err != nil {
		return time.Time{}, err
	}
	path := a.getFilePath(f)
	defer func() {
		if err != nil {
			_ = f.store.changeNames(func() error {
				return errors.Join(a.fs.Remove(path+partialSuffix), a.fs.Remove(path))
			})
		}
	}()
	var output filesystem.File
	err = f.store.changeNames(func() (err error) {
		output, err = a.fs.Create(path + partialSuffix)
		return err
	})
	if err != nil {
		return time.Time{}, err
	}
	err = a.writeContent(ctx, output, f.id, open, pacer)
	if err = errors.Join(err, output.Close()); err != nil {
		return time.Time{}, err
	}
	// Without a modification time, the file's first use verifies it again.
	if info, err := a.fs.Stat(path + partialSuffix); err == nil {
		modTime = info.ModTime()
	}
	return modTime, f.store.changeNames(func() error {
		if err := a.fs.Rename(path+partialSuffix, path); err != nil {
			return err
		}
		return filesystem.SyncDirectory(a.fs, f.store.directory)
	})
}

// createStoreDirectory makes the store's directory durable, again if it was deleted externally.
func (a *Area) createStoreDirectory(s *store) error {
	s.directoryMutex.RLock()
	_, statErr := a.fs.Stat(s.directory)
	hasDirectory := s.hasDirectory && statErr == nil
	s.directoryMutex.RUnlock()
	if hasDirectory {
		return nil
	}
	s.directoryMutex.Lock()
	defer s.directoryMutex.Unlock()
	if s.ctx.Err() != nil {
		return ErrStoreRemoved
	}
	err := filesystem.CreateDirectory(a.fs, s.directory)
	s.hasDirectory = err == nil
	return err
}

package staging

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/pacing"
)

// removedDirectory is the renamed directory of a removed store.
type removedDirectory struct {
	path string
	// sizeBytes is the store's size at its removal, or 0 if that was before Open.
	sizeBytes uint64
	// isClaimed is whether a goroutine is deleting the directory.
	isClaimed bool
}

// expiredFile is a file that Collect removes unless its retention changes in the meantime.
type expiredFile struct {
	storeID       uint64
	file          *stagedFile
	isApplied     bool
	retainedSince time.Time
	useCount      int
}

// Discard removes a file that the caller found damaged. It does not affect a download in progress.
func (a *Area) Discard(storeID uint64, file *clusterpb.File) {
	if f := a.acquireFile(context.Background(), storeID, getFileID(file), operationRemove); f != nil {
		_ = a.removeFile(f) // the next download replaces a file that cannot be removed
	}
}

// ExpireApplied ends the retention of the store's files that were marked as applied before appliedBefore.
func (a *Area) ExpireApplied(storeID uint64, appliedBefore time.Time) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if s := a.stores[storeID]; s != nil {
		for _, f := range s.files {
			if f.isApplied && f.retainedSince.Before(appliedBefore) {
				f.retainedSince = time.Time{}
			}
		}
	}
}

// removeFile unlinks and forgets f, and ends the caller's operation on it.
func (a *Area) removeFile(f *stagedFile) error {
	defer a.endOperation(f, false, time.Time{})
	err := f.store.changeNames(func() error { return a.fs.Remove(a.getFilePath(f)) })
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, ErrStoreRemoved) {
		return nil
	}
	return err
}

// Collect removes the applied files that are 20 s old or, oldest first, exceed 2 GiB, and the
// unapplied files that Stage last touched 60 s ago if their store isIdle. A file with several uses must
// meet the second condition. It also finishes interrupted calls to RemoveStore. isIdle is called without any lock held.
func (a *Area) Collect(ctx context.Context, now time.Time, isIdle func(storeID uint64) bool, pacer pacing.Pacer) error {
	for _, expired := range a.listExpiredFiles(now) {
		isNeeded := func() bool { return (!expired.isApplied || expired.useCount > 1) && !isIdle(expired.storeID) }
		if isNeeded() {
			continue
		}
		// The file stays usable during the wait, so the conditions are checked again after it.
		if err := a.paceRemoval(ctx, a.getFilePath(expired.file), pacer); err != nil {
			return fmt.Errorf("collect staged files: %w", err)
		}
		if isNeeded() || !a.claimExpiredFile(expired) {
			continue
		}
		if err := a.removeFile(expired.file); err != nil {
			return fmt.Errorf("collect staged files: %w", err)
		}
	}
	return a.deleteRemovedDirectories(ctx, pacer)
}

// listExpiredFiles returns the files that are past their retention, oldest first.
func (a *Area) listExpiredFiles(now time.Time) []expiredFile {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	var candidates []expiredFile
	var appliedBytes uint64
	for storeID, s := range a.stores {
		for _, f := range s.files {
			if f.operation == operationDownload || f.useCount > 1 && now.Sub(f.usedAt) < unappliedRetention {
				continue
			}
			candidates = append(candidates, expiredFile{storeID, f, f.isApplied, f.retainedSince, f.useCount})
			if f.isApplied {
				appliedBytes += f.id.size
			}
		}
	}
	slices.SortFunc(candidates, func(x, y expiredFile) int { return x.retainedSince.Compare(y.retainedSince) })
	var expired []expiredFile
	for _, candidate := range candidates {
		age := now.Sub(candidate.retainedSince)
		if candidate.isApplied && (age >= appliedRetention || appliedBytes > a.maxAppliedBytes) {
			appliedBytes -= candidate.file.id.size
			expired = append(expired, candidate)
		} else if age >= unappliedRetention {
			expired = append(expired, candidate)
		}
	}
	return expired
}

func (a *Area) claimExpiredFile(expired expiredFile) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	f := expired.file
	if f.store.files[f.id] != f || f.operation != operationNone || f.useCount != expired.useCount ||
		f.isApplied != expired.isApplied || !f.retainedSince.Equal(expired.retainedSince) {
		return false
	}
	f.beginOperation(operationRemove)
	return true
}

func hasOtherLink(info os.FileInfo) bool {
	status, hasStatus := info.Sys().(*syscall.Stat_t)
	return hasStatus && status.Nlink > 1
}

// paceRemoval charges pacer for the blocks that unlinking path frees: none if it has another link.
func (a *Area) paceRemoval(ctx context.Context, path string, pacer pacing.Pacer) error {
	info, err := a.fs.Stat(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if hasOtherLink(info) {
		return nil
	}
	for remainingBytes := info.Size(); remainingBytes > 0; remainingBytes -= writeBytes {
		if err := pacer.Wait(ctx, int(min(remainingBytes, writeBytes))); err != nil {
			return err
		}
	}
	return nil
}

// RemoveStore forgets the store's files at once, fails its downloads with ErrStoreRemoved, and then
// deletes the files. If ctx ends first, Collect finishes the deletion. A later Stage for the same
// store starts with no files.
func (a *Area) RemoveStore(ctx context.Context, storeID uint64, pacer pacing.Pacer) error {
	if err := a.detachStore(storeID); err != nil {
		return fmt.Errorf("remove staged files of store %d: %w", storeID, err)
	}
	return a.deleteRemovedDirectories(ctx, pacer)
}

func (a *Area) detachStore(storeID uint64) error {
	a.mutex.Lock()
	s := a.stores[storeID]
	a.mutex.Unlock()
	if s == nil {
		return nil
	}
	s.directoryMutex.Lock()
	defer s.directoryMutex.Unlock()
	if s.ctx.Err() != nil {
		return nil
	}
	removed := &removedDirectory{path: fmt.Sprintf("%s.%016x%s", s.directory, rand.Uint64(), removedSuffix)}
	if err := a.fs.Rename(s.directory, removed.path); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	s.cancel()

	a.mutex.Lock()
	defer a.mutex.Unlock()
	for id := range s.files {
		removed.sizeBytes += id.size
	}
	delete(a.stores, storeID)
	a.removedDirectories = append(a.removedDirectories, removed)
	return nil
}

func (a *Area) deleteRemovedDirectories(ctx context.Context, pacer pacing.Pacer) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for {
		position := slices.IndexFunc(a.removedDirectories, func(d *removedDirectory) bool { return !d.isClaimed })
		if position < 0 {
			return nil
		}
		removed := a.removedDirectories[position]
		removed.isClaimed = true
		a.mutex.Unlock()
		err := a.deleteDirectory(ctx, removed.path, pacer)
		a.mutex.Lock()
		removed.isClaimed = false
		if err != nil {
			return fmt.Errorf("delete %s: %w", removed.path, err)
		}
		a.removedDirectories = slices.DeleteFunc(a.removedDirectories,
			func(d *removedDirectory) bool { return d == removed })
	}
}

func (a *Area) deleteDirectory(ctx context.Context, directory string, pacer pacing.Pacer) error {
	names, err := a.fs.List(directory)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	for _, name := range names {
		path := filepath.Join(directory, name)
		if err := a.paceRemoval(ctx, path, pacer); err != nil {
			return err
		}
		if err := a.fs.RemoveAll(path); err != nil {
			return err
		}
	}
	return a.fs.RemoveAll(directory)
}

package partition

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"syscall"

	"github.com/porchester-graph/bulkmover/internal/storage/durablefs"
	"github.com/porchester-graph/bulkmover/move/pacing"
)

// RemovedSuffix ends the name of a store directory whose removal has begun.
const RemovedSuffix = ".removed"

const truncationStepBytes = 1 << 20

// Remove deletes the closed store in directory. It first renames the directory durably, so a power
// loss leaves the whole store or a directory that ends in RemovedSuffix. Calling Remove with either
// name finishes the removal. An absent directory is no error.
func (e *Engine) Remove(ctx context.Context, directory string, pacer pacing.Pacer) error {
	removed := strings.TrimSuffix(directory, RemovedSuffix) + RemovedSuffix
	e.newClones.Delete(directory)
	err := e.removeDirectory(ctx, removed, pacer)
	if err == nil && directory != removed {
		if err = ignoreNotExist(e.fs.Rename(directory, removed)); err == nil {
			err = e.removeDirectory(ctx, removed, pacer)
		}
	}
	if err != nil {
		return fmt.Errorf("remove store %s: %w", directory, err)
	}
	return nil
}

func (e *Engine) removeDirectory(ctx context.Context, directory string, pacer pacing.Pacer) error {
	names, err := e.fs.List(directory)
	if err != nil {
		return ignoreNotExist(err)
	}
	// The rename must be durable before the first deletion.
	if err := durablefs.SyncDirectory(e.fs, e.fs.PathDir(directory)); err != nil {
		return err
	}
	meter := pacingMeter{ctx: ctx, pacer: pacer}
	for _, name := range names {
		if err := ignoreNotExist(e.removeFile(e.fs.PathJoin(directory, name), &meter)); err != nil {
			return err
		}
	}
	if err := meter.chargeRemainder(); err != nil {
		return err
	}
	return e.fs.RemoveAll(directory)
}

// removeFile frees a large file in steps, unless another link keeps its content. A file system that
// discards freed blocks delays the log's syncs in proportion to what one call frees.
func (e *Engine) removeFile(path string, meter *pacingMeter) error {
	info, err := e.fs.Stat(path)
	if err != nil {
		return err
	}
	if info.IsDir() {
		return e.removeDirectory(meter.ctx, path, meter.pacer)
	}
	sizeBytes := info.Size()
	if status, isReal := info.Sys().(*syscall.Stat_t); isReal && status.Nlink == 1 && isRegularFile(path) {
		for ; sizeBytes > truncationStepBytes; sizeBytes -= truncationStepBytes {
			if err := errors.Join(meter.addBytes(truncationStepBytes),
				os.Truncate(path, sizeBytes-truncationStepBytes)); err != nil {
				return err
			}
		}
	}
	if err := meter.addBytes(int(sizeBytes)); err != nil {
		return err
	}
	return e.fs.Remove(path)
}

// isRegularFile is false for a symbolic link, whose target is not the store's to truncate.
func isRegularFile(path string) bool {
	info, err := os.Lstat(path)
	return err == nil && info.Mode().IsRegular()
}

// removeFiles removes the matching files from the store's directory.
func (s *Store) removeFiles(isMatch func(name string) bool) error {
	names, err := s.engine.fs.List(s.directory)
	for _, name := range names {
		if isMatch(name) {
			err = errors.Join(err, s.engine.fs.Remove(s.engine.fs.PathJoin(s.directory, name)))
		}
	}
	return err
}

func ignoreNotExist(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

package partition

import (
	"context"
	"errors"
	"io/fs"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/porchester-graph/bulkmover/internal/storage/durablefs"
	"github.com/porchester-graph/bulkmover/move/pacing"
)

// Most of the time of a checkpoint goes into one hard link for each table. A store therefore links its tables before a
// split, and the checkpoint then only adds and removes the differences. A table never changes, and an open store uses no
// file number twice.

// preparedLinksName is the subdirectory of a store that holds those links. An open removes it.
const preparedLinksName = "prepared-links"

// preparedLinks describes that subdirectory.
type preparedLinks struct {
	mutex sync.Mutex
	// names is nil while the subdirectory does not exist.
	names map[string]bool
}

// splitPreparation implements move.Preparation.
type splitPreparation struct {
	store  *Store
	isDone bool
}

func (s *Store) getPreparedLinksPath() string {
	return s.engine.fs.PathJoin(s.directory, preparedLinksName)
}

func (p *splitPreparation) Advance(ctx context.Context, _, _ pacing.Pacer) error {
	s, fileSystem := p.store, p.store.engine.fs
	if p.isDone {
		return nil
	}
	if err := s.acquire(); err != nil {
		return err
	}
	defer s.release()
	s.preparedLinks.mutex.Lock()
	defer s.preparedLinks.mutex.Unlock()
	directory := s.getPreparedLinksPath()
	tables, err := s.listTables()
	if err := errors.Join(err, fileSystem.MkdirAll(directory, 0o755)); err != nil {
		return err
	}
	if s.preparedLinks.names == nil {
		s.preparedLinks.names = make(map[string]bool, len(tables))
	}
	for _, table := range tables {
		path := s.getTablePath(table)
		name := fileSystem.PathBase(path)
		if s.preparedLinks.names[name] {
			continue
		}
		// A compaction can have removed the table. The checkpoint reports any other failure.
		if fileSystem.Link(path, fileSystem.PathJoin(directory, name)) == nil {
			s.preparedLinks.names[name] = true
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
	p.isDone = true
	return durablefs.SyncDirectory(fileSystem, directory)
}

func (p *splitPreparation) Close() {
	s := p.store
	if s.acquire() != nil {
		return
	}
	defer s.release()
	s.preparedLinks.mutex.Lock()
	defer s.preparedLinks.mutex.Unlock()
	if err := s.engine.fs.RemoveAll(s.getPreparedLinksPath()); err != nil {
		s.logger.Warn("removing the prepared links failed; the next start tries again", "error", err)
	}
	s.preparedLinks.names = nil
}

// runCheckpoint writes a Pebble checkpoint to path, which does not exist. It uses up the prepared links.
func (s *Store) runCheckpoint(path string) error {
	s.preparedLinks.mutex.Lock()
	defer s.preparedLinks.mutex.Unlock()
	fileSystem, unusedNames := s.engine.fs, s.preparedLinks.names
	if unusedNames == nil {
		return s.database.Checkpoint(path)
	}
	if err := fileSystem.Rename(s.getPreparedLinksPath(), path); err != nil {
		return err
	}
	s.preparedLinks.names = nil
	s.linkedCheckpoint.Store(&linkedCheckpoint{path: path, unusedNames: unusedNames})
	defer s.linkedCheckpoint.Store(nil)
	if err := s.database.Checkpoint(path); err != nil {
		return err
	}
	for name := range unusedNames {
		if err := fileSystem.Remove(fileSystem.PathJoin(path, name)); err != nil {
			return err
		}
	}
	return errors.Join(durablefs.SyncDirectory(fileSystem, path), durablefs.SyncDirectory(fileSystem, s.directory))
}

// linkedCheckpoint is a running checkpoint into a directory that has links already. Only its goroutine uses unusedNames.
type linkedCheckpoint struct {
	path        string
	unusedNames map[string]bool
}

// checkpointFS lets Pebble write the store's linkedCheckpoint, although it requires a new directory.
type checkpointFS struct {
	vfs.FS
	store *Store
}

func (c checkpointFS) Unwrap() vfs.FS { return c.FS }

func (c checkpointFS) Stat(path string) (vfs.FileInfo, error) {
	if running := c.store.linkedCheckpoint.Load(); running != nil && path == running.path {
		return nil, fs.ErrNotExist
	}
	return c.FS.Stat(path)
}

func (c checkpointFS) Link(oldPath, newPath string) error {
	running, name := c.store.linkedCheckpoint.Load(), c.PathBase(newPath)
	if running != nil && c.PathDir(newPath) == running.path && running.unusedNames[name] {
		delete(running.unusedNames, name)
		return nil
	}
	return c.FS.Link(oldPath, newPath)
}

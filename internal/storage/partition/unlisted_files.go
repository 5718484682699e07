package partition

import (
	"errors"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble takes a damaged record of its manifest for a write that a crash has torn. It opens the version before that
// record, and deletes every table that this version does not list. The two cases can look the same, so those files
// stay until RemoveUnlistedFiles.

// unlistedFileGuard postpones the removal of the tables and manifests that a directory had before Pebble opened it.
type unlistedFileGuard struct {
	vfs.FS

	mutex          sync.Mutex
	protectedNames map[string]bool
	postponedPaths []string
}

func newUnlistedFileGuard(fs vfs.FS, names []string) *unlistedFileGuard {
	guard := &unlistedFileGuard{FS: fs, protectedNames: map[string]bool{}}
	for _, name := range names {
		guard.protectedNames[name] = isTableName(name) || strings.HasPrefix(name, manifestPrefix)
	}
	return guard
}

func (g *unlistedFileGuard) Unwrap() vfs.FS { return g.FS }

func (g *unlistedFileGuard) Remove(path string) error {
	g.mutex.Lock()
	isProtected := g.protectedNames[g.PathBase(path)]
	if isProtected {
		g.postponedPaths = append(g.postponedPaths, path)
	}
	g.mutex.Unlock()
	if isProtected {
		return nil
	}
	return g.FS.Remove(path)
}

// unprotectLiveTables lets compactions remove the tables that the opened version lists.
func (s *Store) unprotectLiveTables() error {
	tables, err := s.listTables()
	s.unlistedFiles.mutex.Lock()
	defer s.unlistedFiles.mutex.Unlock()
	for _, table := range tables {
		delete(s.unlistedFiles.protectedNames, s.engine.fs.PathBase(s.getTablePath(table)))
	}
	return err
}

// RemoveUnlistedFiles removes the files that the store's manifest did not list when it was opened. The caller must know
// that the store lacks nothing: it has no damaged table, and the log continues from its applied index.
func (s *Store) RemoveUnlistedFiles() (err error) {
	if err := s.acquire(); err != nil {
		return err
	}
	defer s.release()
	guard := s.unlistedFiles
	guard.mutex.Lock()
	paths := guard.postponedPaths
	guard.protectedNames, guard.postponedPaths = nil, nil
	guard.mutex.Unlock()
	for _, path := range paths {
		err = errors.Join(err, ignoreNotExist(guard.FS.Remove(path)))
	}
	return err
}

package partition

import (
	"errors"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble takes a damaged record of its manifest for a write that a crash has torn. It opens the version before that
// record, and deletes every table that this version does not list. The two cases can look the same, so those files
// stay until RemoveUnlistedFiles, unless areManifestsComplete.

// areManifestsComplete reports whether each manifest among names, the files of directory, is intact and at least as long
// as its copy. An unlisted table is then the output of an interrupted flush or compaction. A manifest that fails
// is protected too, so the result stays false after Pebble has replaced it with an intact one.
func areManifestsComplete(fs vfs.FS, directory string, names []string) bool {
	hasManifest := false
	for _, name := range names {
		if !strings.HasPrefix(name, manifestPrefix) {
			continue
		}
		path := fs.PathJoin(directory, name)
		info, err := fs.Stat(path)
		copyInfo, copyErr := fs.Stat(getManifestCopyPath(fs, path))
		if err != nil || copyErr != nil || copyInfo.Size() == 0 || info.Size() < copyInfo.Size() ||
			!isManifestIntact(fs, path) {
			return false
		}
		hasManifest = true
	}
	return hasManifest
}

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

// removeUnfinishedTables frees the space of interrupted compactions in a store that is not open. It writes no manifest,
// so it works on a full disk.
func (e *Engine) removeUnfinishedTables(directory string) error {
	names, err := e.fs.List(directory)
	if err != nil || !areManifestsComplete(e.fs, directory, names) {
		return ignoreNotExist(err)
	}
	s := newStore(e, directory)
	s.isReadOnly = true
	if err := s.openDatabase(); err != nil {
		return err
	}
	defer s.database.Close() // It has written nothing.
	tables, err := s.listTables()
	if err != nil || len(s.rejectedTables) > 0 {
		return err
	}
	livePaths := map[string]bool{}
	for _, table := range tables {
		livePaths[s.getTablePath(table)] = true
	}
	for _, name := range names {
		if path := e.fs.PathJoin(directory, name); isTableName(name) && !livePaths[path] {
			err = errors.Join(err, e.fs.Remove(path))
		}
	}
	return err
}

// RemoveUnlistedFiles removes the files that the store's manifest did not list when it was opened. The caller must know
// that the store lacks nothing: no table is damaged, and its manifests are complete or the log continues from it.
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

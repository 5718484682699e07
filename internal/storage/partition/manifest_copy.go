package partition

import (
	"bytes"
	"errors"
	"io"
	"strings"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"github.com/porchester-graph/bulkmover/internal/storage/durablefs"
)

// No peer can supply a store's manifest, and without it every table is useless. Each write to it therefore also goes to
// a copy. The copy is never synced, so it can be incomplete after a power loss, and is then not used. It can also have
// one more record. That is as if the manifest's unsynced write had survived, which Pebble allows for.

const manifestCopyPrefix = "manifest-copy-"

func getManifestCopyPath(fs vfs.FS, manifestPath string) string {
	number := strings.TrimPrefix(fs.PathBase(manifestPath), manifestPrefix)
	return fs.PathJoin(fs.PathDir(manifestPath), manifestCopyPrefix+number)
}

// copiedManifest is a manifest that is open for writing. No failure of its copy is an error.
type copiedManifest struct {
	vfs.File
	fs vfs.FS
	// copyPath is "" after a failure. The copy is open only during a write, so a store needs no further descriptor.
	copyPath  string
	sizeBytes int64
}

// beginManifestCopy wraps the new manifest at path, and removes the copies of all others but the current one.
func beginManifestCopy(fs vfs.FS, path string, manifest vfs.File) vfs.File {
	directory := fs.PathDir(path)
	names, _ := fs.List(directory)
	currentName, err := atomicfs.ReadMarker(fs, directory, "manifest")
	for _, name := range names {
		if err == nil && strings.HasPrefix(name, manifestCopyPrefix) &&
			name != fs.PathBase(getManifestCopyPath(fs, currentName)) {
			_ = fs.Remove(fs.PathJoin(directory, name))
		}
	}
	copyPath := getManifestCopyPath(fs, path)
	if ignoreNotExist(fs.Remove(copyPath)) != nil {
		return manifest
	}
	return &copiedManifest{File: manifest, fs: fs, copyPath: copyPath}
}

func (m *copiedManifest) Write(data []byte) (int, error) {
	copied := bytes.Clone(data) // A vfs.File may overwrite its argument.
	byteCount, err := m.File.Write(data)
	if m.copyPath != "" && m.appendToCopy(copied[:byteCount]) != nil {
		m.copyPath = ""
	}
	return byteCount, err
}

func (m *copiedManifest) appendToCopy(data []byte) error {
	file, err := m.fs.OpenReadWrite(m.copyPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, m.sizeBytes)
	m.sizeBytes += int64(len(data))
	return errors.Join(err, file.Close())
}

// repairManifest replaces a damaged manifest with its copy, if that is intact and at least as long.
func (s *Store) repairManifest() error {
	fs := s.engine.fs
	name, err := atomicfs.ReadMarker(fs, s.directory, "manifest")
	if err != nil || name == "" {
		return nil // The store is new, or Pebble reports the failure.
	}
	path := fs.PathJoin(s.directory, name)
	copyPath := getManifestCopyPath(fs, path)
	copyInfo, copyErr := fs.Stat(copyPath)
	info, err := fs.Stat(path)
	switch {
	case copyErr != nil || ignoreNotExist(err) != nil || copyInfo.Size() == 0:
		return nil
	case err == nil && (info.Size() > copyInfo.Size() || info.Size() == copyInfo.Size() && isManifestIntact(fs, path)):
		return nil
	case !isManifestIntact(fs, copyPath):
		return nil
	}
	s.logger.Warn("the manifest is damaged or incomplete, and is replaced by its copy", "path", path)
	temporaryPath := s.getIngestPath(0)
	if err := vfs.Copy(fs, copyPath, temporaryPath); err != nil {
		return err
	}
	if err := fs.Rename(temporaryPath, path); err != nil {
		return err
	}
	return durablefs.SyncDirectory(fs, s.directory)
}

// isManifestIntact reports whether the file at path is a sequence of whole records that match their checksums.
func isManifestIntact(fs vfs.FS, path string) bool {
	file, err := fs.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	for records := record.NewReader(file, 0); ; {
		content, err := records.Next()
		if err != nil {
			return errors.Is(err, io.EOF)
		}
		if _, err := io.Copy(io.Discard, content); err != nil {
			return false
		}
	}
}

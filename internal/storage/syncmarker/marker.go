// Package syncmarker records in the host's memory how far a node's Raft log has been synced.
//
// Nothing on a disk can show that the disk is an earlier copy of itself. A marker is a file on tmpfs, so it outlasts
// the node's process, is in no copy of the disk, and is lost with the host's memory. A log that reaches its marker
// therefore has all that the node has acknowledged. See journal/bugs/old-disks.md#old-disk-votes.
package syncmarker

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
)

// positionBytes is the size of a marker that is not empty: the fields of Position, little-endian.
const positionBytes = 16

// Position is how far a log has been synced. Offsets are comparable only within one generation. The zero value is that
// of an empty marker.
type Position struct{ Generation, Offset uint64 }

// Marker is the marker of one node. A nil Marker is always empty.
type Marker struct{ file *os.File }

// getPathPrefix returns the start of the path of every marker for dataDirectory.
func getPathPrefix(dataDirectory string) (string, error) {
	// systemd sets this variable to a list of directories that only the service's user can write.
	parent, _, _ := strings.Cut(os.Getenv("RUNTIME_DIRECTORY"), ":")
	if parent == "" {
		parent = "/dev/shm"
	}
	absolutePath, err := filepath.Abs(dataDirectory)
	return filepath.Join(parent, fmt.Sprintf("bulkmover-%d", os.Geteuid()), formatHash(absolutePath)+"-"), err
}

func formatHash(text string) string { return fmt.Sprintf("%.16x", sha256.Sum256([]byte(text))) }

// Open opens or creates a node's marker. It fails unless the marker is on tmpfs and no other user can change it.
func Open(dataDirectory, clusterID string, nodeID uint64) (*Marker, error) {
	prefix, err := getPathPrefix(dataDirectory)
	if err != nil {
		return nil, err
	}
	if err := createPrivateDirectory(filepath.Dir(prefix)); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(prefix+formatHash(fmt.Sprintf("%d/%s", nodeID, clusterID)), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	// This write allocates the marker's page, so that no later one fails on a full tmpfs.
	marker := &Marker{file: file}
	if position, err := marker.ReadPosition(); err == nil {
		if err := marker.WritePosition(position); err != nil {
			return nil, errors.Join(err, file.Close())
		}
	}
	return marker, nil
}

// Remove deletes the markers for dataDirectory, as a restart of the host does.
func Remove(dataDirectory string) error {
	prefix, err := getPathPrefix(dataDirectory)
	if err != nil {
		return err
	}
	paths, err := filepath.Glob(prefix + "*")
	for _, path := range paths {
		err = errors.Join(err, os.RemoveAll(path))
	}
	return err
}

// GetPath returns the path of the marker's file, or "" for a nil Marker.
func (m *Marker) GetPath() string {
	if m == nil {
		return ""
	}
	return m.file.Name()
}

// pathPattern matches the path of every marker, so that a path from a data directory cannot name another file.
var pathPattern = regexp.MustCompile(`(^|/)bulkmover-\d+/[0-9a-f]{32}-[0-9a-f]{32}$`)

// Supersede deletes the marker at formerPath, unless that is m itself, as isSame reports. A marker that no longer follows
// its log would otherwise prove an earlier image of it. An empty formerPath counts as the path of m.
func (m *Marker) Supersede(formerPath string) (isSame bool, err error) {
	if !pathPattern.MatchString(formerPath) {
		return formerPath == "", nil
	}
	former, err := os.Lstat(formerPath)
	if err == nil {
		if own, err := os.Lstat(m.GetPath()); err == nil && os.SameFile(own, former) {
			return true, nil
		}
		err = os.Remove(formerPath)
	}
	if err == nil || errors.Is(err, os.ErrNotExist) {
		return false, nil
	}
	return false, fmt.Errorf("the node last ran as another user or with another $RUNTIME_DIRECTORY, and cannot delete the sync "+
		"marker of that run: %w. Start it as before, or delete the directory %s as root", err, filepath.Dir(formerPath))
}

// ReadPosition returns the argument of the last WritePosition.
func (m *Marker) ReadPosition() (Position, error) {
	var data [positionBytes]byte
	if m != nil {
		if count, err := m.file.ReadAt(data[:], 0); err != nil && (count > 0 || !errors.Is(err, io.EOF)) {
			return Position{}, fmt.Errorf("read sync marker %s: %w", m.file.Name(), err)
		}
	}
	return Position{binary.LittleEndian.Uint64(data[:]), binary.LittleEndian.Uint64(data[8:])}, nil
}

// WritePosition replaces the marker's position, with one system call.
func (m *Marker) WritePosition(position Position) error {
	if m == nil {
		return nil
	}
	var data [positionBytes]byte
	binary.LittleEndian.PutUint64(data[:], position.Generation)
	binary.LittleEndian.PutUint64(data[8:], position.Offset)
	_, err := m.file.WriteAt(data[:], 0)
	return err
}

// Close closes the marker's file, which keeps its position.
func (m *Marker) Close() error {
	if m == nil {
		return nil
	}
	return m.file.Close()
}

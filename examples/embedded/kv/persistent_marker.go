package kv

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/hashicorp/raft"
	"golang.org/x/sys/unix"
)

// A majority whose disks are all old copies agrees with itself, so after a reboot no peer can expose it. Two markers
// survive a reboot. Each can show that a log is old, and neither proves that it is current:
//   - The persistent marker repeats the syncMarker on a disk, outside the node's directory. It exposes any restore of
//     that directory on the same machine. It is not synced, so a power loss can lower it.
//   - The birth marker, inside the directory, holds the log file's creation time and identifies the machine. It exposes a
//     copy of the files anywhere, and a disk or its image on another machine.

func openMarkerFile(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_CREATE|os.O_RDWR|syscall.O_NOFOLLOW, 0o600)
}

func appendChecksum(content []byte) []byte {
	return binary.BigEndian.AppendUint32(content, crc32.ChecksumIEEE(content))
}

// openPersistentFile returns the state in the persistent marker. That is zero if the marker is missing or damaged.
// openFile must precede it.
//
// A backup can be restored to another path, so the marker of another directory applies if canBeBackup holds for the time
// of its last write. It does not apply to a new group, or to one that an earlier release has formed since.
func (m *syncMarker) openPersistentFile(config Config, canBeBackup func(writtenAt time.Time) bool) (_ syncedState, err error) {
	if m.persistentFile, err = openMarkerFile(config.getPersistentMarkerPath()); err != nil {
		return syncedState{}, fmt.Errorf("-marker-directory: %w", err)
	}
	var stored markerContent
	contentBytes := binary.Size(stored)
	encoded, err := io.ReadAll(io.LimitReader(m.persistentFile, int64(contentBytes+crc32.Size)))
	if err != nil || len(encoded) < contentBytes || !bytes.Equal(encoded, appendChecksum(bytes.Clone(encoded[:contentBytes]))) {
		return syncedState{}, err
	}
	if _, err := binary.Decode(encoded, binary.BigEndian, &stored); err != nil {
		return syncedState{}, err
	}
	info, err := m.persistentFile.Stat()
	if err != nil || stored.DirectoryChecksum != m.content.DirectoryChecksum && !canBeBackup(info.ModTime()) {
		return syncedState{}, err
	}
	return stored.State, nil
}

// hasEntryAfter reports whether the last entry is known to have been created after instant.
func (s LogStore) hasEntryAfter(instant time.Time) bool {
	var entry raft.Log
	lastIndex, err := s.LastIndex()
	return err == nil && s.GetLog(lastIndex, &entry) == nil && entry.AppendedAt.After(instant)
}

// machineIDPaths identify the installed system, and the physical or virtual machine. Only root can read the second.
var machineIDPaths = []string{"/etc/machine-id", "/sys/class/dmi/id/product_uuid"}

// readLogOrigin returns the encoded creation time of the log, which is zero on a file system that stores none, and
// then a hash of the machine's IDs.
func readLogOrigin(config Config) ([]byte, error) {
	var status unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, filepath.Join(config.Directory, logFileName), 0, unix.STATX_BTIME, &status); err != nil {
		return nil, fmt.Errorf("read the log's creation time: %w", err)
	}
	var machineIDs []byte
	for _, path := range machineIDPaths {
		id, _ := os.ReadFile(path) // A missing or unreadable file identifies nothing.
		machineIDs = append(machineIDs, id...)
	}
	birthTime, err := binary.Append(nil, binary.BigEndian, status.Btime)
	machineHash := sha256.Sum256(machineIDs)
	return append(birthTime, machineHash[:]...), err
}

// isLogCopied reports whether the log is another file, or on another machine, than at the latest writeBirthMarker.
func isLogCopied(config Config) (bool, error) {
	recorded, err := os.ReadFile(config.getBirthMarkerPath())
	if errors.Is(err, os.ErrNotExist) {
		return false, nil
	}
	actual, statusError := readLogOrigin(config)
	// The marker of an earlier release ends after the creation time.
	return !bytes.HasPrefix(actual, recorded), errors.Join(err, statusError)
}

// writeBirthMarker overwrites the marker in place, so that a crash leaves its earlier or its new content.
func writeBirthMarker(config Config) error {
	origin, err := readLogOrigin(config)
	if err != nil {
		return err
	}
	file, err := openMarkerFile(config.getBirthMarkerPath())
	if err != nil {
		return err
	}
	_, err = file.Write(origin)
	return errors.Join(err, file.Sync(), file.Close())
}

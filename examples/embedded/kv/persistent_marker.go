package kv

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/hashicorp/raft"

	"github.com/porchester-graph/bulkmover/move/origin"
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

func getBirthMarker(config Config) *origin.Record {
	return &origin.Record{Path: config.getBirthMarkerPath(), SubjectPath: filepath.Join(config.Directory, logFileName)}
}

// isLogCopied reports whether the log is another file, or on another machine, than at the latest writeBirthMarker.
func isLogCopied(config Config) (bool, error) {
	changes, err := getBirthMarker(config).DetectChanges()
	return changes.IsCopied || changes.IsOnOtherMachine, err
}

func writeBirthMarker(config Config) error { return getBirthMarker(config).Write() }

package raftlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// The manifest file is an XXH3 checksum of the rest, then formatVersion, seed, replayOffset and
// syncedOffset (8 bytes each, little-endian), then snapshot, hardState and metadata (each with a
// varint length prefix).
const (
	// formatVersion covers the manifest and the segments.
	formatVersion = 1
	manifestName  = "manifest"
	// The copy differs from the manifest only during a replacement. No segment is released until both are durable, so
	// the log can always be replayed from either.
	manifestCopyName   = "manifest.copy"
	nextSuffix         = ".next"
	manifestFixedBytes = 40
)

// manifest is the state from which replay starts.
type manifest struct {
	// seed is random and constant for the life of the log.
	seed uint64
	// replayOffset is the offset of a record; no entry after the snapshot is stored before it.
	replayOffset uint64
	// syncedOffset >= replayOffset is durable. hardState and metadata are current at syncedOffset.
	syncedOffset uint64
	snapshot     *raftpb.Snapshot
	hardState    *raftpb.HardState
	metadata     []byte
}

func encodeManifest(m manifest) ([]byte, error) {
	data := make([]byte, 8)
	for _, value := range []uint64{formatVersion, m.seed, m.replayOffset, m.syncedOffset} {
		data = binary.LittleEndian.AppendUint64(data, value)
	}
	for _, message := range []proto.Message{m.snapshot, m.hardState} {
		encoded, err := proto.Marshal(message)
		if err != nil {
			return nil, fmt.Errorf("encode manifest: %w", err)
		}
		data = protowire.AppendBytes(data, encoded)
	}
	data = protowire.AppendBytes(data, m.metadata)
	binary.LittleEndian.PutUint64(data, xxh3.Hash(data[8:]))
	return data, nil
}

func decodeManifest(data []byte) (manifest, error) {
	if len(data) < manifestFixedBytes || binary.LittleEndian.Uint64(data) != xxh3.Hash(data[8:]) {
		return manifest{}, fmt.Errorf("%w: checksum mismatch in manifest of %d bytes", ErrCorrupt, len(data))
	}
	if version := binary.LittleEndian.Uint64(data[8:]); version != formatVersion {
		return manifest{}, fmt.Errorf("unsupported format version %d, expected %d", version, formatVersion)
	}
	var fields [3][]byte
	remainder := data[manifestFixedBytes:]
	for i := range fields {
		field, byteCount := protowire.ConsumeBytes(remainder)
		if byteCount < 0 {
			return manifest{}, fmt.Errorf("%w: manifest field %d: %w", ErrCorrupt, i, protowire.ParseError(byteCount))
		}
		fields[i], remainder = field, remainder[byteCount:]
	}
	m := manifest{
		seed:         binary.LittleEndian.Uint64(data[16:]),
		replayOffset: binary.LittleEndian.Uint64(data[24:]),
		syncedOffset: binary.LittleEndian.Uint64(data[32:]),
		snapshot:     &raftpb.Snapshot{},
		hardState:    &raftpb.HardState{},
		metadata:     bytes.Clone(fields[2]),
	}
	if err := errors.Join(proto.Unmarshal(fields[0], m.snapshot), proto.Unmarshal(fields[1], m.hardState)); err != nil {
		return manifest{}, fmt.Errorf("%w: manifest: %w", ErrCorrupt, err)
	}
	m.snapshot = raftpb.EnsureSnapshot(m.snapshot)
	return m, nil
}

func readManifestFile(fs vfs.FS, directory, name string) (m manifest, data []byte, err error) {
	file, err := fs.Open(fs.PathJoin(directory, name))
	if err != nil {
		return manifest{}, nil, err
	}
	defer file.Close()
	if data, err = io.ReadAll(file); err != nil {
		return manifest{}, nil, fmt.Errorf("read %s: %w", name, err)
	}
	m, err = decodeManifest(data)
	return m, data, err
}

// readManifest reads the manifest, or its copy if it is damaged, and makes the other file equal. The caller must then
// sync directory. The error is os.ErrNotExist only if both are absent.
func readManifest(fs vfs.FS, directory string) (manifest, error) {
	m, data, err := readManifestFile(fs, directory, manifestName)
	copied, copyData, copyError := readManifestFile(fs, directory, manifestCopyName)
	isDamaged := errors.Is(err, ErrCorrupt) || errors.Is(err, os.ErrNotExist) || errors.Is(err, syscall.EIO)
	hasCopy := !errors.Is(copyError, os.ErrNotExist)
	switch {
	case isDamaged && copyError == nil:
		slog.Warn("restoring the raft log's manifest from its copy", "directory", directory, "error", err)
		return copied, restoreManifestFile(fs, directory, manifestName, copyData)
	case isDamaged && hasCopy:
		return manifest{}, copyError
	case err != nil || bytes.Equal(data, copyData):
		return m, err
	}
	return m, restoreManifestFile(fs, directory, manifestCopyName, data)
}

// restoreManifestFile gives file name the data of the other one. On a full disk, where the log must open too, it removes
// the file instead, because an outdated one could need segments that are released from now on.
func restoreManifestFile(fs vfs.FS, directory, name string, data []byte) error {
	err := replaceManifestFile(fs, directory, name, data)
	if errors.Is(err, syscall.ENOSPC) {
		return fs.RemoveAll(fs.PathJoin(directory, name))
	}
	return err
}

// replaceManifest replaces the manifest and its copy, each atomically. The caller must then sync directory.
func replaceManifest(fs vfs.FS, directory string, m manifest) error {
	data, err := encodeManifest(m)
	if err == nil {
		err = replaceManifestFile(fs, directory, manifestCopyName, data)
	}
	if err == nil {
		err = replaceManifestFile(fs, directory, manifestName, data)
	}
	return err
}

func replaceManifestFile(fs vfs.FS, directory, name string, data []byte) (err error) {
	// An empty file has the blocks that reserveManifestSpace allocated.
	path := fs.PathJoin(directory, name+nextSuffix)
	var file vfs.File
	if info, statErr := fs.Stat(path); statErr == nil && info.Size() == 0 {
		file, err = fs.OpenReadWrite(path, writeCategory)
	} else {
		file, err = fs.Create(path, writeCategory)
	}
	if err != nil {
		return fmt.Errorf("create %s: %w", name, err)
	}
	// Write may modify its argument, and the other file needs data too.
	if _, err = file.Write(bytes.Clone(data)); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = fs.Rename(path, fs.PathJoin(directory, name))
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", name, err)
	}
	return nil
}

// reserveManifestSpace allocates the next manifest's blocks, so that Truncate can still recycle
// segments on a full disk. It is an optimization, so errors are ignored.
func reserveManifestSpace(fs vfs.FS, directory string, m manifest) {
	for _, name := range []string{manifestCopyName, manifestName} {
		if file, err := fs.Create(fs.PathJoin(directory, name+nextSuffix), writeCategory); err == nil {
			_ = file.Preallocate(0, int64(2*(proto.Size(m.snapshot)+len(m.metadata))+blockBytes))
			_ = file.Close()
		}
	}
}

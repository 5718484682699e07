package raftlog

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/internal/storage/durablefs"
)

const recoveryBufferBytes = 256 << 10

// Open opens the log in directory, or creates an empty one. It drops a torn tail, and returns
// ErrCorrupt for damage before that. Everything that the returned log holds is durable.
func Open(fs vfs.FS, directory string) (*Log, error) {
	return openWithLimits(fs, directory, defaultLimits)
}

func openWithLimits(fs vfs.FS, directory string, limits limits) (*Log, error) {
	l := &Log{segments: &segmentSet{fs: fs, directory: directory, limits: limits}}
	if err := l.recoverState(); err != nil {
		return nil, errors.Join(fmt.Errorf("open raft log %s: %w", directory, err), l.segments.closeSegments())
	}
	return l, nil
}

// startRecovery gives the log the state of its manifest.
func (l *Log) startRecovery() (manifest, *recovery, error) {
	m, err := loadManifest(l.segments.fs, l.segments.directory)
	if err == nil {
		// The previous process may have exited between a rename and its directory sync.
		err = l.segments.syncDirectory()
	}
	if err == nil {
		err = l.segments.openSegments(m.replayOffset)
	}
	if err != nil {
		return manifest{}, nil, err
	}
	l.snapshot, l.hardState, l.metadata = m.snapshot, m.hardState, m.metadata
	l.dropAllEntries()
	return m, &recovery{log: l, seed: m.seed, tailOffset: m.replayOffset, syncedOffset: m.syncedOffset}, nil
}

func (l *Log) recoverState() error {
	m, r, err := l.startRecovery()
	if err != nil {
		return err
	}
	if err := r.replayRecords(); err != nil {
		return err
	}
	if err := r.scanAfterTail(); err != nil {
		return err
	}
	if r.syncedOffset > r.tailOffset {
		return fmt.Errorf("%w: invalid batch at offset %#x, but the log was synced through offset %#x",
			ErrCorrupt, r.tailOffset, r.syncedOffset)
	}
	if err := r.rewriteTail(); err != nil {
		return err
	}
	reserveManifestSpace(l.segments.fs, l.segments.directory, m)
	l.writer, err = startWriter(l.segments, m.seed, r.tailOffset)
	return err
}

// loadManifest reads the manifest, or writes the first one if directory has no log.
func loadManifest(fs vfs.FS, directory string) (manifest, error) {
	if err := durablefs.CreateDirectory(fs, directory); err != nil {
		return manifest{}, err
	}
	m, err := readManifest(fs, directory)
	if !errors.Is(err, os.ErrNotExist) {
		return m, err
	}
	names, err := fs.List(directory)
	if err != nil {
		return manifest{}, err
	}
	for _, name := range names {
		if _, _, isSegment := parseSegmentName(name); isSegment {
			return manifest{}, fmt.Errorf("%w: segment %s has no manifest", ErrCorrupt, name)
		}
	}
	m = manifest{seed: rand.Uint64(), snapshot: raftpb.EnsureSnapshot(nil), hardState: &raftpb.HardState{}}
	return m, replaceManifest(fs, directory, m)
}

// recovery is the state of one replay.
type recovery struct {
	log  *Log
	seed uint64
	// tailOffset is the end of the last complete batch.
	tailOffset uint64
	// syncedOffset is the highest offset that the manifest or a valid header reports as durable.
	syncedOffset uint64
	// tornEndOffset is the end of the last valid header at or after tailOffset, or 0.
	tornEndOffset uint64
}

// replayedRecord is a decoded record that waits for the end of its batch.
type replayedRecord struct {
	record
	// index and term are those of an entry, or the fields of an end record.
	index, term uint64
}

// segmentReader adapts a segmentSet to io.ReaderAt.
type segmentReader struct{ segments *segmentSet }

func (r segmentReader) ReadAt(data []byte, offset int64) (int, error) {
	if err := r.segments.readAt(data, uint64(offset)); err != nil {
		return 0, err
	}
	return len(data), nil
}

// replayRecords applies complete batches up to the first invalid record.
func (r *recovery) replayRecords() error {
	offset, endOffset := r.tailOffset, r.log.segments.getEndOffset()
	section := io.NewSectionReader(segmentReader{r.log.segments}, int64(offset), int64(endOffset-offset))
	reader := bufio.NewReaderSize(section, recoveryBufferBytes)
	var batch []replayedRecord
	var payload []byte
	for endOffset-offset >= headerBytes {
		var encodedHeader [headerBytes]byte
		if _, err := io.ReadFull(reader, encodedHeader[:]); err != nil {
			return err
		}
		header, isValid := decodeHeader(encodedHeader[:], r.seed, offset)
		sizeBytes := uint64(headerBytes + header.payloadBytes)
		if !isValid || sizeBytes > endOffset-offset {
			return nil
		}
		payload = slices.Grow(payload[:0], header.payloadBytes)[:header.payloadBytes]
		if _, err := io.ReadFull(reader, payload); err != nil || !header.matchesPayload(payload) {
			return err
		}
		decoded, err := decodePayload(header.kind, payload)
		if err != nil {
			return fmt.Errorf("%w: offset %#x: %w", ErrCorrupt, offset, err)
		}
		decoded.offset, decoded.sizeBytes = offset, sizeBytes
		batch = append(batch, decoded)
		offset += sizeBytes
		r.syncedOffset = max(r.syncedOffset, header.syncedOffset)
		if header.endsBatch {
			if err := r.applyBatch(batch); err != nil {
				return err
			}
			batch, r.tailOffset = batch[:0], offset
		}
	}
	return nil
}

func decodePayload(kind recordKind, payload []byte) (decoded replayedRecord, err error) {
	decoded.kind = kind
	switch kind {
	case kindEntry:
		var entry raftpb.Entry
		err = proto.Unmarshal(payload, &entry)
		decoded.index, decoded.term = entry.GetIndex(), entry.GetTerm()
	case kindHardState:
		decoded.message = &raftpb.HardState{}
		err = proto.Unmarshal(payload, decoded.message)
	case kindMetadata:
		decoded.data = bytes.Clone(payload)
	case kindClose:
		if len(payload) == endRecordBytes {
			decoded.index, decoded.term = binary.LittleEndian.Uint64(payload), binary.LittleEndian.Uint64(payload[8:])
		}
	default:
		err = fmt.Errorf("unknown record kind %d", kind)
	}
	return decoded, err
}

func (r *recovery) applyBatch(batch []replayedRecord) error {
	l := r.log
	for _, current := range batch {
		switch {
		case current.kind == kindHardState:
			l.hardState = current.message.(*raftpb.HardState)
		case current.kind == kindMetadata:
			l.metadata = current.data
		case current.kind != kindEntry:
		case current.index > l.index.lastIndex+1:
			return fmt.Errorf("%w: entry %d at offset %#x follows entry %d",
				ErrCorrupt, current.index, current.offset, l.index.lastIndex)
		case current.index <= l.getSnapshotIndex():
			l.dropAllEntries()
		default:
			l.index.addEntry(current.index, current.term, current.offset, current.sizeBytes)
		}
	}
	return nil
}

// scanAfterTail finds the valid headers after the tail. Power loss can keep any subset of the
// unsynced blocks, so such a header proves damage only if its syncedOffset is past the tail.
func (r *recovery) scanAfterTail() error {
	buffer := make([]byte, recoveryBufferBytes+headerBytes-1)
	endOffset := r.log.segments.getEndOffset()
	for offset := r.tailOffset; offset < endOffset; offset += recoveryBufferBytes {
		data := buffer[:min(uint64(len(buffer)), endOffset-offset)]
		if err := r.log.segments.readAt(data, offset); err != nil {
			return err
		}
		for position := 0; ; position++ {
			distance := bytes.Index(data[position:], []byte(recordMagic))
			if distance < 0 {
				break
			}
			position += distance
			headerOffset := offset + uint64(position)
			if header, isValid := decodeHeader(data[position:], r.seed, headerOffset); isValid {
				r.syncedOffset = max(r.syncedOffset, header.syncedOffset)
				r.tornEndOffset = headerOffset + headerBytes
			}
		}
	}
	return nil
}

// rewriteTail makes the replayed records durable and erases the torn ones, which could otherwise
// become part of a later tail. It writes the replayed records again because the kernel marks pages
// clean after a failed sync, so that they can be readable without being on disk.
func (r *recovery) rewriteTail() error {
	segments, endOffset := r.log.segments, max(r.tailOffset, r.tornEndOffset)
	buffer := make([]byte, min(recoveryBufferBytes, endOffset-r.syncedOffset))
	for offset := r.syncedOffset; offset < endOffset; offset += recoveryBufferBytes {
		data := buffer[:min(recoveryBufferBytes, endOffset-offset)]
		keptBytes := min(uint64(len(data)), r.tailOffset-min(offset, r.tailOffset))
		if err := segments.readAt(data[:keptBytes], offset); err != nil {
			return err
		}
		clear(data[keptBytes:])
		if err := segments.writeAt(data, offset); err != nil {
			return err
		}
	}
	return segments.syncRange(r.syncedOffset, endOffset)
}

package raftlog

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Position identifies an entry.
type Position struct{ Index, Term uint64 }

// Gap is a part of the stream that was synced, and has no valid record.
type Gap struct {
	startOffset, endOffset uint64
	// previous and next are the entries on each side. One is zero if there is none before the stream's end or another gap.
	previous, next Position
	// last is the log's last entry at the gap's end, if an end record follows the gap directly or after other state.
	last *Position
	// isFirst is whether no gap precedes it.
	isFirst bool
	// isStateSuperseded is whether a hard state and metadata follow, so that only the gap's entries matter.
	isStateSuperseded bool
}

// MayHideState reports whether the gap can have held the latest hard state or metadata, which no peer has.
func (g Gap) MayHideState() bool { return !g.isStateSuperseded }

// AcceptStateLoss returns a gap that RepairGap fills in spite of MayHideState. The log then has all of its entries, but
// can have an earlier vote and metadata, like an old disk.
func (g Gap) AcceptStateLoss() Gap {
	g.isStateSuperseded = true
	return g
}

// damage describes the whole stream of a damaged log. It is immutable.
type damage struct {
	gaps []Gap
	// intactRanges indexes the entries of each part of the stream between gaps.
	intactRanges []entryIndex
	manifest     manifest
	// prefixEndOffset is the end of the last batch before any damage.
	prefixEndOffset uint64
}

// OpenDamaged opens a log that Open has refused, and erases nothing. It needs an intact manifest. The log is read-only,
// and holds the entries and hard state before the first damage, and the latest intact metadata. It lacks acknowledged
// state, so its replica must not vote. After RepairGap for each gap, or DiscardDamagedSuffix, Open accepts it.
func OpenDamaged(fs vfs.FS, directory string) (*Log, error) {
	l := &Log{segments: &segmentSet{fs: fs, directory: directory, limits: defaultLimits, isDamaged: true}}
	if err := l.recoverDamagedState(); err != nil {
		return nil, errors.Join(fmt.Errorf("open damaged raft log %s: %w", directory, err), l.segments.closeSegments())
	}
	return l, nil
}

func (l *Log) recoverDamagedState() error {
	m, r, err := l.startRecovery()
	if err != nil {
		return err
	}
	if err := r.replayRecords(); err != nil && !errors.Is(err, ErrCorrupt) {
		return err
	}
	if err := r.scanAfterTail(); err != nil {
		return err
	}
	l.damage = &damage{manifest: m, prefixEndOffset: r.tailOffset}
	l.writer = &writer{segments: l.segments, seed: m.seed}
	l.writer.writtenOffset.Store(l.segments.getEndOffset())
	_ = l.segments.recordFailure(ErrCorrupt)
	return l.findGaps(r.syncedOffset)
}

// findGaps fills in l.damage. Invalid records from syncedOffset on are a torn tail.
func (l *Log) findGaps(syncedOffset uint64) error {
	d := l.damage
	d.intactRanges = []entryIndex{{maxSpanBytes: l.segments.limits.spanBytes}}
	// endOffset is that of the last valid record, and lastOffsets has the start of the last one of each kind.
	endOffset, lastOffsets := d.manifest.replayOffset, map[recordKind]uint64{}
	var previous Position
	addGap := func(gapEndOffset uint64) {
		d.gaps = append(d.gaps,
			Gap{startOffset: endOffset, endOffset: gapEndOffset, previous: previous, isFirst: len(d.gaps) == 0})
		d.intactRanges, previous = append(d.intactRanges, entryIndex{maxSpanBytes: l.segments.limits.spanBytes}), Position{}
	}
	err := l.visitValidRecords(endOffset, func(current replayedRecord) bool {
		if current.offset > endOffset {
			if endOffset >= syncedOffset {
				return false
			}
			addGap(current.offset)
		}
		endOffset, lastOffsets[current.kind] = current.offset+current.sizeBytes, current.offset
		if current.kind == kindMetadata {
			l.metadata = current.data
		}
		if current.kind == kindClose && current.index > 0 && previous.Index == 0 && len(d.gaps) > 0 {
			d.gaps[len(d.gaps)-1].last = &Position{current.index - 1, current.term}
		}
		if current.kind == kindEntry {
			if previous.Index == 0 && len(d.gaps) > 0 {
				d.gaps[len(d.gaps)-1].next = Position{current.index, current.term}
			}
			previous = Position{current.index, current.term}
			d.intactRanges[len(d.gaps)].addEntry(current.index, current.term, current.offset, current.sizeBytes)
		}
		return true
	})
	if endOffset < syncedOffset {
		addGap(syncedOffset)
	}
	for index := range d.gaps {
		d.gaps[index].isStateSuperseded = d.gaps[index].startOffset < min(lastOffsets[kindHardState], lastOffsets[kindMetadata])
	}
	return err
}

// visitValidRecords calls visit for each valid record from offset on, until it returns false.
func (l *Log) visitValidRecords(offset uint64, visit func(replayedRecord) bool) error {
	endOffset := l.segments.getEndOffset()
	section := io.NewSectionReader(segmentReader{l.segments}, int64(offset), int64(endOffset-offset))
	reader := bufio.NewReaderSize(section, recoveryBufferBytes)
	var data []byte
	for endOffset-offset >= headerBytes {
		encodedHeader, err := reader.Peek(headerBytes)
		if err != nil {
			return err
		}
		header, isValid := decodeHeader(encodedHeader, l.writer.seed, offset)
		sizeBytes := headerBytes + header.payloadBytes
		if isValid = isValid && uint64(sizeBytes) <= endOffset-offset; !isValid {
			sizeBytes = 1
		}
		data = slices.Grow(data[:0], sizeBytes)[:sizeBytes]
		if _, err := io.ReadFull(reader, data); err != nil {
			return err
		}
		if isValid && header.matchesPayload(data[headerBytes:]) {
			decoded, err := decodePayload(header.kind, data[headerBytes:])
			decoded.offset, decoded.sizeBytes = offset, uint64(sizeBytes)
			if err == nil && !visit(decoded) {
				break
			}
		}
		offset += uint64(sizeBytes)
	}
	return nil
}

// ListGaps returns the gaps of a log from OpenDamaged, and nil for any other log.
func (l *Log) ListGaps() []Gap {
	if l.damage == nil {
		return nil
	}
	return slices.Clone(l.damage.gaps)
}

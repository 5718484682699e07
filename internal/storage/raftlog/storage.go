package raftlog

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// maxReadBytes bounds one read from the disk, unless it is of one entry.
const maxReadBytes = 1 << 20

var _ raft.Storage = (*Log)(nil)

// getSnapshotIndex needs mutex.
func (l *Log) getSnapshotIndex() uint64 {
	return l.snapshot.GetMetadata().GetIndex()
}

// InitialState returns the current hard state, with Commit clamped to [snapshot index, last index],
// and the snapshot's ConfState. Neither is nil.
func (l *Log) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	hardState := &raftpb.HardState{
		Term:   new(l.hardState.GetTerm()),
		Vote:   new(l.hardState.GetVote()),
		Commit: new(l.getCommitIndex()),
	}
	return hardState, proto.CloneOf(l.snapshot.GetMetadata().GetConfState()), nil
}

// getCommitIndex needs mutex.
func (l *Log) getCommitIndex() uint64 {
	return min(max(l.hardState.GetCommit(), l.getSnapshotIndex()), l.index.lastIndex)
}

// GetCommitPosition returns the commit index of InitialState and the term at it.
func (l *Log) GetCommitPosition() (index, term uint64) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.getCommitIndex(), l.getTerm(l.getCommitIndex())
}

// GetLastPosition returns LastIndex and the term at it.
func (l *Log) GetLastPosition() (index, term uint64) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.index.lastIndex, l.getTerm(l.index.lastIndex)
}

// getTerm needs mutex, and an index in [snapshot index, last index].
func (l *Log) getTerm(index uint64) uint64 {
	if index == l.getSnapshotIndex() {
		return l.snapshot.GetMetadata().GetTerm()
	}
	return l.index.findTerm(index)
}

// Snapshot returns a copy of the snapshot of the last Reset or Truncate.
func (l *Log) Snapshot() (*raftpb.Snapshot, error) {
	l.mutex.RLock()
	snapshot := l.snapshot
	l.mutex.RUnlock()
	return proto.CloneOf(snapshot), nil
}

// FirstIndex returns the snapshot index plus one.
func (l *Log) FirstIndex() (uint64, error) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.getSnapshotIndex() + 1, nil
}

// LastIndex returns the index of the last entry, or the snapshot index if there is none.
func (l *Log) LastIndex() (uint64, error) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.index.lastIndex, nil
}

// Term returns the term at index, without I/O.
func (l *Log) Term(index uint64) (uint64, error) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	switch {
	case index < l.getSnapshotIndex():
		return 0, raft.ErrCompacted
	case index > l.index.lastIndex:
		return 0, raft.ErrUnavailable
	}
	return l.getTerm(index), nil
}

// entryCollector applies the size limit of raft.Storage.Entries.
type entryCollector struct {
	entries             []*raftpb.Entry
	sizeBytes, maxBytes uint64
	isFull              bool
}

// reserveBytes reports whether an entry of sizeBytes belongs in the result, and counts it if so.
func (c *entryCollector) reserveBytes(sizeBytes uint64) bool {
	c.isFull = c.isFull || len(c.entries) > 0 && c.sizeBytes+sizeBytes > c.maxBytes
	if !c.isFull {
		c.sizeBytes += sizeBytes
	}
	return !c.isFull
}

// Entries returns the longest prefix of [low, high) whose encoding fits in maxBytes, but at least
// one entry. The caller owns the slice and must not modify the entries.
func (l *Log) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	spans, cached, err := l.locateEntries(low, high, maxBytes)
	if err != nil {
		return nil, err
	}
	collector := entryCollector{maxBytes: maxBytes}
	for len(spans) > 0 {
		// Adjacent spans share one read, because a disk's latency is per read.
		count, readBytes := 1, min(maxBytes-min(maxBytes, collector.sizeBytes), maxReadBytes)
		for count < len(spans) && spans[count].endOffset-spans[0].startOffset <= readBytes {
			count++
		}
		if err := l.readSpans(spans[:count], &collector); errors.Is(err, errReleased) {
			if errors.Is(l.segments.getFailure(), ErrClosed) {
				return nil, ErrClosed
			}
			return nil, raft.ErrCompacted // raft compares this error with ==
		} else if err != nil {
			return nil, fmt.Errorf("read entries [%d, %d): %w", spans[0].firstIndex, spans[count-1].endIndex, err)
		}
		if collector.isFull {
			return collector.entries, nil
		}
		spans = spans[count:]
	}
	collector.entries = slices.Grow(collector.entries, len(cached))
	for _, current := range cached {
		if !collector.reserveBytes(current.payloadBytes) {
			break
		}
		collector.entries = append(collector.entries, current.getMessage())
	}
	return collector.entries, nil
}

// locateEntries returns the uncached part of [low, high) as spans, and the cached part that follows
// it. It omits entries that are certainly past maxBytes in the cache, or in spans of their own.
func (l *Log) locateEntries(low, high, maxBytes uint64) (spans []span, cached []cachedEntry, err error) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	if low <= l.getSnapshotIndex() {
		return nil, nil, raft.ErrCompacted
	}
	if low > high || high > l.index.lastIndex+1 || len(l.index.spans) == 0 {
		return nil, nil, raft.ErrUnavailable
	}
	firstCachedIndex := l.index.lastIndex + 1 - uint64(len(l.cache.entries))
	index, uncachedEnd := low, min(high, firstCachedIndex)
	// minimumBytes is a lower bound on the size of the entries in [low, index).
	minimumBytes := uint64(0)
	for position := l.index.findSpan(low); index < uncachedEnd; position++ {
		current := l.index.spans[position]
		current.firstIndex, current.endIndex = index, min(current.endIndex, uncachedEnd)
		if storedBytes := current.endOffset - current.startOffset; storedBytes > l.index.maxSpanBytes {
			minimumBytes += storedBytes - headerBytes // the span has exactly one record
		} else {
			minimumBytes += current.endIndex - current.firstIndex
		}
		if index > low && current.endIndex == index+1 && minimumBytes > maxBytes {
			return spans, nil, nil
		}
		spans, index = append(spans, current), current.endIndex
		if minimumBytes > maxBytes {
			return spans, nil, nil
		}
	}
	if index >= high {
		return spans, nil, nil
	}
	firstPosition := index - firstCachedIndex
	for ; index < high && minimumBytes <= maxBytes; index++ {
		minimumBytes += l.cache.entries[index-firstCachedIndex].payloadBytes
	}
	return spans, slices.Clone(l.cache.entries[firstPosition : index-firstCachedIndex]), nil
}

// NeedsDiskRead reports whether the log has the entry at index, and not in its cache.
func (l *Log) NeedsDiskRead(index uint64) bool {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return index > l.getSnapshotIndex() && index+uint64(len(l.cache.entries)) <= l.index.lastIndex
}

// readSpans collects the entries of spans, which are all in files although their later records may not be.
func (l *Log) readSpans(spans []span, collector *entryCollector) error {
	startOffset := spans[0].startOffset
	data := make([]byte, min(spans[len(spans)-1].endOffset, l.writer.writtenOffset.Load())-startOffset)
	err := l.segments.readAt(data, startOffset)
	for ; len(spans) > 0 && err == nil && !collector.isFull; spans = spans[1:] {
		err = l.decodeSpan(spans[0], data[spans[0].startOffset-startOffset:], collector)
	}
	return err
}

// decodeSpan collects the entries of s from data, which starts at its first record.
func (l *Log) decodeSpan(s span, data []byte, collector *entryCollector) error {
	for offset, index := s.startOffset, s.firstIndex; index < s.endIndex; {
		header, payload, err := decodeRecord(data[offset-s.startOffset:], l.writer.seed, offset)
		entry := &raftpb.Entry{}
		if err == nil && header.kind == kindEntry {
			err = proto.Unmarshal(payload, entry)
		}
		if err != nil {
			return fmt.Errorf("%w: offset %#x: %w", ErrCorrupt, offset, err)
		}
		offset += uint64(headerBytes + len(payload))
		if header.kind != kindEntry || entry.GetIndex() != index {
			continue
		}
		if !collector.reserveBytes(uint64(len(payload))) {
			break
		}
		collector.entries = append(collector.entries, entry)
		index++
	}
	return nil
}

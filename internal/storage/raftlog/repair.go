package raftlog

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// maxGapBytes bounds the memory of RepairGap.
const maxGapBytes = 32 << 20

// ReadIntactEntries is Entries for another replica's RepairGap, and can also read past this log's own damage. It returns
// raft.ErrUnavailable unless one intact part of the log has the entry at low and every one of neighbors.
func (l *Log) ReadIntactEntries(low, high, maxBytes uint64, neighbors []Position) ([]*raftpb.Entry, error) {
	if low >= high {
		return nil, raft.ErrUnavailable
	}
	if l.damage == nil {
		isAbsent := func(neighbor Position) bool {
			term, err := l.Term(neighbor.Index)
			return err != nil || term != neighbor.Term
		}
		// The entries can be replaced during the read.
		wasAbsent := slices.ContainsFunc(neighbors, isAbsent)
		entries, err := l.Entries(low, high, maxBytes)
		if wasAbsent || slices.ContainsFunc(neighbors, isAbsent) {
			return nil, raft.ErrUnavailable
		}
		return entries, err
	}
	for _, intact := range l.damage.intactRanges {
		isAbsent := func(neighbor Position) bool { return intact.findTerm(neighbor.Index) != neighbor.Term }
		if intact.findTerm(low) == 0 || slices.ContainsFunc(neighbors, isAbsent) {
			continue
		}
		first, collector := intact.spans[intact.findSpan(low)], entryCollector{maxBytes: maxBytes}
		first.firstIndex, first.endIndex = low, min(first.endIndex, high)
		err := l.readSpans([]span{first}, &collector)
		return collector.entries, err
	}
	return nil, raft.ErrUnavailable
}

// RepairGap durably fills a gap with the entries that it has lost. fetchEntries calls another replica's
// ReadIntactEntries. A log that has the entries on both sides of the gap has the same ones between them.
func (l *Log) RepairGap(
	gap Gap, fetchEntries func(low, high uint64, neighbors []Position) ([]*raftpb.Entry, error),
) error {
	index, _ := l.FirstIndex()
	neighbors, endIndex, gapBytes := []Position{gap.next}, gap.next.Index, int(gap.endOffset-gap.startOffset)
	if endIndex == 0 && gap.last != nil {
		neighbors[0], endIndex = *gap.last, gap.last.Index+1
	}
	if gap.previous.Index >= index {
		index, neighbors = gap.previous.Index+1, append(neighbors, gap.previous)
	}
	if !gap.isStateSuperseded || endIndex <= gap.previous.Index || gap.previous.Index == 0 && !gap.isFirst ||
		gapBytes > maxGapBytes {
		return fmt.Errorf("the content of the %d damaged bytes at offset %#x is unknown", gapBytes, gap.startOffset)
	}
	// Even a gap between consecutive indexes can have replaced the first, unless both have one term.
	if index == endIndex && len(neighbors) == 2 && gap.previous.Term != neighbors[0].Term {
		if _, err := fetchEntries(index, index+1, neighbors); err != nil {
			return err
		}
	}
	var data []byte
	addRecord := func(kind recordKind, payload []byte) {
		start := len(data)
		data = append(append(data, zeros[:headerBytes]...), payload...)
		sealRecord(data[start:], l.writer.seed, gap.startOffset+uint64(start), gap.startOffset, kind, false)
	}
	for index < endIndex && len(data) <= gapBytes {
		entries, err := fetchEntries(index, endIndex, neighbors)
		if err != nil || len(entries) == 0 {
			return errors.Join(fmt.Errorf("cannot fetch entry %d", index), err)
		}
		for _, entry := range entries {
			payload, err := proto.Marshal(entry)
			if err != nil || entry.GetIndex() != index {
				return errors.Join(fmt.Errorf("received entry %d, expected %d", entry.GetIndex(), index), err)
			}
			addRecord(kindEntry, payload)
			index++
		}
	}
	if paddingBytes := gapBytes - len(data) - headerBytes; paddingBytes >= 0 {
		addRecord(kindClose, make([]byte, paddingBytes))
	}
	if len(data) != gapBytes {
		return fmt.Errorf("%d bytes of entries do not fit the %d at offset %#x", len(data), gapBytes, gap.startOffset)
	}
	if err := l.segments.writeAt(data, gap.startOffset); err != nil {
		return err
	}
	return l.segments.syncRange(gap.startOffset, gap.endOffset)
}

// DiscardDamagedSuffix durably erases a log from OpenDamaged from its first damage on. It loses acknowledged state.
func (l *Log) DiscardDamagedSuffix() error {
	m, startOffset, endOffset := l.damage.manifest, l.damage.prefixEndOffset, l.segments.getEndOffset()
	for offset := startOffset; offset < endOffset; {
		// Each write but the first starts at a block boundary, so that none has to read an unreadable block.
		sizeBytes := min(uint64(len(zeros))-offset%blockBytes, endOffset-offset)
		if err := l.segments.writeAt(zeros[:sizeBytes], offset); err != nil {
			return err
		}
		offset += sizeBytes
	}
	if err := l.segments.syncRange(startOffset, endOffset); err != nil {
		return err
	}
	m.syncedOffset = min(m.syncedOffset, startOffset)
	if err := replaceManifest(l.segments.fs, l.segments.directory, m); err != nil {
		return err
	}
	return l.segments.syncDirectory()
}

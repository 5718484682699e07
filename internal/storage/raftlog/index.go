package raftlog

import (
	"sort"
)

// span locates the entries [firstIndex, endIndex), which have one term. The entry records in
// [startOffset, endOffset) have consecutive indexes, and may include dropped entries at either end.
type span struct {
	firstIndex, endIndex   uint64
	term                   uint64
	startOffset, endOffset uint64
	// sizeBytes is the size of the entries' records, prorated if some were dropped.
	sizeBytes uint64
}

// entryIndex is a sparse index of the entries after the snapshot.
type entryIndex struct {
	maxSpanBytes uint64
	// spans cover (snapshot index, lastIndex] in order, and none is empty.
	spans     []span
	lastIndex uint64
	// sizeBytes is the sum over spans.
	sizeBytes uint64
	// canExtend is whether the last span ends with the last entry record of the stream, and no truncation drops it.
	canExtend bool
}

// findSpan returns the position in spans of the first span that ends after index.
func (x *entryIndex) findSpan(index uint64) int {
	return sort.Search(len(x.spans), func(i int) bool { return x.spans[i].endIndex > index })
}

// findTerm returns the term of the entry at index, or 0 if there is none.
func (x *entryIndex) findTerm(index uint64) uint64 {
	if position := x.findSpan(index); position < len(x.spans) && x.spans[position].firstIndex <= index {
		return x.spans[position].term
	}
	return 0
}

// addEntry records that the entry at index <= lastIndex+1 is now the last one.
func (x *entryIndex) addEntry(index, term, offset, sizeBytes uint64) {
	x.dropSuffix(index)
	endOffset := offset + sizeBytes
	if count := len(x.spans); !x.canExtend || count == 0 ||
		x.spans[count-1].term != term || endOffset-x.spans[count-1].startOffset > x.maxSpanBytes {
		x.spans = append(x.spans, span{firstIndex: index, term: term, startOffset: offset})
	}
	last := &x.spans[len(x.spans)-1]
	last.endIndex, last.endOffset = index+1, endOffset
	last.sizeBytes += sizeBytes
	x.sizeBytes += sizeBytes
	x.lastIndex, x.canExtend = index, true
}

// dropSuffix drops the entries from index on. index must be above the snapshot index.
func (x *entryIndex) dropSuffix(index uint64) {
	if index > x.lastIndex {
		return
	}
	for len(x.spans) > 0 {
		last := &x.spans[len(x.spans)-1]
		if last.firstIndex < index {
			x.shrinkSpan(last, last.firstIndex, index)
			break
		}
		x.sizeBytes -= last.sizeBytes
		x.spans = x.spans[:len(x.spans)-1]
	}
	x.lastIndex, x.canExtend = index-1, false
}

// dropPrefix drops the entries up to and including index.
func (x *entryIndex) dropPrefix(index uint64) {
	for len(x.spans) > 0 {
		first := &x.spans[0]
		if first.endIndex > index+1 {
			x.shrinkSpan(first, index+1, first.endIndex)
			return
		}
		x.sizeBytes -= first.sizeBytes
		x.spans = x.spans[1:]
	}
}

func (x *entryIndex) shrinkSpan(s *span, firstIndex, endIndex uint64) {
	sizeBytes := s.sizeBytes * (endIndex - firstIndex) / (s.endIndex - s.firstIndex)
	x.sizeBytes -= s.sizeBytes - sizeBytes
	s.firstIndex, s.endIndex, s.sizeBytes = firstIndex, endIndex, sizeBytes
}

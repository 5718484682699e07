package catalog

import (
	"fmt"
	"slices"
	"sort"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// A group that is restored from old disks commits new entries at indexes that it has used before, so an index alone
// does not identify an entry. An index and a term do, provided that no term has two leaders. They also identify every
// entry before it.

// maxTermCount bounds the table of terms, and with it a snapshot's size, at about 64 KiB.
const maxTermCount = 4096

// PositionClass is the relation of a log position to the history that a catalog has applied.
type PositionClass int

const (
	// PositionConfirmed means that the catalog has applied the entry.
	PositionConfirmed PositionClass = iota
	// PositionUnverified means that the catalog has applied an entry with the index, and that the terms cannot be
	// compared: the position's term is 0, or the table of terms starts after it.
	PositionUnverified
	// PositionPending means that the entry is ahead of the catalog, and can still become part of its history.
	PositionPending
	// PositionForeign means that the entry belongs to another history.
	PositionForeign
)

// RecordTerm records the term of the entry at index. The host calls it for every entry, in order, also for one that
// has no command or whose command is refused. It ignores a term of 0.
func (c *Catalog) RecordTerm(index, term uint64) {
	if term <= c.GetLastTerm() {
		return
	}
	starts := append(c.state.TermStarts, &clusterpb.LogPosition{Index: index, Term: term})
	c.state.TermStarts = slices.Delete(starts, 0, max(len(starts)-maxTermCount, 0))
}

// GetLastTerm returns the term of the catalog's last entry, or 0 if no term is recorded.
func (c *Catalog) GetLastTerm() uint64 { return c.GetLastTermStart().GetTerm() }

// GetLastTermStart returns the first recorded entry of the catalog's last term, or nil. Nobody may modify it.
func (c *Catalog) GetLastTermStart() *clusterpb.LogPosition {
	if starts := c.state.TermStarts; len(starts) > 0 {
		return starts[len(starts)-1]
	}
	return nil
}

// ClassifyPosition compares the entry with index and term to the history of the catalog, whose last entry is at
// catalogIndex. A term of 0 is unknown. Index 0 precedes every history.
func (c *Catalog) ClassifyPosition(index, term, catalogIndex uint64) PositionClass {
	starts := c.state.TermStarts
	// startedCount is the number of recorded terms that start at or before index.
	startedCount := sort.Search(len(starts), func(row int) bool { return starts[row].Index > index })
	switch {
	case index == 0:
		return PositionConfirmed
	case index > catalogIndex && term != 0 && term < c.GetLastTerm():
		return PositionForeign // Terms never fall along a log.
	case index > catalogIndex:
		return PositionPending
	case term == 0 || len(starts) == 0 || startedCount == 0 && term <= starts[0].Term:
		return PositionUnverified
	case startedCount > 0 && term == starts[startedCount-1].Term:
		return PositionConfirmed
	default:
		return PositionForeign
	}
}

// checkTermStarts returns an error unless the indexes and the terms of starts both ascend.
func checkTermStarts(starts []*clusterpb.LogPosition) error {
	var previous *clusterpb.LogPosition
	for _, start := range starts {
		if start.GetIndex() <= previous.GetIndex() || start.GetTerm() <= previous.GetTerm() {
			return fmt.Errorf("term start {%v} does not follow {%v}", start, previous)
		}
		previous = start
	}
	return nil
}

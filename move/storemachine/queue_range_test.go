package storemachine

import (
	"slices"
	"testing"
)

func TestListEntriesReturnsOnlyCompleteIntervals(t *testing.T) {
	machine := New(10)
	for _, index := range []uint64{12, 15, 16, 20} {
		machine.Enqueue(Entry{Index: index}, 0)
	}
	for _, test := range []struct {
		after, through uint64
		expected       []uint64
	}{{10, 20, []uint64{12, 15, 16, 20}}, {12, 16, []uint64{15, 16}}, {9, 16, nil}, {12, 21, nil}} {
		entries, isComplete := machine.ListEntries(test.after, test.through)
		hasIndex := func(entry Entry, index uint64) bool { return entry.Index == index }
		if isComplete != (test.expected != nil) || !slices.EqualFunc(entries, test.expected, hasIndex) {
			t.Errorf(
				"(%d, %d] gave %v and isComplete %t; expected the indexes %v",
				test.after,
				test.through,
				entries,
				isComplete,
				test.expected,
			)
		}
	}
}

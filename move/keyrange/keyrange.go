// Package keyrange implements sets of key ranges. A set is sorted, and its ranges are disjoint and
// not adjacent. No function modifies its arguments.
package keyrange

import (
	"bytes"
	"slices"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// Set is a normalized list of ranges.
type Set = []*clusterpb.KeyRange

// NewFull returns the set of all keys.
func NewFull() Set { return Set{{}} }

// IsFull reports whether set holds every key.
func IsFull(set Set) bool {
	return len(set) == 1 && len(set[0].Start) == 0 && len(set[0].End) == 0
}

// isBeforeEnd reports whether key is below end, where an empty end is no bound.
func isBeforeEnd(key, end []byte) bool {
	return len(end) == 0 || bytes.Compare(key, end) < 0
}

// IsEmpty reports whether keyRange holds no key.
func IsEmpty(keyRange *clusterpb.KeyRange) bool {
	return !isBeforeEnd(keyRange.GetStart(), keyRange.GetEnd())
}

// ContainsKey reports whether a range of set holds key.
func ContainsKey(set Set, key []byte) bool {
	for _, member := range set {
		if bytes.Compare(member.Start, key) <= 0 && isBeforeEnd(key, member.End) {
			return true
		}
	}
	return false
}

func isOverlapping(a, b *clusterpb.KeyRange) bool {
	return isBeforeEnd(a.GetStart(), b.GetEnd()) && isBeforeEnd(b.GetStart(), a.GetEnd()) && !IsEmpty(a) && !IsEmpty(b)
}

// Overlaps reports whether set holds a key of keyRange.
func Overlaps(set Set, keyRange *clusterpb.KeyRange) bool {
	for _, member := range set {
		if isOverlapping(member, keyRange) {
			return true
		}
	}
	return false
}

// Contains reports whether set holds every key of the ranges.
func Contains(set Set, ranges ...*clusterpb.KeyRange) bool {
	return !slices.ContainsFunc(Subtract(ranges, set...), func(missing *clusterpb.KeyRange) bool { return !IsEmpty(missing) })
}

// Intersect returns the keys that are in both ranges. The result can be empty.
func Intersect(a, b *clusterpb.KeyRange) *clusterpb.KeyRange {
	shared := &clusterpb.KeyRange{Start: a.GetStart(), End: a.GetEnd()}
	if bytes.Compare(b.GetStart(), shared.Start) > 0 {
		shared.Start = b.GetStart()
	}
	if len(b.GetEnd()) > 0 && isBeforeEnd(b.GetEnd(), shared.End) {
		shared.End = b.GetEnd()
	}
	return shared
}

// Subtract returns the keys of set that are in none of the ranges.
func Subtract(set Set, ranges ...*clusterpb.KeyRange) Set {
	for _, removed := range ranges {
		var remainder Set
		for _, member := range set {
			if !isOverlapping(member, removed) {
				remainder = append(remainder, member)
				continue
			}
			if bytes.Compare(member.GetStart(), removed.GetStart()) < 0 {
				remainder = append(remainder, &clusterpb.KeyRange{Start: member.GetStart(), End: removed.GetStart()})
			}
			if len(removed.GetEnd()) > 0 && isBeforeEnd(removed.End, member.GetEnd()) {
				remainder = append(remainder, &clusterpb.KeyRange{Start: removed.End, End: member.GetEnd()})
			}
		}
		set = remainder
	}
	return set
}

// Add returns the union of set and the ranges.
func Add(set Set, ranges ...*clusterpb.KeyRange) (union Set) {
	members := slices.DeleteFunc(slices.Concat(set, ranges), IsEmpty)
	slices.SortFunc(members, func(a, b *clusterpb.KeyRange) int { return bytes.Compare(a.GetStart(), b.GetStart()) })
	var last *clusterpb.KeyRange
	for _, member := range members {
		switch {
		case last == nil || len(last.End) > 0 && bytes.Compare(last.End, member.GetStart()) < 0:
			last = &clusterpb.KeyRange{Start: member.GetStart(), End: member.GetEnd()}
			union = append(union, last)
		case len(last.End) > 0 && isBeforeEnd(last.End, member.GetEnd()):
			last.End = member.GetEnd()
		}
	}
	return union
}

package control

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// rangeReads has the latest consecutive reads of all ranges of a partition. Each read describes its ranges at different instants.
//
// Provisional digests have an exact sum only if no correction lies between those instants, because a correction moves one
// range's error to another. It also makes the first exact, which only a split undoes. So if the reads before and after a
// read show the same ranges as provisional, no correction has applied during it.
type rangeReads [][]*bulkmoverpb.Partition

// addRead returns a read whose sum is exact, or nil if it needs another. hasChanged is true if ranges contradicts the
// previous read, or does not cover all keys.
func (r *rangeReads) addRead(ranges []*bulkmoverpb.Partition) (exact []*bulkmoverpb.Partition, hasChanged bool) {
	if !coversAllKeys(ranges) {
		*r = nil
		return nil, true
	}
	if !slices.ContainsFunc(ranges, (*bulkmoverpb.Partition).GetIsDigestProvisional) {
		return ranges, false
	}
	if hasChanged = len(*r) > 0 && !slices.EqualFunc((*r)[0], ranges, hasSameDigestState); hasChanged {
		*r = nil
	}
	if *r = append(*r, ranges); len(*r) == 3 {
		return (*r)[1], false
	}
	return nil, hasChanged
}

func hasSameDigestState(a, b *bulkmoverpb.Partition) bool {
	return a.CreationId == b.CreationId && a.Epoch == b.Epoch && a.IsDigestProvisional == b.IsDigestProvisional && proto.Equal(a.Bounds, b.Bounds)
}

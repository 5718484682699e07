package node

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

// Both parts of a split continue the positions of one result table. From cluster version 6, a client therefore gets a scoped
// position: that of the table plus an offset that the range's name determines. In any other range it is far outside the table.
const (
	// scopedBit is set in a scoped position, and in no position of a table.
	scopedBit  = 1 << 63
	offsetBits = 60
	// maxSiblingDistance bounds the difference between the table ends of two ranges of a partition.
	maxSiblingDistance = 1 << 40
	// redirectBias makes the difference between two scoped positions of a partition positive.
	redirectBias = storemachine.MaxRedirect / 2
	// cancelledRedirect is the result of a refused ID. It is larger than any difference of positions.
	cancelledRedirect = storemachine.MaxRedirect
)

func getPositionOffset(name string) uint64 { return xxh3.HashString(name) >> (64 - offsetBits) }

func isScoped(position uint64) bool { return position&scopedBit != 0 }

// scopePosition converts a position in the table of the range with name.
func scopePosition(name string, tablePosition uint64) uint64 {
	return (tablePosition + getPositionOffset(name)) | scopedBit
}

// getTablePosition reverses scopePosition. A position from before cluster version 6 is the same in every range.
func getTablePosition(name string, position uint64) uint64 {
	if !isScoped(position) {
		return position
	}
	return (position - getPositionOffset(name)) &^ scopedBit
}

// GetCreationIndex returns what all write positions of one creation of partition have in common, before and after cluster
// version 6. position must be from its lowest range.
func GetCreationIndex(partition string, position uint64) uint64 {
	return getTablePosition(partition, position) / storemachine.NewWritePosition(1)
}

// getClientPosition returns the write_position for a position in the table of the range with name.
func (n *node) getClientPosition(name string, tablePosition uint64) uint64 {
	if n.activeVersion.Get() < clusterpb.ClusterVersion6 {
		return tablePosition
	}
	return scopePosition(name, tablePosition)
}

// mayBeIssuer reports whether the range with name can have returned the scoped position. siblingEnd is the table end of any
// range of its partition.
func mayBeIssuer(name string, position, siblingEnd uint64) bool {
	tablePosition := getTablePosition(name, position)
	return max(tablePosition, siblingEnd)-min(tablePosition, siblingEnd) < maxSiblingDistance
}

// convertToTableID returns id as the table of the range with name knows it.
func convertToTableID(name string, id *bulkmoverpb.WriteID) *bulkmoverpb.WriteID {
	return &bulkmoverpb.WriteID{Position: getTablePosition(name, id.Position), Nonce: id.Nonce, IsFirstAttempt: id.IsFirstAttempt}
}

// encodeRedirect returns the Write.redirect from one scoped position to another, and whether that can express it.
func encodeRedirect(from, to uint64) (redirect uint64, isValid bool) {
	redirect = (to - from + redirectBias) &^ scopedBit
	return redirect, isScoped(from) && isScoped(to) && redirect != 0 && redirect < cancelledRedirect
}

// decodeRedirect returns the scoped position to which redirect leads from another.
func decodeRedirect(from, redirect uint64) uint64 {
	return (from + redirect - redirectBias) | scopedBit
}

// newRedirectedID returns the ID at position that replaces id. Its nonce is unique as long as id is.
func newRedirectedID(id *bulkmoverpb.WriteID, position uint64) *bulkmoverpb.WriteID {
	nonce := xxh3.Hash128(append(binary.BigEndian.AppendUint64(nil, id.Position), id.Nonce...)).Bytes()
	return &bulkmoverpb.WriteID{Position: position, Nonce: nonce[:], IsFirstAttempt: id.IsFirstAttempt}
}

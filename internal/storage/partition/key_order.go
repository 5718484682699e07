package partition

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
)

// sortPositionsByKey returns the indexes of keys in ascending order of their keys.
//
// It sorts integers that hold the first distinguishing bits of a key above its index, and compares whole keys only
// where those bits are equal. That is several times as fast as following two pointers for each comparison.
func sortPositionsByKey(keys [][]byte) []uint64 {
	if len(keys) == 0 {
		return nil
	}
	commonPrefix := keys[0]
	for _, key := range keys {
		for !bytes.HasPrefix(key, commonPrefix) {
			commonPrefix = commonPrefix[:min(len(commonPrefix)-1, len(key))]
		}
	}
	positionMask := uint64(1)<<bits.Len(uint(len(keys))) - 1
	entries := make([]uint64, len(keys))
	for position, key := range keys {
		var abbreviation [8]byte
		copy(abbreviation[:], key[len(commonPrefix):])
		entries[position] = binary.BigEndian.Uint64(abbreviation[:])&^positionMask | uint64(position)
	}
	slices.Sort(entries)
	for remainder := entries; len(remainder) > 0; {
		abbreviation, tieCount := remainder[0]&^positionMask, 0
		for ; tieCount < len(remainder) && remainder[tieCount]&^positionMask == abbreviation; tieCount++ {
			remainder[tieCount] &= positionMask
		}
		if tieCount > 1 {
			slices.SortFunc(remainder[:tieCount], func(a, b uint64) int { return bytes.Compare(keys[a], keys[b]) })
		}
		remainder = remainder[tieCount:]
	}
	return entries
}

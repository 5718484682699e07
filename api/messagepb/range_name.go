package messagepb

import (
	"bytes"
	"fmt"
	"strconv"

	"github.com/zeebo/xxh3"
)

// A range has the name of its partition if it is the lowest one. Any other has that name, rangeNameSeparator, a hash of
// its start key, and a checksum of those three. The checksum keeps a partition's name from being taken for a range's.
const (
	rangeNameSeparator            = '#'
	keyHashDigits, checksumDigits = 12, 8
	rangeNameSuffixBytes          = 1 + keyHashDigits + checksumDigits
)

// MaxRangeBoundBytes bounds the key at which a range starts, so that a refusal with two bounds fits in gRPC's headers.
const MaxRangeBoundBytes = 1 << 10

// FormatRangeName returns the name under which groups, moves and requests know the range of partition that starts at
// startKey.
func FormatRangeName(partition string, startKey []byte) string {
	if len(startKey) == 0 {
		return partition
	}
	name := fmt.Sprintf("%s%c%0*x", partition, rangeNameSeparator, keyHashDigits, xxh3.Hash(startKey)>>(64-4*keyHashDigits))
	return fmt.Sprintf("%s%0*x", name, checksumDigits, uint32(xxh3.HashString(name)))
}

// GetPartitionName returns the partition of the range with name.
func GetPartitionName(name string) string {
	if IsRangeName(name) {
		return name[:len(name)-rangeNameSuffixBytes]
	}
	return name
}

// ResolvePartitionName is GetPartitionName for a range whose bounds, which may be nil, are known. It is also right for a
// partition of the third release, whose name can have the form of a range's.
func ResolvePartitionName(name string, bounds *RangeBounds) string {
	if len(bounds.GetStartKey()) == 0 {
		return name
	}
	return GetPartitionName(name)
}

// IsRangeName reports whether name is that of a range other than its partition's lowest.
func IsRangeName(name string) bool {
	if len(name) <= rangeNameSuffixBytes || name[len(name)-rangeNameSuffixBytes] != rangeNameSeparator {
		return false
	}
	checksumIndex := len(name) - checksumDigits
	checksum, err := strconv.ParseUint(name[checksumIndex:], 16, 32)
	return err == nil && uint32(checksum) == uint32(xxh3.HashString(name[:checksumIndex]))
}

// IsFull reports whether b, which may be nil, has every key.
func (b *RangeBounds) IsFull() bool { return len(b.GetStartKey()) == 0 && len(b.GetEndKey()) == 0 }

// ContainsKey reports whether key is within b, which may be nil.
func (b *RangeBounds) ContainsKey(key []byte) bool {
	return bytes.Compare(b.GetStartKey(), key) <= 0 && (len(b.GetEndKey()) == 0 || bytes.Compare(key, b.EndKey) < 0)
}

// JoinBounds returns the bounds from the start of lower to the end of upper, or nil if those have every key.
func JoinBounds(lower, upper *RangeBounds) *RangeBounds {
	if joined := (&RangeBounds{StartKey: lower.GetStartKey(), EndKey: upper.GetEndKey()}); !joined.IsFull() {
		return joined
	}
	return nil
}

// NewOutOfRangeRefusal returns the refusal of a request that needs a key outside [startKey, endKey), which are the
// bounds of the range with name.
func NewOutOfRangeRefusal(name string, startKey, endKey []byte) error {
	return &RefusalError{
		Refusal: &Refusal{Reason: Refusal_REASON_INVALID, RangeBounds: &RangeBounds{StartKey: startKey, EndKey: endKey}},
		Message: fmt.Sprintf("partition %q is split, and the request needs keys outside the range from %.32q to %.32q; "+
			"use a client that supports ranges", GetPartitionName(name), startKey, endKey),
	}
}

// Format returns b, which may be nil, as an interval for people to read. It shortens long keys.
func (b *RangeBounds) Format() string {
	formatKey := func(key []byte, unbounded string) string {
		if len(key) == 0 {
			return unbounded
		}
		return fmt.Sprintf("%.48q", key)
	}
	return fmt.Sprintf("[%s, %s)", formatKey(b.GetStartKey(), "first"), formatKey(b.GetEndKey(), "end"))
}

// FormatRangeLabel returns the partition of the range with name, and its bounds unless they are nil.
func FormatRangeLabel(name string, bounds *RangeBounds) string {
	if bounds == nil {
		return name
	}
	return GetPartitionName(name) + " " + bounds.Format()
}

// FlattenRanges replaces each of partitions that lists its ranges by those.
func FlattenRanges(partitions ...*Partition) (ranges []*Partition) {
	for _, partition := range partitions {
		if ranges = append(ranges, partition.Ranges...); len(partition.Ranges) == 0 {
			ranges = append(ranges, partition)
		}
	}
	return ranges
}

// ClearProvisionalDigest removes the figures of a range that have a meaning only in a sum: its provisional digest, and an
// estimate that deletions have taken below zero.
func (p *Partition) ClearProvisionalDigest() {
	if p.GetIsDigestProvisional() {
		p.Digest, p.KeyCount, p.LogicalBytes = "", uint64(max(int64(p.KeyCount), 0)), uint64(max(int64(p.LogicalBytes), 0))
	}
}

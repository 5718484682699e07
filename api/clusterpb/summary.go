// Package clusterpb defines the stored formats and the node-to-node protocol.
package clusterpb

import (
	"fmt"
	"math/bits"
)

// FormatDigest returns the digest as 32 hexadecimal digits.
func (s *Summary) FormatDigest() string {
	return fmt.Sprintf("%016x%016x", s.GetDigestHigh(), s.GetDigestLow())
}

// HasSameContent reports whether s and other describe the same records and the same write results.
func (s *Summary) HasSameContent(other *Summary) bool {
	return s.HasSameRecords(other) && s.GetResults().IsEqual(other.GetResults())
}

// IsEqual reports whether t and other describe the same results. A nil table is an empty one at position 0.
func (t *ResultTable) IsEqual(other *ResultTable) bool {
	return t.GetFloor() == other.GetFloor() && t.GetSplit() == other.GetSplit() && t.GetEnd() == other.GetEnd() &&
		t.GetOlderChecksum() == other.GetOlderChecksum() && t.GetNewerChecksum() == other.GetNewerChecksum()
}

// HasSameRecords reports whether s and other agree in their digest, key count and logical bytes.
func (s *Summary) HasSameRecords(other *Summary) bool {
	return s.GetDigestHigh() == other.GetDigestHigh() && s.GetDigestLow() == other.GetDigestLow() &&
		s.GetKeyCount() == other.GetKeyCount() && s.GetLogicalBytes() == other.GetLogicalBytes()
}

// IsProvisional reports whether a split has left s, which may be nil, different from the summary of its store's records.
func (s *Summary) IsProvisional() bool { return s.GetProvisionalIndex() != 0 }

// EstimateKeyCount is KeyCount, or 0 if deletions have taken a provisional one below that.
func (s *Summary) EstimateKeyCount() uint64 { return uint64(max(int64(s.GetKeyCount()), 0)) }

// EstimateLogicalBytes is EstimateKeyCount for LogicalBytes.
func (s *Summary) EstimateLogicalBytes() uint64 { return uint64(max(int64(s.GetLogicalBytes()), 0)) }

// Add adds the records of other, which must be disjoint from those of s.
func (s *Summary) Add(other *Summary) {
	var carry uint64
	s.DigestLow, carry = bits.Add64(s.DigestLow, other.GetDigestLow(), 0)
	s.DigestHigh += other.GetDigestHigh() + carry
	s.KeyCount += other.GetKeyCount()
	s.LogicalBytes += other.GetLogicalBytes()
}

// Subtract is the inverse of Add.
func (s *Summary) Subtract(other *Summary) {
	var borrow uint64
	s.DigestLow, borrow = bits.Sub64(s.DigestLow, other.GetDigestLow(), 0)
	s.DigestHigh -= other.GetDigestHigh() + borrow
	s.KeyCount -= other.GetKeyCount()
	s.LogicalBytes -= other.GetLogicalBytes()
}

// FormatChecksum returns the checksum as 32 hexadecimal digits.
func (f *File) FormatChecksum() string {
	return fmt.Sprintf("%016x%016x", f.GetChecksumHigh(), f.GetChecksumLow())
}

// NeedsStaging reports whether f is present and its content travels outside the message.
func (f *File) NeedsStaging() bool {
	return f != nil && len(f.InlineData) == 0
}

// ListStagedFiles returns the files that a receiver must stage before it applies t.
func (t *Transfer) ListStagedFiles() []*File {
	var files []*File
	for _, chunk := range t.GetChunks() {
		if chunk.File.NeedsStaging() {
			files = append(files, chunk.File)
		}
	}
	if file := t.GetChanges().GetFile(); file.NeedsStaging() {
		files = append(files, file)
	}
	return files
}

package clusterpb

import (
	"encoding/binary"
	"encoding/hex"

	"github.com/porchester-graph/bulkmover/api/messagepb"
)

// NewRestoredSummary returns the summary of content, without write results, or a refusal if content is invalid.
func NewRestoredSummary(content *messagepb.RestoreContent) (*Summary, error) {
	digest, err := hex.DecodeString(content.GetDigest())
	if err != nil || len(digest) != 16 {
		return nil, messagepb.NewInvalid("content.digest is %.64q; expected 32 hexadecimal digits", content.GetDigest())
	}
	if err := content.AtomicPrefix.Validate(); err != nil && content.AtomicPrefix != nil {
		return nil, err
	}
	return &Summary{
		Version: content.Version, KeyCount: content.KeyCount, LogicalBytes: content.LogicalBytes,
		DigestHigh: binary.BigEndian.Uint64(digest), DigestLow: binary.BigEndian.Uint64(digest[8:]),
	}, nil
}

package digest

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

func TestRecordFollowsTheDocumentedFormulaAndCanBeSubtracted(t *testing.T) {
	key := []byte("key")
	for _, valueBytes := range []int{0, maxCopiedRecordBytes - len(key), maxCopiedRecordBytes, 1 << 20} {
		value, summary := bytes.Repeat([]byte{7}, valueBytes), &clusterpb.Summary{}
		HashRecord(key, value).AddTo(summary)
		hash := xxh3.Hash128(append(append(binary.BigEndian.AppendUint32(nil, 3), key...), value...))
		expected := &clusterpb.Summary{
			DigestHigh: hash.Hi, DigestLow: hash.Lo, KeyCount: 1, LogicalBytes: uint64(len(key) + valueBytes),
		}
		if !summary.HasSameRecords(expected) {
			t.Errorf("a value of %d bytes gives {%v}; expected {%v}", valueBytes, summary, expected)
		}
		if HashRecord(key, value).SubtractFrom(summary); !summary.HasSameRecords(nil) {
			t.Errorf("the summary is {%v} after the subtraction; expected an empty one", summary)
		}
	}
}

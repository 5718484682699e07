package partition

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

func TestBulkScansDoNotFillBlockCache(t *testing.T) {
	const keyCount, valueBytes = 1000, 4 << 10
	store := newCompactedSource(t, keyCount, valueBytes)
	view := store.openView()
	defer view.Close()
	initialBytes := store.engine.GetCacheMetrics().Size

	store.exportAllChunks(unpaced, func(*clusterpb.Chunk) {})
	summary, err := view.ComputeSummary(t.Context(), unpaced)
	requireNoError(t, err)
	requireEqualMessages(t, summary, store.model.computeSummary())
	if addedBytes := store.engine.GetCacheMetrics().Size - initialBytes; addedBytes > tableBlockBytes {
		t.Errorf("an export and a verification added %d bytes to the block cache, expected none", addedBytes)
	}

	requireNoError(t, view.Scan(nil, nil, func(_, _ []byte) bool { return true }))
	if cachedBytes := store.engine.GetCacheMetrics().Size; cachedBytes < keyCount*valueBytes/2 {
		t.Errorf("the block cache has %d bytes after a client's scan of %d bytes", cachedBytes, keyCount*valueBytes)
	}
}

package partition

import (
	"bytes"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/sstable"
)

func TestScrubChecksEveryPartOfADividedIndex(t *testing.T) {
	t.Parallel()
	store := newSource(t)
	store.ingestTables(1, 15_000)
	path := store.getTablePath(store.findOldestTable(encodeDataKey([]byte(formatKey(0)))))
	file, err := store.fs.Open(path)
	requireNoError(t, err)
	defer file.Close()
	content, err := io.ReadAll(file)
	requireNoError(t, err)
	input := tableInput{bytes.NewReader(content), int64(len(content))}
	reader, err := sstable.NewReader(t.Context(), input, store.engine.readerOptions)
	requireNoError(t, err)
	defer reader.Close()
	layout, err := reader.Layout()
	requireNoError(t, err)
	if len(layout.Index) < 2 {
		t.Fatalf("a table of %d bytes has %d index blocks, expected several", len(content), len(layout.Index))
	}
	window := make([]byte, scrubReadBytes)
	requireNoError(t, store.engine.checkTableFile(t.Context(), path, window, unpaced))
	for _, handle := range append(layout.Index, layout.TopIndex) {
		writeDurableFile(t, store.fs, "/damaged", flipBit(bytes.Clone(content), int(handle.Offset+handle.Length/2)))
		if store.engine.checkTableFile(t.Context(), "/damaged", window, unpaced) == nil {
			t.Errorf("the scrub accepted damage in the index block at offset %d", handle.Offset)
		}
	}
}

package blocktable

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/crlib/crbytes"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/block/blockkind"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
)

const (
	// rowOverheadBytes is about the size of a row's offsets.
	rowOverheadBytes = 5
	// metadataBytes exceeds the size of the properties, the metaindex and the footer.
	metadataBytes = 1 << 10
	// setTrailer is that of a set with sequence number 0, which an ingest requires.
	setTrailer = uint64(pebble.InternalKeyKindSet)
)

// Writer writes a table of sets for Pebble to ingest. It has no filter. One goroutine uses it, and must call Close.
type Writer struct {
	output  io.Writer
	options *sstable.WriterOptions
	// visitWritten receives each record as it is decoded from the bytes that were written.
	visitWritten func(key, value []byte)
	// err is the first failure, after which nothing is written.
	err error

	// writerBuffers is nil after Close.
	*writerBuffers
	// These describe the open data block.
	maxKeyBytes, blockBytes int

	compressor  block.Compressor
	checksummer block.Checksummer
	// The last written block is at lastHandle, and ends with lastKey. It is indexed once the next key is known.
	lastHandle block.Handle
	lastKey    []byte
	separator  []byte
	// dataBlockSizes includes the trailers.
	dataBlockSizes []uint32

	index colblk.IndexBlockWriter
	// indexPartitions are written after the data blocks. indexBytes is their size, with their entries in the root index.
	indexPartitions []indexPartition
	indexBytes      int

	sizeBytes, blockCount, entryCount, keyBytes, valueBytes uint64
}

// writerBuffers grow to the largest block of a table. With large values, they would be as much garbage as the table's size.
type writerBuffers struct {
	// keys and values are the open data block.
	keys    prefixColumn
	values  bytesColumn
	encoder colblk.BlockEncoder
	stored  []byte
	written dataBlock
}

var writerBufferPool = sync.Pool{New: func() any { return new(writerBuffers) }}

type indexPartition struct{ separator, content []byte }

// NewWriter returns a writer that takes its block sizes, compression and names from options.
func NewWriter(output io.Writer, options *sstable.WriterOptions, visitWritten func(key, value []byte)) *Writer {
	w := &Writer{output: output, options: options, visitWritten: visitWritten, compressor: block.MakeCompressor(options.Compression)}
	w.writerBuffers = writerBufferPool.Get().(*writerBuffers)
	w.checksummer.Init(block.ChecksumTypeCRC32c)
	w.keys.startKeys()
	w.values.startSlices()
	w.index.Init()
	return w
}

// Close releases the compressor and the buffers. It does not finish the table, and must be the last call.
func (w *Writer) Close() {
	w.compressor.Close()
	if cap(w.stored) <= maxPooledBytes {
		writerBufferPool.Put(w.writerBuffers)
	}
	w.writerBuffers = nil
}

// IsEmpty reports whether no record has been added, and no call has failed.
func (w *Writer) IsEmpty() bool { return w.err == nil && w.blockCount == 0 && w.keys.countKeys() == 0 }

// EstimateSize returns about the size that the table would have if it were finished now. It does not compress the open block.
func (w *Writer) EstimateSize() int {
	return int(w.sizeBytes) + w.blockBytes + len(w.lastKey) + w.maxKeyBytes + w.indexBytes + w.index.Size() + metadataBytes
}

// GetDataBlockSizes returns the stored sizes of the finished data blocks, which are consecutive from offset 0.
func (w *Writer) GetDataBlockSizes() []uint32 { return w.dataBlockSizes }

// AddRecord fails unless key is above every earlier one. It retains neither argument.
func (w *Writer) AddRecord(key, value []byte) error {
	if w.blockBytes > 0 && w.blockBytes+len(key)+len(value) > w.options.BlockSize {
		w.flushDataBlock()
	}
	previousKey, rowCount := w.lastKey, w.keys.countKeys()
	if rowCount > 0 {
		previousKey = w.keys.keys.getSlice(rowCount - 1)
	}
	sharedBytes := crbytes.CommonPrefix(previousKey, key)
	if sharedBytes == len(key) || sharedBytes < len(previousKey) && key[sharedBytes] < previousKey[sharedBytes] {
		w.err = cmp.Or(w.err, fmt.Errorf("key %.64q does not follow %.64q", key, previousKey))
		return w.err
	}
	w.keys.appendKey(key, sharedBytes)
	w.values.appendSlice(value)
	if rowCount%keyBundleSize == 0 {
		sharedBytes = 0
	}
	w.maxKeyBytes = max(w.maxKeyBytes, len(key))
	w.blockBytes += len(key) - sharedBytes + len(value) + rowOverheadBytes
	return w.err
}

func (w *Writer) flushDataBlock() {
	rowCount := w.keys.countKeys()
	if rowCount == 0 {
		return
	}
	w.keys.packKeys()
	var allRows, noRows colblk.BitmapBuilder
	allRows.Invert(rowCount)
	columns := [columnCount]colblk.ColumnWriter{
		keyColumn: &w.keys, suffixColumn: emptySuffixes, trailerColumn: setTrailers, keyChangeColumn: &allRows,
		valueColumn: &w.values, externalValueColumn: &noRows, obsoleteColumn: &noRows,
	}
	sizeBytes := colblk.HeaderSize(columnCount, dataHeaderBytes)
	for _, column := range columns {
		sizeBytes = column.Size(rowCount, sizeBytes)
	}
	const paddingBytes = 1
	w.encoder.Init(int(sizeBytes)+paddingBytes, colblk.Header{Version: colblk.Version1, Columns: columnCount, Rows: uint32(rowCount)}, dataHeaderBytes)
	binary.LittleEndian.PutUint32(w.encoder.Data(), uint32(w.maxKeyBytes))
	for _, column := range columns {
		w.encoder.Encode(rowCount, column)
	}
	stored := w.compressBlock(w.encoder.Finish(), blockkind.SSTableData)
	w.keys.startKeys()
	w.values.startSlices()
	w.maxKeyBytes, w.blockBytes = 0, 0
	handle := w.writeBlock(stored)
	if w.err = cmp.Or(w.err, w.written.load(stored)); w.err == nil {
		w.recordDataBlock(&w.written, handle)
	}
}

// recordDataBlock visits and indexes the block at handle. written must be at its first row, and ends after its last.
func (w *Writer) recordDataBlock(written *dataBlock, handle block.Handle) {
	if w.blockCount > 0 {
		w.separator = w.options.Comparer.Separator(w.separator[:0], w.lastKey, written.keyIterator.Buf)
		if w.index.AddBlockHandle(w.separator, w.lastHandle, nil); w.index.Size() >= w.options.IndexBlockSize {
			w.flushIndexPartition()
		}
	}
	const trailerBytes = 8
	for hasRow := true; hasRow; hasRow = written.advance() {
		key, value := written.keyIterator.Buf, written.getValue()
		w.keyBytes, w.valueBytes = w.keyBytes+uint64(len(key))+trailerBytes, w.valueBytes+uint64(len(value))
		w.visitWritten(key, value)
	}
	w.lastHandle, w.lastKey = handle, append(w.lastKey[:0], written.keyIterator.Buf...)
	w.dataBlockSizes = append(w.dataBlockSizes, uint32(handle.Length)+block.TrailerLen)
	w.blockCount, w.entryCount = w.blockCount+1, w.entryCount+uint64(written.rowCount)
}

// AddBlock copies a block that Merger has offered, without encoding it again.
func (w *Writer) AddBlock(offered *Block) error {
	w.flushDataBlock()
	if firstKey := offered.decoded.keyIterator.Buf; bytes.Compare(firstKey, w.lastKey) <= 0 {
		w.err = cmp.Or(w.err, fmt.Errorf("key %.64q does not follow %.64q", firstKey, w.lastKey))
	}
	handle := w.writeBlock(offered.stored)
	if !HasValidChecksum(offered.stored) {
		w.err = cmp.Or(w.err, errors.New("a block has changed in memory since it was decoded"))
	}
	if w.err == nil {
		w.recordDataBlock(offered.decoded, handle)
	}
	return w.err
}

func (w *Writer) flushIndexPartition() {
	if rowCount := w.index.Rows(); rowCount > 0 {
		partition := indexPartition{bytes.Clone(w.separator), bytes.Clone(w.index.Finish(rowCount))}
		w.indexPartitions = append(w.indexPartitions, partition)
		w.indexBytes += len(partition.separator) + len(partition.content)
		w.index.Reset()
	}
}

// compressBlock returns content as it is stored, with its trailer. The result is valid until the next call.
func (w *Writer) compressBlock(content []byte, kind block.Kind) []byte {
	indicator := block.NoCompressionIndicator
	if kind == blockkind.Metadata {
		w.stored = append(w.stored[:0], content...)
	} else {
		indicator, w.stored = w.compressor.Compress(w.stored[:0], content, kind)
	}
	trailer := block.MakeTrailer(byte(indicator), w.checksummer.Checksum(w.stored, byte(indicator)))
	w.stored = append(w.stored, trailer[:]...)
	return w.stored
}

func (w *Writer) writeBlock(stored []byte) block.Handle {
	handle := block.Handle{Offset: w.sizeBytes, Length: uint64(len(stored) - block.TrailerLen)}
	if w.sizeBytes += uint64(len(stored)); w.err == nil {
		_, w.err = w.output.Write(stored)
	}
	return handle
}

func (w *Writer) writeMetadataBlock(entries map[string][]byte) block.Handle {
	var writer colblk.KeyValueBlockWriter
	writer.Init()
	for _, name := range slices.Sorted(maps.Keys(entries)) {
		writer.AddKV([]byte(name), entries[name])
	}
	return w.writeBlock(w.compressBlock(writer.Finish(writer.Rows()), blockkind.Metadata))
}

// Finish writes the rest of the table, which must have a record.
func (w *Writer) Finish() error {
	if w.flushDataBlock(); w.err != nil || w.blockCount == 0 {
		return cmp.Or(w.err, io.ErrUnexpectedEOF)
	}
	w.separator = w.options.Comparer.Successor(w.separator[:0], w.lastKey)
	w.index.AddBlockHandle(w.separator, w.lastHandle, nil)
	dataBytes, indexType := w.sizeBytes, uint32(0)
	table := footer{attributes: sstable.AttributePointKeys}
	if len(w.indexPartitions) > 0 {
		const twoLevelIndexType = 2
		indexType, table.attributes = twoLevelIndexType, table.attributes|sstable.AttributeTwoLevelIndex
		w.flushIndexPartition()
		for _, partition := range w.indexPartitions {
			w.index.AddBlockHandle(partition.separator, w.writeBlock(w.compressBlock(partition.content, blockkind.SSTableIndex)), nil)
		}
	}
	table.rootIndex = w.writeBlock(w.compressBlock(w.index.Finish(w.index.Rows()), blockkind.SSTableIndex))
	encodeNumber := func(number uint64) []byte { return binary.AppendUvarint(nil, number) }
	properties := w.writeMetadataBlock(map[string][]byte{
		"pebble.colblk.schema":                 []byte(w.options.KeySchema.Name),
		"rocksdb.block.based.table.index.type": binary.LittleEndian.AppendUint32(nil, indexType),
		"rocksdb.comparator":                   []byte(w.options.Comparer.Name),
		"rocksdb.compression":                  []byte(w.options.Compression.Name),
		"rocksdb.data.size":                    encodeNumber(dataBytes),
		"rocksdb.index.partitions":             encodeNumber(uint64(len(w.indexPartitions))),
		"rocksdb.index.size":                   encodeNumber(w.sizeBytes - dataBytes),
		"rocksdb.merge.operator":               []byte(w.options.MergerName),
		"rocksdb.num.data.blocks":              encodeNumber(w.blockCount),
		"rocksdb.num.entries":                  encodeNumber(w.entryCount),
		"rocksdb.raw.key.size":                 encodeNumber(w.keyBytes),
		"rocksdb.raw.value.size":               encodeNumber(w.valueBytes),
	})
	table.metaindex = w.writeMetadataBlock(map[string][]byte{
		"rocksdb.properties": binary.AppendUvarint(encodeNumber(properties.Offset), properties.Length),
	})
	if w.err == nil {
		_, w.err = w.output.Write(table.encode())
	}
	return w.err
}

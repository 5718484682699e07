package recordsort

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"sort"

	"github.com/minio/minlz"
	"github.com/zeebo/xxh3"

	"github.com/porchester-graph/bulkmover/internal/storage/durablefs"
)

// A run's file is a series of blocks of records, each compressed, behind a header with its stored length and checksum.
const (
	runBlockBytes      = 32 << 10
	blockHeaderBytes   = 12
	maxRunIndexBytes   = 32 << 10
	indexEntryOverhead = 40
)

// run is records with distinct keys, in key order.
type run struct {
	file *os.File
	size int64
	// index lists evenly spaced blocks, starting with the first, within maxRunIndexBytes.
	index []indexEntry
}

type indexEntry struct {
	firstKey []byte
	offset   int64
	// logicalBytes is the size of the records from this entry to the next.
	logicalBytes int64
}

func closeRuns(runs []*run) (err error) {
	for _, run := range runs {
		err = errors.Join(err, run.file.Close())
	}
	return err
}

type runWriter struct {
	run               *run
	output            *bufio.Writer
	block, compressed []byte
	// Every indexStride-th block has an entry in the index.
	blockCount, indexStride, indexBytes int
}

// writeRun writes the records that visitRecords yields.
func writeRun(directory string, visitRecords func(visit func(*record) error) error) (*run, error) {
	file, err := durablefs.CreateUnlinkedFile(directory)
	if err != nil {
		return nil, err
	}
	w := &runWriter{run: &run{file: file}, output: bufio.NewWriterSize(file, 256<<10), indexStride: 1}
	if err = visitRecords(w.add); err == nil {
		err = w.writeBlock()
	}
	if err == nil {
		err = w.output.Flush()
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return w.run, nil
}

func (w *runWriter) add(r *record) error {
	if len(w.block) == 0 {
		w.indexBlock(r.key)
	}
	w.run.index[len(w.run.index)-1].logicalBytes += r.getLogicalBytes()
	if w.block = append(w.block, r.encoded...); len(w.block) < runBlockBytes {
		return nil
	}
	return w.writeBlock()
}

// indexBlock counts a new block. A full index drops every other entry.
func (w *runWriter) indexBlock(firstKey []byte) {
	if w.indexBytes > maxRunIndexBytes && len(w.run.index) > 1 {
		var halved []indexEntry
		w.indexStride, w.indexBytes = 2*w.indexStride, 0
		for pair := range slices.Chunk(w.run.index, 2) {
			if len(pair) == 2 {
				pair[0].logicalBytes += pair[1].logicalBytes
			}
			halved, w.indexBytes = append(halved, pair[0]), w.indexBytes+len(pair[0].firstKey)+indexEntryOverhead
		}
		w.run.index = halved
	}
	if w.blockCount%w.indexStride == 0 {
		w.run.index = append(w.run.index, indexEntry{firstKey: bytes.Clone(firstKey), offset: w.run.size})
		w.indexBytes += len(firstKey) + indexEntryOverhead
	}
	w.blockCount++
}

func (w *runWriter) writeBlock() (err error) {
	if len(w.block) == 0 {
		return nil
	}
	if w.compressed, err = minlz.Encode(w.compressed[:cap(w.compressed)], w.block, minlz.LevelFastest); err != nil {
		return err
	}
	header := binary.LittleEndian.AppendUint32(w.output.AvailableBuffer(), uint32(len(w.compressed)))
	_, _ = w.output.Write(binary.LittleEndian.AppendUint64(header, xxh3.Hash(w.compressed))) // The next write repeats an error.
	_, err = w.output.Write(w.compressed)
	w.run.size, w.block = w.run.size+blockHeaderBytes+int64(len(w.compressed)), w.block[:0]
	return err
}

// cursor reads a run in key order.
type cursor struct {
	run *run
	// offset is that of the next block.
	offset int64
	// rest is the part of block after current.
	block, rest []byte
	// current has a nil key at the end of the run.
	current record
}

// newCursor returns a cursor at the first record at or above start. scratch is as in advance.
func newCursor(r *run, start []byte, scratch *[]byte) (*cursor, error) {
	following := sort.Search(len(r.index), func(index int) bool { return bytes.Compare(r.index[index].firstKey, start) > 0 })
	c := &cursor{run: r, offset: r.index[max(following-1, 0)].offset}
	for {
		if err := c.advance(scratch); err != nil || c.current.key == nil || bytes.Compare(c.current.key, start) >= 0 {
			return c, err
		}
	}
}

// advance invalidates current and reads the next record. scratch holds a compressed block, and can be shared by cursors.
func (c *cursor) advance(scratch *[]byte) error {
	if len(c.rest) == 0 {
		if c.offset == c.run.size {
			c.current = record{}
			return nil
		}
		if err := c.readBlock(scratch); err != nil {
			return err
		}
	}
	c.rest = c.current.decode(c.rest)
	return nil
}

func (c *cursor) readBlock(scratch *[]byte) (err error) {
	var header [blockHeaderBytes]byte
	if _, err := c.run.file.ReadAt(header[:], c.offset); err != nil {
		return err
	}
	length := int64(binary.LittleEndian.Uint32(header[:]))
	if length > c.run.size-c.offset-blockHeaderBytes {
		return fmt.Errorf("%w: %s", errDamagedFile, c.run.file.Name())
	}
	*scratch = slices.Grow((*scratch)[:0], int(length))[:length]
	if _, err := c.run.file.ReadAt(*scratch, c.offset+blockHeaderBytes); err != nil {
		return err
	}
	if xxh3.Hash(*scratch) != binary.LittleEndian.Uint64(header[4:]) {
		return fmt.Errorf("%w: %s", errDamagedFile, c.run.file.Name())
	}
	if c.block == nil {
		c.block = make([]byte, runBlockBytes+1<<10)
	}
	c.block, err = minlz.Decode(c.block[:cap(c.block)], *scratch)
	c.rest, c.offset = c.block, c.offset+blockHeaderBytes+length
	return err
}

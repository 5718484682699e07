// Package recordfile reads and writes files of records: JSON Lines, CSV and TSV. A file is divided into blocks of
// whole records in sequence, and the blocks are decoded in parallel.
package recordfile

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"

	"github.com/klauspost/compress/gzip"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"google.golang.org/grpc/status"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// Format is the syntax of a file. CSV and TSV are read alike: the header shows the delimiter.
type Format string

const (
	JSONLines Format = "jsonl"
	CSV       Format = "csv"
	TSV       Format = "tsv"
)

var gzipMagic = []byte{0x1F, 0x8B}

// ParseFormat returns the format that has the name or file extension name.
func ParseFormat(name string) (Format, error) {
	switch strings.ToLower(name) {
	case "jsonl", "ndjson", "json":
		return JSONLines, nil
	case "csv":
		return CSV, nil
	case "tsv", "tab":
		return TSV, nil
	}
	return "", fmt.Errorf("format %.20q is not jsonl, csv or tsv", name)
}

// GetPathFormat returns the format that the extension of path names, after a final ".gz".
func GetPathFormat(path string) (Format, error) {
	return ParseFormat(strings.TrimPrefix(filepath.Ext(strings.TrimSuffix(strings.ToLower(path), ".gz")), "."))
}

// ValidateRecord returns an error if key or value is outside its limits.
func ValidateRecord(key, value []byte) error {
	if err := bulkmoverpb.ValidateRecord(key, value); err != nil {
		return errors.New(status.Convert(err).Message())
	}
	return nil
}

// Reader divides a file into blocks. The file can be compressed with gzip, and is UTF-8, or UTF-16 with a byte order mark.
type Reader struct {
	input *bufio.Reader
	// header is nil for JSON Lines.
	header *delimitedHeader
	// lineCount is the number of lines before the next block.
	lineCount int
	meter     blockMeter
}

// longBlockBytes is the text after which a block is long. One record can take over ten times as much.
const longBlockBytes = 8 << 20

// blockMeter counts the text that has been read for the present block.
type blockMeter struct {
	input       io.Reader
	blockBytes  int
	onLongBlock func()
}

func (m *blockMeter) Read(output []byte) (int, error) {
	if m.blockBytes >= longBlockBytes && m.onLongBlock != nil {
		m.onLongBlock()
		m.onLongBlock = nil
	}
	byteCount, err := m.input.Read(output)
	m.blockBytes += byteCount
	return byteCount, err
}

// NewReader reads the header of input, if format has one.
func NewReader(input io.Reader, format Format) (*Reader, error) {
	buffered := bufio.NewReaderSize(input, 256<<10)
	input = buffered
	magic, err := buffered.Peek(len(gzipMagic))
	if bytes.Equal(magic, gzipMagic) {
		input, err = gzip.NewReader(buffered)
	}
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	r := &Reader{meter: blockMeter{input: transform.NewReader(input, unicode.BOMOverride(transform.Nop))}}
	r.input = bufio.NewReaderSize(&r.meter, 16<<10)
	if format != JSONLines {
		if err := r.readHeader(); err != nil {
			return nil, newLineError(r.lineCount, err)
		}
	}
	return r, nil
}

// Block is consecutive records of a file.
type Block struct {
	data      []byte
	firstLine int
	header    *delimitedHeader
}

// ReadBlock returns the next block, with io.EOF if it is the last. With any other error, it returns the records before it.
// onLongBlock, unless it is nil, is called once before a block grows beyond a few MiB, and can wait for memory.
func (r *Reader) ReadBlock(onLongBlock func()) (Block, error) {
	r.meter.blockBytes, r.meter.onLongBlock = 0, onLongBlock
	data, err := ReadLines(r.input)
	if r.header != nil && (err == nil || errors.Is(err, io.EOF)) {
		data, err = r.header.appendRestOfQuotedField(data, r.input, err)
	}
	block := Block{data: data, firstLine: r.lineCount + 1, header: r.header}
	r.lineCount += bytes.Count(data, []byte{'\n'})
	if err != nil && !errors.Is(err, io.EOF) {
		err = newLineError(r.lineCount+1, err)
	}
	return block, err
}

// GetSize returns the length of the block's text.
func (b Block) GetSize() int { return len(b.data) }

// GetFirstLine returns the number of the block's first line. No line has more than one record.
func (b Block) GetFirstLine() int { return b.firstLine }

// VisitRecords calls visit with each record in order. The key and value are valid only during the call. An invalid
// record's error names its line; an error of visit is returned as it is.
func (b Block) VisitRecords(visit func(key, value []byte) error) error {
	var lines LineDecoder
	rows := rowDecoder{header: b.header}
	for rest := b.data; len(rest) > 0; {
		offset := len(b.data) - len(rest)
		var key, value []byte
		var err error
		if b.header != nil {
			key, value, rest, err = rows.decodeRow(rest)
		} else {
			var line []byte
			line, rest, _ = bytes.Cut(rest, []byte{'\n'})
			lines.decoded = lines.decoded[:0]
			key, value, err = lines.decodeRecord(bytes.TrimRight(line, "\r"))
		}
		if err != nil {
			return newLineError(b.firstLine+bytes.Count(b.data[:offset], []byte{'\n'}), err)
		}
		if key != nil {
			if err := visit(key, value); err != nil {
				return err
			}
		}
	}
	return nil
}

func newLineError(line int, err error) error {
	if errors.Is(err, io.ErrUnexpectedEOF) {
		err = errors.New("the compressed file is truncated")
	}
	return fmt.Errorf("line %d: %w", line, err)
}

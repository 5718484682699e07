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

// Layout is how a file holds its records.
type Layout struct {
	Format Format
	// IsFormatInferred is set if Format follows only from the file's name. A file that starts with { or is blank is then JSON Lines.
	IsFormatInferred bool
	// HasGzipExtension is set if the file's name says that it is compressed. It cannot be empty then.
	HasGzipExtension bool
	// KeyColumn and ValueColumn replace the standard names of a CSV or TSV header. With either, other columns are ignored.
	KeyColumn, ValueColumn string
}

// HasNamedColumns reports whether KeyColumn or ValueColumn is set.
func (l Layout) HasNamedColumns() bool { return l.KeyColumn != "" || l.ValueColumn != "" }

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

// HasGzipExtension reports whether path ends with ".gz".
func HasGzipExtension(path string) bool { return strings.EqualFold(filepath.Ext(path), ".gz") }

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

// NewReader reads the header of input, if its format has one.
func NewReader(input io.Reader, layout Layout) (*Reader, error) {
	buffered := bufio.NewReaderSize(input, 256<<10)
	magic, err := buffered.Peek(len(gzipMagic))
	switch {
	case bytes.Equal(magic, gzipMagic):
		decompressed, err := gzip.NewReader(buffered)
		if err != nil {
			return nil, newLineError(1, err)
		}
		buffered = bufio.NewReader(decompressed)
	case err != nil && !errors.Is(err, io.EOF):
		return nil, err
	case len(magic) == 0 && layout.HasGzipExtension:
		return nil, errors.New("the compressed file is truncated: it has 0 bytes")
	}
	text, err := newTextReader(buffered)
	if err != nil {
		return nil, newLineError(1, err)
	}
	r := &Reader{meter: blockMeter{input: text}}
	r.input = bufio.NewReaderSize(&r.meter, 16<<10)
	if layout.Format == JSONLines {
		return r, nil
	}
	if layout.IsFormatInferred && !layout.HasNamedColumns() {
		if isJSON, err := startsAsJSONLines(r.input); err != nil {
			return nil, newLineError(1, err)
		} else if isJSON {
			return r, nil
		}
	}
	if err := r.readHeader(layout); err != nil {
		return nil, newLineError(r.lineCount, err)
	}
	return r, nil
}

// startsAsJSONLines reports whether input has only white space before its first { or its end. It consumes nothing.
func startsAsJSONLines(input *bufio.Reader) (bool, error) {
	for length := 1; length <= input.Size(); length++ {
		start, err := input.Peek(length)
		if errors.Is(err, io.EOF) {
			return true, nil
		} else if err != nil {
			return false, err
		}
		if last := start[length-1]; strings.IndexByte(" \t\r\n", last) < 0 {
			return last == '{', nil
		}
	}
	return false, nil
}

// Block is consecutive records of a file.
type Block struct {
	data      []byte
	firstLine int
	lineCount int
	header    *delimitedHeader
}

// ReadBlock returns the next block, with io.EOF if it is the last. With any other error, it returns the records before it.
// onLongBlock, unless it is nil, is called once before a block grows beyond a few MiB, and can wait for memory.
func (r *Reader) ReadBlock(onLongBlock func()) (Block, error) {
	r.meter.blockBytes, r.meter.onLongBlock = 0, onLongBlock
	data, err := readLines(r.input)
	if r.header != nil && (err == nil || errors.Is(err, io.EOF)) {
		data, err = r.header.appendRestOfQuotedField(data, r.input, err)
	}
	block := Block{data: data, firstLine: r.lineCount + 1, lineCount: bytes.Count(data, []byte{'\n'}), header: r.header}
	r.lineCount += block.lineCount
	if err != nil && !errors.Is(err, io.EOF) {
		err = newLineError(r.lineCount+1, err)
	}
	return block, err
}

// GetSize returns the length of the block's text.
func (b Block) GetSize() int { return len(b.data) }

// GetFirstLine returns the number of the block's first line. No line has more than one record.
func (b Block) GetFirstLine() int { return b.firstLine }

// GetLineCount returns the number of the block's line endings.
func (b Block) GetLineCount() int { return b.lineCount }

// VisitRecords calls visit with each record in order. The key and value are valid only during the call. An invalid
// record's error names its line; an error of visit is returned as it is.
func (b Block) VisitRecords(visit func(key, value []byte) error) error {
	var lines lineDecoder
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

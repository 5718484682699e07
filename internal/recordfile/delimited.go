package recordfile

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"
	"unicode/utf8"
)

// This file reads CSV and TSV. encoding/csv would change values: it replaces CRLF inside a quoted field, and accepts a
// quote inside an unquoted field only in a mode in which an unclosed quote silently joins rows.

const (
	delimiters = ",\t;|"
	// Many programs write files with unquotedDelimiters without any quoting.
	unquotedDelimiters = "\t|"
	maxHeaderBytes     = 64 << 10
	expectedHeader     = `a header names the columns "key" or "key_base64", and "value" or "value_base64"`
	columnHint         = "to use other columns, pass --key-column and --value-column"
)

var errUnclosedQuote = errors.New("a field starts with a quote that is never closed; " + quotingRule)

const quotingRule = `to keep a leading quote, put the field in quotes and double each quote in it`

// delimitedHeader is the first row of a CSV or TSV file.
type delimitedHeader struct {
	delimiter  byte
	key, value column
	// columnCount is the number of fields of the header if other columns are ignored, and otherwise 0.
	columnCount int
	// names has the names that a further header in the file would have.
	names [][]byte
	// mayLackQuoting is true if the file's writer can have stored a field that starts with a quote as it is.
	mayLackQuoting bool
}

func (h *delimitedHeader) getMinFieldCount() int {
	return max(h.key.index+1, h.value.index+1, h.columnCount)
}

type column struct {
	name     string // empty if the header lacks the column
	index    int
	isBase64 bool
}

// readHeader reads up to the first row that is not empty.
func (r *Reader) readHeader(layout Layout) error {
	for {
		line, readError := appendRestOfLine(nil, r.input, maxHeaderBytes)
		r.lineCount++
		if errors.Is(readError, errLineTooLong) {
			return fmt.Errorf("the line is longer than %d bytes; %s, and ends with LF or CRLF", maxHeaderBytes, expectedHeader)
		}
		if readError != nil && !errors.Is(readError, io.EOF) {
			return readError
		}
		// Spreadsheets write and read a line such as sep=; before the header.
		content := bytes.Trim(line, delimiters+"\" \r\n")
		if len(content) > 0 && !bytes.EqualFold(content, []byte("sep=")) {
			var err error
			r.header, err = parseHeader(line, layout)
			return err
		}
		if readError != nil {
			return errors.New("the file is empty; " + expectedHeader)
		}
	}
}

func parseHeader(line []byte, layout Layout) (*delimitedHeader, error) {
	delimiterIndex := bytes.IndexAny(line, delimiters)
	if delimiterIndex < 0 {
		return nil, fmt.Errorf("found %.40q; %s", bytes.TrimSpace(line), expectedHeader)
	}
	header := &delimitedHeader{delimiter: line[delimiterIndex]}
	header.mayLackQuoting = strings.IndexByte(unquotedDelimiters, header.delimiter) >= 0 && (layout.Format != CSV || layout.IsFormatInferred)
	if !layout.HasNamedColumns() {
		header.names = bytes.Fields([]byte("key value key_base64 value_base64"))
	}
	decoder, headerText := rowDecoder{header: header}, bytes.TrimSpace(line)
	for index, isLast := 0, false; !isLast; index++ {
		field, rest, isLastField, err := decoder.decodeField(line)
		if err != nil {
			return nil, err
		}
		if err := header.addColumn(string(field), index, layout); err != nil {
			return nil, err
		}
		if line, isLast = rest, isLastField; layout.HasNamedColumns() {
			header.columnCount++
			if len(field) > 0 {
				header.names = append(header.names, bytes.Clone(field))
			}
		}
	}
	switch {
	case header.key.name != "" && header.value.name != "":
		return header, nil
	case !layout.HasNamedColumns():
		return nil, errors.New("a column is missing; " + expectedHeader)
	case header.key.name == "":
		return nil, fmt.Errorf("the header %.200q has no column %q; name the keys with --key-column", headerText, cmp.Or(layout.KeyColumn, "key"))
	}
	return nil, fmt.Errorf("the header %.200q has no column %q; name the values with --value-column", headerText, cmp.Or(layout.ValueColumn, "value"))
}

// matchesColumn reports whether name is selectedName or, if that is empty, a form of standardName.
func matchesColumn(name, selectedName, standardName string) bool {
	if selectedName != "" {
		return strings.EqualFold(name, selectedName)
	}
	return strings.TrimSuffix(name, "_base64") == standardName
}

func (h *delimitedHeader) addColumn(text string, index int, layout Layout) error {
	name, target := strings.ToLower(strings.TrimSpace(text)), &h.key
	switch {
	case strings.Contains(name, "\r"):
		return errors.New("the lines end with CR; convert them to LF or CRLF")
	case matchesColumn(name, layout.KeyColumn, "key"):
	case matchesColumn(name, layout.ValueColumn, "value"):
		target = &h.value
	case name == "" || layout.HasNamedColumns():
		return nil
	default:
		return fmt.Errorf("unknown column %.40q; %s; %s", text, expectedHeader, columnHint)
	}
	if strings.TrimSpace(text) != text {
		return fmt.Errorf("column %.40q is padded; remove the padding from every row, because spaces are part of a key or value", text)
	}
	if target.name != "" {
		return fmt.Errorf("the header has both %q and %q", target.name, name)
	}
	*target = column{name: name, index: index, isBase64: strings.HasSuffix(name, "_base64")}
	return nil
}

// appendRestOfQuotedField extends block, which ends with a line, until that line ends a row. readError is the error
// with which block was read.
func (h *delimitedHeader) appendRestOfQuotedField(block []byte, input *bufio.Reader, readError error) ([]byte, error) {
	maxBytes := len(block) + maxLineBytes
	for isQuoted := h.endsInQuotedField(block, false); isQuoted && readError == nil; {
		var line []byte
		if line, readError = appendRestOfLine(nil, input, maxBytes-len(block)); readError != nil && !errors.Is(readError, io.EOF) {
			break // A partial line could end the row with a truncated field.
		}
		block, isQuoted = append(block, line...), h.endsInQuotedField(line, true)
	}
	return block, readError
}

// endsInQuotedField reports whether the end of block is inside quotes. isQuoted is the same for its start, which starts a line.
func (h *delimitedHeader) endsInQuotedField(block []byte, isQuoted bool) bool {
	for index := 0; ; index++ {
		distance := bytes.IndexByte(block[index:], '"')
		if distance < 0 {
			return isQuoted
		}
		switch index += distance; {
		case !isQuoted:
			isQuoted = index == 0 || block[index-1] == h.delimiter || block[index-1] == '\n'
		case index+1 < len(block) && block[index+1] == '"':
			index++
		default:
			isQuoted = false
		}
	}
}

// rowDecoder decodes rows. A field that starts with a quote ends with one, and has each inner quote doubled. Any other
// field is literal.
type rowDecoder struct {
	header *delimitedHeader
	// decoded backs the fields of the present row that differ from their text.
	decoded []byte
}

// decodeRow returns the record at the start of data and the rest of data. The key is nil if every field is empty.
func (d *rowDecoder) decodeRow(data []byte) (key, value, rest []byte, err error) {
	d.decoded = d.decoded[:0]
	text, fieldCount, hasOtherText := data, 0, false
	for isLast := false; !isLast; fieldCount++ {
		var field []byte
		if field, data, isLast, err = d.decodeField(data); err != nil {
			return nil, nil, nil, err
		}
		switch {
		case fieldCount == d.header.key.index:
			key = field
		case fieldCount == d.header.value.index:
			value = field
		case fieldCount < d.header.columnCount:
			hasOtherText = hasOtherText || len(bytes.TrimSpace(field)) > 0
		// With ignored columns, an extra field is the only sign of a delimiter that has shifted the others.
		case len(field) > 0 || d.header.columnCount > 0:
			return nil, nil, nil, fmt.Errorf("field %d, %.20q, has no column in the header; put a field that contains %q in quotes",
				fieldCount+1, field, d.header.delimiter)
		}
	}
	if !hasOtherText && len(value) == 0 && (len(key) == 0 || fieldCount == 1 && len(bytes.TrimSpace(key)) == 0) {
		return nil, nil, data, nil
	}
	if columnCount := d.header.getMinFieldCount(); fieldCount < columnCount {
		return nil, nil, nil, fmt.Errorf("the row ends after field %d, expected %d fields separated by %q",
			fieldCount, columnCount, d.header.delimiter)
	}
	if err := d.header.checkRow(text[:len(text)-len(data)], key, value); err != nil {
		return nil, nil, nil, err
	}
	if key, err = d.decodeColumn(&d.header.key, key); err != nil {
		return nil, nil, nil, err
	}
	if value, err = d.decodeColumn(&d.header.value, value); err != nil {
		return nil, nil, nil, err
	}
	return key, value, data, ValidateRecord(key, value)
}

func (d *rowDecoder) decodeColumn(column *column, field []byte) (_ []byte, err error) {
	if !column.isBase64 {
		if !utf8.Valid(field) {
			return nil, fmt.Errorf("%q is not UTF-8; convert the file, or use the column %q", column.name, column.name+"_base64")
		}
		return field, nil
	}
	start := len(d.decoded)
	d.decoded, err = appendBase64Field(d.decoded, column.name, field)
	return d.decoded[start:], err
}

// decodeField returns the field at the start of data, and data after the field's delimiter or line ending.
func (d *rowDecoder) decodeField(data []byte) (field, rest []byte, isLast bool, err error) {
	isQuoted := len(data) > 0 && data[0] == '"'
	if isQuoted {
		if field, data, err = d.decodeQuotedText(data[1:]); err != nil {
			return nil, nil, false, err
		}
	}
	end := findFieldEnd(data, d.header.delimiter)
	text := data
	if end >= 0 {
		text, rest = data[:end], data[end+1:]
	}
	if isLast = end < 0 || data[end] == '\n'; isLast {
		text = bytes.TrimRight(text, "\r")
	}
	if !isQuoted {
		return text, rest, isLast, nil
	}
	if len(text) > 0 {
		return nil, nil, false, fmt.Errorf("unexpected %.20q after a closing quote; %s", text, quotingRule)
	}
	return field, rest, isLast, nil
}

// findFieldEnd returns the index of the first delimiter or line feed in data, or -1.
func findFieldEnd(data []byte, delimiter byte) int {
	// The windows bound the search for one character beyond the other, which a row of many fields would repeat.
	const windowBytes = 256
	for start := 0; start < len(data); start += windowBytes {
		window := data[start:min(start+windowBytes, len(data))]
		end := bytes.IndexByte(window, '\n')
		if end >= 0 {
			window = window[:end]
		}
		if index := bytes.IndexByte(window, delimiter); index >= 0 {
			return start + index
		} else if end >= 0 {
			return start + end
		}
	}
	return -1
}

// decodeQuotedText returns the text before the closing quote, and data after it.
func (d *rowDecoder) decodeQuotedText(data []byte) (text, rest []byte, err error) {
	start := len(d.decoded)
	for {
		before, after, hasQuote := bytes.Cut(data, []byte{'"'})
		if !hasQuote {
			return nil, nil, errUnclosedQuote
		}
		d.decoded = append(d.decoded, before...)
		if len(after) == 0 || after[0] != '"' {
			return d.decoded[start:], after, nil
		}
		d.decoded, data = append(d.decoded, '"'), after[1:]
	}
}

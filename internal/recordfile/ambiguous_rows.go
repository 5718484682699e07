package recordfile

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
)

// This file finds the rows of a CSV or TSV file that have two plausible meanings. Either guess could lose a record.

const joinedFilesHint = "if files were concatenated, name each one separately"

var errInnerByteOrderMark = errors.New("the row starts with a byte order mark; " + joinedFilesHint + "; to keep the mark, put the field in quotes")

// checkRow returns an error if text, which decodes to key and value, can also be a header or several rows.
func (h *delimitedHeader) checkRow(text, key, value []byte) error {
	switch {
	case bytes.HasPrefix(text, byteOrderMark):
		return errInnerByteOrderMark
	case h.isRepeatedBy(text, key, value):
		return fmt.Errorf("the row %.40q repeats the header; %s; to store it as a record, use JSON Lines", bytes.TrimSpace(text), joinedFilesHint)
	case !h.mayLackQuoting:
		return nil
	}
	text = bytes.TrimSuffix(text, []byte{'\n'})
	firstLine, _, isMultiline := bytes.Cut(text, []byte{'\n'})
	if isMultiline && h.hasAllFields(firstLine) && h.hasAllFields(text[bytes.LastIndexByte(text, '\n')+1:]) {
		return fmt.Errorf("a field starts with a quote that joins %d lines, which also look like separate rows; "+
			"if they are one row, pass --format csv; %s", bytes.Count(text, []byte{'\n'})+1, quotingRule)
	}
	return nil
}

// isRepeatedBy reports whether the row text can be the header of another file. If columns are ignored, that has the names of
// the key and the value, in any columns.
func (h *delimitedHeader) isRepeatedBy(text, key, value []byte) bool {
	if !h.isColumnName(key) || !h.isColumnName(value) || bytes.EqualFold(key, value) {
		return false
	}
	if h.columnCount == 0 {
		return true
	}
	decoder, missingNames := rowDecoder{header: h}, [][]byte{[]byte(h.key.name), []byte(h.value.name)}
	for range h.columnCount {
		var field []byte
		field, text, _, _ = decoder.decodeField(text) // The caller has decoded the same text without an error.
		missingNames = slices.DeleteFunc(missingNames, func(name []byte) bool { return bytes.EqualFold(name, field) })
	}
	return len(missingNames) == 0
}

func (h *delimitedHeader) isColumnName(field []byte) bool {
	return slices.ContainsFunc(h.names, func(name []byte) bool { return len(name) == len(field) && bytes.EqualFold(name, field) })
}

// hasAllFields reports whether line would be a complete row if quotes had no meaning.
func (h *delimitedHeader) hasAllFields(line []byte) bool {
	return bytes.Count(line, []byte{h.delimiter})+1 >= h.getMinFieldCount()
}

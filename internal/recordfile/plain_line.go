package recordfile

import (
	"encoding/binary"
	"math/bits"
	"unicode/utf8"
)

// Most programs write a record in one form, and without escapes. The general decoder and encoder take several times as
// long for it. See journal/bulk-load.md.

// countLiteralBytes returns the length of the longest prefix of text without a quote, a backslash or a control character.
func countLiteralBytes(text []byte) (byteCount int) {
	const lowBits, highBits = 0x0101010101010101, 0x8080808080808080
	for ; byteCount+8 <= len(text); byteCount += 8 {
		word := binary.LittleEndian.Uint64(text[byteCount:])
		// A subtraction sets the high bit of the first ASCII byte that is below the subtrahend's byte.
		borrows := (word - ' '*lowBits) | ((word ^ '"'*lowBits) - lowBits) | ((word ^ '\\'*lowBits) - lowBits)
		if matches := borrows &^ word & highBits; matches != 0 {
			return byteCount + bits.TrailingZeros64(matches)/8
		}
	}
	for byteCount < len(text) && text[byteCount] >= ' ' && text[byteCount] != '"' && text[byteCount] != '\\' {
		byteCount++
	}
	return byteCount
}

// decodePlainRecord decodes a valid line that has the key before the value, no escapes, and at most one space after a
// colon or a comma. It returns a nil key for any other line. The results can refer to line.
func (d *lineDecoder) decodePlainRecord(line []byte) (key, value []byte) {
	const keyStart, valueStart = `{"key`, `"value`
	if !hasPrefix(line, keyStart) {
		return nil, nil
	}
	key, rest := d.decodePlainMember(line[len(keyStart):])
	if !hasPrefix(rest, ",") {
		return nil, nil
	}
	if rest = skipSpace(rest[1:]); !hasPrefix(rest, valueStart) {
		return nil, nil
	}
	if value, rest = d.decodePlainMember(rest[len(valueStart):]); string(rest) != "}" || !utf8.Valid(line) || ValidateRecord(key, value) != nil {
		return nil, nil
	}
	return key, value
}

// decodePlainMember takes the text after "key" or "value" in a member's name. rest is nil unless the member is plain.
func (d *lineDecoder) decodePlainMember(text []byte) (data, rest []byte) {
	const base64Suffix, nameEnd = "_base64", `":`
	isBase64 := hasPrefix(text, base64Suffix)
	if isBase64 {
		text = text[len(base64Suffix):]
	}
	if !hasPrefix(text, nameEnd) {
		return nil, nil
	}
	if text = skipSpace(text[len(nameEnd):]); !hasPrefix(text, `"`) {
		return nil, nil
	}
	end := 1 + countLiteralBytes(text[1:])
	if data, rest = text[1:end:end], text[end:]; !hasPrefix(rest, `"`) {
		return nil, nil
	}
	if isBase64 {
		start := len(d.decoded)
		decoded, err := appendBase64Field(d.decoded, "", data)
		if err != nil {
			return nil, nil
		}
		d.decoded, data = decoded, decoded[start:len(decoded):len(decoded)]
	}
	return data, rest[1:]
}

// hasPrefix, unlike bytes.HasPrefix, compiles to integer comparisons for a constant prefix.
func hasPrefix(text []byte, prefix string) bool {
	return len(text) >= len(prefix) && string(text[:len(prefix)]) == prefix
}

func skipSpace(text []byte) []byte {
	if hasPrefix(text, " ") {
		return text[1:]
	}
	return text
}

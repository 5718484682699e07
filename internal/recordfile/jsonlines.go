package recordfile

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// maxLineBytes admits the largest record with every byte written as a six-byte escape.
const maxLineBytes = 6*(bulkmoverpb.MaxKeyBytes+bulkmoverpb.MaxValueBytes) + 1024

var byteOrderMark = []byte("\uFEFF")

// AppendRecordLine appends a record as one line of JSON.
func AppendRecordLine(line, key, value []byte) []byte {
	line = appendRecordField(append(line, '{'), "key", key)
	line = appendRecordField(append(line, ','), "value", value)
	return append(line, '}', '\n')
}

func appendRecordField(line []byte, name string, data []byte) []byte {
	line = append(append(line, '"'), name...)
	switch {
	case !utf8.Valid(data):
		line = base64.StdEncoding.AppendEncode(append(line, `_base64":"`...), data)
	case countLiteralBytes(data) == len(data):
		line = append(append(line, `":"`...), data...)
	default:
		line, _ = jsontext.AppendQuote(append(line, `":`...), data) // fails only for invalid UTF-8
		return line
	}
	return append(line, '"')
}

// lineDecoder decodes JSON Lines records. Unlike encoding/json, jsontext rejects invalid UTF-8 and
// unpaired surrogates instead of replacing them.
type lineDecoder struct {
	input   bytes.Buffer
	decoder jsontext.Decoder
	// decoded backs the returned keys and values that are not part of their lines.
	decoded []byte
	scratch []byte
}

// recordField is the key or the value of a record.
type recordField struct {
	name string // of the JSON member that set it; empty if none has
	data []byte
}

// decodeRecord returns a nil key if line is blank or invalid.
func (d *lineDecoder) decodeRecord(line []byte) (key, value []byte, _ error) {
	if key, value = d.decodePlainRecord(line); key != nil {
		return key, value, nil
	}
	return d.decodeAnyRecord(line)
}

func (d *lineDecoder) decodeAnyRecord(line []byte) (_, _ []byte, _ error) {
	// Concatenated files can have a byte order mark on any line.
	line = bytes.TrimPrefix(line, byteOrderMark)
	content := bytes.Trim(line, " \t\r\n")
	if len(content) == 0 {
		return nil, nil, nil
	}
	if content[0] != '{' {
		return nil, nil, newNotObjectError(content)
	}
	d.input = *bytes.NewBuffer(line)
	d.decoder.Reset(&d.input, jsontext.AllowDuplicateNames(true)) // decodeMember rejects them
	var key, value recordField
	_, err := d.decoder.ReadToken()
	for err == nil && d.decoder.PeekKind() != '}' {
		err = d.decodeMember(&key, &value)
	}
	if err == nil {
		_, err = d.decoder.ReadToken()
	}
	if err != nil {
		return nil, nil, describeSyntaxError(err)
	}
	switch rest := bytes.Trim(line[d.decoder.InputOffset():], " \t\r\n"); {
	case len(rest) > 0:
		return nil, nil, fmt.Errorf(
			"unexpected %.20q after the record; each line holds one JSON object and ends with LF or CRLF", rest)
	case key.name == "":
		return nil, nil, errors.New(`the record has no "key" or "key_base64"`)
	case value.name == "":
		return nil, nil, errors.New(`the record has no "value" or "value_base64"`)
	}
	if err := ValidateRecord(key.data, value.data); err != nil {
		return nil, nil, err
	}
	return key.data, value.data, nil
}

func (d *lineDecoder) decodeMember(key, value *recordField) error {
	token, err := d.decoder.ReadToken()
	if err != nil {
		return err
	}
	name, field := token.String(), key
	switch name {
	case "key", "key_base64":
	case "value", "value_base64":
		field = value
	default:
		return fmt.Errorf(`unknown field %.64q; a record has "key" or "key_base64", and "value" or "value_base64"`,
			name)
	}
	if field.name == name {
		return fmt.Errorf("the record has %q twice", name)
	}
	if field.name != "" {
		return fmt.Errorf("the record has both %q and %q", field.name, name)
	}
	if kind := d.decoder.PeekKind(); kind != '"' {
		if _, err := d.decoder.ReadToken(); err != nil {
			return err
		}
		return fmt.Errorf("%q is %s; it must be a JSON string", name, describeJSONKind(kind))
	}
	quoted, err := d.decoder.ReadValue()
	if err != nil {
		return err
	}
	field.name = name
	field.data, err = d.decodeString(name, quoted)
	return err
}

// decodeString returns the bytes of the member name, whose value is the valid JSON string quoted.
func (d *lineDecoder) decodeString(name string, quoted []byte) (data []byte, err error) {
	text := quoted[1 : len(quoted)-1]
	if bytes.IndexByte(text, '\\') >= 0 {
		if d.scratch, err = jsontext.AppendUnquote(d.scratch[:0], quoted); err != nil {
			return nil, err
		}
		text = d.scratch
	}
	start := len(d.decoded)
	if name == "key" || name == "value" {
		d.decoded = append(d.decoded, text...)
	} else if d.decoded, err = appendBase64Field(d.decoded, name, text); err != nil {
		return nil, err
	}
	return d.decoded[start:len(d.decoded):len(d.decoded)], nil
}

func appendBase64Field(output []byte, name string, text []byte) ([]byte, error) {
	output, err := base64.StdEncoding.AppendDecode(output, text)
	if err != nil {
		return output, fmt.Errorf("%q is not standard, padded base64: %w", name, err)
	}
	return output, nil
}

func describeJSONKind(kind jsontext.Kind) string {
	switch kind {
	case 'n':
		return "null"
	case 't', 'f':
		return "a boolean"
	case '0':
		return "a number"
	case '[':
		return "an array"
	default:
		return "an object"
	}
}

func newNotObjectError(content []byte) error {
	switch {
	case bytes.HasPrefix(content, []byte{0xFF, 0xFE}), bytes.HasPrefix(content, []byte{0xFE, 0xFF}):
		return errors.New("the input is UTF-16; convert it to UTF-8")
	case bytes.HasPrefix(content, []byte{0x1F, 0x8B}):
		return errors.New("the input is compressed with gzip; pipe it through zcat")
	case content[0] == '[':
		return errors.New("expected a JSON object, found an array; convert it to one object per line with jq -c '.[]'")
	case bytes.ContainsAny(content, delimiters):
		return fmt.Errorf("expected a JSON object, found %.20q; for CSV or TSV, pass --format", content)
	}
	return fmt.Errorf("expected a JSON object, found %.20q", content)
}

func describeSyntaxError(err error) error {
	var syntaxError *jsontext.SyntacticError
	switch {
	case errors.Is(err, io.ErrUnexpectedEOF):
		return errors.New("invalid JSON: the line ends inside the record; each line holds one whole JSON object")
	case errors.As(err, &syntaxError):
		return fmt.Errorf("invalid JSON at byte %d: %w", syntaxError.ByteOffset+1, syntaxError.Err)
	}
	return err
}

package recordfile

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

var validRecordLines = []struct{ line, key, value string }{
	{`{"key":"a","value":"b"}`, "a", "b"},
	{"\uFEFF \t{ \"value\" : \"\" , \"key\" : \"a\" } \r", "a", ""},
	{`{"k\u0065y":"\ud83d\ude00\n\/","value":"\u0000é\ufffd"}`, "😀\n/", "\x00é\uFFFD"},
	{`{"key_base64":"\/w==","value_base64":""}`, "\xff", ""},
}

var invalidRecordLines = []struct{ line, cause string }{
	{`key,value`, "expected a JSON object"},
	{`[{"key":"a","value":"b"}]`, "found an array"},
	{"\xff\xfe{\x00", "UTF-16"},
	{"\x1f\x8b\x08", "gzip"},
	{"key,value", "pass --format"},
	{`{`, "ends inside the record"},
	{`{"key":"a","value":"b`, "ends inside the record"},
	{`{"key":"a","value":"b",}`, "invalid JSON at byte 23"},
	{`{"key":"a" "value":"b"}`, "invalid JSON at byte 12"},
	{`{"key":"a","value":"b"},`, `unexpected ","`},
	{"{\"key\":\"a\",\"value\":\"b\"}\r{}", "one JSON object"},
	{"{\"key\":\"\xe9\",\"value\":\"b\"}", "invalid UTF-8"},
	{`{"key":"a","value":"\ud83d"}`, "surrogate"},
	{`{"key":"a","value":"\ude00 and more"}`, "surrogate"},
	{`{"key":"a"}`, `no "value"`},
	{`{"value":"a"}`, `no "key"`},
	{`{"key":"","value":"b"}`, "key is 0 bytes"},
	{`{"key":7,"value":"b"}`, `"key" is a number`},
	{`{"key":"a","value":null}`, `"value" is null`},
	{`{"key":"a","value":{"x":1}}`, `"value" is an object`},
	{`{"key":"a","key":"b","value":"c"}`, `"key" twice`},
	{`{"key":"a","value":"b","value_base64":"Yg=="}`, `both "value" and "value_base64"`},
	{`{"Key":"a","value":"b"}`, `unknown field "Key"`},
	{`{"key":"a","value_base64":"Yg"}`, "base64"},
}

// decodeLine returns the record on line, or nil if line is blank.
func (d *lineDecoder) decodeLine(line []byte) (*bulkmoverpb.Mutation, error) {
	key, value, err := d.decodeRecord(line)
	if key == nil {
		return nil, err
	}
	return &bulkmoverpb.Mutation{Key: key, Value: value}, nil
}

func TestDecodeLineAcceptsValidRecords(t *testing.T) {
	var decoder lineDecoder
	for _, test := range validRecordLines {
		record, err := decoder.decodeLine([]byte(test.line))
		if err != nil || string(record.GetKey()) != test.key || string(record.GetValue()) != test.value {
			t.Errorf("line %q gave %v, %v; expected key %q and value %q", test.line, record, err, test.key, test.value)
		}
	}
}

func TestDecodeLineNamesCause(t *testing.T) {
	var decoder lineDecoder
	for _, test := range invalidRecordLines {
		if _, err := decoder.decodeLine([]byte(test.line)); err == nil || !strings.Contains(err.Error(), test.cause) {
			t.Errorf("line %q gave error %v, expected %q", test.line, err, test.cause)
		}
	}
}

// FuzzDecodeLine checks that encoding/json reads every accepted line as the same record.
func FuzzDecodeLine(f *testing.F) {
	for _, test := range validRecordLines {
		f.Add([]byte(test.line))
	}
	for _, test := range invalidRecordLines {
		f.Add([]byte(test.line))
	}
	f.Fuzz(func(t *testing.T, line []byte) {
		record, err := new(lineDecoder).decodeLine(line)
		if err != nil || record == nil {
			return
		}
		var fields map[string]string
		if err := json.Unmarshal(bytes.TrimPrefix(line, byteOrderMark), &fields); err != nil ||
			len(fields) != 2 || !utf8.Valid(line) {
			t.Fatalf("accepted line %q, for which encoding/json gives %v, %v", line, fields, err)
		}
		for name, actual := range map[string][]byte{"key": record.Key, "value": record.Value} {
			decoded, err := base64.StdEncoding.DecodeString(fields[name+"_base64"])
			if expected := fields[name] + string(decoded); err != nil || expected != string(actual) {
				t.Fatalf("line %q gave %s %q, expected %q, %v", line, name, actual, expected, err)
			}
		}
	})
}

func FuzzRecordRoundTrip(f *testing.F) {
	f.Add([]byte("a\n\"\\\u2028"), []byte("\xed\xa0\x80"))
	f.Add([]byte{0xFF}, []byte{})
	f.Add([]byte("\uFEFF"), []byte("\x00\x7f<&>"))
	f.Fuzz(func(t *testing.T, key, value []byte) {
		if bulkmoverpb.ValidateRecord(key, value) != nil {
			t.Skip("the record is outside the limits")
		}
		line := AppendRecordLine(nil, key, value)
		record, err := new(lineDecoder).decodeLine(line)
		if err != nil || !bytes.Equal(record.Key, key) || !bytes.Equal(record.Value, value) ||
			bytes.Count(line, []byte("\n")) != 1 {
			t.Fatalf("record %q, %q was encoded as %q and decoded as %v, %v", key, value, line, record, err)
		}
	})
}

package recordfile

import (
	"bytes"
	"slices"
	"testing"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
)

var plainLines = []string{
	`{"key":"a","value":""}`,
	`{"key": "a longer key, é", "value": "{a: 'value'}"}`,
	`{"key_base64":"/wA=","value_base64": "MDEyMzQ1Njc4OQ=="}`,
}

// checkPlainRecord fails if decodePlainRecord accepts line with another result than that of the general decoder.
func checkPlainRecord(t *testing.T, line []byte) (isPlain bool) {
	key, value := new(lineDecoder).decodePlainRecord(line)
	if key == nil {
		return false
	}
	expectedKey, expectedValue, err := new(lineDecoder).decodeAnyRecord(line)
	if err != nil || !bytes.Equal(key, expectedKey) || !bytes.Equal(value, expectedValue) {
		t.Fatalf("line %q gave %q and %q; expected %q, %q and error %v", line, key, value, expectedKey, expectedValue, err)
	}
	return true
}

func TestPlainDecoderAgreesWithTheGeneralOneAfterEachEdit(t *testing.T) {
	for _, text := range plainLines {
		line := []byte(text)
		if !checkPlainRecord(t, line) {
			t.Errorf("line %q is not plain", line)
		}
		for offset := range line {
			checkPlainRecord(t, line[:offset])
			checkPlainRecord(t, slices.Concat(line[:offset], line[offset+1:]))
			for character := range 256 {
				checkPlainRecord(t, slices.Concat(line[:offset], []byte{byte(character)}, line[offset+1:]))
				checkPlainRecord(t, slices.Concat(line[:offset+1], []byte{byte(character)}, line[offset+1:]))
			}
		}
	}
}

func TestEncoderEscapesEachCharacterAtEachOffset(t *testing.T) {
	for offset := range 19 {
		for character := range rune(0x2030) {
			text := slices.Concat(utf8.AppendRune(bytes.Repeat([]byte("!"), offset), character), []byte("é#"))
			expected, _ := jsontext.AppendQuote([]byte(`"key":`), text)
			if actual := appendRecordField(nil, "key", text); !bytes.Equal(actual, expected) {
				t.Fatalf("text %q gave %q, expected %q", text, actual, expected)
			}
		}
	}
}

func FuzzDecodePlainRecord(f *testing.F) {
	for _, line := range plainLines {
		f.Add([]byte(line))
	}
	f.Fuzz(func(t *testing.T, line []byte) { checkPlainRecord(t, line) })
}

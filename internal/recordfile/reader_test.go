package recordfile

import (
	"bytes"
	"compress/gzip"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
)

// readFields returns the keys and values of a file, alternately.
func readFields(content string, format Format) ([]string, error) {
	return readFieldsWithLayout(content, Layout{Format: format})
}

func readFieldsWithLayout(content string, layout Layout) ([]string, error) {
	reader, err := NewReader(strings.NewReader(content), layout)
	var fields []string
	for err == nil {
		var block Block
		block, err = reader.ReadBlock(nil)
		if visitError := block.VisitRecords(func(key, value []byte) error {
			fields = append(fields, string(key), string(value))
			return nil
		}); visitError != nil {
			return nil, visitError
		}
	}
	if errors.Is(err, io.EOF) {
		return fields, nil
	}
	return nil, err
}

func compress(content string) string {
	var output bytes.Buffer
	writer := gzip.NewWriter(&output)
	_, _ = writer.Write([]byte(content))
	_ = writer.Close()
	return output.String()
}

// encodeUTF16 returns little-endian text with a byte order mark.
func encodeUTF16(text string) string {
	encoded, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
	return encoded
}

func TestReaderAcceptsCommonFileForms(t *testing.T) {
	const clean = "key,value\né,1\nb,\n"
	utf16 := encodeUTF16("key\tvalue\r\né\t1\r\nb\t\r\n")
	for _, content := range []string{
		clean, "\uFEFF" + clean, utf16, compress(clean), compress(clean[:12]) + compress(clean[12:]),
		"Value;KEY\r\n1;é\r\n;b", "sep=|\n\nkey|value\né|1\n\n|\n  \nb|\n", "\"key\",\"value\"\n\"é\",\"1\"\r\n\"b\",\"\"",
		",key,value,\n,é,1,\n,b,,\n", "key_base64,value_base64\nw6k=,MQ==\nYg==,\n",
	} {
		if fields, err := readFields(content, CSV); err != nil || !slices.Equal(fields, []string{"é", "1", "b", ""}) {
			t.Errorf("file %q gave %q, %v", content, fields, err)
		}
	}
}

func TestReaderKeepsTheBytesOfAField(t *testing.T) {
	fields, err := readFields("key\tvalue\n a \t{\"b\":\\n}\n\"c\t\"\"\"\t\"\r\n\"\n", TSV)
	if expected := []string{" a ", `{"b":\n}`, "c\t\"", "\r\n"}; err != nil || !slices.Equal(fields, expected) {
		t.Errorf("got %q, %v; expected %q", fields, err, expected)
	}
}

func TestReaderNamesTheLineAndCause(t *testing.T) {
	longPrefix := "key,value\n" + strings.Repeat("a,\"b\nc\"\n", BlockBytes/4)
	compressed := compress(longPrefix)
	for _, test := range []struct{ content, expected string }{
		{"", "the file is empty"},
		{"a,b\n", `line 1: unknown column "a"`},
		{"\nEdges\nkey,value\n", `line 2: found "Edges"`},
		{"key,\n", "line 1: a column is missing"},
		{"key,value,key_base64\n", `both "key" and "key_base64"`},
		{"key, value\n", "is padded"},
		{"key,value\ra,b\r", "end with CR"},
		{"key,value\na\n", "line 2: the row ends after field 1"},
		{"key,value\na,b,c\n", `line 2: field 3, "c", has no column`},
		{"key,value\n,b\n", "line 2: key is 0 bytes"},
		{encodeUTF16("key,value\na,b\nc") + "\x3d\xd8" + encodeUTF16(",d\n")[2:], "line 3: the text is not valid UTF-16"},
		{encodeUTF16("key,value\na,b") + "c", "line 2: the text is not valid UTF-16"},
		{"key,value\na,\xe9\n", `line 2: "value" is not UTF-8`},
		{"key,value_base64\na,Yg\n", "line 2: \"value_base64\" is not standard"},
		{"key,value\na,\"b\"@en\n", `line 2: unexpected "@en" after a closing quote`},
		{"key,value\na,\"b\n" + strings.Repeat("c,d\n", BlockBytes), "line 2: a field starts with a quote that is never closed"},
		{longPrefix + "a\n", fmt.Sprintf("line %d: the row ends", BlockBytes/2+2)},
		{compressed[:len(compressed)-4], "truncated"},
		{compressed[:len(compressed)/2], "truncated"},
	} {
		if _, err := readFields(test.content, CSV); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("file %.40q gave error %v, expected %q", test.content, err, test.expected)
		}
	}
}

func TestNamedColumnsAreReadAndOthersIgnored(t *testing.T) {
	const header = "name,ID,email,key\n"
	layout := Layout{Format: CSV, KeyColumn: "id", ValueColumn: "Email"}
	fields, err := readFieldsWithLayout(header+"\"Doe, \n\xe9\",1,a@example.org,x\n\n  \n,,,\n,2,,\n", layout)
	if expected := []string{"1", "a@example.org", "2", ""}; err != nil || !slices.Equal(fields, expected) {
		t.Errorf("got %q, %v; expected %q", fields, err, expected)
	}
	for content, expected := range map[string]string{
		"id,mail\n":           `the header "id,mail" has no column "Email"`,
		"key,email\n":         `has no column "id"`,
		"id,email,id\n":       `both "id" and "id"`,
		"id,email,a\r1,b,c":   "end with CR",
		header + "a,b,1,c,\n": `line 2: field 5, "", has no column`,
		header + "1,a,b\n":    "line 2: the row ends after field 3, expected 4",
		header + "a,,,\n":     "line 2: key is 0 bytes",
	} {
		if _, err := readFieldsWithLayout(content, layout); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("file %q gave error %v, expected %q", content, err, expected)
		}
	}
}

// The previous release imports each of these files, whatever its name.
func TestJSONLinesWithTheNameOfACSVFileAreRead(t *testing.T) {
	const line = `{"key":"a","value":"1"}`
	layout, record := Layout{Format: CSV, IsFormatInferred: true}, []string{"a", "1"}
	for content, expected := range map[string][]string{
		line: record, "\r\n \t" + line: record, "\uFEFF\n" + line: record, "": nil, "\n\n": nil, "\n\tkey\tvalue\n\ta\t1": record,
	} {
		if fields, err := readFieldsWithLayout(content, layout); err != nil || !slices.Equal(fields, expected) {
			t.Errorf("file %q gave %q, %v; expected %q", content, fields, err, expected)
		}
	}
}

// An import writes the records before an error, so none of them may be truncated.
func TestReadErrorTruncatesNoRowAtTheEndOfABlock(t *testing.T) {
	// The first block ends in the quoted key.
	prefix := "key,value\na," + strings.Repeat("x", BlockBytes-6) + "\n"
	const row = "\"b\nc\nd\",complete\n"
	readError := errors.New("mock read failure")
	for length := range len(row) {
		reader, err := NewReader(io.MultiReader(strings.NewReader(prefix+row[:length]), iotest.ErrReader(readError)), Layout{Format: CSV})
		if err != nil {
			t.Fatal(err)
		}
		block, err := reader.ReadBlock(nil)
		if !errors.Is(err, readError) {
			t.Errorf("a failure after %q gave error %v; expected %v", row[:length], err, readError)
		}
		_ = block.VisitRecords(func(key, value []byte) error { // It can report the unclosed quote.
			if string(key) != "a" {
				t.Errorf("a failure after %q gave the record %q, %q", row[:length], key, value)
			}
			return nil
		})
	}
}

func TestBlocksEndBetweenRecords(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	generateField := func() string {
		field := make([]byte, 1+random.IntN(300))
		for index := range field {
			field[index] = "ab\n\n\",\r"[random.IntN(7)]
		}
		return string(field)
	}
	var expected []string
	var lines []byte
	rows := bytes.NewBufferString("key,value\n")
	writer := csv.NewWriter(rows)
	for rows.Len() < 8*BlockBytes {
		key, value := generateField(), generateField()
		expected, lines = append(expected, key, value), AppendRecordLine(lines, []byte(key), []byte(value))
		if err := writer.WriteAll([][]string{{key, value}}); err != nil {
			t.Fatal(err)
		}
	}
	for format, content := range map[Format]string{CSV: rows.String(), JSONLines: string(lines)} {
		if fields, err := readFields(content, format); err != nil || !slices.Equal(fields, expected) {
			t.Errorf("%s gave %d fields and error %v, expected the %d written ones", format, len(fields), err, len(expected))
		}
	}
}

// FuzzDelimitedRows checks that the division into blocks agrees with the decoder, and the decoder with encoding/csv.
// hasStartOfAnotherFile reports whether one of rows, which are valid CSV with two fields, starts with an unquoted byte order
// mark or has the names key and value.
func hasStartOfAnotherFile(rows string) bool {
	for reader := csv.NewReader(strings.NewReader(rows)); ; {
		text := strings.TrimLeft(rows[reader.InputOffset():], "\n")
		record, err := reader.Read()
		if err != nil {
			return false
		}
		row := strings.Join(record, ",")
		if strings.HasPrefix(text, "\ufeff") ||
			len(row) == len("key,value") && (strings.EqualFold(row, "key,value") || strings.EqualFold(row, "value,key")) {
			return true
		}
	}
}

func FuzzDelimitedRows(f *testing.F) {
	f.Add("a,b\n\n\ufeffc,d\n")
	f.Add("a,b\nVALUE,\"key\"\n")
	f.Add("\"\ufeffa\",\ufeffb\nkey,key\nkey,values\n\"c\nkey,value\n\ufeff\",d\n")
	f.Add("a,\"b\"\"\n\"\n\"c\",d\"\n")
	f.Add("a,\"b\n")
	f.Add("\"a\",\n\n,\nb,c")
	f.Fuzz(func(t *testing.T, rows string) {
		fields, err := readFields("key,value\n"+rows, CSV)
		isQuoted := (&delimitedHeader{delimiter: ','}).endsInQuotedField([]byte(rows), false)
		if isQuoted && err == nil || !isQuoted && errors.Is(err, errUnclosedQuote) {
			t.Fatalf("rows %q end in quotes: %t; decoding gave error %v", rows, isQuoted, err)
		}
		reader := csv.NewReader(strings.NewReader(rows))
		reader.FieldsPerRecord = 2
		records, csvError := reader.ReadAll()
		if csvError != nil || strings.Contains(rows, "\r") || !utf8.ValidString(rows) || len(rows) > 1000 ||
			slices.ContainsFunc(records, func(record []string) bool { return record[0] == "" }) {
			return
		}
		if err != nil && strings.Contains(err.Error(), joinedFilesHint) && hasStartOfAnotherFile(rows) {
			return
		}
		if expected := slices.Concat(records...); err != nil || !slices.Equal(fields, expected) {
			t.Fatalf("rows %q gave %q, %v; expected %q", rows, fields, err, expected)
		}
	})
}

func BenchmarkVisitRecords(b *testing.B) {
	key, value := strings.Repeat("k", 24), strings.Repeat("v", 40)
	for format, content := range map[Format]string{
		JSONLines: strings.Repeat(string(AppendRecordLine(nil, []byte(key), []byte(value))), 4096),
		CSV:       "key,value\n" + strings.Repeat(key+","+value+"\n", 4096),
	} {
		b.Run(string(format), func(b *testing.B) {
			b.SetBytes(4096 * 64)
			reader, _ := NewReader(strings.NewReader(content), Layout{Format: format})
			block, _ := reader.ReadBlock(nil)
			for b.Loop() {
				if err := block.VisitRecords(func(_, _ []byte) error { return nil }); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

package recordfile

import (
	"bytes"
	"compress/gzip"
	"slices"
	"strings"
	"testing"
)

func TestAmbiguousRowIsRefusedWithItsLine(t *testing.T) {
	csv, named := Layout{Format: CSV, IsFormatInferred: true}, Layout{Format: TSV, KeyColumn: "id", ValueColumn: "email"}
	const repeatedHeader, joinedRows = "repeats the header", "look like separate rows"
	for _, test := range []struct {
		layout         Layout
		content, cause string
	}{
		{csv, compress("key,value\na,1\n") + compress("key,value\nb,2\n"), repeatedHeader},
		{csv, "key,value\na,1\n\"Value\",\"KEY\"\r\n2,b\n", repeatedHeader},
		{csv, "key,value\na,1\nkey_base64,value\nYg==,2\n", repeatedHeader},
		{csv, "key_base64,value_base64\nYQ==,\nkey_base64,value_base64\n", repeatedHeader},
		{named, "id\tname\temail\n1\ta\tb\nname\temail\tid\n", repeatedHeader},
		{named, "id\temail\tname\n1\ta\tb\nemail\tid\tfull_name\n", repeatedHeader},
		{named, "id\tname\temail\n1\ta\tb\nID\tphone\temail\n", repeatedHeader},
		{csv, "key,value\na,1\n\uFEFF\"key\",\"value\"\n", "byte order mark"},
		{csv, encodeUTF16("key,value\na,1\n") + encodeUTF16("b,2\n"), "byte order mark"},
		{Layout{Format: TSV}, "key\tvalue\na\t1\nb\t\"Weird Al\nc\t2\n\nd\t12\"\ne\t4\n", joinedRows},
		{csv, "key\tvalue\r\na\t1\r\n\"b\t2\r\nc\"\t3", joinedRows},
		{csv, "key|value\na|1\nb|\"\nc|\"\n", joinedRows},
		{named, "id\tname\temail\n1\ta\tb\n2\t\"c\td\n3\te\"\tf\n", joinedRows},
	} {
		_, err := readFieldsWithLayout(test.content, test.layout)
		if err == nil || !strings.HasPrefix(err.Error(), "line 3: ") || !strings.Contains(err.Error(), test.cause) {
			t.Errorf("file %q gave error %v, expected %q at line 3", test.content, err, test.cause)
		}
	}
}

func TestUnambiguousRowIsRead(t *testing.T) {
	for _, test := range []struct {
		layout   Layout
		content  string
		expected []string
	}{
		{Layout{Format: TSV}, "key\tvalue\na\t\"b\nc\"\n\"d\ne\"\tf\n", []string{"a", "b\nc", "d\ne", "f"}},
		{
			Layout{Format: CSV, KeyColumn: "word", ValueColumn: "next"}, "word,next,count\nword,count,17\ncount,next,next\n",
			[]string{"word", "count", "count", "next"},
		},
		{Layout{Format: CSV}, "key\tvalue\na\t\"b\nc\td\"\n", []string{"a", "b\nc\td"}},
		{Layout{Format: CSV, IsFormatInferred: true}, "key,value\na,\"b\nc,d\"\n", []string{"a", "b\nc,d"}},
		{Layout{Format: CSV}, "key,value\nkey,1\nvalue,value\n\"\uFEFFa\",key\n", []string{"key", "1", "value", "value", "\uFEFFa", "key"}},
	} {
		if fields, err := readFieldsWithLayout(test.content, test.layout); err != nil || !slices.Equal(fields, test.expected) {
			t.Errorf("file %q gave %q, %v; expected %q", test.content, fields, err, test.expected)
		}
	}
}

func TestEveryTruncationOfCompressedFileIsRefused(t *testing.T) {
	var member bytes.Buffer
	writer := gzip.NewWriter(&member)
	writer.Header = gzip.Header{Name: "part.jsonl", Comment: "comment", Extra: []byte("extra")}
	_, _ = writer.Write([]byte(`{"key":"a","value":"1"}` + "\n"))
	_ = writer.Close()
	content := member.String() + member.String()
	for length := range len(content) {
		fields, err := readFieldsWithLayout(content[:length], Layout{Format: JSONLines, HasGzipExtension: true})
		if (err == nil) != (length == member.Len()) {
			t.Errorf("the first %d bytes of two members of %d gave %q, %v", length, member.Len(), fields, err)
		}
	}
}

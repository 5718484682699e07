package recordfile

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"
	"testing/iotest"

	"golang.org/x/text/encoding/unicode"
)

// FuzzUTF16Text checks that text is accepted exactly if golang.org/x/text decodes it without a loss, and with the same result.
func FuzzUTF16Text(f *testing.F) {
	for _, text := range []string{"", "a\x00\xe9\x00", "\x3d\xd8\x00\xde", "\xd8\x3d\xde\x00", "\xfd\xff", "\x00\xde\x3d\xd8", "a\x00\x3d\xd8", "a"} {
		f.Add([]byte(text))
	}
	f.Add(bytes.Repeat([]byte("\x3d\xd8\x00\xde\x20\x20"), 3000))
	f.Fuzz(func(t *testing.T, text []byte) {
		for mark, order := range map[string]unicode.Endianness{"\xff\xfe": unicode.LittleEndian, "\xfe\xff": unicode.BigEndian} {
			encoding := unicode.UTF16(order, unicode.IgnoreBOM)
			expected, _ := encoding.NewDecoder().Bytes(text)
			encoded, _ := encoding.NewEncoder().Bytes(expected)
			content := slices.Concat([]byte(mark), text)
			for _, input := range []io.Reader{bytes.NewReader(content), iotest.OneByteReader(bytes.NewReader(content))} {
				reader, err := newTextReader(bufio.NewReader(input))
				if err != nil {
					t.Fatal(err)
				}
				actual, err := io.ReadAll(reader)
				if !bytes.Equal(encoded, text) {
					if !errors.Is(err, errInvalidUTF16) || !bytes.HasPrefix(expected, actual) {
						t.Fatalf("invalid file %q gave %q, %v; expected a prefix of %q and an error", content, actual, err, expected)
					}
				} else if err != nil || !bytes.Equal(actual, expected) {
					t.Fatalf("file %q gave %q, %v; expected %q", content, actual, err, expected)
				}
			}
		}
	})
}

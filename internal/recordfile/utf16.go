package recordfile

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"unicode/utf16"
	"unicode/utf8"

	"golang.org/x/text/transform"
)

var errInvalidUTF16 = errors.New("the text is not valid UTF-16: it has an unpaired surrogate, or ends inside a character")

// newTextReader returns input as UTF-8, without its byte order mark.
func newTextReader(input *bufio.Reader) (io.Reader, error) {
	start, err := input.Peek(len(byteOrderMark))
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	for _, order := range []binary.ByteOrder{binary.LittleEndian, binary.BigEndian} {
		if len(start) >= 2 && order.Uint16(start) == '\uFEFF' {
			_, _ = input.Discard(2) // The bytes are buffered.
			return transform.NewReader(input, utf16Decoder{order: order}), nil
		}
	}
	if bytes.Equal(start, byteOrderMark) {
		_, _ = input.Discard(len(byteOrderMark))
	}
	return input, nil
}

// utf16Decoder fails at invalid input. The decoder of golang.org/x/text replaces it by U+FFFD, which can make two keys equal.
type utf16Decoder struct {
	transform.NopResetter
	order binary.ByteOrder
}

func (d utf16Decoder) Transform(output, input []byte, isAtEOF bool) (outputBytes, inputBytes int, _ error) {
	for inputBytes < len(input) {
		rest, characterBytes := input[inputBytes:], 2
		if len(rest) >= 2 && utf16.IsSurrogate(rune(d.order.Uint16(rest))) {
			characterBytes = 4
		}
		if len(rest) < characterBytes {
			if isAtEOF {
				return outputBytes, inputBytes, errInvalidUTF16
			}
			return outputBytes, inputBytes, transform.ErrShortSrc
		}
		character := rune(d.order.Uint16(rest))
		if characterBytes == 4 {
			if character = utf16.DecodeRune(character, rune(d.order.Uint16(rest[2:]))); character == utf8.RuneError {
				return outputBytes, inputBytes, errInvalidUTF16
			}
		}
		if outputBytes+utf8.RuneLen(character) > len(output) {
			return outputBytes, inputBytes, transform.ErrShortDst
		}
		outputBytes, inputBytes = outputBytes+utf8.EncodeRune(output[outputBytes:], character), inputBytes+characterBytes
	}
	return outputBytes, inputBytes, nil
}

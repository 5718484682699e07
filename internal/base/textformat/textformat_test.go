package textformat

import (
	"math"
	"testing"
)

func TestEscapeText(t *testing.T) {
	for text, expected := range map[string]string{
		"http://a/é <b>": "http://a/é <b>", "a\tb\n": `"a\tb\n"`, "\x1b[2J": `"\x1b[2J"`, "\xff": `"\xff"`,
		"\u202e": `"\u202e"`, `"a"`: `"\"a\""`,
	} {
		if actual := EscapeText(text); actual != expected {
			t.Errorf("EscapeText(%q) is %s, expected %s", text, actual, expected)
		}
	}
}

func TestFormatMilliseconds(t *testing.T) {
	for milliseconds, expected := range map[uint64]string{
		1540: "1.5s", 75_400: "1m15s", 900_000_000: "10 days", math.MaxUint64: "over a year",
	} {
		if actual := FormatMilliseconds(milliseconds); actual != expected {
			t.Errorf("FormatMilliseconds(%d) is %s, expected %s", milliseconds, actual, expected)
		}
	}
}

func TestAppendEscapedTextEqualsEscapeText(t *testing.T) {
	for character := range 256 {
		for _, text := range [][]byte{{byte(character)}, {'a', byte(character)}, {0xC3, byte(character)}} {
			if actual, expected := string(AppendEscapedText([]byte("x"), text)), "x"+EscapeText(string(text)); actual != expected {
				t.Errorf("text %q gave %q, expected %q", text, actual, expected)
			}
		}
	}
}

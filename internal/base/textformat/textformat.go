// Package textformat formats values for people, in the same way on the terminal and on the web page.
package textformat

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/dustin/go-humanize"
)

// EscapeText returns text unchanged if it is printable, and otherwise as a quoted Go string, so that
// it cannot break a table, control a terminal or reorder the text around it. Text that starts with a
// quote is quoted too, which keeps the result unambiguous.
func EscapeText(text string) string {
	isUnprintable := func(character rune) bool { return !strconv.IsPrint(character) }
	if utf8.ValidString(text) && !strings.ContainsFunc(text, isUnprintable) && !strings.HasPrefix(text, `"`) {
		return text
	}
	return strconv.Quote(text)
}

// AppendEscapedText appends the result of EscapeText.
func AppendEscapedText(output, text []byte) []byte {
	if slices.ContainsFunc(text, func(character byte) bool { return character < ' ' || character > '~' || character == '"' }) {
		return append(output, EscapeText(string(text))...)
	}
	return append(output, text...)
}

// FormatByteRate returns a rate such as "80 MB/s".
func FormatByteRate(bytesPerSecond float64) string {
	return humanize.Bytes(uint64(max(bytesPerSecond, 0))) + "/s"
}

// FormatRequestRate returns a whole number, or tenths below 1, so that only an idle partition or group shows 0.
func FormatRequestRate(requestsPerSecond float64) string {
	if requestsPerSecond > 0 && requestsPerSecond < 1 {
		return fmt.Sprintf("%.1f", max(requestsPerSecond, 0.1))
	}
	return fmt.Sprintf("%.0f", requestsPerSecond)
}

// FormatMilliseconds rounds to tenths of a second below 10 s, to seconds below 3 days, and then to days.
func FormatMilliseconds(milliseconds uint64) string {
	if dayCount := milliseconds / (24 * 60 * 60 * 1000); dayCount > 365 {
		return "over a year"
	} else if dayCount >= 3 {
		return fmt.Sprintf("%d days", dayCount)
	}
	duration := time.Duration(milliseconds) * time.Millisecond
	if duration < 10*time.Second {
		return duration.Round(100 * time.Millisecond).String()
	}
	return duration.Round(time.Second).String()
}

// FormatLatency returns a percentile in milliseconds, or "-" for 0, which means that nothing was measured.
func FormatLatency(milliseconds float64) string {
	if milliseconds == 0 {
		return "-"
	}
	return fmt.Sprintf("%.1f ms", milliseconds)
}

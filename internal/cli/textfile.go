package cli

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/spf13/pflag"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const maxTextFileBytes = 1 << 20

// visitLines calls visit with each trimmed line of a hand-written file, except blank lines and those
// that start with #. It accepts any line ending, and UTF-8 or UTF-16 with a byte order mark.
func visitLines(path string, visit func(line string) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(transform.NewReader(file, unicode.BOMOverride(transform.Nop)),
		maxTextFileBytes+1))
	if err != nil {
		return err
	}
	if len(content) > maxTextFileBytes {
		return fmt.Errorf("%s is larger than %d bytes", path, maxTextFileBytes)
	}
	for index, line := range strings.Split(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(content)),
		"\n") {
		line = strings.TrimSpace(line)
		if line == "" || line[0] == '#' {
			continue
		}
		if !utf8.ValidString(line) || strings.ContainsRune(line, 0) {
			return fmt.Errorf("%s:%d: the line is not UTF-8 text", path, index+1)
		}
		if err := visit(line); err != nil {
			return fmt.Errorf("%s:%d: %w", path, index+1, err)
		}
	}
	return nil
}

// trimComment removes a comment, which starts at a # that follows a space or a tab.
func trimComment(text string) string {
	text, _, _ = strings.Cut(text, " #")
	text, _, _ = strings.Cut(text, "\t#")
	return strings.TrimSpace(text)
}

// parseSetting reads KEY = VALUE. Quotes around VALUE keep its spaces and any #; there are no escapes.
func parseSetting(line string) (key, value string, err error) {
	key, value, hasValue := strings.Cut(line, "=")
	if !hasValue {
		return "", "", fmt.Errorf("%.80q is not of the form KEY = VALUE", line)
	}
	key = strings.TrimSpace(key)
	quoted := strings.TrimSpace(value)
	if !strings.HasPrefix(quoted, `"`) && !strings.HasPrefix(quoted, "'") {
		return key, trimComment(value), nil
	}
	value, rest, isClosed := strings.Cut(quoted[1:], quoted[:1])
	if !isClosed || trimComment(rest) != "" {
		return "", "", fmt.Errorf("the value of %.80q has an unclosed quote, or text after the closing one", key)
	}
	return key, value, nil
}

// applyConfigFile sets each flag that the file at path names and the command line did not set.
// The values of pathKeys are relative to the file's directory.
func applyConfigFile(flags *pflag.FlagSet, path string, pathKeys ...string) error {
	seenKeys := map[string]bool{}
	return visitLines(path, func(line string) error {
		key, value, err := parseSetting(line)
		flag := flags.Lookup(key)
		switch {
		case err != nil:
			return err
		case flag == nil || key == "config" || key == "help":
			return fmt.Errorf("unknown key %.80q; the keys are the names of the flags, without the leading --", key)
		case seenKeys[key]:
			return fmt.Errorf("key %q is set twice", key)
		}
		seenKeys[key] = true
		if flag.Changed {
			return nil
		}
		if slices.Contains(pathKeys, key) && value != "" && !filepath.IsAbs(value) {
			value = filepath.Join(filepath.Dir(path), value)
		}
		return flags.Set(key, value)
	})
}

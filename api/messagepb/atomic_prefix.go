package messagepb

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"
)

// ParseAtomicPrefix parses "bytes:N", "until:C" or "key". C is one byte, or an escape such as \x00 or \t.
func ParseAtomicPrefix(text string) (*AtomicPrefix, error) {
	switch kind, argument, _ := strings.Cut(text, ":"); {
	case text == "key":
		return &AtomicPrefix{}, nil
	case kind == "bytes":
		length, err := strconv.ParseUint(argument, 10, 32)
		if err != nil || length < 1 || length > MaxRangeBoundBytes {
			return nil, fmt.Errorf("the length in atomic prefix %q must be from 1 to %d", text, MaxRangeBoundBytes)
		}
		return &AtomicPrefix{Length: uint32(length)}, nil
	case kind == "until":
		if unescaped, err := strconv.Unquote(`"` + argument + `"`); err == nil && len(argument) > 1 {
			argument = unescaped
		}
		if len(argument) != 1 {
			return nil, fmt.Errorf(`the delimiter in atomic prefix %q must be one byte, such as / or \x00`, text)
		}
		return &AtomicPrefix{Delimiter: []byte(argument)}, nil
	}
	return nil, fmt.Errorf("atomic prefix %q must be bytes:N, until:C or key", text)
}

// Validate returns a final refusal unless ParseAtomicPrefix can return p.
func (p *AtomicPrefix) Validate() error {
	if p == nil || p.Length > MaxRangeBoundBytes || len(p.Delimiter) > 1 || p.Length > 0 && len(p.Delimiter) > 0 {
		return NewInvalid("atomic_prefix must be present, with a length up to %d, a delimiter of one byte, or neither", MaxRangeBoundBytes)
	}
	return nil
}

// Format is the inverse of ParseAtomicPrefix. It returns "" if p is nil.
func (p *AtomicPrefix) Format() string {
	switch {
	case p == nil:
		return ""
	case p.Length > 0:
		return fmt.Sprintf("bytes:%d", p.Length)
	case len(p.Delimiter) == 0:
		return "key"
	case p.Delimiter[0] > ' ' && p.Delimiter[0] <= '~':
		return "until:" + string(p.Delimiter)
	}
	return fmt.Sprintf(`until:\x%02x`, p.Delimiter[0])
}

// Equals reports whether p and other, each of which may be nil, select the same prefixes.
func (p *AtomicPrefix) Equals(other *AtomicPrefix) bool { return p.Format() == other.Format() }

// GetPrefix returns the start of key that it shares with the keys that stay in its range. That is empty if p is nil.
func (p *AtomicPrefix) GetPrefix(key []byte) []byte {
	switch {
	case p == nil:
		return nil
	case p.Length > 0:
		return key[:min(len(key), int(p.Length))]
	case len(p.Delimiter) > 0:
		if index := bytes.IndexByte(key, p.Delimiter[0]); index >= 0 {
			return key[:index+1]
		}
	}
	return key
}

// HasSamePrefix reports whether one Batch may write both keys.
func (p *AtomicPrefix) HasSamePrefix(a, b []byte) bool {
	return bytes.Equal(p.GetPrefix(a), p.GetPrefix(b))
}

// IsBoundary reports whether a range may start at key: no lower key has the same prefix as key or a higher one.
func (p *AtomicPrefix) IsBoundary(key []byte) bool {
	return len(key) > 0 && len(p.GetPrefix(key)) == len(key)
}

// NewCrossPrefixRefusal returns the refusal of a batch that writes keys a and b, whose atomic prefixes differ, to the
// range with name.
func NewCrossPrefixRefusal(name string, prefix *AtomicPrefix, a, b []byte) error {
	return &RefusalError{
		Refusal: &Refusal{Reason: Refusal_REASON_INVALID, CrossesPrefixes: true},
		Message: fmt.Sprintf("keys %.64q and %.64q of the batch have different prefixes; partition %q has the atomic prefix %s",
			a, b, GetPartitionName(name), prefix.Format()),
	}
}

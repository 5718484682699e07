package messagepb

import (
	"bytes"
	"strings"
	"testing"
)

func FuzzRangeNameRoundTrip(f *testing.F) {
	for _, partition := range []string{"p", "a#b", "p#00000000000000000000", "\x00", strings.Repeat("é", 127)} {
		f.Add(partition, []byte("k\xff"))
	}
	f.Fuzz(func(t *testing.T, partition string, startKey []byte) {
		if partition == "" || IsRangeName(partition) {
			t.Skip()
		}
		name := FormatRangeName(partition, startKey)
		if GetPartitionName(name) != partition || IsRangeName(name) != (len(startKey) > 0) {
			t.Fatalf("range %q of partition %q has partition %q", name, partition, GetPartitionName(name))
		}
	})
}

// Catalogs store range names, and clients compute them.
func TestRangeNameIsStable(t *testing.T) {
	const expected = "graph#f0904807418c96a0bf9d"
	if name := FormatRangeName("graph", []byte("m")); name != expected {
		t.Fatalf("the name is %q, expected %q", name, expected)
	}
	if altered := "G" + expected[1:]; IsRangeName(altered) {
		t.Fatalf("%q has a wrong checksum, and counts as a range name", altered)
	}
}

func TestParseAtomicPrefixRejectsInvalidText(t *testing.T) {
	for _, text := range []string{"", "key:", "bytes", "bytes:0", "bytes:-1", "bytes:1025", "until:", "until:ab", "until:é", "first:1"} {
		if prefix, err := ParseAtomicPrefix(text); err == nil {
			t.Errorf("%q was parsed as %v", text, prefix)
		}
	}
}

func FuzzBoundarySeparatesNoPrefix(f *testing.F) {
	for _, text := range []string{"key", "bytes:2", "until:/", "until::", `until:\x00`, `until:\`, `until:"`, "until: "} {
		f.Add(text, []byte("a/"), []byte("a/1"), []byte("a/2"))
		f.Add(text, []byte("a"), []byte("a/"), []byte("a/2"))
	}
	f.Fuzz(func(t *testing.T, text string, low, boundary, high []byte) {
		prefix, err := ParseAtomicPrefix(text)
		if err != nil {
			t.Skip()
		}
		if parsed, err := ParseAtomicPrefix(prefix.Format()); err != nil || !parsed.Equals(prefix) || prefix.Validate() != nil {
			t.Fatalf("%q is formatted as %q, which is parsed as %v: %v", text, prefix.Format(), parsed, err)
		}
		isBetween := bytes.Compare(low, boundary) < 0 && bytes.Compare(boundary, high) <= 0
		if isBetween && prefix.IsBoundary(boundary) && prefix.HasSamePrefix(low, high) {
			t.Fatalf("boundary %q separates %q and %q under %s", boundary, low, high, text)
		}
	})
}

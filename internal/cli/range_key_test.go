package cli

import (
	"strings"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

func TestRangeKeyWithPrintedEscapesIsRefused(t *testing.T) {
	for _, text := range []string{`\x00\xffa`, `"\x00\xffa"`} {
		_, err := new(argumentEncoding).decodeRangeKey("--at", text)
		requireErrorText(t, err, `for the key "\x00\xffa", use --base64 --at AP9h,`)
	}
	for _, text := range []string{`"quoted"`, `C:\Users`, `'\n'x'\`, "größe/"} {
		if key, err := new(argumentEncoding).decodeRangeKey("--at", text); err != nil || string(key) != text {
			t.Errorf("%q gave %q and %v; expected the literal text", text, key, err)
		}
	}
}

func TestMissingBoundaryErrorListsTheNearestAsArguments(t *testing.T) {
	partition := &bulkmoverpb.Partition{Name: "p"}
	requireErrorText(t, newMissingBoundaryError(partition, []byte("m")), "only one range")
	for _, key := range []string{"", "far-below", "g h", "i/", "n\xff", `o\n`, "z-far-above"} {
		partition.Ranges = append(partition.Ranges, &bulkmoverpb.Partition{Bounds: &bulkmoverpb.RangeBounds{StartKey: []byte(key)}})
	}
	err := newMissingBoundaryError(partition, []byte("m"))
	requireErrorText(t, err, "\n  --at 'g h' ", "\n  --at i/ ", "\n  --base64 --at bv8= ", "\n  --base64 --at b1xu ")
	if strings.Contains(err.Error(), "far-") {
		t.Errorf("error %q lists a distant boundary", err)
	}
}

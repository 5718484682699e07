package keyrange

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// bounds is in order. Bit i of a mask stands for the keys from bounds[i] up to the next bound.
var bounds = []string{"", "\x00", "\x00\x00", "a", "a\x00", "a\xff", "b", "\xff", "\xff\xff"}

const fullMask = 1<<9 - 1

// drawRange returns a range, which may be empty or inverted, and its mask.
func drawRange(random *rand.Rand) (*clusterpb.KeyRange, uint) {
	start, end := random.IntN(len(bounds)), 1+random.IntN(len(bounds))
	drawn := &clusterpb.KeyRange{Start: []byte(bounds[start])}
	if end < len(bounds) {
		drawn.End = []byte(bounds[end])
	}
	return drawn, (1<<end - 1) &^ (1<<start - 1)
}

func checkSet(t *testing.T, set Set, mask uint) {
	t.Helper()
	for index, member := range set {
		if IsEmpty(member) || index > 0 && (len(set[index-1].End) == 0 || bytes.Compare(set[index-1].End, member.Start) >= 0) {
			t.Fatalf("%v is not normalized at range %d", set, index)
		}
	}
	for bit, key := range bounds {
		if expected := mask&(1<<bit) != 0; ContainsKey(set, []byte(key)) != expected {
			t.Fatalf("ContainsKey(%v, %q) is %t, expected %t", set, key, !expected, expected)
		}
	}
	if IsFull(set) != (mask == fullMask) {
		t.Fatalf("IsFull(%v) is %t with mask %b", set, IsFull(set), mask)
	}
}

func TestOperationsMatchBitMasks(t *testing.T) {
	checkSet(t, NewFull(), fullMask)
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		var set Set
		var mask uint
		for range 12 {
			first, firstMask := drawRange(random)
			second, secondMask := drawRange(random)
			arguments := &clusterpb.StoreState{Coverage: append(Set{first, second}, set...)}
			before := proto.CloneOf(arguments)
			if IsEmpty(first) != (firstMask == 0) || Overlaps(set, first) != (mask&firstMask != 0) {
				t.Fatalf("seed %d: IsEmpty(%v) is %t, and Overlaps with %v is %t", seed, first, IsEmpty(first), set, Overlaps(set, first))
			}
			if expected := (firstMask|secondMask)&^mask == 0; Contains(set, first, second) != expected {
				t.Fatalf("seed %d: Contains(%v, %v, %v) is %t, expected %t", seed, set, first, second, !expected, expected)
			}
			if random.IntN(2) == 0 {
				set, mask = Add(set, first, second), mask|firstMask|secondMask
			} else {
				set, mask = Subtract(set, first, second), mask&^(firstMask|secondMask)
			}
			checkSet(t, set, mask)
			if !proto.Equal(arguments, before) {
				t.Fatalf("seed %d: the arguments changed from %v to %v", seed, before, arguments)
			}
		}
	}
}

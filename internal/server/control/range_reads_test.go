package control

import (
	"math/rand/v2"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// TestSumOfProvisionalRangesIsExactAtAnyCorrection reads five ranges in a random order, while their group corrects them.
func TestSumOfProvisionalRangesIsExactAtAnyCorrection(t *testing.T) {
	const rangeKeyCount = 1000
	boundaries, provisionalSumCount := []string{"", "b", "c", "d", "e", ""}, 0
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 0))
		// keyErrors has the error of each provisional range's key count, by index. Their sum is 0.
		keyErrors, correctedIndex := map[int]int{0: 1, 1: 10, 2: 100, 3: 300, 4: -411}, 0
		var reads rangeReads
		var exact []*bulkmoverpb.Partition
		for exact == nil {
			ranges := make([]*bulkmoverpb.Partition, len(boundaries)-1)
			for _, index := range random.Perm(len(ranges)) {
				if len(keyErrors) > 0 && random.IntN(8) == 0 {
					keyErrors[4] += keyErrors[correctedIndex]
					if delete(keyErrors, correctedIndex); len(keyErrors) == 1 {
						clear(keyErrors)
					}
					correctedIndex++
				}
				keyError, isProvisional := keyErrors[index]
				ranges[index] = &bulkmoverpb.Partition{
					KeyCount: uint64(rangeKeyCount + keyError), IsDigestProvisional: isProvisional, Digest: newFakeSummary().FormatDigest(),
					Bounds: &bulkmoverpb.RangeBounds{StartKey: []byte(boundaries[index]), EndKey: []byte(boundaries[index+1])},
				}
			}
			exact, _ = reads.addRead(ranges)
		}
		if exact[4].IsDigestProvisional {
			provisionalSumCount++
		}
		if sum := sumRanges("p", exact); sum.KeyCount != 5*rangeKeyCount || sum.IsDigestProvisional {
			t.Fatalf("seed %d: the sum has %d keys, expected exactly %d", seed, sum.KeyCount, 5*rangeKeyCount)
		}
	}
	if provisionalSumCount < 100 {
		t.Errorf("%d sums had a provisional range, expected at least 100", provisionalSumCount)
	}
}

func TestSumIsProvisionalIfARangeHasLostItsCounterpart(t *testing.T) {
	sum := sumRanges("p", []*bulkmoverpb.Partition{{IsDigestProvisional: true}, {Digest: newFakeSummary().FormatDigest()}})
	if !sum.IsDigestProvisional || sum.Digest != "" {
		t.Errorf("the sum is {%v}, expected a provisional one without a digest", sum)
	}
}

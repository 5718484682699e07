package workload

import (
	"math/rand/v2"
	"testing"
)

func TestHotSetHasItsSizeAndSpansTheDataset(t *testing.T) {
	dataset, err := NewDataset("p", ShapeBlobs, 1, 100e6)
	if err != nil {
		t.Fatal(err)
	}
	const hotKeyCount, drawCount = 1280, 100_000
	random, counts := rand.New(rand.NewPCG(1, 1)), map[uint64]int{}
	var highestIndex uint64
	for range drawCount {
		index := dataset.drawHotIndex(random, hotKeyCount*uint64(ShapeBlobs.GetMeanRecordBytes()))
		counts[index]++
		highestIndex = max(highestIndex, index)
	}
	if len(counts) != hotKeyCount || highestIndex < dataset.KeyCount*9/10 || highestIndex >= dataset.KeyCount {
		t.Errorf(
			"drew %d keys up to index %d of %d; expected %d",
			len(counts),
			highestIndex,
			dataset.KeyCount,
			hotKeyCount,
		)
	}
	// The first rank has a probability of hotKeyCount^-0.5, which is 2.8%.
	if counts[0] < 2500 || counts[0] > 3100 {
		t.Errorf("the first rank was drawn %d times in %d; expected about 2,800", counts[0], drawCount)
	}
}

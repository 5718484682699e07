package workload

import (
	"math/bits"
	"math/rand/v2"
)

const (
	// hotRangeCount is the number of key ranges that make up a hot set. They are evenly spaced in the dataset.
	hotRangeCount = 64
	// hotMultiplier is a prime that scatters the ranks within a hot set.
	hotMultiplier = 2654435761
)

// drawHotIndex returns a key index from a hot set of about hotSetBytes, with a Zipf exponent of 0.5. The hot
// keys are adjacent, so a cache of about that size holds them.
func (d *Dataset) drawHotIndex(random *rand.Rand, hotSetBytes uint64) uint64 {
	rangeCount := min(hotRangeCount, d.KeyCount)
	stride := d.KeyCount / rangeCount
	rangeKeyCount := min(max(uint64(float64(hotSetBytes)/d.Shape.GetMeanRecordBytes())/rangeCount, 1), stride)
	hotKeyCount := rangeCount * rangeKeyCount
	// The square of a uniform variable has a density proportional to x^-0.5.
	uniform := random.Float64()
	high, low := bits.Mul64(uint64(uniform*uniform*float64(hotKeyCount)), hotMultiplier)
	position := bits.Rem64(high, low, hotKeyCount)
	return position/rangeKeyCount*stride + position%rangeKeyCount
}

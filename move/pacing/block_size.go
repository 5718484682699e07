package pacing

import (
	"math"
	"time"
)

const (
	// A device that the guard keeps from saturating has a limit far above its capacity. A block's size therefore assumes
	// at most guardedCapacityFactor times the guard's limit.
	guardedCapacityFactor = 1.3
	// A disk with a high latency for each write needs larger ones to reach its capacity with diskSlotCount. A write
	// holds soleWriteShare of that latency. The share is below 1, so a latency that grows with the size does not raise it.
	soleWriteShare = 0.7
	// blockUnitBytes is a multiple of the alignment of direct I/O.
	blockUnitBytes = 32 << 10
)

// selectBlockBytes returns a multiple of blockUnitBytes that holds about duration of deviceLimit. Both limits are in
// bytes per second, and guardLimit may be +Inf.
func selectBlockBytes(deviceLimit, guardLimit float64, duration time.Duration) int {
	sizeBytes := min(min(deviceLimit, guardedCapacityFactor*guardLimit)*duration.Seconds(), math.MaxInt32)
	return max(int(math.Round(sizeBytes/blockUnitBytes)), 1) * blockUnitBytes
}

// SelectWriteBytes returns the size of the next block or write that pacer is to admit: maxBytes, or a smaller
// multiple of 32 KiB.
func SelectWriteBytes(pacer Pacer, maxBytes int) int {
	if s, isPaced := pacer.(*stream); isPaced {
		if sizeBytes := int(s.bucket.blockBytes.Load()); sizeBytes > 0 {
			return min(sizeBytes, maxBytes)
		}
	}
	return maxBytes
}

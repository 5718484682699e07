package pacing

import "time"

const (
	// A write holds writeDuration of the group's limit. A log sync can wait behind a whole write, so on a slow disk
	// a lower rate alone would not lower the p99.
	writeDuration = 3 * time.Millisecond
	// writeUnitBytes is a multiple of the alignment of direct I/O.
	writeUnitBytes = 32 << 10
)

// SelectWriteBytes returns the size of the next write that pacer is to admit: maxBytes, or a smaller multiple of
// 32 KiB while the latency of requests holds the rate low.
func SelectWriteBytes(pacer Pacer, maxBytes int) int {
	s, isPaced := pacer.(*stream)
	if !isPaced {
		return maxBytes
	}
	s.bucket.mutex.Lock()
	defer s.bucket.mutex.Unlock()
	if s.bucket.groupBytesPerSecond == 0 {
		return maxBytes
	}
	unitCount := max(s.bucket.groupBytesPerSecond, s.minBytesPerSecond) * writeDuration.Seconds() / writeUnitBytes
	return min(max(int(unitCount), 1)*writeUnitBytes, maxBytes)
}

func (b *bucket) setGroupLimit(bytesPerSecond float64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.groupBytesPerSecond = bytesPerSecond
}

package raftlog

const defaultMinSegmentBytes = 256 << 10

// zeros is read-only.
var zeros [defaultMinSegmentBytes]byte

// limits bounds a log's memory and spare disk space.
type limits struct {
	// Segment sizes are powers of two. minSegmentBytes is in [blockBytes, len(zeros)].
	minSegmentBytes, maxSegmentBytes uint64
	// zeroFilledBytes is the spare space below which a busy log prepares a new segment.
	zeroFilledBytes uint64
	// recycledBytes is the spare space above which a released segment is removed.
	recycledBytes uint64
	// bufferBytes is the size of the write buffer at which Append writes it without waiting for Sync.
	bufferBytes uint64
	// cacheBytes bounds the cached entries, except those that are only in the write buffer.
	cacheBytes uint64
	// spanBytes bounds the records that share one index element, unless the element has one entry.
	spanBytes uint64
}

var defaultLimits = limits{
	minSegmentBytes: defaultMinSegmentBytes,
	maxSegmentBytes: 8 << 20,
	zeroFilledBytes: 48 << 20,
	recycledBytes:   192 << 20,
	bufferBytes:     1 << 20,
	cacheBytes:      8 << 20,
	spanBytes:       32 << 10,
}

// SetCacheLimit replaces the default bound on the cached entries. It must be called before the first Append.
func (l *Log) SetCacheLimit(byteCount uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.segments.limits.cacheBytes = byteCount
}

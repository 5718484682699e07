package partition

import (
	"bytes"
	"sync/atomic"
)

// A memtable keeps every version of a key, and a Pebble iterator passes them one at a time. A hot key has thousands,
// so a scan ends at such a key and seeks to its successor instead. See journal/foreground-cost.md.

const (
	// A seek in every level costs about as much as passing minSkippedVersions.
	minSkippedVersions = 128
	// All counts are halved after decayWriteCount writes. They then cover about the writes that a memtable holds.
	decayWriteCount = 32 << 10
)

// versionEstimates counts the recent writes to the keys of each stripe of the record cache. A lost or wrong count
// costs only time.
type versionEstimates struct {
	// hotBits has a bit for each stripe whose count has reached minSkippedVersions. A scan tests one for each key, so
	// they are few and rarely written, and stay in the CPU's cache.
	hotBits    [recordStripeCount / 64]atomic.Uint64
	counts     [recordStripeCount]atomic.Uint32
	totalCount atomic.Uint64
}

func (e *versionEstimates) countWrite(stripeIndex uint64) {
	if e.counts[stripeIndex].Add(1) >= minSkippedVersions && !e.isHot(stripeIndex) {
		e.hotBits[stripeIndex/64].Or(1 << (stripeIndex % 64))
	}
	if e.totalCount.Add(1)%decayWriteCount != 0 {
		return
	}
	for index := range e.counts {
		halvedCount := e.counts[index].Load() / 2
		e.counts[index].Store(halvedCount)
		if halvedCount < minSkippedVersions {
			e.hotBits[index/64].And(^(1 << (index % 64)))
		}
	}
}

func (e *versionEstimates) isHot(stripeIndex uint64) bool {
	return e.hotBits[stripeIndex/64].Load()&(1<<(stripeIndex%64)) != 0
}

// hasManyVersions reports whether a seek past dataKey is probably faster than passing its versions.
// It leaves the key in buffers.
func (r *cachedRecords) hasManyVersions(buffers *recordBuffers, dataKey []byte) bool {
	namespace := r.namespace.Load()
	if namespace == 0 {
		return false
	}
	buffers.setKey(r.cache, namespace, dataKey)
	return r.cache.versions.isHot(buffers.stripeIndex)
}

// isKnownAbsent reports whether the record cache proves that the view lacks the key in buffers. The cache describes
// the store's present content, so it proves nothing once an update has begun after the view's state.
func (v *View) isKnownAbsent(buffers *recordBuffers) bool {
	s := v.store
	sequence := s.sequence.Load()
	buffers.entry = s.records.cache.entries.Get(buffers.entry[:0], buffers.key)
	isCurrent := sequence%2 == 0 && s.GetState() == v.state && s.sequence.Load() == sequence &&
		s.replacementCount.Load() == v.replacementCount
	return isCurrent && len(buffers.entry) > 0 && buffers.entry[0] == absentMarker
}

// scanUntilOverwrittenKey is ScanGated, but may end after a key with many versions. It then returns that key's
// successor, and otherwise nil.
func (v *View) scanUntilOverwrittenKey(
	start, end []byte, admit func(key []byte) bool, visit func(key, value []byte) bool,
) (nextStart []byte, err error) {
	buffers := recordBufferPool.Get().(*recordBuffers)
	defer recordBufferPool.Put(buffers)
	bounds, hasManyVersions := newDataBounds(start, end), false
	endAfter := func(key []byte) { nextStart = append(bytes.Clone(key), 0) }
	gate := newKeyGate(bounds, func(dataKey []byte) bool {
		if !admit(decodeDataKey(dataKey)) {
			return false
		}
		hasManyVersions = v.store.records.hasManyVersions(buffers, dataKey)
		// Pebble passes the versions of a deleted key without returning, so the scan must end before it.
		if hasManyVersions && v.isKnownAbsent(buffers) {
			endAfter(decodeDataKey(dataKey))
		}
		return nextStart == nil
	})
	err = v.scanBounds(bounds, gate, func(dataKey, value []byte) (bool, error) {
		hasMore := visit(decodeDataKey(dataKey), value)
		if hasMore && hasManyVersions {
			endAfter(decodeDataKey(dataKey))
		}
		return hasMore && nextStart == nil, nil
	})
	return nextStart, err
}

// Package warming fills another replica's caches before that replica starts to serve reads, at a cutover or at a
// planned handover of the leadership.
//
// A leader lists the keys of its RecentReads. A Sender passes them to another replica, whose Loader repeats the reads.
// The keys are only hints: no answer depends on them, nothing is stored, and a failure costs only latency.
// journal/cache-warming.md has the measurements.
package warming

import (
	"encoding/binary"
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"
)

const (
	// segmentBytes is the unit in which old reads are forgotten. It exceeds the longest key.
	segmentBytes = 64 << 10
	// A key is listed at most once per duplicateWindowBytes of the list, so hot keys do not displace all others.
	duplicateWindowBytes = 128 << 10
	duplicateSlotCount   = 16 << 10
	// maxScannedBytes is the part of a scan that is repeated. Longer scans are mostly exports, which read data once.
	maxScannedBytes = 64 << 10
	// headerBytes precede each key: the partition's tag, the scanned bytes and the key's length.
	headerBytes = 4 + 2 + 2
	// scannedBytesUnit makes maxScannedBytes fit its field.
	scannedBytesUnit = 16
)

// read is a point read of key if scannedBytes is 0, and otherwise a scan from it.
type read struct {
	// partitionTag is a hash of the partition's name. A collision only warms a few keys in vain.
	partitionTag uint32
	scannedBytes uint32
	key          []byte
}

// segment holds encoded reads. It is only appended to, so a copy of the struct is a snapshot.
type segment struct {
	// startPosition is the number of bytes that were listed before this segment.
	startPosition uint64
	readCount     int
	data          []byte
}

// RecentReads lists the keys that a node has served, in a fixed amount of memory. It is safe for concurrent use.
type RecentReads struct {
	seed            maphash.Seed
	maxSegmentCount int
	// endPosition is the number of bytes ever listed. It changes only under mutex.
	endPosition atomic.Uint64
	// duplicates is a direct-mapped cache. A slot has the high half of a read's hash, and the low half of its position.
	duplicates [duplicateSlotCount]atomic.Uint64

	mutex sync.Mutex
	// segments is never empty, and ends with the newest.
	segments []segment
}

// NewRecentReads returns an empty list that keeps about limitBytes.
func NewRecentReads(limitBytes int64) *RecentReads {
	return &RecentReads{seed: maphash.MakeSeed(), maxSegmentCount: max(int(limitBytes/segmentBytes), 2), segments: []segment{{}}}
}

// RecordGet lists a point read.
func (r *RecentReads) RecordGet(partition string, key []byte) { r.record(partition, key, 0) }

// RecordScan lists a scan from startKey that has returned scannedBytes.
func (r *RecentReads) RecordScan(partition string, startKey []byte, scannedBytes int) {
	r.record(partition, startKey, uint16(min(scannedBytes, maxScannedBytes)/scannedBytesUnit+1))
}

func (r *RecentReads) getTag(partition string) uint32 {
	return uint32(maphash.String(r.seed, partition))
}

func (r *RecentReads) record(partition string, key []byte, scannedUnits uint16) {
	tag := r.getTag(partition)
	hash := maphash.Bytes(r.seed, key) ^ (uint64(tag)<<32 | uint64(scannedUnits))
	slot := &r.duplicates[hash%duplicateSlotCount]
	previous := slot.Load()
	isDuplicate := previous>>32 == hash>>32 && uint32(r.endPosition.Load())-uint32(previous) < duplicateWindowBytes
	if isDuplicate || headerBytes+len(key) > segmentBytes {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	position := r.endPosition.Load()
	newest := &r.segments[len(r.segments)-1]
	if len(newest.data)+headerBytes+len(key) > cap(newest.data) {
		if len(r.segments) == r.maxSegmentCount {
			r.segments = slices.Delete(r.segments, 0, 1)
		}
		r.segments = append(r.segments, segment{startPosition: position, data: make([]byte, 0, segmentBytes)})
		newest = &r.segments[len(r.segments)-1]
	}
	data := binary.LittleEndian.AppendUint32(newest.data, tag)
	data = binary.LittleEndian.AppendUint16(data, scannedUnits)
	data = binary.LittleEndian.AppendUint16(data, uint16(len(key)))
	newest.data, newest.readCount = append(data, key...), newest.readCount+1
	r.endPosition.Store(position + uint64(headerBytes+len(key)))
	slot.Store(hash>>32<<32 | uint64(uint32(position)))
}

// snapshot is the list at one time.
type snapshot struct {
	segments    []segment
	endPosition uint64
	readCount   int
}

func (r *RecentReads) takeSnapshot() snapshot {
	r.mutex.Lock()
	taken := snapshot{segments: slices.Clone(r.segments), endPosition: r.endPosition.Load()}
	r.mutex.Unlock()
	for _, s := range taken.segments {
		taken.readCount += s.readCount
	}
	return taken
}

// visitReads visits the reads at or after minPosition, from the newest segment to the oldest, until visit fails.
// minPosition is 0 or the endPosition of an earlier snapshot. The keys must not be modified.
func (s snapshot) visitReads(minPosition uint64, visit func(position uint64, next read) error) error {
	for _, current := range slices.Backward(s.segments) {
		for offset := max(minPosition, current.startPosition) - current.startPosition; offset < uint64(len(current.data)); {
			entry := current.data[offset:]
			entryBytes := headerBytes + int(binary.LittleEndian.Uint16(entry[6:]))
			next := read{
				partitionTag: binary.LittleEndian.Uint32(entry),
				scannedBytes: uint32(binary.LittleEndian.Uint16(entry[4:])) * scannedBytesUnit,
				key:          entry[headerBytes:entryBytes],
			}
			if err := visit(current.startPosition+offset, next); err != nil {
				return err
			}
			offset += uint64(entryBytes)
		}
	}
	return nil
}

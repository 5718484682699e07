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
	"time"
)

const (
	// segmentBytes is the unit in which old reads are forgotten. It exceeds the longest key.
	segmentBytes = 64 << 10
	// recentPeriod is how long a read counts as recent.
	recentPeriod = time.Minute
	// A key is hot if it has hotReadCount recent reads. It is listed only that often in each duplicatePeriod, so
	// hot keys do not displace all others.
	hotReadCount       = 3
	duplicatePeriod    = recentPeriod / 3
	duplicateSlotCount = 16 << 10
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
	// appendedAt is the time of the newest read, from RecentReads.createdAt.
	appendedAt time.Duration
	readCount  int
	data       []byte
}

// RecentReads lists the keys that a node has served, in a fixed amount of memory. It is safe for concurrent use.
type RecentReads struct {
	seed            maphash.Seed
	maxSegmentCount int
	createdAt       time.Time
	// duplicates is a direct-mapped cache. A slot has a hash of a read and of its duplicatePeriod, and in its
	// lowest byte the number of times that the read was listed.
	duplicates [duplicateSlotCount]atomic.Uint64

	mutex sync.Mutex
	// segments is never empty, and ends with the newest.
	segments []segment
	// listedCount is the number of reads ever listed.
	listedCount int
}

// NewRecentReads returns an empty list that keeps about limitBytes. A WarmCache request is at most that large.
func NewRecentReads(limitBytes int64) *RecentReads {
	return &RecentReads{
		seed: maphash.MakeSeed(), maxSegmentCount: max(int(limitBytes/segmentBytes), 2), createdAt: time.Now(),
		segments: []segment{{}},
	}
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
	tag, now := r.getTag(partition), time.Since(r.createdAt)
	hash := maphash.Bytes(r.seed, key) ^ (uint64(tag)<<32 | uint64(scannedUnits))
	slot, identity := &r.duplicates[hash%duplicateSlotCount], (hash>>16+uint64(now/duplicatePeriod))<<8
	previous := slot.Load()
	if previous&^0xff != identity {
		previous = identity
	}
	if previous-identity >= hotReadCount || headerBytes+len(key) > segmentBytes {
		return
	}
	slot.Store(previous + 1)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	newest := &r.segments[len(r.segments)-1]
	if len(newest.data)+headerBytes+len(key) > cap(newest.data) {
		if len(r.segments) == r.maxSegmentCount {
			r.segments = slices.Delete(r.segments, 0, 1)
		}
		r.segments = append(r.segments, segment{data: make([]byte, 0, segmentBytes)})
		newest = &r.segments[len(r.segments)-1]
	}
	data := binary.LittleEndian.AppendUint32(newest.data, tag)
	data = binary.LittleEndian.AppendUint16(data, scannedUnits)
	data = binary.LittleEndian.AppendUint16(data, uint16(len(key)))
	newest.data, newest.appendedAt = append(data, key...), now
	newest.readCount++
	r.listedCount++
}

// snapshot is the recent reads at one time.
type snapshot struct {
	segments []segment
	// readCount is the number of reads in segments, and listedCount the number ever listed.
	readCount, listedCount int
}

func (r *RecentReads) takeSnapshot() snapshot {
	now := time.Since(r.createdAt)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	taken := snapshot{listedCount: r.listedCount}
	for _, s := range r.segments {
		if now-s.appendedAt <= recentPeriod {
			taken.segments, taken.readCount = append(taken.segments, s), taken.readCount+s.readCount
		}
	}
	return taken
}

// visitReads visits every read. The keys must not be modified.
func (s snapshot) visitReads(visit func(read)) {
	for _, current := range s.segments {
		for entry := current.data; len(entry) > 0; {
			entryBytes := headerBytes + int(binary.LittleEndian.Uint16(entry[6:]))
			visit(read{
				partitionTag: binary.LittleEndian.Uint32(entry),
				scannedBytes: uint32(binary.LittleEndian.Uint16(entry[4:])) * scannedBytesUnit,
				key:          entry[headerBytes:entryBytes],
			})
			entry = entry[entryBytes:]
		}
	}
}

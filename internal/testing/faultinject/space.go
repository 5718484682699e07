package faultinject

import (
	"io/fs"
	"path/filepath"
	"sync"
	"syscall"
)

// sectorBytes is the unit of the block counts in stat(2) and getrusage(2).
const sectorBytes = 512

// diskSpace enforces a capacity on a directory tree.
type diskSpace struct {
	mutex     sync.Mutex
	directory string
	// capacityBytes is 0 for no limit.
	capacityBytes uint64
	// usedBytes is the latest measurement plus the allocations since. Deletions are found by measuring.
	usedBytes uint64
}

func (s *diskSpace) setCapacity(directory string, capacityBytes uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// The first allocation finds the disk full, and therefore measures it.
	s.directory, s.capacityBytes, s.usedBytes = directory, capacityBytes, capacityBytes
}

// allocateBytes reports whether byteCount more bytes fit, and counts them if so.
func (s *diskSpace) allocateBytes(byteCount uint64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.capacityBytes == 0 {
		return true
	}
	if s.usedBytes+byteCount > s.capacityBytes {
		if s.usedBytes = MeasureDirectory(s.directory); s.usedBytes+byteCount > s.capacityBytes {
			return false
		}
	}
	s.usedBytes += byteCount
	return true
}

// MeasureDirectory returns the bytes allocated to the files under directory, as counted against
// Faults.DiskCapacityBytes. Hard links count once; a file that disappears meanwhile is skipped.
func MeasureDirectory(directory string) (allocatedBytes uint64) {
	seenInodes := map[uint64]bool{}
	_ = filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err != nil || !info.Mode().IsRegular() {
			return nil
		}
		if stat := info.Sys().(*syscall.Stat_t); !seenInodes[stat.Ino] {
			seenInodes[stat.Ino] = true
			allocatedBytes += uint64(stat.Blocks) * sectorBytes
		}
		return nil
	})
	return allocatedBytes
}

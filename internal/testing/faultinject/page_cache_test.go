package faultinject

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestPageCacheChargesEachAbsentPageOnce(t *testing.T) {
	cache, random := newPageCache(1<<30), rand.New(rand.NewPCG(1, 2))
	isCached := map[[2]int64]bool{}
	for range 2000 {
		inode, offset, length := random.Int64N(3), random.Int64N(8<<20), random.Int64N(1<<random.IntN(21))
		isRemoval := random.IntN(3) == 0
		var expectedBytes, chargedBytes int64
		for page := offset / pageBytes; length > 0 && page*pageBytes < offset+length; page++ {
			if !isRemoval && !isCached[[2]int64{inode, page}] {
				expectedBytes += pageBytes
			}
			isCached[[2]int64{inode, page}] = !isRemoval
		}
		if isRemoval {
			cache.removeRange(uint64(inode), offset, length)
			continue
		}
		cache.addRange(uint64(inode), offset, length, func(byteCount int64) reservation {
			chargedBytes += byteCount
			return reservation{}
		})
		if chargedBytes != expectedBytes {
			t.Fatalf("%d bytes at %d were charged %d bytes; expected %d", length, offset, chargedBytes, expectedBytes)
		}
	}
}

func TestPageCacheEvictsLeastRecentlyUsedExtent(t *testing.T) {
	cache := newPageCache(2 * pageBytes)
	for index, step := range []struct {
		inode  uint64
		isMiss bool
	}{{1, true}, {2, true}, {1, false}, {3, true}, {1, false}, {2, true}} {
		isMiss := false
		cache.addRange(step.inode, 0, 1, func(int64) reservation {
			isMiss = true
			return reservation{}
		})
		if isMiss != step.isMiss || len(cache.extents) > 2 {
			t.Errorf("step %d: isMiss = %t with %d extents; expected %t", index, isMiss, len(cache.extents), step.isMiss)
		}
	}
}

// The times are virtual: no call sleeps.
func TestSmallReadQueuesBehindPrefetchOnFastDisk(t *testing.T) {
	var queue rateQueue
	queue.setRate(profiles["fast"].diskBytesPerSecond)
	cache, start := newPageCache(1<<30), time.Unix(1000, 0)
	expectDelay := func(inode uint64, length int64, expected time.Duration) {
		t.Helper()
		load := cache.addRange(inode, 0, length, func(size int64) reservation { return queue.reserve(start, size) })
		if delay := load.completesAt.Sub(start); delay != expected {
			t.Errorf("%d bytes of inode %d are ready after %v; expected %v", length, inode, delay, expected)
		}
	}
	expectDelay(1, 1000*pageBytes, 2048*time.Microsecond)
	expectDelay(1, 1, 2048*time.Microsecond) // The page is cached, but not loaded yet.
	expectDelay(2, 1, 2048*time.Microsecond+2048)
}

package faultinject

import (
	"iter"
	"math/bits"
	"sync"
	"time"
)

// extentPageCount is the number of pages that share one bitmap, and one position in the eviction order.
const extentPageCount = 64

// pageCache models which pages of files in memory a kernel would have cached if the files were on a disk. It holds
// no data, and starts empty. The pages of a deleted file stay until they are the least recently used. Its
// elements hold no pointer: a kernel's cache adds nothing to the node's garbage collections.
type pageCache struct {
	mutex sync.Mutex
	// pageCount is the number of bits set in all extents. It is at most capacityPageCount between calls.
	pageCount, capacityPageCount int
	extents                      map[extentKey]int32
	// slots holds the extents in a ring, whose head is slot 0. The next of that is the least recently used.
	slots     []extent
	freeSlots []int32
	// origin is the zero of each loadEnd.
	origin time.Time
}

type extentKey struct {
	inode uint64
	index int64
}

type extent struct {
	key extentKey
	// cachedPages includes the pages that the disk is still reading. loadingPages are those of the latest read.
	cachedPages, loadingPages uint64
	// These are the fields of that read's reservation.
	loadBytes      int64
	loadEnd        time.Duration
	loadGeneration uint64
	previous, next int32
}

func newPageCache(capacityBytes int64) *pageCache {
	return &pageCache{
		capacityPageCount: int(capacityBytes / pageBytes), extents: map[extentKey]int32{}, slots: make([]extent, 1), origin: time.Now(),
	}
}

// listExtents yields each extent that the byte range touches, with the bitmap of its touched pages.
func listExtents(inode uint64, offset, length int64) iter.Seq2[extentKey, uint64] {
	return func(yield func(extentKey, uint64) bool) {
		endPage := roundUpToPage(offset+length) / pageBytes
		for page := offset / pageBytes; length > 0 && page < endPage; {
			firstBit := page % extentPageCount
			bitCount := min(extentPageCount-firstBit, endPage-page)
			if !yield(extentKey{inode, page / extentPageCount}, ^uint64(0)>>(extentPageCount-bitCount)<<firstBit) {
				return
			}
			page += bitCount
		}
	}
}

// addRange caches a byte range. If some of its pages were absent, it calls startLoad once with their size. It returns
// the disk read after which the whole range is present, which may be that of an earlier call.
func (c *pageCache) addRange(inode uint64, offset, length int64, startLoad func(int64) reservation) reservation {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var lastLoad reservation
	var loadingSlots []int32
	absentPageCount := 0
	for key, pages := range listExtents(inode, offset, length) {
		slot := c.useExtentLocked(key)
		entry := &c.slots[slot]
		if loadedAt := c.origin.Add(entry.loadEnd); pages&entry.loadingPages != 0 && entry.loadBytes > 0 && loadedAt.After(lastLoad.completesAt) {
			lastLoad = reservation{entry.loadBytes, loadedAt, entry.loadGeneration}
		}
		if absentPages := pages &^ entry.cachedPages; absentPages != 0 {
			entry.cachedPages, entry.loadingPages = entry.cachedPages|absentPages, absentPages
			absentPageCount += bits.OnesCount64(absentPages)
			loadingSlots = append(loadingSlots, slot)
		}
	}
	if absentPageCount > 0 {
		lastLoad = startLoad(int64(absentPageCount) * pageBytes) // The queue is FIFO, so this read ends last.
		for _, slot := range loadingSlots {
			entry := &c.slots[slot]
			entry.loadBytes, entry.loadEnd, entry.loadGeneration = lastLoad.byteCount, lastLoad.completesAt.Sub(c.origin), lastLoad.generation
		}
	}
	for c.pageCount += absentPageCount; c.pageCount > c.capacityPageCount; {
		c.removePagesLocked(c.slots[0].next, ^uint64(0))
	}
	return lastLoad
}

// removeRange drops a byte range, as a direct write does.
func (c *pageCache) removeRange(inode uint64, offset, length int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for key, pages := range listExtents(inode, offset, length) {
		if slot := c.extents[key]; slot != 0 {
			c.removePagesLocked(slot, pages)
		}
	}
}

// useExtentLocked returns the slot of an extent, which it creates if necessary, and makes it the most recently used.
func (c *pageCache) useExtentLocked(key extentKey) int32 {
	slot := c.extents[key]
	if slot != 0 {
		c.unlinkSlotLocked(slot)
	} else {
		if count := len(c.freeSlots); count > 0 {
			slot, c.freeSlots = c.freeSlots[count-1], c.freeSlots[:count-1]
		} else {
			slot, c.slots = int32(len(c.slots)), append(c.slots, extent{})
		}
		c.extents[key], c.slots[slot] = slot, extent{key: key}
	}
	last := c.slots[0].previous
	c.slots[slot].previous, c.slots[slot].next = last, 0
	c.slots[last].next, c.slots[0].previous = slot, slot
	return slot
}

func (c *pageCache) unlinkSlotLocked(slot int32) {
	entry := c.slots[slot]
	c.slots[entry.previous].next, c.slots[entry.next].previous = entry.next, entry.previous
}

func (c *pageCache) removePagesLocked(slot int32, pages uint64) {
	entry := &c.slots[slot]
	c.pageCount -= bits.OnesCount64(entry.cachedPages & pages)
	if entry.cachedPages &^= pages; entry.cachedPages == 0 {
		delete(c.extents, entry.key)
		c.unlinkSlotLocked(slot)
		c.freeSlots = append(c.freeSlots, slot)
	}
}

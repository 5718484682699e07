package faultinject

import (
	"container/list"
	"iter"
	"math/bits"
	"sync"
)

// extentPageCount is the number of pages that share one bitmap, and one position in the eviction order.
const extentPageCount = 64

// pageCache models which pages of files in memory a kernel would have cached if the files were on a disk. It holds
// no data, and starts empty. The pages of a deleted file stay until they are the least recently used.
type pageCache struct {
	mutex sync.Mutex
	// pageCount is the number of bits set in all extents. It is at most capacityPageCount between calls.
	pageCount, capacityPageCount int
	extents                      map[extentKey]*list.Element
	// evictionOrder holds every *extent, the least recently used first.
	evictionOrder list.List
}

type extentKey struct {
	inode uint64
	index int64
}

type extent struct {
	key extentKey
	// cachedPages includes the pages that the disk is still reading. loadingPages are those of load, the latest read.
	cachedPages, loadingPages uint64
	load                      reservation
}

func newPageCache(capacityBytes int64) *pageCache {
	return &pageCache{capacityPageCount: int(capacityBytes / pageBytes), extents: map[extentKey]*list.Element{}}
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
	var loadingExtents []*extent
	absentPageCount := 0
	for key, pages := range listExtents(inode, offset, length) {
		entry := c.useExtentLocked(key)
		if pages&entry.loadingPages != 0 && entry.load.completesAt.After(lastLoad.completesAt) {
			lastLoad = entry.load
		}
		if absentPages := pages &^ entry.cachedPages; absentPages != 0 {
			entry.cachedPages, entry.loadingPages = entry.cachedPages|absentPages, absentPages
			absentPageCount += bits.OnesCount64(absentPages)
			loadingExtents = append(loadingExtents, entry)
		}
	}
	if absentPageCount > 0 {
		lastLoad = startLoad(int64(absentPageCount) * pageBytes) // The queue is FIFO, so this read ends last.
		for _, entry := range loadingExtents {
			entry.load = lastLoad
		}
	}
	for c.pageCount += absentPageCount; c.pageCount > c.capacityPageCount; {
		c.removePagesLocked(c.evictionOrder.Front(), ^uint64(0))
	}
	return lastLoad
}

// removeRange drops a byte range, as a direct write does.
func (c *pageCache) removeRange(inode uint64, offset, length int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for key, pages := range listExtents(inode, offset, length) {
		if element := c.extents[key]; element != nil {
			c.removePagesLocked(element, pages)
		}
	}
}

// useExtentLocked returns an extent, which it creates if necessary, and makes it the most recently used.
func (c *pageCache) useExtentLocked(key extentKey) *extent {
	element := c.extents[key]
	if element == nil {
		element = c.evictionOrder.PushBack(&extent{key: key})
		c.extents[key] = element
	}
	c.evictionOrder.MoveToBack(element)
	return element.Value.(*extent)
}

func (c *pageCache) removePagesLocked(element *list.Element, pages uint64) {
	entry := element.Value.(*extent)
	c.pageCount -= bits.OnesCount64(entry.cachedPages & pages)
	if entry.cachedPages &^= pages; entry.cachedPages == 0 {
		delete(c.extents, entry.key)
		c.evictionOrder.Remove(element)
	}
}

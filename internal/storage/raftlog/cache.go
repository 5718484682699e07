package raftlog

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

const (
	// cachedEntryOverheadBytes approximates the heap size of a cached entry without its data.
	cachedEntryOverheadBytes = 160
	// Only the latest messageCount entries are cached as messages. A message is up to five objects, and a full cache
	// of them would be most of a garbage collection's work.
	messageCount = 2048
	// The data of an older entry is copied into a shared block of packedBlockBytes, unless it exceeds maxPackedBytes.
	packedBlockBytes, maxPackedBytes = 128 << 10, 4 << 10
)

type cachedEntry struct {
	// message is nil for an old entry. The five fields after it then hold the entry.
	message     *raftpb.Entry
	index, term uint64
	entryType   raftpb.EntryType
	hasType     bool
	data        []byte
	// endOffset is the end of the entry's record.
	endOffset    uint64
	payloadBytes uint64
}

func newCachedEntry(entry *raftpb.Entry, endOffset, payloadBytes uint64) cachedEntry {
	return cachedEntry{
		message: entry, index: entry.GetIndex(), term: entry.GetTerm(), entryType: entry.GetType(), hasType: entry.Type != nil,
		data: entry.Data, endOffset: endOffset, payloadBytes: payloadBytes,
	}
}

func (c *cachedEntry) getMessage() *raftpb.Entry {
	if c.message != nil {
		return c.message
	}
	message := &raftpb.Entry{Index: new(c.index), Term: new(c.term), Data: c.data}
	if c.hasType {
		message.Type = new(c.entryType)
	}
	return message
}

// tailCache holds a suffix of the log that includes every entry that is not yet in a file.
type tailCache struct {
	entries   []cachedEntry
	sizeBytes uint64
	// packedBlock has the data of the entries that have most recently lost their messages.
	packedBlock []byte
}

func (c *tailCache) addEntry(added cachedEntry) {
	for count := len(c.entries); count > 0 && c.entries[count-1].index >= added.index; count-- {
		c.clearEntry(count - 1)
		c.entries = c.entries[:count-1]
	}
	// Evictions consume the capacity. append would add only a quarter, and so copy each entry four times.
	if len(c.entries) == cap(c.entries) {
		c.entries = slices.Grow(c.entries, len(c.entries)+1)
	}
	c.entries = append(c.entries, added)
	if position := len(c.entries) - 1 - messageCount; position >= 0 && c.entries[position].message != nil {
		c.packEntry(&c.entries[position])
	}
	c.sizeBytes += added.payloadBytes + cachedEntryOverheadBytes
}

func (c *tailCache) packEntry(cached *cachedEntry) {
	if cached.message = nil; len(cached.data) == 0 || len(cached.data) > maxPackedBytes {
		return
	}
	if len(c.packedBlock)+len(cached.data) > cap(c.packedBlock) {
		c.packedBlock = make([]byte, 0, packedBlockBytes)
	}
	start := len(c.packedBlock)
	c.packedBlock = append(c.packedBlock, cached.data...)
	cached.data = slices.Clip(c.packedBlock[start:])
}

// evictWhile evicts the oldest entry for as long as shouldEvict accepts it.
func (c *tailCache) evictWhile(shouldEvict func(oldest cachedEntry) bool) {
	for len(c.entries) > 0 && shouldEvict(c.entries[0]) {
		c.clearEntry(0)
		c.entries = c.entries[1:]
	}
}

func (c *tailCache) clearEntry(position int) {
	c.sizeBytes -= c.entries[position].payloadBytes + cachedEntryOverheadBytes
	c.entries[position] = cachedEntry{}
}

package raftlog

import (
	"bytes"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

func TestCacheReturnsOldEntriesUnchangedWithoutTheirMessages(t *testing.T) {
	var cache tailCache
	var expected []*raftpb.Entry
	types := []*raftpb.EntryType{nil, raftpb.EntryNormal.Enum(), raftpb.EntryConfChangeV2.Enum()}
	for index := range uint64(2 * messageCount) {
		entry := &raftpb.Entry{Index: new(index + 1), Term: new(index/100 + 1), Type: types[index%3]}
		entry.Data = [][]byte{nil, {}, {byte(index)}, bytes.Repeat([]byte{byte(index)}, 3*int(index))}[index%4]
		expected = append(expected, entry)
		cache.addEntry(newCachedEntry(entry, index, 1))
	}
	for position, cached := range cache.entries {
		if !proto.Equal(cached.getMessage(), expected[position]) || (cached.message == nil) != (position < messageCount) {
			t.Fatalf("the entry at position %d is %+v; expected %v", position, cached, expected[position])
		}
	}
}

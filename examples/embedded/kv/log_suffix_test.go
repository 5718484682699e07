package kv

import (
	"fmt"
	"testing"

	"github.com/hashicorp/raft"
)

func TestSuffixFollowsOnlyAMatchingConfirmedEntry(t *testing.T) {
	node := openTestNode(t, t.TempDir())
	for index := uint64(3); index <= 6; index++ {
		requireNoError(t, node.Log.StoreLog(&raft.Log{Index: index, Term: 2, Data: make([]byte, maxSuffixBytes/3+1)}))
	}
	for _, test := range []struct {
		previous, snapshot logPosition
		expectedIndexes    string
	}{
		{logPosition{2, 4}, logPosition{2, 2}, "56"},
		{logPosition{2, 2}, logPosition{2, 2}, "345"}, // It ends at maxSuffixBytes.
		{logPosition{1, 4}, logPosition{2, 2}, ""},
		{logPosition{2, 7}, logPosition{2, 2}, ""},
		{logPosition{2, 2}, logPosition{}, ""},
		{logPosition{2, 3}, logPosition{3, 4}, ""},
		{logPosition{2, 4}, logPosition{3, 4}, ""},
		{logPosition{3, 4}, logPosition{3, 4}, ""},
	} {
		entries, err := node.Log.readSuffix(test.previous, test.snapshot)
		requireNoError(t, err)
		indexes := ""
		for _, entry := range entries {
			indexes += fmt.Sprint(entry.Index)
		}
		if indexes != test.expectedIndexes {
			t.Errorf("with %+v, the suffix has the indexes %q", test, indexes)
		}
	}
}

package move_test

import (
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/porchester-graph/bulkmover/move"
)

// plainStorage hides the optional methods of a storage.
type plainStorage struct{ move.Storage }

func TestStorageThatCannotRenameKeepsTheOldStoreDuringAFullRepair(t *testing.T) {
	t.Parallel()
	directory := createStore(t)
	var replica *move.Replica
	closeReplica := func() {}
	defer func() { closeReplica() }()
	restartReplica := func(peer *emptiedPeer) {
		closeReplica()
		replica, closeReplica = openReplica(t, vfs.Default, directory)
		config := replica.GetConfig()
		config.Group, config.CallPeer, config.Storage = pairGroup{}, peer.answerCall, plainStorage{config.Storage}
	}
	listPaths := func(pattern string) []string {
		paths, err := filepath.Glob(filepath.Join(directory, "stores", pattern))
		requireNoError(t, err)
		return paths
	}
	startFullCopy := func(index uint64) *emptiedPeer {
		peer := &emptiedPeer{index: index}
		restartReplica(peer)
		replica.RestoreCopies(map[uint64]uint64{testStoreID: index})
		waitUntil(t, "the start of a full copy", peer.hasFailedChunk.Load)
		requireNoError(t, replica.CollectFiles(t.Context()))
		requireNoError(t, replica.RemoveOrphans())
		return peer
	}
	// The second repair returns to the first slot.
	for index := uint64(testLastIndex + 1); index <= testLastIndex+2; index++ {
		oldName := filepath.Base(listPaths("*")[0])
		startFullCopy(index)
		peer := startFullCopy(index)
		if paths := listPaths("*"); len(paths) < 2 || len(listPaths(oldName+"/*.sst")) == 0 {
			t.Fatalf("store %s is deleted before its replacement has arrived; the stores are %v", oldName, paths)
		}
		peer.isReadable.Store(true)
		waitUntil(t, "the removal of the old store", func() bool {
			return replica.CollectFiles(t.Context()) == nil && replica.RemoveOrphans() == nil && len(listPaths("*")) == 1
		})
		restartReplica(&emptiedPeer{})
		replica.RestoreCopies(map[uint64]uint64{testStoreID: index})
		waitUntil(t, "the use of the replacement", func() bool { return replica.GetCopy(testStoreID).HasApplied(index) })
	}
	restartReplica(startFullCopy(testLastIndex + 3))
	waitUntil(t, "the removal of a store that the catalog does not list", func() bool {
		return replica.RemoveOrphans() == nil && len(listPaths("*")) == 0
	})
}

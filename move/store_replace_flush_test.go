package move_test

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/porchester-graph/bulkmover/move"
)

// openUnflushedFollower returns a replica whose only store has the keys "aciq" in its memtable, and no table.
func openUnflushedFollower(t *testing.T, log *splitLog, fs vfs.FS, configure func(*move.Config)) (*move.Replica, func()) {
	t.Helper()
	log.appendWrites("aciq")
	replica, closeReplica := openReplica(t, fs, "/data")
	config := replica.GetConfig()
	config.Group, config.Storage = pairGroup{}, largeStorage{config.Storage.(storage)}
	configure(config)
	log.applyTo(t, replica, fs)
	waitUntil(t, "the writes are applied", func() bool { return replica.GetCopy(testStoreID).HasApplied(log.getLastIndex()) })
	return replica, closeReplica
}

func TestSupersededStoreHasItsUnflushedRecords(t *testing.T) {
	t.Parallel()
	log, fs, peer := newSplitLog(), newLargeMemoryFS(), &emptiedPeer{}
	replica, closeReplica := openUnflushedFollower(t, log, fs, func(config *move.Config) {
		peer.index, config.CallPeer = log.getLastIndex()+1, peer.answerCall
	})
	log.appendWrites("z")
	replica.Restore(log.buildSnapshot(t), log.getLastIndex())
	waitUntil(t, "the start of a full copy", peer.hasFailedChunk.Load)
	closeReplica()
	requireFollowerKeys(t, fs)
}

func TestKeptSourceOfAMergeHasItsUnflushedRecords(t *testing.T) {
	t.Parallel()
	log, fs, leaderFS := newSplitLog(), newLargeMemoryFS(), newLargeMemoryFS()
	log.appendWrites("aci")
	log.appendSplit("i")
	log.appendWrites("q")
	follower, closeFollower := openReplica(t, fs, "/data")
	log.applyTo(t, follower, fs)
	log.requireRanges(t, follower, fs)
	leader, closeLeader := openReplica(t, leaderFS, "/data")
	defer closeLeader()
	log.applyTo(t, leader, leaderFS)
	log.appendMerge(t, leader)
	follower.Restore(log.buildSnapshot(t), log.getLastIndex())
	follower.WaitForDeletions()
	closeFollower()
	requireFollowerKeys(t, fs)
}

func requireFollowerKeys(t *testing.T, fs vfs.FS) {
	t.Helper()
	if keys := listStoredKeys(t, fs); keys != "aciq" {
		t.Errorf("the disk has the keys %q during the repair; expected \"aciq\"", keys)
	}
}

// unflushableStorage opens stores whose Flush fails while isFailing.
type unflushableStorage struct {
	largeStorage
	isFailing    atomic.Bool
	failureCount atomic.Int32
}

type unflushableStore struct {
	move.Store
	storage *unflushableStorage
}

func (s *unflushableStorage) OpenStore(id uint64) (move.Store, error) {
	store, err := s.largeStorage.OpenStore(id)
	return &unflushableStore{store, s}, err
}

func (s *unflushableStore) Flush() error {
	if s.storage.isFailing.Load() {
		s.storage.failureCount.Add(1)
		return errors.New("the disk is full")
	}
	return s.Store.Flush()
}

func TestFullCopyWaitsForTheFlushOfAnIntactStore(t *testing.T) {
	t.Parallel()
	log, fs, failing := newSplitLog(), newLargeMemoryFS(), &unflushableStorage{}
	peer := &emptiedPeer{}
	replica, closeReplica := openUnflushedFollower(t, log, fs, func(config *move.Config) {
		peer.index, failing.largeStorage = log.getLastIndex()+1, config.Storage.(largeStorage)
		config.CallPeer, config.Storage = peer.answerCall, failing
	})
	failing.isFailing.Store(true)
	log.appendWrites("z")
	replica.Restore(log.buildSnapshot(t), log.getLastIndex())
	waitUntil(t, "a second attempt to flush", func() bool { return failing.failureCount.Load() > 1 })
	failing.isFailing.Store(false)
	waitUntil(t, "the start of a full copy", peer.hasFailedChunk.Load)
	closeReplica()
	requireFollowerKeys(t, fs)
}

package move_test

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/catalog"
	"github.com/porchester-graph/bulkmover/move/pacing"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

// The first split of a splitLog makes store splitStoreID. Its operations use no ID from laterOperationID on.
const splitStoreID, laterOperationID = testStoreID + 1, testStoreID + 10

func newLargeMemoryFS() vfs.FS {
	fs := vfs.NewMem()
	fs.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 40})
	return fs
}

func (l *splitLog) getLastIndex() uint64 { return uint64(len(l.entries)) }

// appendMerge merges range "i" into "a" and releases its store. replica has applied the log, and applies those commands too.
func (l *splitLog) appendMerge(t *testing.T, replica *move.Replica) {
	t.Helper()
	upper := replica.GetCopy(splitStoreID)
	waitUntil(t, "the split", func() bool { return upper.GetStore() != nil && upper.GetStore().GetState().SplitIndex != 0 })
	correction, err := upper.GetStore().(move.SplittableStore).ScanDigestCorrection(
		t.Context(), func(mutate func() error) error { return mutate() }, pacing.Unlimited{})
	requireNoError(t, err)
	replica.InspectCatalog(func(current *catalog.Catalog, _ uint64) {
		l.appendCommand(&clusterpb.Command{Kind: &clusterpb.Command_AdjustDigest{AdjustDigest: current.NewAdjustDigest(splitStoreID, correction)}})
	})
	l.appendCommand(&clusterpb.Command{Kind: &clusterpb.Command_MergePartitions{
		MergePartitions: &clusterpb.MergePartitions{Partition: "a", UpperPartition: "i", Id: laterOperationID},
	}})
	replica.Apply(l.entries...)
	waitUntil(t, "the merge", func() bool { return replica.GetCopy(testStoreID).HasApplied(l.getLastIndex()) })
	l.names = []string{"a"}
	l.appendCommand(&clusterpb.Command{Kind: &clusterpb.Command_ReleaseMergeSource{
		ReleaseMergeSource: &clusterpb.ReleaseMergeSource{StoreId: splitStoreID},
	}})
	replica.Apply(l.entries...)
}

// buildSnapshot returns the snapshot that follows the log.
func (l *splitLog) buildSnapshot(t *testing.T) *catalog.Catalog {
	t.Helper()
	snapshot, err := catalog.NewAtVersion(nil, clusterpb.MaxClusterVersion)
	requireNoError(t, err)
	for _, entry := range l.entries {
		snapshot.RecordTerm(entry.Index, entry.Term)
		_, err := snapshot.Apply(entry.Index, entry.Command)
		requireNoError(t, err)
	}
	return snapshot
}

// writeDisk returns a disk on which every store has applied the log durably.
func (l *splitLog) writeDisk(t *testing.T) vfs.FS {
	t.Helper()
	fs := newLargeMemoryFS()
	replica, closeReplica := openReplica(t, fs, "/data")
	defer closeReplica()
	l.applyTo(t, replica, fs)
	l.requireRanges(t, replica, fs)
	requireNoError(t, replica.Flush(t.Context(), l.getLastIndex(), l.buildSnapshot(t).GetLastIndexes()))
	return fs
}

func listStoreDirectories(t *testing.T, fs vfs.FS) []string {
	t.Helper()
	names, err := fs.List("/data/stores")
	requireNoError(t, err)
	return slices.Sorted(slices.Values(names))
}

// listStoredKeys returns the keys of all complete stores, clones and superseded stores on the disk of a closed replica.
func listStoredKeys(t *testing.T, fs vfs.FS) string {
	t.Helper()
	engine := partition.NewEngine(partition.EngineConfig{FS: fs, Logger: slog.New(slog.DiscardHandler)})
	defer engine.Close()
	var keys []string
	for _, name := range listStoreDirectories(t, fs) {
		if strings.HasSuffix(name, partition.RemovedSuffix) {
			continue
		}
		store, err := engine.Open("/data/stores/" + name)
		requireNoError(t, err)
		view, err := store.NewExportView()
		requireNoError(t, err)
		if view.GetState().AppliedIndex > 0 {
			err = view.ScanReadable(t.Context(), func(key, _ []byte) { keys = append(keys, string(key)) })
		}
		view.Close()
		requireNoError(t, errors.Join(err, store.Close()))
	}
	return strings.Join(slices.Compact(slices.Sorted(slices.Values(keys))), "")
}

func TestRestartKeepsTheStoreOfASplitThatRevertedAMerge(t *testing.T) {
	t.Parallel()
	log, fs := newSplitLog(), newLargeMemoryFS()
	log.appendWrites("aciq")
	log.appendSplit("i")
	replica, closeReplica := openReplica(t, fs, "/data")
	log.applyTo(t, replica, fs)
	log.appendMerge(t, replica)
	log.appendSplit("i")
	replay := log.entries[len(log.entries)-1].Command.GetSplitPartition()
	replay.IsReplay, replay.ParentOperationId = true, laterOperationID
	log.appendWrites("bj")
	for _, entry := range log.entries[len(log.entries)-2:] {
		entry.Command.GetWrite().Id = nil // The merge has made its position stale.
	}
	replica.Apply(log.entries...)
	log.requireRanges(t, replica, fs)
	requireNoError(t, replica.Flush(t.Context(), log.getLastIndex(), log.buildSnapshot(t).GetLastIndexes()))
	closeReplica()

	replica, closeReplica = openReplica(t, fs, "/data")
	defer closeReplica()
	log.applyTo(t, replica, fs)
	upperID := log.buildSnapshot(t).GetPartition("i").StoreId
	waitUntil(t, "the upper store has its last write", func() bool { return replica.GetCopy(upperID).HasApplied(log.getLastIndex()) })
	log.requireRanges(t, replica, fs)
}

// missedCommands returns a log, and the disk of a follower that has only the start of it.
type missedCommands func(t *testing.T) (*splitLog, vfs.FS)

func missMerge(missesSplit bool) missedCommands {
	return func(t *testing.T) (log *splitLog, followerFS vfs.FS) {
		log = newSplitLog()
		log.appendWrites("aciq")
		if missesSplit {
			followerFS = log.writeDisk(t)
		}
		if log.appendSplit("i"); !missesSplit {
			followerFS = log.writeDisk(t)
		}
		leaderFS := newLargeMemoryFS()
		leader, closeLeader := openReplica(t, leaderFS, "/data")
		defer closeLeader()
		log.applyTo(t, leader, leaderFS)
		log.appendMerge(t, leader)
		return log, followerFS
	}
}

// missSplit follows the split with a write to each range. With removesParent, the lower range then leaves the group.
func missSplit(removesParent bool) missedCommands {
	return func(t *testing.T) (*splitLog, vfs.FS) {
		log := newSplitLog()
		log.appendWrites("aciq")
		followerFS := log.writeDisk(t)
		log.appendSplit("i")
		log.appendWrites("iq")
		if log.appendWrites("a"); removesParent {
			log.appendCommand(&clusterpb.Command{Kind: &clusterpb.Command_DropPartition{
				DropPartition: &clusterpb.DropPartition{Partition: "a", Id: laterOperationID},
			}})
		}
		return log, followerFS
	}
}

func TestFollowerKeepsItsRecordsUntilTheirNewRangeIsRepaired(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		miss         missedCommands
		usesSnapshot bool
		// blockedID is the store that the peer exports no chunk of at first.
		blockedID uint64
	}{
		"a merge in the log":                {missMerge(false), false, testStoreID},
		"a merge in a snapshot":             {missMerge(false), true, testStoreID},
		"a split and a merge in the log":    {missMerge(true), false, testStoreID},
		"a split and a merge in a snapshot": {missMerge(true), true, testStoreID},
		"a split whose parent has left":     {missSplit(true), true, splitStoreID},
		"a split whose parent is replaced":  {missSplit(false), true, splitStoreID},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			log, fs := test.miss(t)
			lastIndexes := log.buildSnapshot(t).GetLastIndexes()
			for _, isLastStart := range []bool{false, false, true} {
				peers := newEmptiedPeers(lastIndexes, test.blockedID)
				replica, closeReplica := openReplica(t, fs, "/data")
				config := replica.GetConfig()
				config.Group, config.CallPeer, config.Storage = pairGroup{}, peers.answerCall, largeStorage{config.Storage.(storage)}
				if test.usesSnapshot {
					replica.Restore(log.buildSnapshot(t), log.getLastIndex())
				} else {
					log.applyTo(t, replica, fs)
				}
				waitUntil(t, "the start of a full copy", func() bool {
					requireNoError(t, replica.CollectFiles(t.Context())) // This wakes a copy that waits for a clone.
					return peers[test.blockedID].hasFailedChunk.Load()
				})
				peers[test.blockedID].isReadable.Store(isLastStart)
				var expectedNames []string
				for id, lastIndex := range lastIndexes {
					if expectedNames = append(expectedNames, strconv.FormatUint(id, 10)); isLastStart || id != test.blockedID {
						waitUntil(t, "the end of a repair", func() bool { return replica.GetCopy(id).HasApplied(lastIndex) })
					}
				}
				slices.Sort(expectedNames)
				waitUntil(t, "the removal of every old store", func() bool {
					requireNoError(t, replica.CollectFiles(t.Context()))
					requireNoError(t, replica.RemoveOrphans())
					replica.WaitForDeletions()
					return !isLastStart || slices.Equal(listStoreDirectories(t, fs), expectedNames)
				})
				closeReplica()
				if keys := listStoredKeys(t, fs); !isLastStart && !strings.HasSuffix(keys, "iq") {
					t.Fatalf("the disk has the keys %q during the repair; expected \"i\" and \"q\" among them", keys)
				}
			}
		})
	}
}

// emptiedPeers answers for each store, by ID.
type emptiedPeers map[uint64]*emptiedPeer

func newEmptiedPeers(lastIndexes map[uint64]uint64, blockedID uint64) emptiedPeers {
	peers := emptiedPeers{}
	for id, lastIndex := range lastIndexes {
		peers[id] = &emptiedPeer{index: lastIndex}
		peers[id].isReadable.Store(id != blockedID)
	}
	return peers
}

func (p emptiedPeers) answerCall(ctx context.Context, call transfer.Call) (proto.Message, error) {
	peer := p[call.Request.(interface{ GetStoreId() uint64 }).GetStoreId()]
	if peer == nil {
		return nil, errors.ErrUnsupported
	}
	response, err := peer.answerCall(ctx, call)
	if answer, hasState := response.(interface{ GetState() *clusterpb.StoreState }); hasState {
		answer.GetState().SplitIndex = peer.index // The store is past every split and merge.
	}
	return response, err
}

func TestFullDiskKeepsTheSourceOfAMergeThatItLacks(t *testing.T) {
	t.Parallel()
	log, fs := missMerge(false)(t)
	log.entries = log.entries[:len(log.entries)-1]
	replica, closeReplica := openReplica(t, fs, "/data")
	replica.Restore(log.buildSnapshot(t), log.getLastIndex())
	replica.DiscardCopy(splitStoreID)
	replica.WaitForDeletions()
	closeReplica()
	if keys := listStoredKeys(t, fs); keys != "aciq" {
		t.Errorf("the disk has the keys %q; expected \"aciq\"", keys)
	}
}

// The directory gives a boundary that it adopts the ID of the range's latest move, which is also that of the move's store.
func TestReplayedSplitMayHaveTheIDOfItsLowerStore(t *testing.T) {
	t.Parallel()
	log := newSplitLog()
	log.appendWrites("aciq")
	log.appendSplit("i")
	replay := log.entries[len(log.entries)-1].Command.GetSplitPartition()
	replay.Id, replay.IsReplay, replay.ParentOperationId = testStoreID, true, testStoreID
	log.appendWrites("bj")
	log.replayOn(t, newLargeMemoryFS())
}

// The only remaining range has more ancestors than its record names, and the follower's store of "a" is an omitted one.
func TestFollowerKeepsAnOmittedAncestorButNoStoreOfAnotherPartition(t *testing.T) {
	t.Parallel()
	const unrelatedID = testStoreID + 20
	log, fs := newSplitLog(), newLargeMemoryFS()
	log.appendWrites("az")
	log.appendCommand(&clusterpb.Command{Kind: &clusterpb.Command_CreatePartition{
		CreatePartition: &clusterpb.CreatePartition{Partition: "unrelated", Id: unrelatedID},
	}})
	replica, closeReplica := openReplica(t, fs, "/data")
	defer closeReplica()
	log.applyTo(t, replica, fs)
	requireNoError(t, replica.Flush(t.Context(), log.getLastIndex(), log.buildSnapshot(t).GetLastIndexes()))
	hasStore := func(id uint64) bool { return slices.Contains(listStoreDirectories(t, fs), strconv.FormatUint(id, 10)) }
	if !hasStore(unrelatedID) {
		t.Fatalf("store %d has no directory before the snapshot", unrelatedID)
	}
	for key := range strings.SplitSeq("bcdefghij", "") {
		log.appendSplit(key)
	}
	for _, name := range append([]string{"unrelated"}, log.names[:len(log.names)-1]...) {
		log.appendCommand(&clusterpb.Command{Kind: &clusterpb.Command_DropPartition{
			DropPartition: &clusterpb.DropPartition{Partition: name, Id: unrelatedID + 1},
		}})
	}
	replica.Restore(log.buildSnapshot(t), log.getLastIndex())
	replica.WaitForDeletions()
	if !hasStore(testStoreID) || hasStore(unrelatedID) {
		t.Errorf("the disk has the stores %v; expected %d, and not %d", listStoreDirectories(t, fs), testStoreID, unrelatedID)
	}
}

package move_test

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/move"
)

// updateState edits the state of the usable store of local.
func updateState(t *testing.T, local *move.StoreReplica, update func(*clusterpb.StoreState)) {
	t.Helper()
	store := local.GetStore()
	requireNoError(t, local.RunTask(t.Context(), store, func(func()) error {
		return store.UpdateState(func(state *clusterpb.StoreState) error { update(state); return nil })
	}))
}

// reopenCopy returns the copy of the store in directory, which may be unusable.
func reopenCopy(t *testing.T, directory string) *move.StoreReplica {
	t.Helper()
	replica, closeReplica := openReplica(t, vfs.Default, directory)
	t.Cleanup(closeReplica)
	replica.RestoreCopies(map[uint64]uint64{testStoreID: testLastIndex})
	return replica.GetCopy(testStoreID)
}

func TestRescanFindsWrongRecordsDurably(t *testing.T) {
	for _, missingKeyCount := range []uint64{0, 1} {
		directory := createStore(t)
		local, closeReplica := openCopy(t, directory)
		updateState(t, local, func(state *clusterpb.StoreState) {
			state.PendingRescanCount++
			state.Summary.KeyCount += missingKeyCount
		})
		stop := startRun(t, local.GetReplica(), followerGroup{})
		waitUntil(t, "the end of the rescan", func() bool {
			store := local.GetStore()
			return local.IsDamaged() || store != nil && store.GetState().PendingRescanCount == 0
		})
		stop()
		closeReplica()
		if actual := isServing(t, reopenCopy(t, directory), testLastIndex); actual != (missingKeyCount == 0) {
			t.Errorf("with %d missing keys, the copy serves after a restart: %t", missingKeyCount, actual)
		}
	}
}

func TestPeerCanRequestARescan(t *testing.T) {
	replica := openWithHistory(t, newHistory(1, 1), false)
	local := replica.GetCopy(testStoreID)
	updateState(t, local, func(state *clusterpb.StoreState) { state.Summary.KeyCount++ })
	startRun(t, replica, followerGroup{})
	waitUntil(t, "an answer", func() bool {
		_, err := replica.GetPeerService().WatchStore(t.Context(),
			&clusterpb.WatchStoreRequest{StoreId: testStoreID, RequestsRescan: true})
		return err == nil
	})
	waitUntil(t, "a repair", local.IsRepairing)
}

func TestDisputeSurvivesARestartWhileThePartitionIsOwned(t *testing.T) {
	directory := createStore(t)
	local, closeReplica := openCopy(t, directory)
	_, different := sampleCopy(local)
	local.GetReplica().CompareSamples([]*clusterpb.DigestSamples{different, nil}, 3)
	waitUntil(t, "a stored dispute", func() bool { return local.GetStore().GetState().IsDisputed })
	closeReplica()
	local = reopenCopy(t, directory)
	if isServing(t, local, testLastIndex) {
		t.Error("the disputed copy serves after a restart")
	}
	if local.GetReplica().RequestSamples(nil); local.IsLagging() {
		t.Error("the copy of a partition that has moved away is still lagging")
	}
}

// Two leaders of one term leave a follower with another entry at the same index and term.
func TestReplicaThatMissedTheLastWriteIsFoundByItsDigest(t *testing.T) {
	sample := move.Entry{Index: 4, Term: 1, Command: &clusterpb.Command{
		Kind: &clusterpb.Command_SampleDigests{SampleDigests: &clusterpb.SampleDigests{}},
	}}
	correct, wrong := openWithHistory(t, newHistory(1, 1, 1), false), openWithHistory(t, newHistory(1, 1), false)
	correct.Apply(sample)
	wrong.Apply(move.Entry{Index: 3, Term: 1}, sample)
	correct.CompareSamples([]*clusterpb.DigestSamples{correct.GetSamples(), wrong.GetSamples()}, 3)
	wrong.CompareSamples([]*clusterpb.DigestSamples{correct.GetSamples(), correct.GetSamples()}, 3)
	requireKeyCount(t, correct, historyPartition, 2)
	requireRepair(t, wrong)
}

// The restore keeps the digest, which stays equal to the peers', as if the storage engine had dropped the records.
func TestRestoreThatLosesRecordsIsFoundByTheRescan(t *testing.T) {
	replica := openWithHistory(t, newHistory(1, 1, 1), false)
	local := replica.GetCopy(testStoreID)
	store, keyRange := partition.GetUsable(local), &clusterpb.KeyRange{}
	requireNoError(t, local.RunTask(t.Context(), store, func(func()) error {
		restore := store.NewRangeRepair(keyRange)
		defer restore.Close()
		return errors.Join(restore.AddChunk(&clusterpb.Chunk{Range: keyRange}, store.GetState(), nil), restore.Apply())
	}))
	if keyCount := store.GetState().Summary.KeyCount; keyCount != 2 {
		t.Fatalf("the maintained summary has %d keys; expected 2", keyCount)
	}
	requireRefusedRead(t, replica)
	startRun(t, replica, followerGroup{})
	waitUntil(t, "a repair", local.IsRepairing)
}

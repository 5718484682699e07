package move_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

func requireRefusedRead(t *testing.T, replica *move.Replica) {
	t.Helper()
	if keyCount, err := readKeyCount(t, replica, historyPartition, testTimeout); messagepb.GetRefusal(err) == nil {
		t.Fatalf("the read returned %d keys and error %v; expected a refusal", keyCount, err)
	}
}

func TestCopyThatAwaitsARescanAnswersNoClientAndCountsAsDurable(t *testing.T) {
	log := newHistory(1, 1, 1)
	replica := openWithHistory(t, log[:2], false)
	updateState(t, replica.GetCopy(testStoreID), func(state *clusterpb.StoreState) { state.PendingRescanCount++ })
	requireRefusedRead(t, replica)
	writeErrors := make(chan error, 1)
	log[2].Done = func(_ move.Result, err error) { writeErrors <- err }
	applyDurably(t, replica, log[2:])
	if err := <-writeErrors; !errors.Is(err, storemachine.ErrResultUnavailable) {
		t.Errorf("the write returned error %v; expected %v", err, storemachine.ErrResultUnavailable)
	}
	status, expectedIDs := replica.GetStatus(log[2].Index), []uint64{testStoreID}
	if status.DurableIndex != log[2].Index || !slices.Equal(status.LaggingIDs, expectedIDs) ||
		!slices.Equal(status.TruncatedIDs, expectedIDs) {
		t.Errorf("the status is %+v; expected a lagging store that is durable through index %d", status, log[2].Index)
	}
}

// Two leaders of one term leave a follower without the entry that ends the group's ownership.
func TestReplicaThatAloneOwnsAPartitionIsFoundByItsDigest(t *testing.T) {
	sample := move.Entry{Index: 4, Term: 1, Command: &clusterpb.Command{
		Kind: &clusterpb.Command_SampleDigests{SampleDigests: &clusterpb.SampleDigests{}},
	}}
	drop := &clusterpb.Command{Kind: &clusterpb.Command_DropPartition{
		DropPartition: &clusterpb.DropPartition{Partition: historyPartition, Id: testStoreID + 1},
	}}
	correct, wrong := openWithHistory(t, newHistory(1, 1), false), openWithHistory(t, newHistory(1, 1), false)
	correct.Apply(move.Entry{Index: 3, Term: 1, Command: drop}, sample)
	wrong.Apply(move.Entry{Index: 3, Term: 1}, sample)

	correct.CompareSamples([]*clusterpb.DigestSamples{correct.GetSamples(), wrong.GetSamples()}, 3)
	wrong.CompareSamples([]*clusterpb.DigestSamples{correct.GetSamples(), nil}, 3)
	requireRefusedRead(t, wrong)
	if correct.IsCatalogRefuted() || wrong.IsCatalogRefuted() {
		t.Error("a single peer has refuted a catalog")
	}
	wrong.CompareSamples([]*clusterpb.DigestSamples{correct.GetSamples(), wrong.GetSamples()}, 3)
	requireKeyCount(t, wrong, historyPartition, 1)
	wrong.CompareSamples([]*clusterpb.DigestSamples{correct.GetSamples(), correct.GetSamples()}, 3)
	requireRefusedRead(t, wrong)
	if !wrong.IsCatalogRefuted() {
		t.Error("a majority has not refuted the catalog")
	}
}

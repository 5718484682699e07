package move_test

import (
	"context"
	"errors"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/storemachine"
	"github.com/porchester-graph/bulkmover/move/transfer"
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

func TestCopyThatAwaitsARescanServesOnlyWithoutASubstitute(t *testing.T) {
	const index = 2
	replica := openWithHistory(t, newHistory(1, 1), false)
	local := replica.GetCopy(testStoreID)
	verified := &clusterpb.StoreReport{
		LeaderNodeId: 1, CatalogIndex: index, Members: []*clusterpb.Member{{NodeId: 2, Voter: true}},
	}
	local.FillReport(nil, verified)
	updateState(t, local, func(state *clusterpb.StoreState) { state.PendingRescanCount++ })
	checkPeer := func(report *clusterpb.StoreReport) {
		config := replica.GetConfig()
		config.Group = pairGroup{}
		config.CallPeer = func(context.Context, transfer.Call) (proto.Message, error) { return report, nil }
		local.CheckSubstitutes(t.Context(), index)
	}
	for name, addDefect := range map[string]func(*clusterpb.StoreReport){
		"no answer":       func(report *clusterpb.StoreReport) { report.Reset() },
		"a rescan":        func(report *clusterpb.StoreReport) { report.State.PendingRescanCount++ },
		"damage":          func(report *clusterpb.StoreReport) { report.HasDamagedTable = true },
		"a failing store": func(report *clusterpb.StoreReport) { report.IsLagging = true },
		"no vote":         func(report *clusterpb.StoreReport) { report.Members[0].Voter = false },
		"no leader":       func(report *clusterpb.StoreReport) { report.LeaderNodeId = 0 },
		"a stalled log":   func(report *clusterpb.StoreReport) { report.CatalogIndex-- },
		"a stalled store": func(report *clusterpb.StoreReport) { report.State.AppliedIndex-- },
	} {
		t.Run(name, func(t *testing.T) {
			checkPeer(verified)
			requireRefusedRead(t, replica)
			report := proto.CloneOf(verified)
			addDefect(report)
			checkPeer(report)
			requireKeyCount(t, replica, historyPartition, 1)
		})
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

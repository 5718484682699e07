package move_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/catalog"
	"github.com/porchester-graph/bulkmover/move/pacing"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

const (
	historyPartition = "users"
	// observationTime is how long a test watches for an event that must not occur.
	observationTime = 200 * time.Millisecond
)

// newHistory returns a log with one entry for each of terms. The first creates the partition, and each later one
// writes a new key.
func newHistory(terms ...uint64) (entries []move.Entry) {
	for position, term := range terms {
		index := uint64(position + 1)
		command := newWriteEntry(index).Command
		command.GetWrite().Partition = historyPartition
		entries = append(entries, move.Entry{Index: index, Term: term, Command: command})
	}
	create := &clusterpb.CreatePartition{Partition: historyPartition, Id: testStoreID}
	entries[0].Command = &clusterpb.Command{Kind: &clusterpb.Command_CreatePartition{CreatePartition: create}}
	return entries
}

// restoreHistory restores the snapshot that follows entries.
func restoreHistory(t *testing.T, replica *move.Replica, entries []move.Entry) {
	t.Helper()
	snapshot := catalog.New(nil)
	for _, entry := range entries {
		snapshot.RecordTerm(entry.Index, entry.Term)
		_, err := snapshot.Apply(entry.Index, entry.Command)
		requireNoError(t, err)
	}
	replica.Restore(snapshot, uint64(len(entries)))
}

// applyDurably applies entries, of which the last is a command of the store, and flushes the store.
func applyDurably(t *testing.T, replica *move.Replica, entries []move.Entry) {
	t.Helper()
	replica.Apply(entries...)
	lastIndex := entries[len(entries)-1].Index
	requireNoError(t, replica.Flush(t.Context(), lastIndex, map[uint64]uint64{testStoreID: lastIndex}))
}

// openWithHistory returns a replica that has applied entries. With isRestarted, its catalog is empty again.
func openWithHistory(t *testing.T, entries []move.Entry, isRestarted bool) *move.Replica {
	t.Helper()
	directory := t.TempDir()
	replica, closeReplica := openReplica(t, vfs.Default, directory)
	applyDurably(t, replica, entries)
	if isRestarted {
		closeReplica()
		replica, closeReplica = openReplica(t, vfs.Default, directory)
	}
	t.Cleanup(closeReplica)
	return replica
}

func readKeyCount(t *testing.T, replica *move.Replica, name string, timeout time.Duration) (keyCount uint64, err error) {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	_, err = replica.Read(ctx, name, math.MaxUint64, func(store move.Store) error {
		keyCount = store.GetState().Summary.KeyCount
		return nil
	})
	return keyCount, err
}

func requireKeyCount(t *testing.T, replica *move.Replica, name string, expected uint64) {
	t.Helper()
	if keyCount, err := readKeyCount(t, replica, name, testTimeout); err != nil || keyCount != expected {
		t.Fatalf("partition %q has %d keys, with error %v; expected %d", name, keyCount, err, expected)
	}
}

func requireRepair(t *testing.T, replica *move.Replica) {
	t.Helper()
	if keyCount, err := readKeyCount(t, replica, historyPartition, testTimeout); messagepb.GetRefusal(err) == nil {
		t.Fatalf("the read returned %d keys and error %v; expected a refusal", keyCount, err)
	}
	waitUntil(t, "a repair", replica.GetCopy(testStoreID).IsRepairing)
}

func TestStoreFromAnotherHistoryIsNotServed(t *testing.T) {
	for name, terms := range map[string][]uint64{
		"the same index": {1, 1, 3, 3}, "a lower index": {1, 1, 3}, "a lower term": {1, 1, 1, 1},
	} {
		for _, isRestarted := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, restarted: %t", name, isRestarted), func(t *testing.T) {
				replica := openWithHistory(t, newHistory(1, 1, 2, 2), isRestarted)
				restoreHistory(t, replica, newHistory(terms...))
				requireRepair(t, replica)
			})
		}
	}
}

func TestStoreWithoutTermIsNotServedPastItsLastCommand(t *testing.T) {
	replica := openWithHistory(t, newHistory(0, 0, 0), true)
	replica.Apply(append(newHistory(1, 1), move.Entry{Index: 3, Term: 2})...)
	requireRepair(t, replica)
}

func TestStoreAheadOfTheLogWaitsForIt(t *testing.T) {
	for name, test := range map[string]struct{ storeTerm, laterTerm uint64 }{
		"the same history": {1, 1}, "a store without a term": {0, 1}, "another history": {1, 2},
	} {
		t.Run(name, func(t *testing.T) {
			replica := openWithHistory(t, newHistory(test.storeTerm, test.storeTerm, test.storeTerm), true)
			log := newHistory(1, 1, test.laterTerm)
			replica.Apply(log[:2]...)
			keyCount, err := readKeyCount(t, replica, historyPartition, observationTime)
			report := &clusterpb.StoreReport{}
			replica.GetCopy(testStoreID).FillReport(nil, report)
			if !errors.Is(err, context.DeadlineExceeded) || report.State != nil {
				t.Fatalf("the read returned %d keys and %v, and the report is {%v}; expected a timeout and no state",
					keyCount, err, report)
			}
			if replica.Apply(log[2]); test.laterTerm == 1 {
				requireKeyCount(t, replica, historyPartition, 2)
			} else {
				requireRepair(t, replica)
			}
		})
	}
}

// followerGroup is an isolatedGroup that knows no leader.
type followerGroup struct {
	isolatedGroup
	isCatalogCurrent bool
}

func (followerGroup) GetLeadership() move.Leadership { return move.Leadership{} }
func (g followerGroup) IsCatalogCurrent() bool       { return g.isCatalogCurrent }

// startRun runs replica as a member of group, until stop is called or the test ends.
func startRun(t *testing.T, replica *move.Replica, group move.Group) (stop func()) {
	replica.GetConfig().Group = group
	ctx, cancel := context.WithCancel(t.Context())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		replica.Run(ctx)
	}()
	stop = func() { cancel(); <-stopped }
	t.Cleanup(stop)
	return stop
}

func TestStoreAheadOfACurrentCatalogIsRepaired(t *testing.T) {
	replica := openWithHistory(t, newHistory(0, 0, 0), true)
	restoreHistory(t, replica, newHistory(1, 1))
	startRun(t, replica, followerGroup{isCatalogCurrent: true})
	requireRepair(t, replica)
}

func TestPeerStoreFromAnotherHistoryIsRejected(t *testing.T) {
	replica := openWithHistory(t, newHistory(1, 1, 3), false)
	replica.GetConfig().Group = followerGroup{}
	for name, test := range map[string]struct {
		index, term uint64
		isAccepted  bool
	}{
		"an earlier state": {2, 1, true}, "the same state": {3, 3, true},
		"another term": {3, 1, false}, "a longer abandoned log": {9, 2, false}, "an unknown entry": {4, 3, false},
	} {
		state := &clusterpb.StoreState{AppliedIndex: test.index, History: &clusterpb.LogPosition{Term: test.term}}
		for _, response := range []proto.Message{
			&clusterpb.StoreReport{State: state}, &clusterpb.ExportResponse{State: state},
		} {
			replica.GetConfig().CallPeer = func(context.Context, transfer.Call) (proto.Message, error) {
				return response, nil
			}
			_, err := transfer.CallOnce[proto.Message](t.Context(), replica.CallPeer, clusterpb.PeerAddress{}, nil,
				observationTime)
			if (err == nil) != test.isAccepted {
				t.Errorf("%s: a %T gave error %v; expected acceptance: %t", name, response, err, test.isAccepted)
			}
		}
	}
}

func TestOnlyARunningReplicaAnswersPeers(t *testing.T) {
	replica := openWithHistory(t, newHistory(1, 1), false)
	service, ctx := replica.GetPeerService(), t.Context()
	countRefusals := func() (refusalCount int) {
		_, watchError := service.WatchStore(ctx, &clusterpb.WatchStoreRequest{StoreId: testStoreID})
		_, splitError := service.SplitRange(ctx,
			&clusterpb.SplitRangeRequest{StoreId: testStoreID, Range: &clusterpb.KeyRange{}})
		_, sampleError := service.GetDigestSamples(ctx, &clusterpb.GetDigestSamplesRequest{})
		for _, err := range []error{watchError, splitError, sampleError} {
			if messagepb.GetRefusal(err) != nil {
				refusalCount++
			}
		}
		return refusalCount
	}
	if refusalCount := countRefusals(); refusalCount != 3 {
		t.Errorf("%d of 3 calls were refused before Run", refusalCount)
	}
	stop := startRun(t, replica, followerGroup{})
	waitUntil(t, "answers during Run", func() bool { return countRefusals() == 0 })
	if _, err := service.GetOutgoingMove(ctx, &clusterpb.GetOutgoingMoveRequest{}); messagepb.GetRefusal(err) == nil {
		t.Errorf("GetOutgoingMove returned %v from a catalog that was never current; expected a refusal", err)
	}
	stop()
	waitUntil(t, "refusals after Run", func() bool { return countRefusals() == 3 })
}

func TestDelayedSnapshotAndRepeatedEntriesAreIgnored(t *testing.T) {
	log := newHistory(1, 1, 1, 1)
	replica := openWithHistory(t, log[:3], false)
	local := replica.GetCopy(testStoreID)
	restoreHistory(t, replica, nil)
	replica.Apply(log[:2]...)
	replica.InspectCatalog(func(_ *catalog.Catalog, appliedIndex uint64) {
		if appliedIndex != 3 {
			t.Errorf("the applied index is %d; expected 3", appliedIndex)
		}
	})
	replica.Apply(log[2:]...)
	requireKeyCount(t, replica, historyPartition, 3)
	if replica.GetCopy(testStoreID) != local {
		t.Error("the snapshot has removed the store")
	}
}

// slowRemovalStorage delays each removal.
type slowRemovalStorage struct{ move.Storage }

func (s slowRemovalStorage) RemoveStore(ctx context.Context, id uint64, pacer pacing.Pacer) error {
	time.Sleep(5 * observationTime)
	return s.Storage.RemoveStore(ctx, id, pacer)
}

func TestReusedStoreIDWaitsForTheRemoval(t *testing.T) {
	replica := openWithHistory(t, newHistory(1, 1, 1), false)
	replica.GetConfig().Storage = slowRemovalStorage{replica.GetConfig().Storage}
	drop := &clusterpb.DropPartition{Partition: historyPartition, Id: testStoreID + 1}
	create := &clusterpb.CreatePartition{Partition: "orders", Id: testStoreID}
	replica.Apply(
		move.Entry{Index: 4, Term: 1, Command: &clusterpb.Command{
			Kind: &clusterpb.Command_DropPartition{DropPartition: drop},
		}},
		move.Entry{Index: 5, Term: 1, Command: &clusterpb.Command{
			Kind: &clusterpb.Command_CreatePartition{CreatePartition: create},
		}})
	requireKeyCount(t, replica, create.Partition, 0)
}

func TestReadThatFindsDamageStartsRepair(t *testing.T) {
	replica := openWithHistory(t, newHistory(1, 1), false)
	_, err := replica.Read(t.Context(), historyPartition, 2, func(move.Store) error { return move.ErrDamaged })
	if messagepb.GetRefusal(err) == nil {
		t.Errorf("the read returned %v; expected a refusal", err)
	}
	waitUntil(t, "a repair", replica.GetCopy(testStoreID).IsRepairing)
}

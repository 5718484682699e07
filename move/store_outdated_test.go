package move_test

import (
	"context"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

func TestOnlyAnOutdatedCopyOfTheSameHistoryIsReported(t *testing.T) {
	for laterTerm, expected := range map[uint64]bool{2: true, 3: false} {
		replica := openWithHistory(t, newHistory(1, 1, 2), true)
		restoreHistory(t, replica, newHistory(1, 1, laterTerm, 3))
		requireRepair(t, replica)
		report := &clusterpb.StoreReport{}
		if replica.GetCopy(testStoreID).FillReport(nil, report); (report.OutdatedState != nil) != expected || report.State != nil {
			t.Errorf("with term %d at the store's index, the report is {%v}; expected an outdated state: %t", laterTerm, report, expected)
		}
	}
}

func TestPeersOutdatedCopyFromAnotherHistoryIsIgnored(t *testing.T) {
	replica := openWithHistory(t, newHistory(1, 1, 3), false)
	replica.GetConfig().Group = followerGroup{}
	for position, expected := range map[*clusterpb.LogPosition]bool{
		{Index: 2, Term: 1}: true, {Index: 3, Term: 1}: false, {Index: 4, Term: 3}: false,
	} {
		replica.GetConfig().CallPeer = func(context.Context, transfer.Call) (proto.Message, error) {
			state := &clusterpb.StoreState{AppliedIndex: position.Index, History: &clusterpb.LogPosition{Term: position.Term}}
			return &clusterpb.StoreReport{OutdatedState: state}, nil
		}
		report, err := transfer.CallOnce[*clusterpb.StoreReport](t.Context(), replica.CallPeer, clusterpb.PeerAddress{}, nil, testTimeout)
		if err != nil || (report.OutdatedState != nil) != expected {
			t.Errorf("a copy at {%v} gave the report {%v} and error %v; expected an outdated state: %t", position, report, err, expected)
		}
	}
}

// slowLogGroup supplies a command once isReadable is closed.
type slowLogGroup struct {
	pairGroup
	isReadable chan struct{}
}

func (g slowLogGroup) ReadCommand(index uint64) (*clusterpb.Command, error) {
	<-g.isReadable
	return newWriteEntry(index).Command, nil
}

func TestSupersededStoreIsKeptUntilTheLogIsReplayed(t *testing.T) {
	const lastIndex = testLastIndex + 2
	directory, peer, isAnswering := createStore(t), &emptiedPeer{index: lastIndex - 1}, new(atomic.Bool)
	peer.isReadable.Store(true)
	replica, closeReplica := openReplica(t, vfs.Default, directory)
	defer closeReplica()
	config, group := replica.GetConfig(), slowLogGroup{isReadable: make(chan struct{})}
	config.Group, config.Storage = group, largeStorage{config.Storage.(storage)}
	config.CallPeer = func(ctx context.Context, call transfer.Call) (proto.Message, error) {
		response, err := peer.answerCall(ctx, call)
		if report, isReport := response.(*clusterpb.StoreReport); isReport && isAnswering.Load() {
			return &clusterpb.StoreReport{OutdatedState: report.State}, nil
		} else if isReport {
			return nil, move.ErrDamaged
		}
		return response, err
	}
	replica.RestoreCopies(map[uint64]uint64{testStoreID: peer.index})
	local := replica.GetCopy(testStoreID)
	waitUntil(t, "a repair", local.IsRepairing)
	replica.Enqueue(testStoreID, newWriteEntry(lastIndex))
	replica.SkipCommandsUnderRepair(map[uint64]uint64{testStoreID: lastIndex})
	isAnswering.Store(true)
	waitUntil(t, "the end of the repair", func() bool { return local.HasApplied(peer.index) })
	hasSuperseded := func() bool {
		requireNoError(t, replica.CollectFiles(t.Context()))
		paths, err := filepath.Glob(filepath.Join(directory, "stores", "*.superseded*"))
		requireNoError(t, err)
		return len(paths) > 0
	}
	hasSuperseded()
	time.Sleep(observationTime)
	if !hasSuperseded() {
		t.Error("the superseded store was deleted before the replay")
	}
	close(group.isReadable)
	waitUntil(t, "the removal of the superseded store", func() bool { return local.HasApplied(lastIndex) && !hasSuperseded() })
}

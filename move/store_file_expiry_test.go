package move_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/pacing"
	"github.com/porchester-graph/bulkmover/move/staging"
	"github.com/porchester-graph/bulkmover/move/storemachine"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

// stoppedClockStaging is a staging area in which no file reaches the end of its retention time.
type stoppedClockStaging struct {
	*staging.Area
	now time.Time
}

func (s stoppedClockStaging) Collect(ctx context.Context, _ time.Time, isIdle func(uint64) bool, pacer pacing.Pacer) error {
	return s.Area.Collect(ctx, s.now, isIdle, pacer)
}

// replayingGroup keeps a store that the catalog does not list from being deleted.
type replayingGroup struct{ twoPeerGroup }

func (replayingGroup) IsCatalogCurrent() bool { return false }

func TestAppliedFileIsKeptOnlyUntilEveryPeerHasAppliedIt(t *testing.T) {
	t.Parallel()
	const ingestIndex, slowNodeID = 2, 3
	replica, closeReplica := openReplica(t, vfs.Default, t.TempDir())
	t.Cleanup(closeReplica)
	config := replica.GetConfig()
	area := config.Staging.(*staging.Area)
	config.Staging = stoppedClockStaging{area, time.Now()}
	var slowIndex, slowCallCount atomic.Uint64
	config.CallPeer = func(_ context.Context, call transfer.Call) (proto.Message, error) {
		if _, isWatch := call.Request.(*clusterpb.WatchStoreRequest); !isWatch {
			return nil, errors.ErrUnsupported
		}
		state := &clusterpb.StoreState{AppliedIndex: ingestIndex + 1}
		if call.Address.GetNodeID() == slowNodeID {
			state.AppliedIndex = slowIndex.Load()
			slowCallCount.Add(1)
		}
		return &clusterpb.StoreReport{State: state}, nil
	}
	slowIndex.Store(ingestIndex - 1)
	replica.Apply(move.Entry{Index: ingestIndex + 1}) // A report from beyond the catalog would be ignored.
	startRun(t, replica, replayingGroup{})
	changes, content := exportStagedChanges(t, config.Storage.(storage).Engine)
	open := func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(content)), nil }
	requireNoError(t, area.Stage(t.Context(), testStoreID, changes.File, open, pacing.Unlimited{}))
	replica.Enqueue(testStoreID, storemachine.Entry{Index: ingestIndex - 1, Command: &clusterpb.Command{
		Kind: &clusterpb.Command_BeginIncoming{BeginIncoming: &clusterpb.BeginIncoming{StartIndex: 1}},
	}})
	replica.Enqueue(testStoreID, storemachine.Entry{Index: ingestIndex, Command: &clusterpb.Command{
		Kind: &clusterpb.Command_Ingest{Ingest: &clusterpb.Ingest{Transfer: &clusterpb.Transfer{Changes: changes}}},
	}})
	waitUntil(t, "a second check of the peers", func() bool { return slowCallCount.Load() >= 2 })
	// The slow peer stays one command behind.
	replica.Enqueue(testStoreID, storemachine.Entry{Index: ingestIndex + 1, Command: &clusterpb.Command{
		Kind: &clusterpb.Command_Ingest{Ingest: &clusterpb.Ingest{Transfer: &clusterpb.Transfer{}}},
	}})
	waitUntil(t, "the next command is applied", func() bool { return replica.GetCopy(testStoreID).HasApplied(ingestIndex + 1) })
	callCount := slowCallCount.Load()
	waitUntil(t, "two more checks", func() bool { return slowCallCount.Load() >= callCount+2 })
	if !area.Has(testStoreID, changes.File) {
		t.Fatal("the file is deleted although a peer lacks it")
	}
	slowIndex.Store(ingestIndex)
	waitUntil(t, "the removal of the file", func() bool { return !area.Has(testStoreID, changes.File) })
}

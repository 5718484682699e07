package move_test

import (
	"context"
	"errors"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/catalog"
	"github.com/porchester-graph/bulkmover/move/keyrange"
	"github.com/porchester-graph/bulkmover/move/pacing"
	"github.com/porchester-graph/bulkmover/move/storemachine"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

// largeStorage is a storage that reports free space.
type largeStorage struct{ storage }

func (largeStorage) FillDiskReport(report *clusterpb.StoreReport) {
	report.AvailableDiskBytes = 1 << 40
}

// pairGroup has one peer and no leader. It passes each proposal to proposals.
type pairGroup struct {
	singlePeerGroup
	proposals chan *clusterpb.Command
}

func (pairGroup) GetLeadership() move.Leadership { return move.Leadership{} }

func (g pairGroup) Propose(_ context.Context, command *clusterpb.Command) (move.Result, error) {
	g.proposals <- command
	return move.Result{}, nil
}

// emptiedPeer has deleted every record by index, and lists no earlier change. It exports no chunk until isReadable.
type emptiedPeer struct {
	index                      uint64
	isReadable, hasFailedChunk atomic.Bool
}

func (p *emptiedPeer) answerCall(_ context.Context, call transfer.Call) (proto.Message, error) {
	state := &clusterpb.StoreState{AppliedIndex: p.index, Summary: &clusterpb.Summary{}, Coverage: keyrange.NewFull()}
	switch request := call.Request.(type) {
	case *clusterpb.SplitRangeRequest:
		return &clusterpb.SplitRangeResponse{Ranges: state.Coverage}, nil
	case *clusterpb.ExportRequest:
		response := &clusterpb.ExportResponse{State: state}
		if request.GetChanges().GetFrom() == p.index {
			response.Transfer = &clusterpb.Transfer{Changes: &clusterpb.ChangeBatch{
				From: p.index, Through: p.index, SnapshotIndex: p.index, ExporterSummary: state.Summary,
			}}
		}
		if request.GetChanges() != nil {
			return response, nil
		}
		if !p.isReadable.Load() {
			p.hasFailedChunk.Store(true)
			return nil, move.ErrRangeDamaged
		}
		chunk, err := storemachine.NewChunk(state, request.GetRange())
		response.Transfer = &clusterpb.Transfer{Chunks: []*clusterpb.Chunk{chunk}}
		return response, err
	default:
		return &clusterpb.StoreReport{State: state}, nil
	}
}

func TestFullRepairKeepsTheOldStoreUntilItHasFinished(t *testing.T) {
	directory, peer := createStore(t), &emptiedPeer{index: testLastIndex + 1}
	countOldTables := func() int {
		paths, err := filepath.Glob(filepath.Join(directory, "stores", "*.superseded*", "*.sst"))
		requireNoError(t, err)
		return len(paths)
	}
	for _, isLastStart := range []bool{false, true} {
		replica, closeReplica := openReplica(t, vfs.Default, directory)
		config := replica.GetConfig()
		config.Group, config.CallPeer, config.Storage = pairGroup{}, peer.answerCall, largeStorage{config.Storage.(storage)}
		peer.hasFailedChunk.Store(false)
		replica.RestoreCopies(map[uint64]uint64{testStoreID: peer.index})
		waitUntil(t, "the start of a full copy", peer.hasFailedChunk.Load)
		requireNoError(t, replica.CollectFiles(t.Context()))
		if tableCount := countOldTables(); tableCount < testLastIndex-1 {
			t.Errorf("%d tables of the old store are left before its replacement has arrived", tableCount)
		}
		if isLastStart {
			peer.isReadable.Store(true)
			waitUntil(t, "the end of the repair", func() bool { return replica.GetCopy(testStoreID).HasApplied(peer.index) })
			waitUntil(t, "the removal of the old store", func() bool {
				return replica.CollectFiles(t.Context()) == nil && countOldTables() == 0
			})
		}
		closeReplica()
	}
}

// emptyExporter is a move.Bulk whose exports have no transfer.
type emptyExporter struct{ move.Bulk }

func (emptyExporter) Export(
	context.Context, *clusterpb.ExportRequest, func() (move.View, error), pacing.Pacer,
) (*clusterpb.ExportResponse, error) {
	return &clusterpb.ExportResponse{}, nil
}

func TestExporterOfARepairKeepsItsChangeIndex(t *testing.T) {
	log := newHistory(1, 1, 1, 1)
	replica := openWithHistory(t, log[:2], false)
	replica.MarkRunning()
	replica.GetConfig().Bulk = emptyExporter{}
	for position, priority := range []clusterpb.Priority{
		clusterpb.Priority_PRIORITY_MOVE, clusterpb.Priority_PRIORITY_REPAIR,
	} {
		_, err := replica.GetPeerService().Export(t.Context(),
			&clusterpb.ExportRequest{StoreId: testStoreID, Priority: priority}, new(atomic.Uint64))
		requireNoError(t, err)
		applyDurably(t, replica, log[2+position:3+position])
		limitBytes := partition.GetUsable(replica.GetCopy(testStoreID)).GetChangeIndexLimit()
		if (limitBytes == partition.RetainedChangeIndexBytes) != (priority == clusterpb.Priority_PRIORITY_REPAIR) {
			t.Errorf("the change index has a limit of %d bytes after an export with %s", limitBytes, priority)
		}
	}
}

func TestKeptCopyThatLacksAFileIsReleased(t *testing.T) {
	const moveID = 9
	encoded, err := proto.Marshal(&clusterpb.Catalog{
		FormatVersion: 2,
		Partitions:    map[string]*clusterpb.PartitionRecord{historyPartition: {HighestId: moveID + 1}},
		Stores:        map[uint64]*clusterpb.StoreRecord{testStoreID: {Partition: historyPartition}},
		Moves: map[uint64]*clusterpb.OutgoingMove{moveID: {
			Spec: &clusterpb.MoveSpec{Id: moveID, Partition: historyPartition}, StoreId: testStoreID,
			Decision: catalog.Committed, Delivered: true, HasReverseCheckpoint: true, IsReadBack: true,
		}},
	})
	requireNoError(t, err)
	restored, err := catalog.Decode(encoded)
	requireNoError(t, err)
	replica, closeReplica := openReplica(t, vfs.Default, t.TempDir())
	defer closeReplica()
	config, group, errLost := replica.GetConfig(), pairGroup{proposals: make(chan *clusterpb.Command, 2)}, errors.New("the file is lost")
	config.Group = group
	config.Bulk = newDownloader(func(context.Context, *clusterpb.StageFileRequest) error { return errLost })
	config.CallPeer = func(context.Context, transfer.Call) (proto.Message, error) { return nil, errLost }
	changes, _ := exportStagedChanges(t, config.Storage.(storage).Engine)
	replica.Restore(restored, 0)
	startedAt := time.Now()
	replica.Enqueue(testStoreID, storemachine.Entry{Index: 1, Command: &clusterpb.Command{
		Kind: &clusterpb.Command_BeginIncoming{BeginIncoming: &clusterpb.BeginIncoming{StartIndex: 1}},
	}})
	replica.Enqueue(testStoreID, storemachine.Entry{Index: 2, Command: &clusterpb.Command{
		Kind: &clusterpb.Command_Ingest{Ingest: &clusterpb.Ingest{Transfer: &clusterpb.Transfer{Changes: changes}}},
	}})
	waitUntil(t, "a wait for the file", replica.GetCopy(testStoreID).IsLagging)
	replica.ReleaseBlockedCopies(t.Context(), startedAt)
	replica.ReleaseBlockedCopies(t.Context(), startedAt.Add(time.Hour))
	if count := len(group.proposals); count != 1 || (<-group.proposals).GetReleaseSource().GetMoveId() != moveID {
		t.Errorf("the replica proposed %d commands; expected one release of move %d", count, moveID)
	}
}

// flakyStorage reports damage at its first OpenStore.
type flakyStorage struct {
	move.Storage
	hasFailed atomic.Bool
}

func (s *flakyStorage) OpenStore(id uint64) (move.Store, error) {
	if !s.hasFailed.Swap(true) {
		return nil, move.ErrDamaged
	}
	return s.Storage.OpenStore(id)
}

func TestTransientErrorAtOpenDoesNotCondemnTheStore(t *testing.T) {
	log := newHistory(1, 1)
	replica := openWithHistory(t, log, true)
	replica.GetConfig().Storage = &flakyStorage{Storage: replica.GetConfig().Storage}
	restoreHistory(t, replica, log)
	requireKeyCount(t, replica, historyPartition, 1)
}

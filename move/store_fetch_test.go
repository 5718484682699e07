package move_test

import (
	"bytes"
	"context"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/pacing"
	"github.com/porchester-graph/bulkmover/move/staging"
	"github.com/porchester-graph/bulkmover/move/storemachine"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

// singlePeerGroup has one other member.
type singlePeerGroup struct {
	isolatedGroup
	address string
}

func (g singlePeerGroup) GetGroupAddress() *clusterpb.GroupAddress {
	return &clusterpb.GroupAddress{Nodes: []*bulkmoverpb.NodeAddress{{Id: 2, Address: g.address}}}
}

// downloader is a move.Bulk that only stages files.
type downloader struct {
	move.Bulk
	stageFile func(context.Context, *clusterpb.StageFileRequest) error
}

func newDownloader(stageFile func(context.Context, *clusterpb.StageFileRequest) error) move.Bulk {
	return downloader{stageFile: stageFile}
}

func (d downloader) StageFile(ctx context.Context, request *clusterpb.StageFileRequest, _ *atomic.Uint64) error {
	return d.stageFile(ctx, request)
}

func TestMissingFileIsFetchedFasterThanItsCatchUp(t *testing.T) {
	replica, closeReplica := openReplica(t, vfs.Default, t.TempDir())
	defer closeReplica()
	changes, content := exportStagedChanges(t, replica.GetConfig().Storage.(storage).Engine)
	var requestedRate atomic.Uint64
	replica.GetConfig().Group = singlePeerGroup{address: "peer:1"}
	replica.GetConfig().Bulk = newDownloader(func(ctx context.Context, request *clusterpb.StageFileRequest) error {
		requestedRate.Store(request.MinBytesPerSecond)
		open := func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(content)), nil }
		return replica.GetConfig().Staging.(*staging.Area).Stage(ctx, request.StoreId, request.File,
			open, pacing.Unlimited{})
	})

	ingest := &clusterpb.Ingest{Transfer: &clusterpb.Transfer{Changes: changes}, MinBytesPerSecond: 15e6}
	replica.Enqueue(testStoreID, storemachine.Entry{Index: 1, Command: &clusterpb.Command{
		Kind: &clusterpb.Command_BeginIncoming{BeginIncoming: &clusterpb.BeginIncoming{StartIndex: 1}},
	}})
	replica.Enqueue(testStoreID,
		storemachine.Entry{Index: 2, Command: &clusterpb.Command{Kind: &clusterpb.Command_Ingest{Ingest: ingest}}})
	waitUntil(t, "the batch is applied", func() bool { return replica.GetCopy(testStoreID).HasApplied(2) })
	if rate := requestedRate.Load(); rate != 30e6 {
		t.Errorf("the fetch requested at least %d bytes/s, expected twice the batch's %d",
			rate, ingest.MinBytesPerSecond)
	}
}

func TestReplicaThatIsBehindFetchesSeveralFilesAtOnce(t *testing.T) {
	const commandCount, expectedCount = 10, 6
	replica, closeReplica := openReplica(t, vfs.Default, t.TempDir())
	defer closeReplica()
	var runningCount atomic.Int32
	isQueued := make(chan struct{})
	replica.GetConfig().Group = singlePeerGroup{address: "peer:1"}
	replica.GetConfig().CallPeer = func(context.Context, transfer.Call) (proto.Message, error) { return nil, io.EOF }
	replica.GetConfig().Bulk = newDownloader(func(ctx context.Context, _ *clusterpb.StageFileRequest) error {
		select {
		case <-isQueued:
		default:
			return io.EOF
		}
		if count := runningCount.Add(1); count > expectedCount {
			t.Errorf("%d files are being fetched; expected at most %d", count, expectedCount)
		}
		defer runningCount.Add(-1)
		select {
		case <-ctx.Done():
		case <-time.After(200 * time.Millisecond):
		}
		return io.EOF
	})

	replica.Enqueue(testStoreID, storemachine.Entry{Index: 1, Command: &clusterpb.Command{
		Kind: &clusterpb.Command_BeginIncoming{BeginIncoming: &clusterpb.BeginIncoming{StartIndex: 1}},
	}})
	for key := range byte(commandCount) {
		chunk := &clusterpb.Chunk{
			Range: &clusterpb.KeyRange{Start: []byte{key}, End: []byte{key + 1}}, SnapshotIndex: 1,
			File: &clusterpb.File{ChecksumLow: uint64(key), Size: 1 << 20}, Summary: &clusterpb.Summary{KeyCount: 1},
		}
		ingest := &clusterpb.Ingest{Transfer: &clusterpb.Transfer{Chunks: []*clusterpb.Chunk{chunk}}}
		replica.Enqueue(testStoreID,
			storemachine.Entry{Index: 2 + uint64(key), Command: &clusterpb.Command{Kind: &clusterpb.Command_Ingest{Ingest: ingest}}})
	}
	close(isQueued)
	waitUntil(t, "six files are being fetched", func() bool { return runningCount.Load() == expectedCount })
}

package move_test

import (
	"bytes"
	"context"
	"io"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/pacing"
	"github.com/porchester-graph/bulkmover/move/staging"
	"github.com/porchester-graph/bulkmover/move/storemachine"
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

package storecopy

import (
	"bytes"
	"context"
	"io"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/pacing"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

// singlePeerGroup has one other member.
type singlePeerGroup struct {
	isolatedGroup
	address string
}

func (g singlePeerGroup) GetPeers() *clusterpb.GroupAddress {
	return &clusterpb.GroupAddress{Nodes: []*bulkmoverpb.NodeAddress{{Id: 2, Address: g.address}}}
}

type downloaderFunc func(context.Context, *clusterpb.StageFileRequest) error

func (f downloaderFunc) StageFile(ctx context.Context, request *clusterpb.StageFileRequest, _ *atomic.Uint64) error {
	return f(ctx, request)
}

func TestMissingFileIsFetchedFasterThanItsCatchUp(t *testing.T) {
	set, closeSet := openSet(t, vfs.Default, t.TempDir())
	defer closeSet()
	changes, content := exportStagedChanges(t, set.config.Engine)
	var requestedRate atomic.Uint64
	set.group = singlePeerGroup{address: "peer:1"}
	set.config.Downloader = downloaderFunc(func(ctx context.Context, request *clusterpb.StageFileRequest) error {
		requestedRate.Store(request.MinBytesPerSecond)
		open := func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(content)), nil }
		return set.config.Staging.Stage(ctx, request.StoreId, request.File, open, pacing.Unlimited{})
	})

	ingest := &clusterpb.Ingest{Transfer: &clusterpb.Transfer{Changes: changes}, MinBytesPerSecond: 15e6}
	set.Enqueue(testStoreID, storemachine.Entry{Index: 1, Command: &clusterpb.Command{
		Kind: &clusterpb.Command_BeginIncoming{BeginIncoming: &clusterpb.BeginIncoming{StartIndex: 1}},
	}})
	set.Enqueue(testStoreID,
		storemachine.Entry{Index: 2, Command: &clusterpb.Command{Kind: &clusterpb.Command_Ingest{Ingest: ingest}}})
	waitUntil(t, "the batch is applied", func() bool { return set.Get(testStoreID).hasApplied(2) })
	if rate := requestedRate.Load(); rate != 30e6 {
		t.Errorf("the fetch requested at least %d bytes/s, expected twice the batch's %d",
			rate, ingest.MinBytesPerSecond)
	}
}

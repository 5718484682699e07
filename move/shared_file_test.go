package move_test

import (
	"bytes"
	"context"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/pacing"
	"github.com/porchester-graph/bulkmover/move/staging"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

// memoryBulk stages content for every request.
type memoryBulk struct {
	move.Bulk
	area    *staging.Area
	content []byte
}

func (b memoryBulk) StageFile(ctx context.Context, request *clusterpb.StageFileRequest, _ *atomic.Uint64) error {
	open := func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(b.content)), nil }
	return b.area.Stage(ctx, request.StoreId, request.File, open, pacing.Unlimited{})
}

func TestFileOfTwoItemsOutlastsTheFirstCommand(t *testing.T) {
	t.Parallel()
	content := []byte("the content of two change batches")
	checksum := xxh3.Hash128(content)
	file := &clusterpb.File{ChecksumHigh: checksum.Hi, ChecksumLow: checksum.Lo, Size: uint64(len(content))}
	for name, test := range map[string]struct {
		itemCount  int
		isReopened bool
	}{"one item": {1, false}, "two items": {2, false}, "two items before a restart": {2, true}} {
		t.Run(name, func(t *testing.T) {
			directory := createStore(t)
			replica, closeReplica := openReplica(t, vfs.Default, directory)
			defer func() { closeReplica() }()
			area := replica.GetConfig().Staging.(*staging.Area)
			replica.GetConfig().Bulk = memoryBulk{area: area, content: content}
			replica.RestoreCopies(map[uint64]uint64{testStoreID: testLastIndex})
			replica.MarkRunning()
			for range test.itemCount {
				requireNoError(t, replica.GetPeerService().StageFile(
					t.Context(), &clusterpb.StageFileRequest{StoreId: testStoreID, File: file}, new(atomic.Uint64)))
			}
			if test.isReopened {
				closeReplica()
				replica, closeReplica = openReplica(t, vfs.Default, directory)
				area = replica.GetConfig().Staging.(*staging.Area)
			}
			area.MarkApplied(testStoreID, file)
			area.ExpireApplied(testStoreID, time.Now().Add(time.Hour))
			isHeldAfter := func(age time.Duration, isIdle bool) bool {
				requireNoError(t, area.Collect(t.Context(), time.Now().Add(age), func(uint64) bool { return isIdle }, pacing.Unlimited{}))
				return area.Has(testStoreID, file)
			}
			if isExpected := test.itemCount > 1; isHeldAfter(0, true) != isExpected || isHeldAfter(time.Hour, false) != isExpected {
				t.Fatalf("the file's presence after the first command is %t, expected %t", !isExpected, isExpected)
			}
			if isHeldAfter(transfer.UnappliedFileRetention, true) {
				t.Fatal("an idle store has kept the file past its retention")
			}
		})
	}
}

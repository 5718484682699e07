package move_test

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/keyrange"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

var errBelowMargin = errors.New("the free space is below the margin")

// fullStorage is a storage that has no space for a staged file.
type fullStorage struct{ storage }

func (fullStorage) CheckSpaceForStaging(clusterpb.Priority) error { return errBelowMargin }

// marginLogCounter counts the log records that contain errBelowMargin.
type marginLogCounter struct{ atomic.Int64 }

func (c *marginLogCounter) Write(record []byte) (int, error) {
	if bytes.Contains(record, []byte(errBelowMargin.Error())) {
		c.Add(1)
	}
	return len(record), nil
}

func TestRepairLogsItsWaitForDiskSpace(t *testing.T) {
	replica, closeReplica := openReplica(t, vfs.Default, createStore(t))
	defer closeReplica()
	config, recordCount := replica.GetConfig(), &marginLogCounter{}
	changes, _ := exportStagedChanges(t, config.Storage.(storage).Engine)
	changes.From, changes.Through, changes.SnapshotIndex = testLastIndex, testLastIndex+1, testLastIndex+1
	state := &clusterpb.StoreState{
		AppliedIndex: changes.Through, Summary: changes.ExporterSummary, Coverage: keyrange.NewFull(),
	}
	config.Group, config.Storage = pairGroup{}, fullStorage{config.Storage.(storage)}
	config.Logger = slog.New(slog.NewTextHandler(recordCount, nil))
	config.CallPeer = func(_ context.Context, call transfer.Call) (proto.Message, error) {
		switch call.Request.(type) {
		case *clusterpb.ExportRequest:
			return &clusterpb.ExportResponse{State: state, Transfer: &clusterpb.Transfer{Changes: changes}}, nil
		case *clusterpb.StageFileRequest:
			return nil, errBelowMargin
		default:
			return &clusterpb.StoreReport{State: state}, nil
		}
	}
	replica.RestoreCopies(map[uint64]uint64{testStoreID: state.AppliedIndex})
	waitUntil(t, "a log record with the reason", func() bool { return recordCount.Load() > 0 })
}

// The peer knows of no damage, and then fails to export.
func TestRepairOnAFullDiskKeepsTheOldStore(t *testing.T) {
	directory, peer := createStore(t), &emptiedPeer{index: testLastIndex + 1}
	replica, closeReplica := openReplica(t, vfs.Default, directory)
	defer closeReplica()
	config := replica.GetConfig()
	full := fullStorage{config.Storage.(storage)}
	config.Group, config.Storage = pairGroup{}, full
	config.CallPeer = func(ctx context.Context, call transfer.Call) (proto.Message, error) {
		response, err := peer.answerCall(ctx, call)
		if report, isReport := response.(*clusterpb.StoreReport); isReport {
			report.StoredBytes, report.State.Summary.LogicalBytes = 1<<20, 1<<20
		}
		return response, err
	}
	replica.RestoreCopies(map[uint64]uint64{testStoreID: peer.index})
	waitUntil(t, "the start of a full copy", peer.hasFailedChunk.Load)
	hasSuperseded, err := full.HasSupersededStore(testStoreID)
	requireNoError(t, err)
	if !hasSuperseded {
		t.Error("the superseded store is deleted before its replacement has arrived")
	}
}

package node

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/server/storecopy"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/catalog"
	"github.com/porchester-graph/bulkmover/move/pacing"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

const (
	// catchUpTimeout is how long a call waits for this replica to reach the index that it names.
	catchUpTimeout   = 2 * time.Second
	maxWatchWait     = time.Second
	maxPlannedRanges = 256
)

// getCopy returns this replica's copy of store id, after a short wait for the catalog to list it.
func (n *node) getCopy(ctx context.Context, id uint64) (*storecopy.StoreReplica, error) {
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	var local *storecopy.StoreReplica
	if n.replica.GetChangeSignal().WaitUntil(ctx,
		func() bool { local = n.replica.GetCopies().Get(id); return local != nil }) != nil {
		return nil, bulkmoverpb.NewUnavailable("node %d has no store %d", n.config.ID, id)
	}
	return local, nil
}

func (s peerServer) VerifyStore(
	ctx context.Context, request *clusterpb.VerifyStoreRequest,
) (*clusterpb.VerifyStoreResponse, error) {
	local, err := s.getCopy(ctx, request.StoreId)
	if err != nil {
		return nil, err
	}
	return local.Verify(ctx, request.Index)
}

func (s peerServer) WatchStore(
	ctx context.Context, request *clusterpb.WatchStoreRequest,
) (*clusterpb.StoreReport, error) {
	changed := s.replica.GetChangeSignal().GetChannel()
	report, local := s.buildStoreReport(request)
	if request.WaitMs == 0 || report.State.GetAppliedIndex() > request.AfterIndex {
		return report, nil
	}
	ctx, cancel := context.WithTimeout(ctx,
		time.Duration(min(request.WaitMs, uint64(maxWatchWait.Milliseconds())))*time.Millisecond)
	defer cancel()
	// A change of the catalog or of the leader ends the wait too.
	go func() {
		defer cancel()
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}()
	if local != nil {
		_ = local.WaitForChange(ctx, request.AfterIndex+1)
	} else {
		<-ctx.Done()
	}
	report, _ = s.buildStoreReport(request)
	return report, nil
}

// buildStoreReport also returns the copy that it describes, which may be nil.
func (n *node) buildStoreReport(
	request *clusterpb.WatchStoreRequest,
) (*clusterpb.StoreReport, *storecopy.StoreReplica) {
	report := &clusterpb.StoreReport{LeaderNodeId: n.replica.GetLeadership().NodeID, LimitedBy: n.budget.GetLimit()}
	n.replica.FillDiskReport(report)
	var local *storecopy.StoreReplica
	n.replica.InspectCatalog(func(current *catalog.Catalog, appliedIndex uint64) {
		report.CatalogIndex, report.Members, report.Partition =
			appliedIndex, current.GetMembers(), current.GetPartition(request.Partition)
		storeID := cmp.Or(request.StoreId, report.Partition.GetStoreId())
		report.Store, local = current.GetStore(storeID), n.replica.GetCopies().Get(storeID)
	})
	if local != nil {
		local.FillReport(report)
		local.FillChangeIndexReport(request, report)
	}
	return report, local
}

func (s peerServer) SplitRange(
	ctx context.Context, request *clusterpb.SplitRangeRequest,
) (*clusterpb.SplitRangeResponse, error) {
	local, err := s.getCopy(ctx, request.StoreId)
	if err != nil {
		return nil, err
	}
	response := &clusterpb.SplitRangeResponse{}
	return response, local.Read(ctx, 0, func(store *partition.Store) (err error) {
		response.Ranges, err = store.SplitRange(request.Range, transfer.ChunkBytes, maxPlannedRanges)
		return err
	})
}

func (s peerServer) Export(
	request *clusterpb.ExportRequest, stream grpc.ServerStreamingServer[clusterpb.CallProgress],
) error {
	ctx := stream.Context()
	local, err := s.getCopy(ctx, request.StoreId)
	if err != nil {
		return err
	}
	openView := func() (move.View, error) {
		ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
		defer cancel()
		return local.OpenView(ctx, request.MinIndex)
	}
	return runWithProgress(stream, func(readBytes *atomic.Uint64) (*clusterpb.ExportResponse, error) {
		return s.bulk.Export(ctx, request, openView,
			pacing.Counting{Pacer: s.budget.NewReadPacer(request), AdmittedBytes: readBytes})
	})
}

func (s peerServer) ReleaseExport(
	_ context.Context, request *clusterpb.ReleaseExportRequest,
) (*bulkmoverpb.Empty, error) {
	s.bulk.Release(request.File)
	return &bulkmoverpb.Empty{}, nil
}

func (s peerServer) StageFile(
	request *clusterpb.StageFileRequest, stream grpc.ServerStreamingServer[clusterpb.CallProgress],
) error {
	if _, err := s.getCopy(stream.Context(), request.StoreId); err != nil {
		return err
	}
	if err := s.replica.CheckSpaceForStaging(request.Priority); err != nil {
		return err
	}
	return runWithProgress(stream, func(arrivedBytes *atomic.Uint64) (*clusterpb.ExportResponse, error) {
		return nil, s.bulk.StageFile(stream.Context(), request, arrivedBytes)
	})
}

func (s peerServer) LimitStagingRate(
	_ context.Context, request *clusterpb.LimitStagingRateRequest,
) (*bulkmoverpb.Empty, error) {
	s.bulk.LimitStagingRate(request)
	return &bulkmoverpb.Empty{}, nil
}

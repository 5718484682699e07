package move

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/move/catalog"
	"github.com/porchester-graph/bulkmover/move/pacing"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

const (
	// catchUpTimeout is how long a call waits for this replica to reach the index that it names.
	catchUpTimeout   = 2 * time.Second
	maxWatchWaitMs   = 1000
	maxPlannedRanges = 256
)

// PeerService answers the calls of other Replicas, and those of its own. Its host carries each call from a
// transfer.Executor to the method that takes its request. api/clustergrpc/services.proto describes the methods.
type PeerService interface {
	Propose(context.Context, *clusterpb.Command) (*clusterpb.ProposeResponse, error)
	TransferLeader(context.Context, *messagepb.TransferLeaderRequest) (*messagepb.Empty, error)
	GetOutgoingMove(context.Context, *clusterpb.GetOutgoingMoveRequest) (*clusterpb.GetOutgoingMoveResponse, error)
	GetDigestSamples(context.Context, *clusterpb.GetDigestSamplesRequest) (*clusterpb.DigestSamples, error)
	VerifyStore(context.Context, *clusterpb.VerifyStoreRequest) (*clusterpb.VerifyStoreResponse, error)
	WatchStore(context.Context, *clusterpb.WatchStoreRequest) (*clusterpb.StoreReport, error)
	SplitRange(context.Context, *clusterpb.SplitRangeRequest) (*clusterpb.SplitRangeResponse, error)
	ReleaseExport(context.Context, *clusterpb.ReleaseExportRequest) (*messagepb.Empty, error)
	LimitStagingRate(context.Context, *clusterpb.LimitStagingRateRequest) (*messagepb.Empty, error)
	// Export and StageFile have no bound on their duration. They count the bytes done in their last argument, which
	// the host passes to the caller's Call.ReportProgress a few times a second. A call without progress is cancelled.
	Export(context.Context, *clusterpb.ExportRequest, *atomic.Uint64) (*clusterpb.ExportResponse, error)
	StageFile(context.Context, *clusterpb.StageFileRequest, *atomic.Uint64) error
}

// GetPeerService returns the service that the host must make reachable at Config.Address.
func (r *Replica) GetPeerService() PeerService { return peerService{r} }

type peerService struct{ *Replica }

// checkRunning refuses a call to a member that is fenced or not admitted, whose state can be from another history.
func (s peerService) checkRunning() error {
	if !s.isRunning.Load() {
		return messagepb.NewUnavailable("node %d is not admitted by its group", s.config.Address.GetNodeID())
	}
	return nil
}

func (s peerService) Propose(ctx context.Context, command *clusterpb.Command) (*clusterpb.ProposeResponse, error) {
	// The caller's group has the version, so this group is about to get it, and the refusal is retryable.
	if err := s.CheckProposal(ctx, command); messagepb.GetRefusal(err).GetReason() == messagepb.Refusal_REASON_INVALID {
		return nil, messagepb.NewUnavailable("%v", err)
	} else if err != nil {
		return nil, err
	}
	if _, canSplit := s.config.Storage.(SplittingStorage); !canSplit && command.GetSplitPartition() != nil {
		return nil, messagepb.NewInvalid("%v", errCannotSplit)
	}
	if storage, canMerge := s.config.Storage.(MergingStorage); command.GetMergePartitions() != nil && (!canMerge || !storage.CanMerge()) {
		return nil, messagepb.NewInvalid("%v", errCannotMerge)
	}
	result, err := s.config.Group.Propose(ctx, command)
	return &clusterpb.ProposeResponse{
		Index: result.Index, StoreId: result.StoreID, StoreLastIndex: result.StoreLastIndex,
	}, err
}

func (s peerService) TransferLeader(
	ctx context.Context, request *messagepb.TransferLeaderRequest,
) (*messagepb.Empty, error) {
	return &messagepb.Empty{}, s.config.Group.TransferLeader(ctx, request.NodeId)
}

func (s peerService) GetOutgoingMove(
	ctx context.Context, request *clusterpb.GetOutgoingMoveRequest,
) (*clusterpb.GetOutgoingMoveResponse, error) {
	if request.WaitMs > 0 {
		s.waitForMoveEnd(ctx, request.MoveId, time.Duration(min(request.WaitMs, maxWatchWaitMs))*time.Millisecond)
	}
	if request.RequireLeader {
		if err := s.config.Group.ConfirmLeader(ctx); err != nil {
			return nil, err
		}
	} else if err := s.checkRunning(); err != nil {
		return nil, err
	} else if !s.wasCatalogCurrent.Load() && !s.config.Group.IsCatalogCurrent() {
		// The caller is in another group, so it cannot tell a decision of an abandoned history by its term.
		return nil, messagepb.NewUnavailable("node %d has not caught up with a leader", s.config.Address.GetNodeID())
	}
	response := &clusterpb.GetOutgoingMoveResponse{}
	s.InspectCatalog(func(current *catalog.Catalog, appliedIndex uint64) {
		response.Move, response.AppliedIndex = current.GetMove(request.MoveId), appliedIndex
	})
	if response.Move != nil {
		response.Progress = s.DescribeMove(response.Move)
		if request.ProbesDestination {
			response.ReachesMajority = s.probeDestination(ctx, response.Move.Spec)
		}
	}
	return response, nil
}

func (s peerService) waitForMoveEnd(ctx context.Context, id uint64, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_ = s.WaitUntil(ctx, func() (hasEnded bool) {
		s.InspectCatalog(func(current *catalog.Catalog, _ uint64) {
			move := current.GetMove(id)
			hasEnded = move.GetDelivered() || move.GetDecision() == catalog.Aborted
		})
		return hasEnded
	})
}

func (s peerService) GetDigestSamples(
	context.Context, *clusterpb.GetDigestSamplesRequest,
) (*clusterpb.DigestSamples, error) {
	if err := s.checkRunning(); err != nil {
		return nil, err
	}
	return s.getSamples(), nil
}

// waitForCopy returns the copy of store id, after a short wait for the catalog to list it.
func (s peerService) waitForCopy(ctx context.Context, id uint64) (local *StoreReplica, _ error) {
	if err := s.checkRunning(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	if s.WaitUntil(ctx, func() bool { local = s.GetCopy(id); return local != nil }) != nil {
		return nil, messagepb.NewUnavailable("node %d has no store %d", s.config.Address.GetNodeID(), id)
	}
	return local, nil
}

func (s peerService) VerifyStore(
	ctx context.Context, request *clusterpb.VerifyStoreRequest,
) (*clusterpb.VerifyStoreResponse, error) {
	local, err := s.waitForCopy(ctx, request.StoreId)
	if err != nil {
		return nil, err
	}
	return local.verifySnapshot(ctx, request.Index)
}

func (s peerService) WatchStore(
	ctx context.Context, request *clusterpb.WatchStoreRequest,
) (*clusterpb.StoreReport, error) {
	if err := s.checkRunning(); err != nil {
		return nil, err
	}
	changed := s.changed.GetChannel()
	report, local := s.buildStoreReport(request)
	if request.RequestsRescan && local != nil {
		local.isRescanRequested.Store(true)
	}
	if request.RequestsDigestScan && report.State != nil {
		local.requestedScanIndex.Store(report.State.Summary.ProvisionalIndex)
	}
	if request.RequestedPreparation != clusterpb.Preparation_PREPARATION_NONE && local != nil && catalog.IsOwned(report.Partition) {
		report.PreparationStatus = local.requestPreparation(request.RequestedPreparation)
	}
	if request.WaitMs == 0 || report.State.GetAppliedIndex() > request.AfterIndex {
		return report, nil
	}
	ctx, cancel := context.WithTimeout(ctx, time.Duration(min(request.WaitMs, maxWatchWaitMs))*time.Millisecond)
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
		_ = local.changed.WaitUntil(ctx,
			func() bool { return local.HasApplied(request.AfterIndex+1) || local.ctx.Err() != nil })
	} else {
		<-ctx.Done()
	}
	report, _ = s.buildStoreReport(request)
	return report, nil
}

// buildStoreReport also returns the copy that it describes, which may be nil.
func (s peerService) buildStoreReport(
	request *clusterpb.WatchStoreRequest,
) (report *clusterpb.StoreReport, local *StoreReplica) {
	report = &clusterpb.StoreReport{
		LeaderNodeId: s.config.Group.GetLeadership().NodeID, LimitedBy: s.config.Budget.GetLimit(), KeepsDiskMargin: true,
	}
	if exportedAt := s.chunkExportedAt.Load(); exportedAt != nil {
		report.ExportsChunks = time.Since(*exportedAt) < transfer.ExportActivityLifetime
	}
	s.config.Storage.FillDiskReport(report)
	s.InspectCatalog(func(current *catalog.Catalog, appliedIndex uint64) {
		report.CatalogIndex, report.CatalogTerm, report.Members = appliedIndex, current.GetLastTerm(), current.GetMembers()
		report.Partition, report.RestoreCount = current.GetPartition(request.Partition), current.GetRestoreCount()
		storeID := cmp.Or(request.StoreId, report.Partition.GetStoreId())
		report.Store, local = current.GetStore(storeID), s.GetCopy(storeID)
	})
	local.FillReport(request, report)
	s.fillDerivedStores(request.OriginMoveId, report)
	return report, local
}

func (s peerService) SplitRange(
	ctx context.Context, request *clusterpb.SplitRangeRequest,
) (*clusterpb.SplitRangeResponse, error) {
	local, err := s.waitForCopy(ctx, request.StoreId)
	if err != nil {
		return nil, err
	}
	response := &clusterpb.SplitRangeResponse{}
	splitRange := func(store Store) (err error) {
		response.Ranges, err = store.SplitRange(request.Range, transfer.ChunkBytes, maxPlannedRanges)
		return err
	}
	if store := local.getOutdatedStore(); store != nil {
		return response, splitRange(store)
	}
	return response, local.Read(ctx, 0, splitRange)
}

func (s peerService) Export(
	ctx context.Context, request *clusterpb.ExportRequest, readBytes *atomic.Uint64,
) (*clusterpb.ExportResponse, error) {
	local, err := s.waitForCopy(ctx, request.StoreId)
	if err != nil {
		return nil, err
	}
	if request.Priority == clusterpb.Priority_PRIORITY_REPAIR {
		now := time.Now()
		local.repairExportedAt.Store(&now)
	}
	openView := func() (View, error) {
		// Only a range restore sets ReportsDamage. It updates an older chunk from its own change index.
		if request.ReportsDamage && local.isRepairing.Load() {
			return local.openOutdatedView(0)
		}
		if request.Priority == clusterpb.Priority_PRIORITY_REPAIR && local.isRepairing.Load() {
			return local.openOutdatedView(request.MinIndex)
		}
		ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
		defer cancel()
		return local.openView(ctx, request.MinIndex)
	}
	pacer := pacing.Counting{Pacer: s.config.Budget.NewReadPacer(request), AdmittedBytes: readBytes}
	if request.OmitsDamage || request.FromSuperseded {
		return local.exportUnverified(ctx, request, pacer)
	}
	period := local.usable.Load()
	response, err := s.config.Bulk.Export(ctx, request, openView, pacer)
	if local.recordDamage(period, err); err == nil && request.GetRange() != nil {
		s.chunkExportedAt.Store(new(time.Now()))
	}
	return response, err
}

func (s peerService) ReleaseExport(
	_ context.Context, request *clusterpb.ReleaseExportRequest,
) (*messagepb.Empty, error) {
	s.config.Bulk.Release(request.File)
	return &messagepb.Empty{}, nil
}

func (s peerService) StageFile(
	ctx context.Context, request *clusterpb.StageFileRequest, arrivedBytes *atomic.Uint64,
) error {
	if _, err := s.waitForCopy(ctx, request.StoreId); err != nil {
		return err
	}
	if err := s.config.Storage.CheckSpaceForStaging(request.Priority); err != nil {
		return err
	}
	if err := s.config.Bulk.StageFile(ctx, request, arrivedBytes); err != nil {
		return err
	}
	if !s.config.Staging.RecordUse(request.StoreId, request.File) {
		return messagepb.NewUnavailable("staged file %s of store %d has been removed", request.File.FormatChecksum(), request.StoreId)
	}
	return nil
}

func (s peerService) LimitStagingRate(
	_ context.Context, request *clusterpb.LimitStagingRateRequest,
) (*messagepb.Empty, error) {
	s.config.Bulk.LimitStagingRate(request)
	return &messagepb.Empty{}, nil
}

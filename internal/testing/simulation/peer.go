package simulation

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/server/replica"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/move/keyrange"
	"github.com/porchester-graph/bulkmover/move/mover"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

const (
	availableDiskBytes = 1 << 50
	// catchUpTimeout is how long a call waits for the store, and for the index, that it names.
	catchUpTimeout = 2 * time.Second
	// maxExportDuration stands for a rate that recovers in the course of an export.
	maxExportDuration = 30 * time.Second
	// maxWritesInProgress stands for a node's write limit. Without it, a leader that resumes from a pause would
	// append all the attempts that have waited for it, several times the log's retention, in no time.
	maxWritesInProgress = maxExcessLogLength / 2

	leaderTransferEvent = "leader transfer for a mover"
)

var errCopyUnavailable = bulkmoverpb.NewUnavailable("the copy is under repair, waiting for a file or removed")

// handleRequest models the Peer service, and a client's write as a Command.
func (n *node) handleRequest(c *call, respond responder) {
	switch request := c.request.(type) {
	case *clusterpb.Command:
		if err := n.admitCommand(request); err != nil {
			respond(nil, err)
			return
		}
		n.proposeCommand(request, respond)
	case *clusterpb.GetOutgoingMoveRequest:
		respondWithMove := func(err error) {
			if err != nil {
				respond(nil, err)
				return
			}
			response := &clusterpb.GetOutgoingMoveResponse{Move: n.catalog.GetMove(request.MoveId)}
			reports := map[uint64]*clusterpb.StoreReport{}
			for _, address := range response.Move.GetSpec().GetDestination().ListAddresses() {
				if target := n.nodesByAddress[address.Encode().HostPort]; request.ProbesDestination && n.canReach(target) {
					reports[target.id] = &clusterpb.StoreReport{CatalogIndex: target.appliedIndex, Members: target.members}
				}
			}
			response.ReachesMajority = mover.HasMajorityReported(reports)
			respond(response, nil)
		}
		if request.RequireLeader {
			n.waitForReadIndex(respondWithMove)
		} else {
			respondWithMove(nil)
		}
	case *bulkmoverpb.TransferLeaderRequest:
		for _, target := range n.group.nodes {
			if target.id != request.NodeId || !n.canReach(target) {
				continue
			}
			if leader := target.leader; leader != nil && leader != target && leader.isLeader() && leader.isCurrent(target) {
				n.counts[leaderTransferEvent]++
				target.runElection(true)
			}
		}
		respond(&bulkmoverpb.Empty{}, nil)
	case *clusterpb.WatchStoreRequest:
		n.watchStore(request, respond)
	case *clusterpb.SplitRangeRequest:
		n.readExporter(request.StoreId, 1, true, respond, func(local *store) {
			respond(&clusterpb.SplitRangeResponse{Ranges: local.splitRange(request.Range)}, nil)
		})
	case *clusterpb.ExportRequest:
		n.readExporter(request.StoreId, request.MinIndex, request.Priority == clusterpb.Priority_PRIORITY_REPAIR, respond,
			func(local *store) { n.exportFile(local, request, c.reportProgress, respond) })
	case *clusterpb.ReleaseExportRequest:
		n.releaseExport(request.File)
		respond(&bulkmoverpb.Empty{}, nil)
	case *clusterpb.LimitStagingRateRequest:
		n.limitDownloads(request.StoreId, request.MaxBytesPerSecond)
		respond(&bulkmoverpb.Empty{}, nil)
	case *clusterpb.StageFileRequest:
		n.waitForCopy(request.StoreId, respond, func(*storeCopy) {
			if n.isDiskLow {
				respond(nil, errDiskLow)
				return
			}
			n.limitDownloads(request.StoreId, request.MaxBytesPerSecond)
			n.progressReporters[stagedFileID{request.StoreId, getFileID(request.File)}] = c.reportProgress
			n.stageFile(request, func() bool { return c.isCancelled },
				func(err error) { respond(&bulkmoverpb.Empty{}, err) })
		})
	default:
		n.failf("no peer method takes a %T", request)
	}
}

// admitCommand leaves the lifecycle to the check at apply, which must suffice.
func (n *node) admitCommand(command *clusterpb.Command) error {
	write, isOverCap := command.GetWrite(), len(n.log) > replica.LogCapFactor*n.logRetention
	if isOverCap && replica.IsTransferCommand(command) {
		n.counts["transfer refused at the log cap"]++
		return errCopyUnavailable
	}
	if write == nil {
		return nil
	}
	if isOverCap {
		n.counts["write refused at the log cap"]++
		return errCopyUnavailable
	}
	if n.getLastIndex()-n.appliedIndex >= maxWritesInProgress {
		n.counts["write refused at the write limit"]++
		return errCopyUnavailable
	}
	if owned, err := n.catalog.ResolveRead(write.Partition); err == nil && n.copies[owned.StoreID].isLagging() {
		return errCopyUnavailable
	}
	return nil
}

// waitForCopy calls use once the catalog lists the store, or responds with a refusal.
func (n *node) waitForCopy(storeID uint64, respond responder, use func(*storeCopy)) {
	n.runWhen(catchUpTimeout, func() bool { return n.copies[storeID] != nil }, func() {
		if local := n.copies[storeID]; local != nil {
			use(local)
		} else {
			respond(nil, errCopyUnavailable)
		}
	})
}

// readCopy calls read once the copy has applied index, or responds with a refusal.
func (n *node) readCopy(storeID, index uint64, respond responder, read func(*store)) {
	n.waitForCopy(storeID, respond, func(local *storeCopy) {
		n.runWhen(catchUpTimeout, func() bool {
			return local.hasApplied(index) || local.isLagging() || local.isRemoved
		}, func() {
			if local.hasApplied(index) {
				read(local.store)
			} else {
				respond(nil, errCopyUnavailable)
			}
		})
	})
}

// readExporter is readCopy, except that it also reads an outdated copy if allowsOutdated.
func (n *node) readExporter(storeID, index uint64, allowsOutdated bool, respond responder, read func(*store)) {
	if local := n.copies[storeID]; allowsOutdated && local.isOutdated() && local.store.state.AppliedIndex >= index {
		n.counts["outdated copy read"]++
		read(local.store)
		return
	}
	n.readCopy(storeID, index, respond, read)
}

func (n *node) exportFile(local *store, request *clusterpb.ExportRequest, report func(uint64), respond responder) {
	response, err := local.exportTransfer(request)
	files := response.GetTransfer().ListStagedFiles()
	if len(files) == 0 {
		respond(response, err)
		return
	}
	n.exportCount++
	duration := min(getDuration(files[0].Size, n.getRate(n.exportCount)), maxExportDuration)
	if n.linkBytesPerSecond > 0 {
		duration = n.reserveExportTime(files[0].Size)
	}
	for elapsed := downloadStepDuration; elapsed < duration; elapsed += downloadStepDuration {
		n.runAfter(elapsed, func() { report(uint64(float64(files[0].Size) * elapsed.Seconds() / duration.Seconds())) })
	}
	n.runAfter(duration, func() {
		n.exportCount--
		if n.holdExport(files[0]); request.GetRange() != nil {
			n.exportsChunksUntil = n.now + transfer.ExportActivityLifetime
		}
		respond(response, nil)
	})
}

func (n *node) watchStore(request *clusterpb.WatchStoreRequest, respond responder) {
	watched, version, leader := n.copies[request.StoreId], n.catalogVersion, n.leader
	if request.StoreId == 0 {
		watched = n.copies[n.catalog.GetPartition(request.Partition).GetStoreId()]
	}
	hasChanged := func() bool {
		return watched.hasApplied(request.AfterIndex+1) || n.catalogVersion != version || n.leader != leader
	}
	n.runWhen(time.Duration(request.WaitMs)*time.Millisecond, hasChanged, func() {
		report := &clusterpb.StoreReport{
			CatalogIndex: n.appliedIndex, Members: n.members, Partition: n.catalog.GetPartition(request.Partition),
			AvailableDiskBytes: availableDiskBytes - n.usedDiskBytes, DiskLow: n.isDiskLow, KeepsDiskMargin: true,
			ChangeIndexLimitBytes: partition.RetainedChangeIndexBytes, ExportsChunks: n.now < n.exportsChunksUntil,
		}
		storeID := cmp.Or(request.StoreId, report.Partition.GetStoreId())
		report.Store = n.catalog.GetStore(storeID)
		if n.leader != nil {
			report.LeaderNodeId = n.leader.id
		}
		if local := n.copies[storeID]; local != nil {
			state := local.store.state
			report.WaitingForFile, report.CopiedBytes, report.StoredBytes =
				local.isWaitingForFile, state.Summary.EstimateLogicalBytes(), state.Summary.EstimateLogicalBytes()
			report.HasFullCoverage = keyrange.IsFull(state.Coverage)
			if local.hasApplied(1) {
				report.ReadBackIndex = local.getReadBackIndex()
				report.State, report.WrittenBytesPerSecond = state, local.store.writtenBytes/uint64(1+n.now/time.Second)
				report.ChangeBacklog = local.store.measureChangeBacklog(request)
			} else if local.isOutdated() {
				report.OutdatedState = state
			}
			local.blockedTimer.FillReport(n.getTime(), report)
		}
		n.fillSplitReport(n.copies[storeID], request, report)
		respond(report, nil)
	})
}

// readPartition is a linearizable read. It passes the store to read, or fails without a call.
func (n *node) readPartition(name string, read func(*store)) {
	n.waitForReadIndex(func(err error) {
		if err != nil {
			return
		}
		owned, err := n.catalog.ResolveRead(name)
		if err != nil {
			return
		}
		n.readCopy(owned.StoreID, owned.LastIndex, func(proto.Message, error) {}, func(local *store) {
			if n.catalog.ConfirmRead(name, owned) == nil && !n.copies[owned.StoreID].machine.IsDisputed() {
				read(local)
			}
		})
	})
}

// getLeader returns the node that leads in the highest term, or nil.
func (g *group) getLeader() *node {
	leaders := g.listLeaders()
	if len(leaders) == 0 {
		return nil
	}
	return slices.MaxFunc(leaders, func(a, b *node) int { return cmp.Compare(a.term, b.term) })
}

// listLeaders returns the nodes that consider themselves the leader.
func (g *group) listLeaders() []*node {
	return slices.DeleteFunc(slices.Clone(g.nodes), func(n *node) bool { return !n.isLeader() })
}

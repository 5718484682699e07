package replica

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/buildinfo"
	"github.com/porchester-graph/bulkmover/internal/base/processusage"
	"github.com/porchester-graph/bulkmover/internal/rpc/transport"
	"github.com/porchester-graph/bulkmover/internal/server/admission"
	"github.com/porchester-graph/bulkmover/internal/server/leadership"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// GetStatus returns what the replica tells its peers.
func (r *Replica) GetStatus() *clusterpb.ReplicaStatus {
	r.appliedMutex.RLock()
	members, appliedIndex := r.GetMembers(), r.appliedIndex
	r.appliedMutex.RUnlock()
	metadata, copies, disk := r.peers.getMetadata(), r.moves.GetStatus(appliedIndex), r.disk.Load()
	files := r.config.Bulk.GetCounters()
	status := &clusterpb.ReplicaStatus{
		NodeId: r.config.NodeID, Group: r.config.Group, ReplicaId: metadata.ReplicaId,
		RestoreCount: metadata.RestoreCount, RestoredNodeIds: metadata.RestoredNodeIds,
		UnprovenStartId: metadata.UnprovenStartId,
		InitialMembers:  metadata.InitialMembers, AcknowledgedStates: metadata.AcknowledgedStates,
		Members: members, LeaderNodeId: r.GetLeadership().NodeID, AppliedIndex: appliedIndex,
		DurableIndex: copies.DurableIndex, TruncatedIndex: r.truncatedIndex.Load(), LaggingStoreIds: copies.LaggingIDs,
		TruncatedStoreIds: copies.TruncatedIDs, RepairingStoreIds: copies.RepairingIDs, Pacing: r.config.Budget.GetReport(),
		Node: &bulkmoverpb.NodeStatus{
			AppliedIndex: copies.AppliedIndex, LaggingPartitionCount: uint64(len(copies.LaggingIDs)),
			FreeDiskBytes: disk.freeBytes, AvailableDiskBytes: disk.availableBytes, LogBytes: r.log.GetSizeBytes(),
			ReservedDiskBytes: disk.reservedBytes, FileSystemId: disk.fileSystemID, TotalDiskBytes: disk.totalBytes,
			StagingBytes: r.config.Staging.GetSizeBytes(), ReceivedMoveBytes: files.ReceivedMoveBytes,
			ReceivedRepairBytes: files.ReceivedRepairBytes, Usage: processusage.GetOwn(),
		},
	}
	status.Node.Ready, status.Node.Version = r.checkReady(status) == nil, buildinfo.GetVersion()
	status.Node.Scrub, status.Node.MaxClusterVersion = r.scrubber.GetStatus(), clusterpb.MaxClusterVersion
	status.Leadership, status.Node.Zone, status.IsShuttingDown = r.getLeadershipReport(), r.config.Zone, r.isShuttingDown.Load()
	status.Node.DelayMs = float64(leadership.GetExpectedDelay(status.Leadership.Delay)) / float64(time.Millisecond)
	status.Node.SlowReason = r.getSlowReason(status.Leadership.Delay)
	status.Node.SyncedTerm, status.Node.SyncedIndex = r.getSyncedState(metadata)
	cache := r.config.Engine.GetCacheMetrics()
	status.Node.CacheBytes, status.Node.CacheHitCount, status.Node.CacheMissCount =
		uint64(cache.Size), uint64(cache.Hits), uint64(cache.Misses)
	status.Node.NetworkSentBytes, status.Node.NetworkReceivedBytes = transport.GetMessageBytes()
	status.Node.SentFileBytes = files.SentBytes
	status.Node.NetworkSentBytes += files.SentBytes
	status.Node.NetworkReceivedBytes += files.ReceivedMoveBytes + files.ReceivedRepairBytes
	status.LastLogIndex, status.LastLogTerm = r.log.GetLastPosition()
	hardState, _, _ := r.log.InitialState() // It cannot fail.
	status.Term = hardState.GetTerm()
	status.NewestMembers, status.NewestMembersPosition = r.peers.getNewestMembers()
	findings := r.peers.getFindings()
	status.IsLogCopied, status.HasDetectedRollback = findings.Proof.IsCopied, r.hasDetectedRollback.Load()
	status.RollbackIndex = r.rollbackIndex.Load()
	status.Fenced, status.RestoreInProgress = metadata.Fence != nil, metadata.AcceptedRecovery != nil
	if status.Node.FenceReason = r.getReportedWait(); findings.IsSpendingToken {
		status.SpenderStartId = r.peers.startID
	}
	if !r.IsRunning() || status.Node.FenceReason != "" {
		status.Node.WaitingLog = &bulkmoverpb.WaitingLog{
			LastIndex: status.LastLogIndex, IsOld: status.Fenced || status.IsLogCopied,
			IsWaitingForOtherGroup: r.decision.Load().IsWaitingForControl,
		}
		if progress := findings.Control.Progress; admission.HasRecordedHistory(metadata, progress) {
			status.Node.WaitingLog.RecordedIndex = progress.GetCommittedIndex()
		}
	}
	// These stores can belong to another history, so no log may be truncated on their account.
	if status.Fenced || !findings.Proof.IsProven {
		status.DurableIndex, status.TruncatedIndex = 0, 0
	}
	return status
}

// hasCurrentCatalog reports whether member's replica is live and near the end of the log. Only a leader may call it.
func (r *Replica) hasCurrentCatalog(member *clusterpb.Member) bool {
	return member.NodeId == r.config.NodeID ||
		r.peers.getStatus(member) != nil && r.peers.getPeer(member.NodeId).isCatalogCurrent
}

// isCaughtUp reports whether member's replica is live, near the end of the log and lacks no store.
func (r *Replica) isCaughtUp(member *clusterpb.Member) bool {
	if member.NodeId == r.config.NodeID {
		return len(r.moves.GetStatus(0).LaggingIDs) == 0
	}
	return r.peers.getStatus(member) != nil && r.peers.getPeer(member.NodeId).isCaughtUp
}

// DescribeGroup returns the part of the group's status that concerns its log and its members.
func (r *Replica) DescribeGroup() *bulkmoverpb.GroupStatus {
	group := &bulkmoverpb.GroupStatus{Id: r.config.Group, ClusterVersion: r.GetClusterVersion()}
	r.InspectCatalog(func(current *catalog.Catalog, _ uint64) {
		if group.RestoreCount = current.GetRestoreCount(); r.isInForcedRecovery(current) {
			group.AcceptedRestoreCount = r.peers.restoreCount
		}
	})
	own := r.GetStatus()
	r.raiseDescribedIndex(own.Node.SyncedIndex)
	group.Nodes, group.CommittedIndex = r.describeMembers(own), own.AppliedIndex
	group.Incarnation = admission.GetIncarnation(own.InitialMembers)
	return group
}

// ListNodeStatuses describes each member as this replica sees it.
func (r *Replica) ListNodeStatuses() []*bulkmoverpb.NodeStatus {
	return r.describeMembers(r.GetStatus())
}

func (r *Replica) describeMembers(own *clusterpb.ReplicaStatus) []*bulkmoverpb.NodeStatus {
	var nodes []*bulkmoverpb.NodeStatus
	for _, member := range own.Members {
		status := r.newStatusGetter(own)(member)
		node := &bulkmoverpb.NodeStatus{
			Id: member.NodeId, Address: member.Address, Voter: member.Voter, Live: status != nil,
			Current: r.isCaughtUp(member),
		}
		proto.Merge(node, status.GetNode())
		node.ReplicaId = member.ReplicaId
		r.addReplacementStatus(node, member)
		nodes = append(nodes, node)
	}
	return nodes
}

// IsCatalogCurrent reports whether the catalog has reached a recent index of a live leader.
func (r *Replica) IsCatalogCurrent() bool {
	leader := r.GetLeadership()
	r.appliedMutex.RLock()
	defer r.appliedMutex.RUnlock()
	if leader.IsLeader {
		return r.appliedTerm == leader.Term
	}
	return r.appliedTerm == leader.Term && r.peers.hasCaughtUpWith(leader.NodeID, r.appliedIndex)
}

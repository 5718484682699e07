package repair

import (
	"cmp"
	"slices"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/move/keyrange"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

// A copy that is no basis for an incremental repair is superseded by an empty store. It can hold the only intact
// instance of a record, so the host keeps it until the repair has finished, and waits if the disk cannot hold both.

const (
	// witnessCount is the number of peers whose copies outweigh the local one, if the group has that many.
	witnessCount = 2
	// restartDelay is how long a full copy waits for a peer that is down, whose change index may make it unnecessary.
	// It is below StallTimeout.
	restartDelay = 20 * time.Second
	// marginAllowanceBytes is what a replacement may take beyond Local.AvailableBytes, which excludes the margin that
	// a host keeps free of moves.
	marginAllowanceBytes = 128 << 20
	// A copy that lacks at least minPreferredCopyBytes, and missedBytesFactor times what it has, is copied in full although
	// its changes are listed. That sends at most a tenth more, as chunks, which are read in order and written once.
	minPreferredCopyBytes, missedBytesFactor = transfer.ChunkBytes, 10
)

func (r *Repair) getWitnessCount() int { return min(witnessCount, len(r.peers.Replicas)) }

// countExporters returns how many of exporters have a report for which isCounted holds.
func (r *Repair) countExporters(
	exporters []clusterpb.PeerAddress, isCounted func(*clusterpb.StoreReport) bool,
) (count int) {
	for _, address := range exporters {
		if isCounted(r.peers.Find(address.GetNodeID()).Report) {
			count++
		}
	}
	return count
}

// recordMismatch reacts to a copy that has all of exporter's changes, and another digest. Either can be the wrong
// one, so the repair continues with another exporter, until the local copy is outvoted.
func (r *Repair) recordMismatch(local Local, exporter clusterpb.PeerAddress) {
	r.differingPeers = append(r.differingPeers, exporter)
	isFullCopy := local.State.GetAppliedIndex() == 0
	if isFullCopy {
		// Every record came from the peers, so those of one peer differ from its own digest.
		r.peers.RequestRescans()
	}
	if isFullCopy || local.IsDigestRefuted || len(r.differingPeers) >= r.getWitnessCount() {
		r.hasMinorityDigest, r.differingPeers = true, nil
	}
}

// stepReplacement supersedes the copy if it cannot be repaired incrementally. It returns false if the transfer may
// continue.
func (r *Repair) stepReplacement(local Local, exporters []clusterpb.PeerAddress) (isBusy bool) {
	isUnusable := r.hasMinorityDigest || local.State.GetAppliedIndex() == 0 && local.State.GetRepair() == nil
	lacksChanges := r.session.AreAllBelowFloor(exporters) || r.isAheadOfOutdatedCopy(local)
	if r.changesLostAt = cmp.Or(r.changesLostAt, r.calls.Now); !lacksChanges {
		r.changesLostAt = time.Time{}
	}
	prefersRestart := !r.hasStartedTransfer && r.isFullCopyCheaper(local, exporters)
	needsRestart, isFullCopy := isUnusable || lacksChanges || prefersRestart, local.State != nil && local.State.AppliedIndex == 0
	needsSpace := local.HasSuperseded && !r.hasStartedTransfer &&
		local.AvailableBytes+marginAllowanceBytes < r.estimateRequiredBytes()
	isDown := func(peer *transfer.WatchedReplica) bool { return !peer.IsLive }
	switch {
	case (needsRestart || isFullCopy) && r.countExporters(exporters, (*clusterpb.StoreReport).GetIsDisputed) > 1:
		// A copy of either peer would give it a majority.
		r.WaitReason = "two peers have different digests, and no majority confirms either"
	case !needsRestart && !needsSpace:
		r.hasStartedTransfer = true
		return false
	case !needsRestart:
		r.WaitReason = "the disk cannot hold both the superseded store and its replacement; free or add disk space"
	case !isUnusable && !prefersRestart && slices.ContainsFunc(r.peers.Replicas, isDown) &&
		r.config.QueuedDuration+r.calls.Now.Sub(r.changesLostAt) < restartDelay:
		r.WaitReason = "a peer that is down may have the older changes"
	default:
		r.startReplacementStep(&clusterpb.ApplyRepairRequest{
			Kind: &clusterpb.ApplyRepairRequest_RestartIndex{RestartIndex: r.peerState.AppliedIndex},
		})
	}
	r.session.AbandonAll()
	return true
}

// isFullCopyCheaper reports whether a full copy should replace the changes that local lacks. The store's growth is a lower
// bound on those. The written bytes are none, because they can be overwrites of a few keys.
func (r *Repair) isFullCopyCheaper(local Local, exporters []clusterpb.PeerAddress) bool {
	own, peer := local.State, r.peerState
	isSuspect := func(report *clusterpb.StoreReport) bool { return report.IsDisputed || report.HasDamagedTable }
	if own.GetAppliedIndex() == 0 || local.HasSuperseded || r.outdatedReport != nil || !keyrange.IsFull(own.Coverage) ||
		own.SplitIndex != peer.SplitIndex || own.IsSummaryUnknown || own.Summary.IsProvisional() || peer.Summary.IsProvisional() ||
		r.countExporters(exporters, isSuspect) > 0 {
		return false
	}
	ownBytes := own.Summary.GetLogicalBytes()
	// Files are sent compressed, so the factor must also hold for the peer's stored bytes, even if local's records are incompressible.
	report, _ := r.getExporterReport()
	return peer.Summary.GetLogicalBytes() >= ownBytes+max(missedBytesFactor*ownBytes, minPreferredCopyBytes) &&
		report.StoredBytes >= ownBytes+missedBytesFactor*ownBytes &&
		local.AvailableBytes >= r.estimateRequiredBytes()
}

// startReplacementStep applies request once no other is outstanding, and then starts a new session.
func (r *Repair) startReplacementStep(request *clusterpb.ApplyRepairRequest) {
	if r.calls.IsOutstanding(r.applyCallID) {
		return
	}
	r.startApply(request, func(err error) {
		r.resetSession()
		r.hasMinorityDigest, r.hasStartedTransfer = r.hasMinorityDigest && err != nil, false
	})
}

func (r *Repair) resetSession() {
	r.session.AbandonAll()
	r.session, r.finishState = transfer.NewSession(r.calls, r.session.GetConfig()), nil
}

// estimateRequiredBytes returns the disk space of a full copy. There must be an exporter.
func (r *Repair) estimateRequiredBytes() uint64 {
	report, state := r.getExporterReport()
	return messagepb.GetRequiredDiskBytes(report.StoredBytes, state.Summary.EstimateLogicalBytes(), state.Summary.EstimateKeyCount())
}

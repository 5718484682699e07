package repair

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/storemachine"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

// While no peer has a usable copy, a repair takes an outdated one that the local log reaches back to. The transfer and
// its verification are unchanged. It ends at that copy's index, and the replica then replays its log.

// selectOutdatedPeer returns the peer whose outdated copy the repair must use. It returns nil if a peer has or may yet
// report a usable copy, and nil with a reason if the store cannot be repaired at present.
func (r *Repair) selectOutdatedPeer(replayIndex uint64) (selected *transfer.WatchedReplica, waitReason string) {
	var candidates []*transfer.WatchedReplica
	for _, peer := range r.peers.Replicas {
		switch {
		case peer.GetState() != nil || !peer.IsLive && !peer.HasFailed:
			return nil, ""
		case peer.IsLive && peer.Report.OutdatedState != nil && !slices.Contains(r.differingPeers, peer.Address):
			candidates = append(candidates, peer)
		}
	}
	if len(candidates) == 0 {
		return nil, "no live peer has a current or an intact outdated copy"
	}
	getIndex := func(peer *transfer.WatchedReplica) uint64 { return peer.Report.OutdatedState.AppliedIndex }
	slices.SortStableFunc(candidates, func(a, b *transfer.WatchedReplica) int { return cmp.Compare(getIndex(b), getIndex(a)) })
	newest := candidates[0]
	if getIndex(newest) < replayIndex {
		return nil, fmt.Sprintf("no live peer has a current copy; the outdated copy on node %d is at index %d, "+
			"and this replica's log continues only from index %d", newest.NodeID, getIndex(newest), replayIndex)
	}
	for _, peer := range candidates {
		if getIndex(peer) >= replayIndex && !peer.Report.HasDamagedTable {
			return peer, ""
		}
	}
	// Its damaged blocks may hold no current record, so the transfer is tried.
	return newest, fmt.Sprintf("the only copy, an outdated one on node %d, has a damaged table", newest.NodeID)
}

// useOutdatedPeer makes peer the repair's only exporter, or ends that if peer is nil.
func (r *Repair) useOutdatedPeer(peer *transfer.WatchedReplica) {
	previous := r.outdatedReport
	if r.outdatedReport = nil; peer == nil {
		return
	}
	r.outdatedReport, r.peerState = peer.Report, peer.Report.OutdatedState
	if previous.GetOutdatedState().GetAppliedIndex() != r.peerState.AppliedIndex {
		r.resetSession() // A session requests no snapshot that is older than one that it has seen or required.
	}
}

// isAheadOfOutdatedCopy reports whether the local copy has data from after the outdated copy in use. No change batch
// leads back to that copy.
func (r *Repair) isAheadOfOutdatedCopy(local Local) bool {
	return r.outdatedReport != nil && storemachine.GetDataIndex(local.State) > r.peerState.AppliedIndex
}

// getExporterReport returns the report and the state of the newest copy that can export. There must be one.
func (r *Repair) getExporterReport() (*clusterpb.StoreReport, *clusterpb.StoreState) {
	if r.outdatedReport != nil {
		return r.outdatedReport, r.outdatedReport.OutdatedState
	}
	report := r.peers.GetNewestReport()
	return report, report.State
}

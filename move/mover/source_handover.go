package mover

import (
	"slices"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/move/catalog"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

// sourceHandover gives the source's leadership, and so the move, to a follower if that reaches a majority of the
// destination and this node does not. A destination that is down causes no handover.
type sourceHandover struct {
	// nextProbeAt is zero unless the move waits for a majority of the destination.
	nextProbeAt time.Time
	// reachesMajority holds the result of each follower's latest probe.
	reachesMajority map[clusterpb.PeerAddress]bool
	transferCallID  uint64
}

// isCutOffFromDestination reports whether the move needs a majority of the destination, which does not answer this node.
func (m *Mover) isCutOffFromDestination() bool {
	isIdle := m.move.Decision == catalog.Undecided && m.move.Spec.Options.GetPaused() && !m.needsChangesDuringPause()
	if m.move.Delivered || isIdle {
		return false
	}
	reports := map[uint64]*clusterpb.StoreReport{}
	for _, replica := range m.destination.watcher.Replicas {
		if replica.IsLive {
			reports[replica.NodeID] = replica.Report
		}
	}
	return !HasMajorityReported(reports)
}

// HasMajorityReported takes one group's reports by node ID. It counts the voters that the newest of them lists, so a
// node that is only announced is not needed for a majority.
func HasMajorityReported(reports map[uint64]*clusterpb.StoreReport) bool {
	var newest *clusterpb.StoreReport
	for _, report := range reports {
		if len(report.Members) > 0 && report.CatalogIndex >= newest.GetCatalogIndex() {
			newest = report
		}
	}
	return catalog.HasMajority(newest.GetMembers(), func(member *clusterpb.Member) bool { return reports[member.NodeId] != nil })
}

func (m *Mover) stepSourceHandover() {
	switch h := &m.sourceHandover; {
	case !m.isCutOffFromDestination():
		h.nextProbeAt = time.Time{}
	case h.nextProbeAt.IsZero():
		h.nextProbeAt, h.reachesMajority = m.calls.Now.Add(blockingLeaderTimeout), map[clusterpb.PeerAddress]bool{}
	case !m.calls.Now.Before(h.nextProbeAt):
		h.nextProbeAt = m.calls.Now.Add(blockingLeaderTimeout)
		isOwn := func(address clusterpb.PeerAddress) bool { return address.GetNodeID() == m.config.Address.GetNodeID() }
		for _, follower := range slices.DeleteFunc(m.sourceGroup.ListAddresses(), isOwn) {
			m.probeThroughFollower(follower)
		}
	}
}

// probeThroughFollower requests the handover after the second success in a row, because a destination that has just
// returned can answer the follower first.
func (m *Mover) probeThroughFollower(follower clusterpb.PeerAddress) {
	h, probe := &m.sourceHandover, &clusterpb.GetOutgoingMoveRequest{MoveId: m.move.Spec.Id, ProbesDestination: true}
	transfer.StartCall(m.calls, follower, probe, blockingLeaderTimeout,
		func(response *clusterpb.GetOutgoingMoveResponse, _ error) {
			hadSucceeded := h.reachesMajority[follower]
			h.reachesMajority[follower] = response.GetReachesMajority()
			if hadSucceeded && h.reachesMajority[follower] && !h.nextProbeAt.IsZero() &&
				!m.calls.IsOutstanding(h.transferCallID) {
				request := &messagepb.TransferLeaderRequest{NodeId: follower.GetNodeID()}
				h.transferCallID = transfer.StartCall(m.calls, m.config.Address, request, blockingLeaderTimeout,
					func(*messagepb.Empty, error) {})
			}
		})
}

package mover

import (
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/catalog"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

const (
	// An estimate reads some megabytes of its replica's change index.
	changeEstimateInterval = time.Second
	changeEstimateTimeout  = 5 * time.Second
)

// changeEstimate is the size of a reverse move that updates the kept copy. That copy already has about the
// partition's size, so the move's progress is counted in the bytes of its changes.
type changeEstimate struct {
	// totalBytes is the sum of the applied changes and of the estimated backlog. It is valid if isKnown.
	totalBytes uint64
	isKnown    bool

	callID     uint64
	callCount  int
	nextCallAt time.Time
}

func (m *Mover) sendsOnlyChanges() bool {
	incoming := m.destination.latest.GetPartition().GetIncoming()
	return m.move.Decision != catalog.Committed && incoming.GetId() == m.move.Spec.Id && incoming.UsesKeptStore
}

// getAppliedChangeBytes returns the logical bytes of this move's change batches that a store in state has applied.
func (m *Mover) getAppliedChangeBytes(state *clusterpb.StoreState) uint64 {
	if state.GetMove().GetMoveId() != m.move.Spec.Id {
		return 0
	}
	return state.Move.ChangeBytes
}

// refreshChangeEstimate asks the source's replicas, in turn, for the size of the changes after the checkpoint.
func (m *Mover) refreshChangeEstimate() {
	estimate, exporters := &m.copy.changeEstimate, m.listExporters(true)
	if !m.sendsOnlyChanges() || len(exporters) == 0 ||
		m.calls.IsOutstanding(estimate.callID) || m.calls.Now.Before(estimate.nextCallAt) {
		return
	}
	session, appliedBytes := m.session, m.getAppliedChangeBytes(m.destination.state)
	request := &clusterpb.WatchStoreRequest{
		Partition: m.move.Spec.Partition, StoreId: m.move.StoreId,
		ChangesAfter: m.destination.state.Move.GetChangesThrough(), EstimateWrittenBytes: true,
	}
	estimate.callID = transfer.StartCall(m.calls, exporters[estimate.callCount%len(exporters)], request,
		changeEstimateTimeout, func(report *clusterpb.StoreReport, _ error) {
			// A replica that has failed or lacks the changes leaves the previous estimate.
			if backlog := report.GetChangeBacklog(); backlog != nil && m.session == session {
				estimate.totalBytes, estimate.isKnown = appliedBytes+backlog.WrittenBytes, true
			}
		})
	estimate.callCount, estimate.nextCallAt = estimate.callCount+1, m.calls.Now.Add(changeEstimateInterval)
}

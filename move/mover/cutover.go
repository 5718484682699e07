package mover

import (
	"cmp"
	"fmt"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/keyrange"
	"github.com/porchester-graph/bulkmover/move/storemachine"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

const (
	// The latest change batch predicts the final one, and must have taken at most the batch limit. A slow
	// link or disk never meets the initial limit, so each complete batch raises it by an eighth, and by
	// at least minBatchLimitIncrement, up to three quarters of the longest freeze timeout.
	initialBatchLimit      = 40 * time.Millisecond
	minBatchLimitIncrement = 10 * time.Millisecond
	// extendedFreezeTimeout is for an attempt that Config.FreezeTimeout is too short for. It leaves time
	// for an election within a write gap of 2 s.
	extendedFreezeTimeout = time.Second
	// A prediction is stale after this long without a batch.
	predictionLifetime = 100 * time.Millisecond
	minRetryBackoff    = 250 * time.Millisecond
	maxRetryBackoff    = 8 * time.Second
)

// cutoverState is the prediction of the next cutover attempt, and the attempt in progress.
type cutoverState struct {
	// batchDuration, batchEndedAt and batchIndex describe the latest change batch. It predicts the
	// next only if isBatchComplete: it reached its exporter's snapshot.
	batchDuration   time.Duration
	batchEndedAt    time.Time
	batchIndex      uint64
	isBatchComplete bool
	// previousBatchIndex is what each live replica must have applied to count as current.
	previousBatchIndex uint64
	// batchLimitIncrease is what the batches so far have added to initialBatchLimit.
	batchLimitIncrease time.Duration
	// majorityCurrentAt is when a majority of the destination was first current, with the cutover not held.
	majorityCurrentAt time.Time

	retryAt      time.Time
	retryBackoff time.Duration
	// attempt is nil unless this mover has proposed a Freeze that it may still commit.
	attempt *attempt
}

// attempt is one attempt at the cutover.
type attempt struct {
	deadline time.Time
	// leftBehindNodeIDs holds the destination's members that were down or not current at the freeze.
	leftBehindNodeIDs []uint64
	// index is the Freeze entry's log index, and lastWriteIndex the source store's last index at
	// that entry. Both are 0 until the Freeze is known to be applied.
	index, lastWriteIndex uint64
	// prepareIndex is the index of the Prepare in the destination's log, and summary is the frozen
	// source's summary. Both are unset until the Prepare is committed.
	prepareIndex uint64
	summary      *clusterpb.Summary
	// ownSummary is that of this node's own frozen copy; nil until the call ownCallID has returned it.
	ownSummary *clusterpb.Summary
	ownCallID  uint64
}

func (c *cutoverState) recordChanges(item *transfer.Item, now time.Time) {
	if item.Index < c.batchIndex {
		return
	}
	changes := item.Transfer.Changes
	c.previousBatchIndex, c.batchIndex = c.batchIndex, item.Index
	c.batchDuration, c.batchEndedAt = now.Sub(item.StartedAt), now
	c.isBatchComplete = changes.Through == changes.SnapshotIndex
	if c.isBatchComplete {
		increment := (initialBatchLimit + c.batchLimitIncrease) / 8
		c.batchLimitIncrease += min(max(increment, minBatchLimitIncrement), extendedFreezeTimeout/8)
	}
}

// getAttemptPreparedBy returns the attempt for which changes is the final batch, or 0.
func (c *cutoverState) getAttemptPreparedBy(changes *clusterpb.ChangeBatch) uint64 {
	if c.attempt == nil || c.attempt.index == 0 || changes.Through < c.attempt.lastWriteIndex || changes.Through != changes.SnapshotIndex {
		return 0
	}
	return c.attempt.index
}

func (c *cutoverState) recordPrepare(ingest *clusterpb.Ingest, index uint64) {
	if c.attempt != nil && c.attempt.index != 0 && c.attempt.index == ingest.PrepareAttempt {
		c.attempt.prepareIndex, c.attempt.summary = index, ingest.Transfer.Changes.ExporterSummary
	}
}

// abortAttempt ends the attempt in progress and delays the next.
func (c *cutoverState) abortAttempt(now time.Time) {
	c.attempt = nil
	c.retryBackoff = min(max(2*c.retryBackoff, minRetryBackoff), maxRetryBackoff)
	c.retryAt = now.Add(c.retryBackoff)
}

// isCaughtUp reports whether the destination has all chunks and matched the source's digest at the
// latest change batch.
func (m *Mover) isCaughtUp() bool {
	state := m.destination.state
	return keyrange.IsFull(state.GetCoverage()) && m.isComparable() && state.Summary.HasSameContent(state.Move.ExporterSummary)
}

// isComparable reports whether a destination that has all chunks must have the source's summary of the latest change batch.
func (m *Mover) isComparable() bool {
	checkpoint := m.destination.state.GetMove()
	return storemachine.IsComparable(checkpoint) && !checkpoint.ExporterSummary.IsProvisional()
}

// stepCatchUp sends change batches until the next one is predicted to be short, and then freezes.
func (m *Mover) stepCatchUp() {
	if !m.isCaughtUp() && !m.destination.state.Move.ExporterSummary.IsProvisional() {
		m.startChanges(0)
		return
	}
	if m.waitReason = m.findCutoverWaitReason(); m.waitReason != "" {
		if m.sources.GetNewestReport().GetState().GetAppliedIndex() > m.destination.state.Move.ChangesThrough {
			m.startChanges(holdChangesInterval)
		}
		return
	}
	c := &m.cutover
	if !m.isFinalBatchShort() {
		m.startChanges(0)
		return
	}
	started := &attempt{deadline: m.calls.Now.Add(m.selectFreezeTimeout()), leftBehindNodeIDs: m.listLaggingNodeIDs()}
	freeze := &clusterpb.Freeze{MoveId: m.move.Spec.Id, UnixMs: m.calls.Now.UnixMilli()}
	isSent := m.proposeAtSource(&clusterpb.Command{Kind: &clusterpb.Command_Freeze{Freeze: freeze}}, func(response *clusterpb.ProposeResponse, err error) {
		switch {
		case c.attempt != started:
		case err != nil:
			c.abortAttempt(m.calls.Now)
		default:
			started.index, started.lastWriteIndex = response.Index, response.StoreLastIndex
		}
	})
	if isSent {
		c.attempt = started
	}
}

func (m *Mover) getMaxFreezeTimeout() time.Duration {
	return max(m.config.FreezeTimeout, extendedFreezeTimeout)
}

func (m *Mover) getMaxBatchLimit() time.Duration { return m.getMaxFreezeTimeout() * 3 / 4 }

// selectFreezeTimeout exceeds the configured timeout only after a slow batch or a failed attempt.
func (m *Mover) selectFreezeTimeout() time.Duration {
	if m.cutover.retryBackoff > 0 {
		return m.getMaxFreezeTimeout()
	}
	return min(max(m.config.FreezeTimeout, 3*m.cutover.batchDuration), m.getMaxFreezeTimeout())
}

// isFinalBatchShort predicts the final batch from the latest one, and from those that it must follow.
func (m *Mover) isFinalBatchShort() bool {
	c := &m.cutover
	batchLimit := min(initialBatchLimit+c.batchLimitIncrease, m.getMaxBatchLimit())
	if batches := m.session.ListChanges(); len(batches) > 0 && m.calls.Now.Sub(batches[0].StartedAt) > batchLimit {
		return false
	}
	return c.isBatchComplete && !m.session.HasChangeBacklog() && c.batchDuration <= batchLimit && m.calls.Now.Sub(c.batchEndedAt) <= predictionLifetime
}

const manualCutoverReason = "manual cutover"

// findCutoverWaitReason returns why a move that has caught up must not freeze yet, or "".
func (m *Mover) findCutoverWaitReason() string {
	own := m.sources.Find(m.config.Address.GetNodeID())
	switch options := m.move.Spec.Options; {
	case m.destination.state.GetMove().GetExporterSummary().IsProvisional():
		return "the source is scanning a split range for its digest"
	case options.GetHoldCutover():
		m.cutover.batchLimitIncrease, m.cutover.majorityCurrentAt = 0, time.Time{}
		return manualCutoverReason
	case m.calls.Now.Before(m.cutover.retryAt):
		return "backoff after a failed cutover attempt"
	case own.GetState() == nil || own.Report.IsDisputed:
		return "the source's leader has no usable copy"
	case m.destination.getLeader() == nil:
		return fmt.Sprintf("group %d has no leader", m.move.Spec.Destination.Id)
	case m.destination.getLeader().GetState().GetPendingRescanCount() > 0:
		return "the destination's leader is verifying a restored key range"
	}
	return cmp.Or(m.findReplicaWaitReason(), m.findWarmingWaitReason())
}

// stepFrozen drives the attempt in progress, or unfreezes a partition that no attempt of this mover
// can commit. It returns false if the partition is not frozen.
func (m *Mover) stepFrozen() bool {
	current := m.cutover.attempt
	if current != nil && !m.calls.Now.Before(current.deadline) {
		m.cutover.abortAttempt(m.calls.Now)
		current = nil
	}
	switch {
	case current == nil && m.move.Attempt == 0:
		return false
	case current == nil:
		unfreeze := &clusterpb.Unfreeze{MoveId: m.move.Spec.Id, Attempt: m.move.Attempt}
		m.proposeAtSource(&clusterpb.Command{Kind: &clusterpb.Command_Unfreeze{Unfreeze: unfreeze}}, nil)
	case current.index == 0:
	case current.prepareIndex == 0:
		m.readOwnSummary(current)
		m.stepWindow()
		m.startFinalChanges(current)
	default:
		m.readOwnSummary(current)
		m.commitIfPrepared(current)
	}
	return true
}

// readOwnSummary asks this node for the summary of its frozen copy, which is the one that has answered the clients.
// The final batch can come from any source replica.
func (m *Mover) readOwnSummary(current *attempt) {
	if current.ownCallID != 0 {
		return
	}
	request := &clusterpb.WatchStoreRequest{
		StoreId: m.move.StoreId, AfterIndex: current.lastWriteIndex - 1, WaitMs: uint64(extendedFreezeTimeout.Milliseconds()),
	}
	current.ownCallID = transfer.StartCall(m.calls, m.config.Address, request, m.getMaxFreezeTimeout(),
		func(report *clusterpb.StoreReport, err error) {
			switch {
			case err != nil || report.IsDisputed: // The attempt times out.
			case report.State.GetAppliedIndex() >= current.lastWriteIndex:
				current.ownSummary = report.State.Summary
			default:
				current.ownCallID = 0
			}
		})
}

// startFinalChanges starts an unpaced batch, unless one in flight will prepare the attempt.
func (m *Mover) startFinalChanges(current *attempt) {
	for _, item := range m.session.ListChanges() {
		isUnpaced := item.Priority == clusterpb.Priority_PRIORITY_CUTOVER
		if item.Phase == transfer.Exporting && !isUnpaced {
			m.session.Abandon(item)
		} else if isUnpaced && item.Phase != transfer.Exporting && m.cutover.getAttemptPreparedBy(item.Transfer.Changes) != 0 {
			return
		}
	}
	m.session.StartChanges(current.lastWriteIndex, clusterpb.Priority_PRIORITY_CUTOVER)
}

// commitIfPrepared proposes the commit once a majority of the destination, its leader included, has
// applied the Prepare and holds exactly the records of this node's frozen copy. What a replica has applied is
// durable there: it is flushed, or its log and staged files can replay it.
func (m *Mover) commitIfPrepared(current *attempt) {
	if own := current.ownSummary; own == nil || !own.HasSameContent(current.summary) || own.Version != current.summary.Version {
		return
	}
	isPrepared := func(replica *transfer.WatchedReplica) bool {
		state := m.destination.getIntactState(replica)
		if state.GetAppliedIndex() < current.prepareIndex || state.Move.ChangesThrough < current.lastWriteIndex || !storemachine.IsComparable(state.Move) {
			return false
		}
		if !state.Summary.HasSameContent(current.summary) {
			// If the source was unfrozen meanwhile, the state may be newer; stepCopy then compares it.
			return false
		}
		return keyrange.IsFull(state.Coverage) && state.Summary.Version == current.summary.Version
	}
	leader := m.destination.getLeader()
	if leader == nil || !isPrepared(leader) || !m.destination.hasMajority(isPrepared) {
		return
	}
	commit := &clusterpb.CommitMove{
		MoveId: m.move.Spec.Id, Attempt: current.index, Summary: current.summary, DestinationSummary: m.destination.getState(leader).Summary,
		LeftBehindNodeIds: current.leftBehindNodeIDs, PreservesIncoming: true, DestinationIndex: current.prepareIndex,
	}
	m.proposeAtSource(&clusterpb.Command{Kind: &clusterpb.Command_CommitMove{CommitMove: commit}}, nil)
}

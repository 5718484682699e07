package mover

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/move/catalog"
	"github.com/porchester-graph/bulkmover/move/keyrange"
)

const (
	sampleInterval = 500 * time.Millisecond
	sampleCount    = 10
	// stallTimeout is how long a move may make no progress before its status says so.
	stallTimeout = 10 * time.Second
)

type sample struct {
	at                         time.Time
	copiedBytes, totalBytes    uint64
	changeIndexBytes           uint64
	sourceIndex, sourceVersion uint64
}

// meter derives rates from the recent states of both ends.
type meter struct {
	// samples has at most sampleCount elements, oldest first.
	samples []sample
	// appliedIndex is the checkpoint's index. advancedAt is when it, an export or a download last advanced.
	appliedIndex uint64
	advancedAt   time.Time
	// writesPerEntry is the partition's share of the source's log in the latest samples that have a write.
	writesPerEntry float64
}

func (t *meter) recordSample(m *Mover) {
	now, state := m.calls.Now, m.destination.state
	if state == nil {
		return
	}
	if state.AppliedIndex != t.appliedIndex || m.waitReason != "" || m.move.Spec.Options.GetPaused() {
		t.appliedIndex, t.advancedAt = state.AppliedIndex, now
	}
	if callAdvancedAt := m.calls.GetLatestProgressTime(); callAdvancedAt.After(t.advancedAt) {
		t.advancedAt = callAdvancedAt
	}
	source := cmp.Or(m.sources.Find(m.config.Address.GetNodeID()).GetState(), m.sources.GetNewestReport().GetState())
	if source == nil || m.sendsOnlyChanges() && !m.copy.changeEstimate.isKnown {
		return
	}
	if len(t.samples) == 0 || now.Sub(t.samples[len(t.samples)-1].at) >= sampleInterval {
		copiedBytes, totalBytes := m.getCopiedAndTotalBytes()
		t.appendSample(sample{
			at: now, copiedBytes: copiedBytes, totalBytes: totalBytes, changeIndexBytes: source.ChangeIndexAddedBytes,
			sourceIndex: source.AppliedIndex, sourceVersion: source.Summary.GetVersion(),
		})
	}
}

// rates are the changes per second of a sample's byte counts. Only that of totalBytes can be negative.
type rates struct{ copied, total, changeIndex float64 }

func (t *meter) getRates() rates {
	if len(t.samples) < 2 {
		return rates{}
	}
	first, last := t.samples[0], t.samples[len(t.samples)-1]
	seconds := last.at.Sub(first.at).Seconds()
	return rates{
		copied:      float64(getIncrease(first.copiedBytes, last.copiedBytes)) / seconds,
		total:       (float64(last.totalBytes) - float64(first.totalBytes)) / seconds,
		changeIndex: float64(getIncrease(first.changeIndexBytes, last.changeIndexBytes)) / seconds,
	}
}

func (t *meter) appendSample(last sample) {
	t.samples = append(t.samples[max(0, len(t.samples)-sampleCount+1):], last)
	if first := t.samples[0]; last.sourceVersion > first.sourceVersion {
		t.writesPerEntry = float64(last.sourceVersion-first.sourceVersion) / float64(max(getIncrease(first.sourceIndex, last.sourceIndex), 1))
	}
}

// hasRecentWrites reports whether the source has applied a write between the oldest and the latest sample.
func (t *meter) hasRecentWrites() bool {
	return len(t.samples) > 1 && t.samples[len(t.samples)-1].sourceVersion > t.samples[0].sourceVersion
}

func getIncrease(from, to uint64) uint64 { return to - min(from, to) }

// estimateLagWrites is exact if the latest change batch reached its snapshot. Otherwise the destination has
// that snapshot's version, but not all of its writes.
func estimateLagWrites(source, destination *clusterpb.StoreState, writesPerEntry float64) uint64 {
	lagWrites := getIncrease(destination.Summary.GetVersion(), source.GetSummary().GetVersion())
	if destination.Move.GetExporterSummary() != nil {
		return lagWrites
	}
	return max(lagWrites, uint64(writesPerEntry*float64(getIncrease(destination.Move.GetChangesThrough(), source.GetAppliedIndex()))))
}

// getCopiedAndTotalBytes counts the partition's logical bytes, or those of the changes if the move sends nothing else.
// The copied bytes are those that the destination has applied, and those that have arrived at a majority of it.
func (m *Mover) getCopiedAndTotalBytes() (copiedBytes, totalBytes uint64) {
	state := m.destination.state
	copiedBytes = state.GetSummary().GetLogicalBytes()
	totalBytes = m.sources.GetNewestReport().GetState().GetSummary().EstimateLogicalBytes()
	if m.sendsOnlyChanges() {
		copiedBytes, totalBytes = m.getAppliedChangeBytes(state), m.copy.changeEstimate.totalBytes
	}
	copiedBytes += m.getMajorityBytes(func(address clusterpb.PeerAddress) uint64 { return m.getArrivedBytes(address, state) })
	return copiedBytes, max(totalBytes, copiedBytes)
}

// getMajorityBytes returns the most bytes that a majority of the destination's replicas has by getBytes.
func (w *window) getMajorityBytes(getBytes func(clusterpb.PeerAddress) uint64) uint64 {
	var byteCounts []uint64
	for _, replica := range w.destination.watcher.Replicas {
		byteCounts = append(byteCounts, getBytes(replica.Address))
	}
	if len(byteCounts) == 0 {
		return 0
	}
	slices.Sort(byteCounts)
	return byteCounts[(len(byteCounts)-1)/2]
}

// getArrivedBytes returns the logical bytes that the replica at address has downloaded beyond state.
func (m *Mover) getArrivedBytes(address clusterpb.PeerAddress, state *clusterpb.StoreState) uint64 {
	switch {
	case m.session == nil:
		return 0
	case m.sendsOnlyChanges():
		return m.session.GetArrivedChangeBytes(address, state.GetMove().GetChangesThrough())
	}
	return m.session.GetArrivedBytes(address, state.GetCoverage())
}

// GetProgress reports the state of the copy. DescribeMove adds what the catalog has decided.
func (m *Mover) GetProgress() *messagepb.MoveProgress {
	state, rates := m.destination.state, m.meter.getRates()
	progress := &messagepb.MoveProgress{
		State:            messagepb.MoveState_MOVE_STATE_COPYING,
		SendsOnlyChanges: m.sendsOnlyChanges(),
		Rate:             rates.copied,
		TotalGrowthRate:  rates.total,
		LimitedBy:        m.findLimit(),
		PauseAllowanceMs: m.getPauseAllowanceMs(rates.changeIndex),
	}
	if m.session != nil && !m.hasReceivingMajority() {
		progress.Rate = 0 // The average outlasts the copy by seconds.
	}
	progress.CopiedBytes, progress.TotalBytes = m.getCopiedAndTotalBytes()
	progress.CopiedBytesUnknown = state == nil &&
		(m.destination.latest == nil || m.destination.latest.Partition.GetIncoming().GetId() == m.move.Spec.Id)
	if state.GetSummary().GetVersion() > 0 {
		progress.LagWrites = estimateLagWrites(m.sources.GetNewestReport().GetState(), state, m.meter.writesPerEntry)
	}
	switch {
	case m.findBlockingLowDisk() != nil:
		progress.State = messagepb.MoveState_MOVE_STATE_PAUSED
	case m.isCaughtUp() && m.hasRecentChanges() && m.move.Spec.Options.GetHoldCutover():
		progress.State = messagepb.MoveState_MOVE_STATE_READY
	case keyrange.IsFull(state.GetCoverage()):
		progress.State = messagepb.MoveState_MOVE_STATE_CATCHING_UP
	}
	if m.isCaughtUp() {
		progress.SourceDigest, progress.DestinationDigest = state.Move.ExporterSummary.FormatDigest(), state.Summary.FormatDigest()
	}
	// A replica is current if it has applied the activation's predecessors, or else the checkpoint.
	currentIndex := cmp.Or(m.destination.latest.GetPartition().GetIncoming().GetActivatedIndex(), state.GetAppliedIndex())
	for _, member := range m.destination.latest.GetMembers() {
		replica := m.destination.watcher.Find(member.NodeId)
		copiedBytes := replica.Report.GetCopiedBytes()
		if progress.SendsOnlyChanges {
			copiedBytes = m.getAppliedChangeBytes(replica.Report.GetState())
		}
		if own := m.destination.getState(replica); own != nil {
			copiedBytes += m.getArrivedBytes(replica.Address, own)
		}
		progress.Replicas = append(progress.Replicas, &messagepb.MoveProgress_Replica{
			NodeId: member.NodeId, Live: replica.IsLive, CopiedBytes: copiedBytes,
			Current: m.destination.hasApplied(replica, currentIndex),
		})
	}
	return progress
}

// hasRecentChanges reports whether the checkpoint has reached the source's position in the oldest sample. The
// checkpoint of a resumed move, or of a kept copy, can match a state of the source that is hours old.
func (m *Mover) hasRecentChanges() bool {
	samples := m.meter.samples
	return len(samples) > 0 && m.destination.state.GetMove().GetChangesThrough() >= samples[0].sourceIndex
}

// pausedChangesReason is the only reason that a paused move reports.
const pausedChangesReason = "sending changes to keep the copied ranges usable"

func (m *Mover) findLimit() string {
	if m.copy.isPaused && len(m.session.ListChanges()) > 0 && m.needsChangesDuringPause() {
		return pausedChangesReason
	}
	if leader := m.destination.findUnreachableLeader(); leader != nil {
		return fmt.Sprintf("node %d: unreachable from node %d", leader.NodeID, m.config.Address.GetNodeID())
	}
	if m.waitReason != "" || m.session == nil {
		return m.waitReason
	}
	if stalledFor := m.calls.Now.Sub(m.meter.advancedAt); !m.meter.advancedAt.IsZero() && stalledFor > stallTimeout {
		reason := fmt.Sprintf("stalled for %s", stalledFor.Round(time.Second))
		if m.session.LastError != nil {
			reason += ": " + m.session.LastError.Error()
		}
		return reason
	}
	if reason := cmp.Or(m.describeRateLimit(), m.describeOutrun()); reason != "" {
		return reason
	}
	if keyrange.IsFull(m.destination.state.GetCoverage()) && m.session.HasChangeBacklog() {
		return "writes to the partition"
	}
	for _, replica := range append(m.destination.listLiveMembers(), m.sources.Replicas...) {
		if replica.IsLive && replica.Report.LimitedBy != "" {
			return fmt.Sprintf("node %d: %s", replica.NodeID, replica.Report.LimitedBy)
		}
	}
	if duration := m.cutover.batchDuration; m.isCaughtUp() && duration > m.getMaxBatchLimit() {
		return fmt.Sprintf("change batches take %s, and a cutover needs at most %s", duration.Round(time.Millisecond), m.getMaxBatchLimit())
	}
	return m.session.DescribeBottleneck()
}

// DescribeMove combines the catalog's record of a move with its mover's report, which may be nil.
func DescribeMove(move *clusterpb.OutgoingMove, report *messagepb.MoveProgress) *messagepb.MoveProgress {
	progress := &messagepb.MoveProgress{State: messagepb.MoveState_MOVE_STATE_COPYING, CopiedBytesUnknown: report == nil}
	proto.Merge(progress, report)
	switch {
	case move.Decision == catalog.Aborted:
		return &messagepb.MoveProgress{
			State: messagepb.MoveState_MOVE_STATE_ABORTED, AbortReason: move.AbortReason,
			CopiedBytes: progress.CopiedBytes, TotalBytes: progress.TotalBytes, SendsOnlyChanges: progress.SendsOnlyChanges,
		}
	case move.Decision == catalog.Committed:
		size := move.Summary.GetLogicalBytes()
		progress = &messagepb.MoveProgress{
			State: messagepb.MoveState_MOVE_STATE_CUTOVER, CopiedBytes: size, TotalBytes: size, CutoverMs: move.CutoverMs,
			SourceDigest: move.Summary.FormatDigest(), DestinationDigest: move.DestinationSummary.FormatDigest(),
			Replicas: progress.Replicas, SourceRetained: !move.Finished, LeftBehindNodeIds: move.LeftBehindNodeIds,
		}
		if move.Delivered {
			progress.State = messagepb.MoveState_MOVE_STATE_COMPLETED
		}
	case move.Attempt != 0:
		progress.State = messagepb.MoveState_MOVE_STATE_CUTOVER
	case move.Spec.Options.GetPaused():
		progress.State, progress.Rate = messagepb.MoveState_MOVE_STATE_PAUSED, 0
		if progress.LimitedBy != pausedChangesReason {
			progress.LimitedBy = ""
		}
	}
	return progress
}

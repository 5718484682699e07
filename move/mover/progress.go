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
	at                            time.Time
	copiedBytes, changeIndexBytes uint64
	sourceIndex, sourceVersion    uint64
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
	source := m.sources.Find(m.config.Address.GetNodeID()).GetState()
	if source != nil && (len(t.samples) == 0 || now.Sub(t.samples[len(t.samples)-1].at) >= sampleInterval) {
		t.appendSample(sample{now, m.getCopiedBytes(), source.ChangeIndexAddedBytes, source.AppliedIndex, source.Summary.GetVersion()})
	}
}

// getRates returns the bytes per second that the destination and the source's change index gain.
func (t *meter) getRates() (copyRate, changeIndexRate float64) {
	if len(t.samples) < 2 {
		return 0, 0
	}
	first, last := t.samples[0], t.samples[len(t.samples)-1]
	getRate := func(from, to uint64) float64 { return float64(getIncrease(from, to)) / last.at.Sub(first.at).Seconds() }
	return getRate(first.copiedBytes, last.copiedBytes), getRate(first.changeIndexBytes, last.changeIndexBytes)
}

func (t *meter) appendSample(last sample) {
	t.samples = append(t.samples[max(0, len(t.samples)-sampleCount+1):], last)
	if first := t.samples[0]; last.sourceVersion > first.sourceVersion {
		t.writesPerEntry = float64(last.sourceVersion-first.sourceVersion) / float64(max(getIncrease(first.sourceIndex, last.sourceIndex), 1))
	}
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

// getCopiedBytes returns the logical bytes that the destination has applied, and those of further chunks that
// have arrived at a majority of it.
func (m *Mover) getCopiedBytes() uint64 {
	state, replicas := m.destination.state, m.destination.watcher.Replicas
	if m.session == nil || len(replicas) == 0 {
		return state.GetSummary().GetLogicalBytes()
	}
	var arrivedBytes []uint64
	for _, replica := range replicas {
		arrivedBytes = append(arrivedBytes, m.session.GetArrivedBytes(replica.Address, state.GetCoverage()))
	}
	slices.Sort(arrivedBytes)
	return state.GetSummary().GetLogicalBytes() + arrivedBytes[(len(arrivedBytes)-1)/2]
}

// GetProgress reports the state of the copy. DescribeMove adds what the catalog has decided.
func (m *Mover) GetProgress() *messagepb.MoveProgress {
	source, state := m.sources.GetNewestReport().GetState().GetSummary(), m.destination.state
	copiedBytes := m.getCopiedBytes()
	progress := &messagepb.MoveProgress{
		State:       messagepb.MoveState_MOVE_STATE_COPYING,
		CopiedBytes: copiedBytes,
		TotalBytes:  max(source.GetLogicalBytes(), copiedBytes),
		LimitedBy:   m.findLimit(),
	}
	if state.GetSummary().GetVersion() > 0 {
		progress.LagWrites = estimateLagWrites(m.sources.GetNewestReport().GetState(), state, m.meter.writesPerEntry)
	}
	var changeIndexRate float64
	progress.Rate, changeIndexRate = m.meter.getRates()
	progress.PauseAllowanceMs = m.getPauseAllowanceMs(changeIndexRate)
	switch {
	case m.findLowDisk() != nil:
		progress.State = messagepb.MoveState_MOVE_STATE_PAUSED
	case m.isCaughtUp() && m.move.Spec.Options.GetHoldCutover():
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
		progress.Replicas = append(progress.Replicas, &messagepb.MoveProgress_Replica{
			NodeId: member.NodeId, Live: replica.IsLive, CopiedBytes: replica.Report.GetCopiedBytes(),
			Current: m.destination.hasApplied(replica, currentIndex),
		})
	}
	return progress
}

func (m *Mover) findLimit() string {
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
	if reason := m.describeRateLimit(); reason != "" {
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
	progress := &messagepb.MoveProgress{State: messagepb.MoveState_MOVE_STATE_COPYING}
	proto.Merge(progress, report)
	switch {
	case move.Decision == catalog.Aborted:
		return &messagepb.MoveProgress{
			State: messagepb.MoveState_MOVE_STATE_ABORTED, AbortReason: move.AbortReason,
			CopiedBytes: progress.CopiedBytes, TotalBytes: progress.TotalBytes,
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
		progress.State, progress.LimitedBy, progress.Rate = messagepb.MoveState_MOVE_STATE_PAUSED, "", 0
	}
	return progress
}

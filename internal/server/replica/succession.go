package replica

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/server/leadership"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// warmingTimeout bounds the warming of a successor's cache before a planned handover.
const warmingTimeout = 15 * time.Second

// succession is the state through which a replica applies the rule of package leadership.
type succession struct {
	// decision is that of the latest sample, and changed announces each.
	decision atomic.Pointer[decision]
	changed  notify.Signal
	// requested is the latest leader that this replica was asked to install, or nil.
	requested atomic.Pointer[Leadership]
	// confirmedTerm is the latest term in which this replica leads on request.
	confirmedTerm atomic.Uint64
}

// decision is the rule's result at one sample. It is immutable.
type decision struct {
	leader Leadership
	view   leadership.View
	// successorID is 0 if verdict is Comparable.
	successorID uint64
	verdict     leadership.Verdict
	// delay is this replica's.
	delay *clusterpb.DelayReport
	// queueing is this replica's peak, and timeoutFactor follows from the leader's.
	queueing      time.Duration
	timeoutFactor int
	// rejectedTerm is 0 unless this replica wants to depose the leader of that term.
	rejectedTerm uint64
}

// getSampleInterval grows with the election timeout, which is the operator's statement of how long a healthy
// machine can pause.
func (r *Replica) getSampleInterval() time.Duration {
	return max(leadership.SampleInterval, r.config.ElectionTimeout/3)
}

// runLeadershipRule samples this replica's delay, and replaces a leader that serves worse than another replica would.
func (r *Replica) runLeadershipRule(ctx context.Context) error {
	// A new control leader reconnects to every group, and its balancer has to measure the load for a whole window.
	var (
		meter     = &delayMeter{Replica: r}
		history   leadership.History
		judge     = leadership.Judge{KeepsSlowLeader: r.config.IsControlGroup}
		rejection = leaderRejection{Replica: r}
	)
	workers, ctx := errgroup.WithContext(ctx)
	workers.Go(func() error { return meter.cpu.Run(ctx, r.config.IsStealTimeHidden) })
	workers.Go(func() error { return r.runHandovers(ctx) })
	workers.Go(func() error {
		return notify.RunPeriodically(ctx, r.getSampleInterval(), func() error {
			history.Add(meter.takeSample(time.Now()))
			next := &decision{
				leader: r.GetLeadership(), delay: history.NewReport(), queueing: meter.cpu.GetPeakQueueing(),
			}
			next.timeoutFactor = r.computeTimeoutFactor(next)
			next.view = r.newView(next.leader, next.delay)
			next.successorID, next.verdict = judge.Decide(&next.view)
			next.rejectedTerm = rejection.update(next)
			r.succession.decision.Store(next)
			r.succession.changed.Broadcast()
			rejection.deposeIfAgreed(ctx)
			return nil
		})
	})
	return workers.Wait()
}

func (r *Replica) computeTimeoutFactor(latest *decision) int {
	queueing := latest.queueing
	if !latest.leader.IsLeader {
		// The latest answer counts even if later exchanges have timed out, as they do in an overload.
		queueing = time.Duration(r.peers.getPeer(latest.leader.NodeID).status.GetLeadership().GetQueueingNs())
	}
	return leadership.ComputeTimeoutFactor(queueing, r.config.ElectionTimeout)
}

// getTimeoutFactor returns how many of the loop's ticks make one of raft's.
func (r *Replica) getTimeoutFactor() int {
	if latest := r.succession.decision.Load(); latest != nil {
		return latest.timeoutFactor
	}
	return 1
}

func (r *Replica) newView(leader Leadership, ownDelay *clusterpb.DelayReport) leadership.View {
	view := leadership.View{NodeID: r.config.NodeID, LeaderID: leader.NodeID}
	for _, member := range r.GetMembers() {
		report := r.peers.getStatus(member).GetLeadership()
		if leader.IsLeader && report.GetRequestedNodeId() == leader.NodeID && report.GetRequestedTerm() == leader.Term {
			r.succession.confirmedTerm.Store(leader.Term)
		}
		seen := leadership.Member{NodeID: member.NodeId, Delay: report.GetDelay(), CanLead: r.canLead(member)}
		if member.NodeId == r.config.NodeID {
			seen.Delay, seen.CanLead = ownDelay, !r.hasLaggingPartition()
		}
		seen.IsCaughtUp = r.isCaughtUp(member)
		if member.Voter && seen.Delay != nil {
			view.Members = append(view.Members, seen)
		}
	}
	view.IsRequested = r.succession.confirmedTerm.Load() == leader.Term
	r.InspectCatalog(func(current *catalog.Catalog, _ uint64) {
		view.IsFrozen = len(current.ListPartitions(catalog.Frozen)) > 0
	})
	return view
}

// getLeadershipReport returns this replica's part of the status exchange.
func (r *Replica) getLeadershipReport() *clusterpb.LeadershipReport {
	report := &clusterpb.LeadershipReport{ReachedNodeIds: r.peers.listReachedNodeIDs()}
	if latest := r.succession.decision.Load(); latest != nil && r.IsRunning() {
		report.Delay, report.RejectedTerm, report.QueueingNs = latest.delay, latest.rejectedTerm, int64(latest.queueing)
	}
	if requested := r.succession.requested.Load(); requested != nil {
		report.RequestedNodeId, report.RequestedTerm = requested.NodeID, requested.Term
	}
	return report
}

// getSlowReason returns the cause of a delay that the rule finds worse than another live voter's, or "".
func (r *Replica) getSlowReason(delay *clusterpb.DelayReport) string {
	if latest := r.succession.decision.Load(); latest != nil {
		for _, other := range latest.view.Members {
			if leadership.Compare(delay, other.Delay) != leadership.Comparable {
				return leadership.FindCauseOfDifference(delay, other.Delay)
			}
		}
	}
	return ""
}

// waitForDecision returns the first decision that isAwaited accepts, or nil if ctx ends first.
func (r *Replica) waitForDecision(ctx context.Context, isAwaited func(*decision) bool) *decision {
	var latest *decision
	if r.succession.changed.WaitUntil(ctx, func() bool {
		latest = r.succession.decision.Load()
		return latest != nil && isAwaited(latest)
	}) != nil {
		return nil
	}
	return latest
}

// runHandovers carries out the decisions that this replica takes as the leader.
func (r *Replica) runHandovers(ctx context.Context) error {
	var handled *decision
	var nextPlannedAt time.Time
	for {
		handled = r.waitForDecision(ctx, func(latest *decision) bool {
			isDue := latest.verdict == leadership.Stalled || latest.successorID != 0 && time.Now().After(nextPlannedAt)
			return latest != handled && latest.leader.IsLeader && isDue
		})
		if handled == nil {
			return ctx.Err()
		}
		if handled.verdict == leadership.Slow && !r.prepareSuccessor(ctx, handled) {
			continue
		}
		r.logger.Warn("handing over the leadership", "to", handled.successorID, "cause", handled.delay.Cause,
			"delay", leadership.GetExpectedDelay(handled.delay),
			"successor_delay", leadership.GetExpectedDelay(handled.view.GetDelay(handled.successorID)))
		// An attempt refuses writes for up to an election timeout, so a planned one that fails is not repeated at once.
		_ = r.handOver(ctx, handled.successorID)
		nextPlannedAt = time.Now().Add(leadership.LongWindow * r.getSampleInterval())
	}
}

// prepareSuccessor warms the cache of planned's successor, and reports whether the handover is still right. It
// returns early if the leader changes or gets worse than slow.
func (r *Replica) prepareSuccessor(ctx context.Context, planned *decision) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		r.waitForDecision(ctx, func(latest *decision) bool {
			return latest.leader != planned.leader || latest.verdict > leadership.Slow
		})
	}()
	if r.config.WarmSuccessor != nil {
		r.config.WarmSuccessor(ctx, planned.successorID, warmingTimeout)
	}
	// The warming delays the successor, which takes a short window to leave its report.
	waitContext, cancelWait := context.WithTimeout(ctx, 2*leadership.ShortWindow*r.getSampleInterval())
	defer cancelWait()
	return r.waitForDecision(waitContext, func(latest *decision) bool {
		successor := latest.view.GetDelay(planned.successorID)
		return latest.leader == planned.leader && latest.verdict == leadership.Slow &&
			successor != nil && leadership.Compare(latest.delay, successor) != leadership.Comparable
	}) != nil
}

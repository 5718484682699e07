package replica

import (
	"context"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/cputime"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/server/leadership"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// A replica of a healthy group without requests is idle, and runs its periodic tasks once per second. An idle leader
// also slows Raft's clock, and says so in each heartbeat, on which its followers slow theirs. The first request ends both.
// See journal/idle-nodes.md.
const (
	// idleDelay is how long a replica must have had no work. A follower has work until its leader is idle.
	idleDelay = 10 * time.Second
	// With idleTickFactor, an election takes as long as under an overloaded leader.
	idleTickFactor = 3
	// maxIdleCores stands for the work that no request causes, such as a scrub or a compaction.
	maxIdleCores = 0.15
	// idleHeartbeatHint is the RejectHint of an idle leader's heartbeats, in which raft ignores that field.
	idleHeartbeatHint = 1
)

// GetActivity returns the Activity that the node's periodic tasks follow.
func (r *Replica) GetActivity() *notify.Activity { return &r.activity }

func (r *Replica) runIdleChecks(ctx context.Context) error {
	checkedAt, checkedCPUTime := time.Now(), cputime.GetProcessTime()
	return notify.RunPeriodically(ctx, notify.IdlePollInterval, func() error {
		now, cpuTime := time.Now(), cputime.GetProcessTime()
		if float64(cpuTime-checkedCPUTime) > maxIdleCores*float64(now.Sub(checkedAt)) || r.hasPendingWork() {
			r.activity.MarkActive()
		}
		r.activity.Observe(now, idleDelay)
		checkedAt, checkedCPUTime = now, cpuTime
		return nil
	})
}

// hasPendingWork reports whether the group has a move, a fault, or a member that the previous release can run.
func (r *Replica) hasPendingWork() (hasWork bool) {
	r.InspectCatalog(func(current *catalog.Catalog, _ uint64) {
		hasWork = current.GetClusterVersion() < clusterpb.ClusterVersion5 || r.isInForcedRecovery(current) ||
			len(current.ListUnfinishedMoves()) > 0 || len(current.GetInventory().IncomingMoveIds) > 0
	})
	latest := r.succession.decision.Load()
	return hasWork || latest == nil || latest.verdict != leadership.Comparable || r.GetLeadership().NodeID == 0 ||
		slices.ContainsFunc(r.GetMembers(), func(member *clusterpb.Member) bool { return !member.Voter || !r.isCaughtUp(member) })
}

// observeActivity follows observeLeaderSilence, and precedes raft's handling of message.
func (l *loop) observeActivity(message *raftpb.Message) {
	switch message.GetType() {
	case raftpb.MsgHeartbeat:
		if l.isLeaderIdle = message.GetRejectHint() == idleHeartbeatHint && message.GetTerm() == l.silence.term; !l.isLeaderIdle {
			l.activity.MarkActive()
		}
	case raftpb.MsgReadIndex, raftpb.MsgPreVote, raftpb.MsgVote:
		l.activity.MarkActive()
	}
}

// announceIdleness precedes the sending of message.
func (l *loop) announceIdleness(message *raftpb.Message) {
	if message.GetType() == raftpb.MsgHeartbeat {
		if l.isLeaderIdle = l.activity.IsIdle(); l.isLeaderIdle {
			message.RejectHint = new(uint64(idleHeartbeatHint))
		}
	}
}

// getTickFactor returns by how much the loop's ticks are slowed. A leader slows only after it has announced that, so no
// follower expects a heartbeat sooner than it is sent.
func (l *loop) getTickFactor() int {
	if l.isLeaderIdle && (l.activity.IsIdle() || !l.GetLeadership().IsLeader) {
		return idleTickFactor
	}
	return 1
}

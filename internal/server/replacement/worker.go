package replacement

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
)

const (
	decisionInterval = 500 * time.Millisecond
	// failureDelay spaces the repetitions of an action that fails, each of which polls every group.
	failureDelay = 3 * time.Second
)

// Cluster is what a Worker needs from one term of the control group's leader.
type Cluster interface {
	GetClusterVersion() uint32
	// ListGroups returns Snapshot.Groups, from the latest polls, or from new ones if isFresh is set.
	ListGroups(ctx context.Context, isFresh bool) []*messagepb.GroupStatus
	// PerformAction returns once the group has applied action. After an error it may still do so.
	PerformAction(ctx context.Context, action Action) error
}

// Worker performs the decisions of a Planner.
type Worker struct {
	Limits   Limits
	Logger   *slog.Logger
	Registry Registry
	// latestPlan is nil outside Run.
	latestPlan atomic.Pointer[Plan]
}

// Run returns once ctx has ended. Calls must not overlap.
func (w *Worker) Run(ctx context.Context, cluster Cluster) {
	defer w.latestPlan.Store(nil)
	planner := Planner{Limits: w.Limits}
	decide := func(isFresh bool) Plan {
		groups := cluster.ListGroups(ctx, isFresh)
		now := time.Now()
		plan := planner.Decide(Snapshot{
			Now: now, ClusterVersion: cluster.GetClusterVersion(), Groups: groups, Spares: w.Registry.ListSpares(groups, now),
			IsFresh: isFresh,
		})
		w.latestPlan.Store(&plan)
		return plan
	}
	for notify.Sleep(ctx, decisionInterval) == nil {
		// The latest polls can precede the start of a wide outage, or a node's return, by seconds.
		if len(decide(false).Actions) > 0 {
			hasFailed := false
			for _, action := range decide(true).Actions {
				hasFailed = w.performAction(ctx, cluster, action) != nil || hasFailed
			}
			if hasFailed {
				_ = notify.Sleep(ctx, failureDelay)
			}
		}
	}
}

func (w *Worker) performAction(ctx context.Context, cluster Cluster, action Action) error {
	logger := w.Logger.With("changed_group", action.Group, "dead_node", action.NodeID, "replace_after", w.Limits.ReplaceAfter)
	err := cluster.PerformAction(ctx, action)
	switch {
	case err != nil:
		if ctx.Err() == nil {
			logger.Warn("cannot replace a dead node, and will retry", "error", err)
		}
	case action.Spare != nil:
		logger.Warn("a spare is replacing a dead node", "spare", action.Spare.Id, "spare_address", action.Spare.Address)
	case action.SuccessorID != 0:
		logger.Warn("a node was cut off only from its leader, so a voter that reaches it has taken over", "successor", action.SuccessorID)
	default:
		logger.Warn("removed a replacement that had died or joined another group")
	}
	return err
}

// AddToStatus sets the spares, and the groups' wait reasons and forecasts. It replaces the elements of status.Groups that it changes.
func (w *Worker) AddToStatus(status *messagepb.ClusterStatus) {
	status.Spares = w.Registry.ListSpares(status.Groups, time.Now())
	plan, planner := w.latestPlan.Load(), Planner{Limits: w.Limits}
	if plan == nil {
		return
	}
	for index, group := range status.Groups {
		// The plan is from earlier polls than status, so its node can have returned.
		waitReason, forecast := plan.WaitReasons[group.Id], planner.describeForecast(group, plan.Forecasts[group.Id])
		if planner.findDeadNode(group) == nil {
			waitReason = ""
		}
		if waitReason != "" || forecast != "" {
			status.Groups[index] = proto.CloneOf(group)
			status.Groups[index].ReplacementWaitReason, status.Groups[index].ReplacementForecast = waitReason, forecast
		}
	}
}

// Package balancer moves, splits and merges ranges without an operator. It runs on the control group's leader.
//
// It keeps each range's load for the last window in memory, from the polls that the control group makes anyway. In each
// round it lists the ranges, makes a decision, which is a pure function that calls package rebalance, and starts
// ordinary moves, splits, merges and leader transfers. Everything that keeps it from repeating itself follows from replicated
// records: the settings, the moves, and a bounded list of its other actions. A new leader only measures for a window.
package balancer

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc/status"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/server/rebalance"
)

const (
	// CancelReason and OperatorCancelReason are the abort reasons of a move that the balancer, or an operator, has cancelled.
	CancelReason, OperatorCancelReason = "cancelled by the balancer", "cancelled by the operator"

	// Rounds are at least minRoundInterval apart, and rangeInterval for each range. That bounds their share of a core.
	minRoundInterval, rangeInterval = 500 * time.Millisecond, 100 * time.Microsecond
	// maxRoundInterval applies while no move ends, and no split is pending.
	maxRoundInterval = 10 * time.Second
	// maxHistoryCount and maxFailureBytes bound the record of the actions other than moves.
	maxHistoryCount, maxFailureBytes = 256, 600
	// maxConcurrentCount bounds the splits, the transfers and the merges of one round.
	maxConcurrentCount = 16
)

// State is the cluster at one time. Nobody modifies it.
type State struct {
	Settings *bulkmoverpb.BalancerSettings
	// History has the actions other than started moves, oldest first.
	History []*bulkmoverpb.BalancerAction
	// PauseReason says why the cluster must not be changed now; "" if it may.
	PauseReason string
	// Groups is in order of ID, and can begin with the control group.
	Groups []*bulkmoverpb.GroupStatus
	// Ranges has every range, with the owner that it has according to the moves. Those of a partition are together, in
	// key order. It can be empty if there is a PauseReason.
	Ranges []*bulkmoverpb.Partition
	// IsMerging has the names of both ranges of each unfinished merge.
	IsMerging map[string]bool
	// KeptCopyRestrictions has a rebalance.Range.Restriction for each range whose next move or merge would end what an
	// operator needs of an earlier move.
	KeptCopyRestrictions map[string]string
	// EndedMoves is in the order of their ends.
	OpenMoves, EndedMoves []*bulkmoverpb.Move
	// These are the limits on the running moves of each group, and of the cluster.
	MaxOutgoingMoves, MaxIncomingMoves, MaxRunningMoves int
}

// Cluster is what the balancer observes and changes. A change is refused unless its settings are still the present ones.
type Cluster interface {
	// GetSettings returns the same pointer until the settings change.
	GetSettings() *bulkmoverpb.BalancerSettings
	CountOpenMoves() int
	// ListGroups returns the cached poll of each group, in order of ID. One without a leader has only its ID.
	ListGroups() []*bulkmoverpb.GroupStatus
	// ReadState calls each group for its ranges.
	ReadState(ctx context.Context) *State
	// SampleKeys and FindMiddleKey take the name of a range.
	SampleKeys(ctx context.Context, name string) (*bulkmoverpb.KeySample, error)
	FindMiddleKey(ctx context.Context, name string) (*bulkmoverpb.SplitPlan, error)

	StartMove(ctx context.Context, settings *bulkmoverpb.BalancerSettings, move rebalance.Move) error
	// CancelMove gives the move the abort reason CancelReason. It need not wait for its end.
	CancelMove(ctx context.Context, id uint64) error
	SplitPartition(ctx context.Context, settings *bulkmoverpb.BalancerSettings, partition string, key []byte) error
	// MergePartition joins the ranges that meet at key. It need not wait for the end of a merge that is recorded.
	MergePartition(ctx context.Context, settings *bulkmoverpb.BalancerSettings, partition string, key []byte) error
	OfferLeadership(ctx context.Context, settings *bulkmoverpb.BalancerSettings, groupID, nodeID uint64) error
	// SaveHistory replaces State.History.
	SaveHistory(actions []*bulkmoverpb.BalancerAction) error
}

// trigger is what starts a round early when it changes.
type trigger struct {
	settings                     *bulkmoverpb.BalancerSettings
	openMoveCount, drainingCount int
}

// round has the time until the next round: minInterval if its trigger has changed, and otherwise maxInterval.
type round struct {
	trigger                  trigger
	endTime                  time.Time
	minInterval, maxInterval time.Duration
}

// Balancer serves one term of a control leader.
type Balancer struct {
	cluster Cluster
	logger  *slog.Logger
	// getTime is time.Now, except in simulations.
	getTime func() time.Time
	// previousRound is used only by runRoundIfDue.
	previousRound round

	// decisionMutex is held while a decision is made, which calls the groups. A split or a merge read-locks it until
	// the load history knows of it.
	decisionMutex sync.RWMutex
	// mutex guards the fields below. Lock decisionMutex before it.
	mutex sync.Mutex
	loads *loadHistory
	// drainStartTimes has, by ID, when each draining group was first sampled.
	drainStartTimes map[uint64]time.Time
	// latest is nil before the first decision.
	latest    *decision
	decidedAt time.Time
	// keySamples has the first sample of each range that is to be split for its traffic, by name.
	keySamples map[string]timedSample
}

// New returns a Balancer that measures nothing until Run is called.
func New(cluster Cluster, logger *slog.Logger) *Balancer {
	return &Balancer{
		cluster: cluster, logger: logger, getTime: time.Now,
		loads: newLoadHistory(DefaultWindow), drainStartTimes: map[uint64]time.Time{}, keySamples: map[string]timedSample{},
	}
}

// Run returns once ctx has ended.
func (b *Balancer) Run(ctx context.Context) {
	var sampling sync.WaitGroup
	defer sampling.Wait()
	sampling.Go(func() {
		ticker := time.NewTicker(bulkmoverpb.LoadInterval)
		defer ticker.Stop()
		for {
			select {
			case <-ticker.C:
				b.sampleLoads()
			case <-ctx.Done():
				return
			}
		}
	})
	for notify.Sleep(ctx, minRoundInterval) == nil {
		b.runRoundIfDue(ctx)
	}
}

// updateWindow requires mutex.
func (b *Balancer) updateWindow(settings *bulkmoverpb.BalancerSettings) {
	if window := getWindow(settings); window != b.loads.window {
		b.loads = newLoadHistory(window)
	}
}

// sampleLoads must be called once in each LoadInterval.
func (b *Balancer) sampleLoads() {
	settings, groups := b.cluster.GetSettings(), b.cluster.ListGroups()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.updateWindow(settings)
	b.loads.addSample(groups)
	drainStartTimes := map[uint64]time.Time{}
	for _, group := range groups {
		if startTime, isKnown := b.drainStartTimes[group.Id]; isKnown && group.Draining {
			drainStartTimes[group.Id] = startTime
		} else if group.Draining {
			drainStartTimes[group.Id] = b.getTime()
		}
	}
	b.drainStartTimes = drainStartTimes
}

func getMinInterval(state *State) time.Duration {
	return max(minRoundInterval, time.Duration(len(state.Ranges))*rangeInterval)
}

// makeDecision requires decisionMutex.
func (b *Balancer) makeDecision(ctx context.Context) *decision {
	state := b.cluster.ReadState(ctx)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.updateWindow(state.Settings)
	b.loads.addListing(state.Ranges)
	made := decide(state, b.loads, b.drainStartTimes, b.getTime())
	// The groups whose calls a caller's departure has ended are not unavailable.
	if ctx.Err() == nil {
		b.latest, b.decidedAt = made, b.getTime()
	}
	return made
}

// GetStatus returns an immutable status. It reuses a decision that is as recent as a round's could be, and an older one
// instead of waiting for a group that delays a round.
func (b *Balancer) GetStatus(ctx context.Context) *bulkmoverpb.BalancerStatus {
	getLatest := func() (status *bulkmoverpb.BalancerStatus, overdueTime time.Duration) {
		settings := b.cluster.GetSettings()
		b.mutex.Lock()
		defer b.mutex.Unlock()
		if b.latest == nil || b.latest.state.Settings != settings {
			return nil, 0
		}
		return b.latest.status, b.getTime().Sub(b.decidedAt) - getMinInterval(b.latest.state)
	}
	if !b.decisionMutex.TryLock() {
		if status, overdueTime := getLatest(); status != nil && overdueTime < 2*maxRoundInterval {
			return status
		}
		b.decisionMutex.Lock()
	}
	defer b.decisionMutex.Unlock()
	if status, overdueTime := getLatest(); status != nil && overdueTime < 0 {
		return status
	}
	return b.makeDecision(ctx).status
}

// GetCachedStatus returns the status of the latest round without calling a group. Unless the balancer is enabled, that
// has only the settings.
func (b *Balancer) GetCachedStatus() *bulkmoverpb.BalancerStatus {
	settings := b.cluster.GetSettings()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !settings.IsEnabled || b.latest == nil || b.latest.state.Settings != settings {
		return &bulkmoverpb.BalancerStatus{Settings: settings}
	}
	return b.latest.status
}

// runRoundIfDue makes and executes a decision, if the balancer is enabled and that is due.
func (b *Balancer) runRoundIfDue(ctx context.Context) {
	present, previous := trigger{settings: b.cluster.GetSettings(), openMoveCount: b.cluster.CountOpenMoves()}, b.previousRound
	b.mutex.Lock()
	present.drainingCount = len(b.drainStartTimes)
	b.mutex.Unlock()
	age := b.getTime().Sub(previous.endTime)
	if !present.settings.IsEnabled || age < previous.minInterval || age < previous.maxInterval && present == previous.trigger {
		return
	}
	b.decisionMutex.Lock()
	made := b.makeDecision(ctx)
	b.decisionMutex.Unlock()
	state := made.state
	if !state.Settings.IsEnabled || ctx.Err() != nil {
		return
	}
	for _, id := range made.obsoleteMoveIDs {
		b.logFailure("cancel a move", b.cluster.CancelMove(ctx, id))
	}
	var actions []*bulkmoverpb.BalancerAction
	for _, move := range made.moves {
		switch err := b.cluster.StartMove(ctx, state.Settings, move); {
		case err == nil:
			present.openMoveCount++
		case isFinalRefusal(err):
			actions = append(actions, b.endAction(newMoveAction(move), err))
		default:
			b.logFailure("start a move", err)
		}
	}
	if actions = append(actions, b.runOtherActions(ctx, made)...); len(actions) > 0 {
		actions = slices.Concat(state.History, actions)
		b.logFailure("record its actions", b.cluster.SaveHistory(actions[max(0, len(actions)-maxHistoryCount):]))
	}
	maxInterval := min(max(getWindow(state.Settings)/maxPeriodsPerWindow, bulkmoverpb.LoadInterval), maxRoundInterval)
	if len(made.splits)+len(made.transfers) > 0 {
		maxInterval = minRoundInterval
	}
	b.previousRound = round{present, b.getTime(), getMinInterval(state), maxInterval}
}

func (b *Balancer) logFailure(operation string, err error) {
	if err != nil {
		b.logger.Warn("the balancer cannot "+operation, "error", err)
	}
}

// runOtherActions executes the splits, the transfers and the merges of made, and returns those that have a result.
func (b *Balancer) runOtherActions(ctx context.Context, made *decision) []*bulkmoverpb.BalancerAction {
	splits, transfers := made.splits[:min(len(made.splits), maxConcurrentCount)], made.transfers[:min(len(made.transfers), maxConcurrentCount)]
	b.mutex.Lock()
	maps.DeleteFunc(b.keySamples, func(name string, _ timedSample) bool {
		return !slices.ContainsFunc(splits, func(split rebalance.Split) bool { return split.Range.Name == name })
	})
	b.mutex.Unlock()
	actions := make([]*bulkmoverpb.BalancerAction, len(splits)+len(transfers)+len(made.merges))
	var calls sync.WaitGroup
	for index, split := range splits {
		calls.Go(func() { actions[index] = b.runSplit(ctx, made.state.Settings, split) })
	}
	for index, proposed := range transfers {
		calls.Go(func() {
			transfer := &bulkmoverpb.BalancerAction{Kind: proposed.Kind, Group: proposed.Group, NodeId: proposed.NodeId, Reason: proposed.Reason}
			actions[len(splits)+index] = b.endAction(transfer, b.cluster.OfferLeadership(ctx, made.state.Settings, transfer.Group, transfer.NodeId))
		})
	}
	for index, each := range made.merges {
		calls.Go(func() { actions[len(splits)+len(transfers)+index] = b.runMerge(ctx, made.state.Settings, each) })
	}
	calls.Wait()
	return slices.DeleteFunc(actions, func(action *bulkmoverpb.BalancerAction) bool { return action == nil })
}

func isFinalRefusal(err error) bool {
	refusal := bulkmoverpb.GetRefusal(err)
	return refusal != nil && !refusal.IsRetryable()
}

// endAction sets the time and the failure of action, and returns it.
func (b *Balancer) endAction(action *bulkmoverpb.BalancerAction, err error) *bulkmoverpb.BalancerAction {
	if action.UnixMs = b.getTime().UnixMilli(); err != nil {
		message := status.Convert(err).Message()
		action.Failure = strings.ToValidUTF8(message[:min(len(message), maxFailureBytes)], "")
	}
	return action
}

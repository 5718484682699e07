package balancer

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/server/rebalance"
)

const (
	// maxPlannedCount bounds the moves and splits of one decision, and maxDrainMoveCount those out of one draining group.
	maxPlannedCount, maxDrainMoveCount = 256, 8
	// maxNoteCount and maxRecentCount bound a status. The latter does not count open moves.
	maxNoteCount, maxRecentCount = 20, 20
	// drainDelay leaves a group that was just marked as draining to the command that has marked it.
	drainDelay = 30 * time.Second
	// A group counts as hot, before that has lasted, once its recent load is above hotRatio times its target.
	hotRatio = 1.3
)

// decision is what the balancer would do in one State.
type decision struct {
	state  *State
	status *bulkmoverpb.BalancerStatus
	// The lists have what may start now. Each move has a free slot.
	moves     []rebalance.Move
	splits    []rebalance.Split
	merges    []merge
	transfers []*bulkmoverpb.BalancerAction
	// obsoleteMoveIDs lists the balancer's open moves that an operator's later command contradicts.
	obsoleteMoveIDs []uint64
}

// decider computes one decision. It does no I/O and has no clock.
type decider struct {
	*decision
	loads *loadHistory
	now   time.Time
	// drainStartTimes has, by ID, when the balancer first saw each group that is draining in the state.
	drainStartTimes map[uint64]time.Time
	restrictions    *restrictions
	// isWaiting is set if an action is needed, but may not start yet.
	isWaiting bool
}

// decide requires that loads has the listing of state.
func decide(state *State, loads *loadHistory, drainStartTimes map[uint64]time.Time, now time.Time) *decision {
	d := &decider{loads: loads, now: now, drainStartTimes: map[uint64]time.Time{}, restrictions: newRestrictions(state, now)}
	for _, group := range state.Groups {
		if group.Draining {
			d.drainStartTimes[group.Id] = cmp.Or(drainStartTimes[group.Id], now)
		}
	}
	d.decision = &decision{state: state, status: &bulkmoverpb.BalancerStatus{
		Settings: state.Settings, PauseReason: cmp.Or(state.PauseReason, findUpgrade(state.Groups)),
		RecentActions: listRecentActions(state), MovedBytesLastDay: d.restrictions.movedBytes,
	}}
	d.findObsoleteMoves()
	if d.status.PauseReason != "" {
		return d.decision
	}
	if missingTime := loads.getMissingTime(); missingTime > 0 {
		d.status.PauseReason = fmt.Sprintf("it measures the load for another %v", missingTime)
		return d.decision
	}
	ranges, conditions := d.measureCluster()
	cluster := rebalance.NewCluster(rebalance.All, &bulkmoverpb.ClusterStatus{Groups: state.Groups, Moves: state.OpenMoves}, ranges, conditions)
	plan := d.buildPlan(cluster, conditions)
	d.proposeTransfers(plan)
	d.proposeSplits(plan)
	d.proposeMoves(slices.Concat(plan.Moves, d.proposeMerges(cluster, plan, ranges, conditions)))
	if hours := state.Settings.Hours; !isWithinHours(hours, now) {
		d.status.PauseReason = fmt.Sprintf("it acts only during %s UTC", FormatHours(hours))
		d.moves, d.splits, d.merges, d.transfers = nil, nil, nil, nil
	}
	d.status.IsBalanced = !d.isWaiting && len(d.status.ProposedActions) == 0 && !slices.ContainsFunc(state.OpenMoves, isOwn)
	if omittedCount := len(d.status.Notes) - maxNoteCount; omittedCount > 0 {
		d.status.Notes = append(d.status.Notes[:maxNoteCount], fmt.Sprintf("There are %d more notes.", omittedCount))
	}
	return d.decision
}

// findUpgrade returns a pause reason if the nodes run different releases.
func findUpgrade(groups []*bulkmoverpb.GroupStatus) string {
	var first *bulkmoverpb.NodeStatus
	for _, group := range groups {
		for _, node := range group.Nodes {
			if !node.Live || node.Version == "" {
				continue
			}
			if first = cmp.Or(first, node); node.Version != first.Version {
				return fmt.Sprintf("an upgrade is in progress: node %d runs version %s, and node %d runs %s",
					first.Id, first.Version, node.Id, node.Version)
			}
		}
	}
	return ""
}

func (d *decider) findObsoleteMoves() {
	for _, move := range d.state.OpenMoves {
		if _, isDraining := d.drainStartTimes[move.DestinationGroup]; isOwn(move) && (isDraining || d.restrictions.isPinned(move.Partition)) {
			d.obsoleteMoveIDs = append(d.obsoleteMoveIDs, move.Id)
		}
	}
}

func (d *decider) addNote(format string, arguments ...any) {
	d.status.Notes = append(d.status.Notes, fmt.Sprintf(format, arguments...))
}

// buildPlan plans the drains, and then the balance.
func (d *decider) buildPlan(cluster *rebalance.Cluster, conditions map[uint64]rebalance.Condition) *rebalance.Plan {
	for _, usage := range cluster.ListUsage() {
		d.status.Groups = append(d.status.Groups, &bulkmoverpb.BalancerGroup{
			Id: usage.ID, RequestsPerSecond: usage.Load, UsedCores: usage.UsedCores, LogicalBytes: usage.LogicalBytes,
			PartitionCount: uint64(usage.PartitionCount), LoadRatio: usage.LoadRatio, SizeRatio: usage.SizeRatio,
		})
		startTime, isDraining := d.drainStartTimes[usage.ID]
		d.isWaiting = d.isWaiting || usage.IsHot || isDraining && usage.PartitionCount > 0
		switch {
		case !isDraining && !usage.IsHot && usage.PeakLoadRatio > hotRatio:
			d.isWaiting = true
			d.addNote("The load of group %d has been %.0f%% of its target, but that has not lasted for the window of %v.",
				usage.ID, 100*usage.PeakLoadRatio, d.loads.window)
		case !isDraining && usage.PartitionCount == 0 && conditions[usage.ID].Restriction != "":
			d.isWaiting = true // It has no target, so the others can look balanced.
			d.addNote("Group %d is empty, but it %s.", usage.ID, conditions[usage.ID].Restriction)
		case !isDraining && usage.Obstacle != "":
			d.isWaiting = true
			d.addNote("Group %d has room for more, but it %s.", usage.ID, usage.Obstacle)
		case !isDraining || usage.PartitionCount == 0:
		case d.now.Sub(startTime) < drainDelay:
			d.addNote("Group %d is draining. The balancer leaves that to 'bulkmover group drain' for %v.", usage.ID, drainDelay)
		default:
			if note := cluster.AddDrainMoves(usage.ID, min(maxDrainMoveCount, maxPlannedCount/2-cluster.CountMoves())); note != "" {
				d.addNote("%s", note)
			}
		}
	}
	plan := cluster.PlanBalance(maxPlannedCount)
	d.status.Notes = append(d.status.Notes, plan.Notes...)
	// An imbalance may last only as long as some group's condition does.
	for _, condition := range conditions {
		d.isWaiting = d.isWaiting || len(plan.Notes) > 0 && condition.Degradation+condition.Restriction != ""
	}
	return plan
}

// measureCluster returns each range with its load and its restrictions, and the condition of each group.
func (d *decider) measureCluster() ([]rebalance.Range, map[uint64]rebalance.Condition) {
	conditions, periodCount := d.loads.health.ListConditions(), d.loads.countKnownPeriods()
	// periodRates has each group's request rate in each period, with the ranges that it will have.
	periodRates, destinations, unavailableNames := map[uint64][]float64{}, map[string]uint64{}, map[uint64]string{}
	for _, move := range d.state.OpenMoves {
		destinations[move.Partition] = move.DestinationGroup
	}
	for _, group := range d.state.Groups {
		periodRates[group.Id] = make([]float64, periodCount)
	}
	// pendingRates has the load of each group that may have lasted after the next period.
	pendingRates := map[uint64]float64{}
	ranges := make([]rebalance.Range, len(d.state.Ranges))
	for index, listed := range d.state.Ranges {
		measured := d.loads.estimateRange(listed.Name, periodRates[cmp.Or(destinations[listed.Name], listed.Group)])
		ranges[index] = rebalance.Range{
			Partition: listed, Load: float64(measured.lasting.requestRate), TransientLoad: measured.transientRate,
			UsedCores: float64(measured.lasting.usedCores),
		}
		if measured.isChanging {
			pendingRates[listed.Group] += measured.transientRate
		}
		if d.restrictions.restrictRange(&ranges[index]); listed.UnavailableReason != "" {
			unavailableNames[listed.Group] = listed.Name
		}
	}
	totalRates, totalCoreCount := make([]float64, periodCount), 0.0
	for _, group := range d.state.Groups {
		for age, rate := range periodRates[group.Id] {
			totalRates[age] += rate
		}
		if group.Id != 0 && !group.Draining {
			totalCoreCount += float64(group.LeaderCoreCount)
		}
	}
	for _, group := range d.state.Groups {
		condition := conditions[group.Id]
		condition.Restriction = cmp.Or(findOutage(group), d.restrictions.groups[group.Id])
		if name := unavailableNames[group.Id]; name != "" && condition.Restriction == "" {
			condition.Restriction = "has not described " + rebalance.FormatLabel(name, nil)
		}
		for age, rate := range periodRates[group.Id] {
			target := totalRates[age] * float64(group.LeaderCoreCount) / max(totalCoreCount, 1)
			// Random arrivals alone put the extremes of periodCount periods about this far from their mean. A lasting load
			// errs low, so a group that seems underused gets only half of that allowance.
			noise := math.Sqrt(math.Log(float64(periodCount))) * d.loads.computeRandomError(target)
			condition.HasHadLowLoad = condition.HasHadLowLoad || rate+noise <= target*(1+rebalance.Tolerance/2) || pendingRates[group.Id] > target*rebalance.Tolerance
			condition.HasHadHighLoad = condition.HasHadHighLoad || rate-noise/2 >= target*(1-rebalance.Tolerance/2)
		}
		// Without this, a cluster would count as balanced while it cannot see a group.
		d.isWaiting = d.isWaiting || group.Id != 0 && (group.LeaderNodeId == 0 || unavailableNames[group.Id] != "")
		conditions[group.Id] = condition
	}
	return ranges, conditions
}

// findOutage returns a rebalance.Condition.Restriction if group lacks its leader or a node, or is adding one. Its repair goes first.
func findOutage(group *bulkmoverpb.GroupStatus) string {
	if index := slices.IndexFunc(group.Nodes, func(node *bulkmoverpb.NodeStatus) bool { return node.Live && !node.Voter }); index >= 0 {
		return fmt.Sprintf("is copying its partitions to node %d", group.Nodes[index].Id)
	}
	return rebalance.FindExclusion(&bulkmoverpb.GroupStatus{LeaderNodeId: group.LeaderNodeId, Nodes: group.Nodes})
}

func (d *decider) proposeSplits(plan *rebalance.Plan) {
	for _, split := range plan.Splits {
		d.splits, d.status.ProposedActions = append(d.splits, split), append(d.status.ProposedActions, newSplitAction(split))
	}
}

func newMoveAction(move rebalance.Move) *bulkmoverpb.BalancerAction {
	return &bulkmoverpb.BalancerAction{
		Kind: bulkmoverpb.BalancerAction_KIND_MOVE, Partition: move.Partition, Bounds: move.GetBounds(), Group: move.SourceGroup,
		DestinationGroup: move.DestinationGroup, LogicalBytes: move.LogicalBytes, Reason: move.Reason,
	}
}

func newSplitAction(split rebalance.Split) *bulkmoverpb.BalancerAction {
	return newRangeAction(bulkmoverpb.BalancerAction_KIND_SPLIT, split.Range, split.Reason)
}

func newRangeAction(kind bulkmoverpb.BalancerAction_Kind, subject *bulkmoverpb.Partition, reason string) *bulkmoverpb.BalancerAction {
	return &bulkmoverpb.BalancerAction{
		Kind: kind, Partition: subject.Name, Bounds: subject.Bounds, Group: subject.Group, LogicalBytes: subject.LogicalBytes, Reason: reason,
	}
}

// proposeMoves selects the moves that would run at once. None is queued, so each is chosen from the latest load, and
// an operator's move waits behind none that has yet to start.
func (d *decider) proposeMoves(moves []rebalance.Move) {
	settings, usedBytes, ownCount := d.state.Settings, d.restrictions.movedBytes, 0
	outgoingCounts, incomingCounts := map[uint64]int{}, map[uint64]int{}
	for _, move := range d.state.OpenMoves {
		outgoingCounts[move.SourceGroup]++
		incomingCounts[move.DestinationGroup]++
		if isOwn(move) {
			ownCount++
		}
	}
	// A later move of the plan can rely on the room that an earlier one makes.
	hasDeferredMove, isTransferring, exceedsBudget := map[uint64]bool{}, map[uint64]bool{}, false
	for _, transfer := range d.transfers {
		isTransferring[transfer.Group] = true
	}
	for _, move := range moves {
		source, destination := move.SourceGroup, move.DestinationGroup
		d.status.ProposedActions = append(d.status.ProposedActions, newMoveAction(move))
		isOverBudget := settings.MaxBytesPerDay != 0 && usedBytes+move.LogicalBytes > settings.MaxBytesPerDay
		if exceedsBudget = exceedsBudget || isOverBudget; isOverBudget || hasDeferredMove[destination] || isTransferring[source] ||
			outgoingCounts[source] >= d.state.MaxOutgoingMoves || incomingCounts[destination] >= d.state.MaxIncomingMoves ||
			ownCount >= int(settings.MaxMoveCount) || len(d.state.OpenMoves)+len(d.moves) >= d.state.MaxRunningMoves {
			hasDeferredMove[source] = true
			continue
		}
		d.moves, usedBytes, ownCount = append(d.moves, move), usedBytes+move.LogicalBytes, ownCount+1
		outgoingCounts[source]++
		incomingCounts[destination]++
	}
	if exceedsBudget {
		d.status.Notes = slices.Insert(d.status.Notes, 0, fmt.Sprintf("Moves wait for the limit of %s per day, of which %s are used.",
			humanize.Bytes(settings.MaxBytesPerDay), humanize.Bytes(usedBytes)))
	}
}

// listRecentActions returns BalancerStatus.recent_actions.
func listRecentActions(state *State) []*bulkmoverpb.BalancerAction {
	convertMove := func(move *bulkmoverpb.Move) *bulkmoverpb.BalancerAction {
		return &bulkmoverpb.BalancerAction{
			Kind: bulkmoverpb.BalancerAction_KIND_MOVE, UnixMs: move.CreatedUnixMs, Partition: move.Partition, Bounds: move.Bounds,
			Group: move.SourceGroup, DestinationGroup: move.DestinationGroup, LogicalBytes: move.Progress.GetTotalBytes(),
			Reason: move.BalancerReason, MoveId: move.Id, IsOpen: move.EndedUnixMs == 0, Failure: move.Progress.GetAbortReason(),
		}
	}
	compareNewestFirst := func(a, b *bulkmoverpb.BalancerAction) int {
		return cmp.Or(cmp.Compare(b.UnixMs, a.UnixMs), cmp.Compare(b.MoveId, a.MoveId))
	}
	var actions []*bulkmoverpb.BalancerAction
	for _, move := range slices.Backward(state.EndedMoves) {
		if isOwn(move) && len(actions) < maxRecentCount {
			actions = append(actions, convertMove(move))
		}
	}
	actions = append(actions, state.History[max(0, len(state.History)-maxRecentCount):]...)
	slices.SortStableFunc(actions, compareNewestFirst)
	actions = actions[:min(len(actions), maxRecentCount)]
	for _, move := range state.OpenMoves {
		if isOwn(move) {
			actions = append(actions, convertMove(move))
		}
	}
	slices.SortStableFunc(actions, compareNewestFirst)
	return actions
}

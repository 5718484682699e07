package balancer

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/internal/server/rebalance"
)

// A merged range is far below what a split needs, both in its load and in its size.
const (
	// A range is idle while no period has maxIdleRate requests per second. Two neighbors merge once both have been idle for
	// idleFactor windows, times backoffFactor for each recent merge of their keys that a split has undone.
	maxIdleRate, idleFactor = 10, 12
	// Together they have at most mergedSizeFraction of a group's bytes, within these limits.
	mergedSizeFraction                     = 0.05
	minMergedByteLimit, maxMergedByteLimit = 4 << 20, 1 << 30
)

// merge joins upper with its lower neighbor, which is in the same group.
type merge struct {
	lowerName string
	upper     *bulkmoverpb.Partition
	reason    string
}

func (m merge) newAction() *bulkmoverpb.BalancerAction {
	return newRangeAction(bulkmoverpb.BalancerAction_KIND_MERGE, m.upper, m.reason)
}

// runMerge returns nil if a passing fault has prevented the merge.
func (b *Balancer) runMerge(ctx context.Context, settings *bulkmoverpb.BalancerSettings, started merge) *bulkmoverpb.BalancerAction {
	b.decisionMutex.RLock()
	defer b.decisionMutex.RUnlock()
	err := b.cluster.MergePartition(ctx, settings, messagepb.GetPartitionName(started.upper.Name), started.upper.Bounds.StartKey)
	if err != nil && !isFinalRefusal(err) {
		b.logFailure("merge two ranges", err)
		return nil
	}
	if err == nil {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.loads.markMerging(started.lowerName, started.upper.Name)
	}
	return b.endAction(started.newAction(), err)
}

// proposeMerges returns the moves that bring idle neighbors into one group. It proposes at most one action for each group.
func (d *decider) proposeMerges(
	cluster *rebalance.Cluster, plan *rebalance.Plan, ranges []rebalance.Range, conditions map[uint64]rebalance.Condition,
) (moves []rebalance.Move) {
	isBusy, totalBytes := map[uint64]bool{}, uint64(0)
	for _, usage := range d.status.Groups {
		condition := conditions[usage.Id]
		_, isDraining := d.drainStartTimes[usage.Id]
		totalBytes += usage.LogicalBytes
		isBusy[usage.Id] = isDraining || condition.Restriction != "" || condition.Degradation != ""
	}
	for _, move := range d.state.OpenMoves {
		isBusy[move.SourceGroup], isBusy[move.DestinationGroup] = true, true
	}
	for _, move := range plan.Moves {
		isBusy[move.SourceGroup], isBusy[move.DestinationGroup] = true, true
	}
	for _, split := range plan.Splits {
		isBusy[split.Range.Group] = true
	}
	for _, each := range ranges {
		if d.state.IsMerging[each.Name] {
			isBusy[each.Group], d.isWaiting = true, true
		}
	}
	maxBytes := min(max(uint64(mergedSizeFraction*float64(totalBytes)/float64(max(len(d.status.Groups), 1))), minMergedByteLimit), maxMergedByteLimit)
	for index := 1; index < len(ranges) && len(moves)+len(d.merges) < maxConcurrentCount; index++ {
		lower, upper := &ranges[index-1], &ranges[index]
		if !areNeighbors(lower.Partition, upper.Partition) || isBusy[lower.Group] || isBusy[upper.Group] ||
			lower.LogicalBytes+upper.LogicalBytes > maxBytes || !d.mayMerge(lower) || !d.mayMerge(upper) {
			continue
		}
		idleTime := min(d.loads.getIdleTime(lower.Name), d.loads.getIdleTime(upper.Name))
		if !d.restrictions.isIdleEnough(upper.Partition, idleTime) {
			continue
		}
		reason := fmt.Sprintf("it and its lower neighbor have %s, and have been idle for %v", humanize.Bytes(lower.LogicalBytes+upper.LogicalBytes), idleTime)
		switch {
		case lower.Group == upper.Group:
			proposed := merge{lowerName: lower.Name, upper: upper.Partition, reason: reason}
			d.merges, d.status.ProposedActions = append(d.merges, proposed), append(d.status.ProposedActions, proposed.newAction())
		case cluster.StaysBalanced(upper.Name, upper.Group, lower.Group):
			move := rebalance.NewMove(upper.Partition, upper.Group, lower.Group)
			move.Reason = "of a merge: " + reason
			moves = append(moves, move)
		default:
			continue
		}
		isBusy[lower.Group], isBusy[upper.Group] = true, true
	}
	return moves
}

func areNeighbors(lower, upper *bulkmoverpb.Partition) bool {
	return upper.Bounds != nil && len(upper.Bounds.StartKey) > 0 && bytes.Equal(lower.Bounds.GetEndKey(), upper.Bounds.StartKey) &&
		messagepb.GetPartitionName(lower.Name) == messagepb.GetPartitionName(upper.Name)
}

// mayMerge is false while a former group keeps its copy of the range, and soon after an operator's move.
func (d *decider) mayMerge(merged *rebalance.Range) bool {
	moves := d.restrictions.endedMoves[merged.Name]
	return merged.Restriction == "" && merged.UnavailableReason == "" && !merged.IsDigestProvisional && (merged.Cooldown == "" || isOwn(moves[len(moves)-1])) &&
		!slices.ContainsFunc(moves, func(move *bulkmoverpb.Move) bool { return move.Progress.GetSourceRetained() })
}

// isIdleEnough reports whether upper and its lower neighbor may merge after idleTime. A failed merge backs off.
func (r *restrictions) isIdleEnough(upper *bulkmoverpb.Partition, idleTime time.Duration) bool {
	factor, isMerged := idleFactor, false
	for _, action := range r.rangeActions[messagepb.GetPartitionName(upper.Name)] {
		switch isMerge := action.Kind == bulkmoverpb.BalancerAction_KIND_MERGE; {
		case isMerge && action.Failure != "" && action.Partition == upper.Name:
			if factor *= backoffFactor; r.now.Before(r.addWindows(action.UnixMs, factor)) {
				return false
			}
		case action.Failure != "":
		case isMerge:
			isMerged = true
		case isMerged && containsBounds(action.Bounds, upper.Bounds):
			factor, isMerged = factor*backoffFactor, false
		}
		factor = min(factor, memoryFactor)
	}
	return idleTime >= time.Duration(factor)*getWindow(r.settings)
}

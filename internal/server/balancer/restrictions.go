package balancer

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/internal/server/rebalance"
)

// Each waiting time is a multiple of the window, or of the duration of the move that causes it if that is longer. They all
// follow from the replicated moves and actions, so a new control leader keeps them. See journal/balancer.md.
const (
	// memoryFactor is how long an action counts, and how long a range does not return to a group. By default that is a
	// little over a day, so that a daily cycle moves nothing back and forth.
	memoryFactor = 300
	// A range that the balancer has moved more than once stays for cooldownFactor to the power of that number. It stays
	// for operatorFactor after an operator has moved it or has cancelled its move.
	cooldownFactor, operatorFactor = 2, 12
	// The wait after an abort, or after a split that cannot help, is backoffFactor, to the power of their number in a row.
	backoffFactor = 4
	// A group backs off too once the moves of this many different ranges have aborted in a row.
	maxAbortedRangeCount = 3
	// A range that descends from freeSplitCount recent splits for traffic backs off before each further one.
	freeSplitCount = 3
)

// restrictions has what the earlier actions forbid at one time.
type restrictions struct {
	now       time.Time
	settings  *bulkmoverpb.BalancerSettings
	isMerging map[string]bool
	// keptCopies is State.KeptCopyRestrictions.
	keptCopies map[string]string
	// endedMoves has the moves that still count, by range name, in the order of their ends.
	endedMoves map[string][]*bulkmoverpb.Move
	// rangeActions has the splits, merges and refused moves that still count, by partition, oldest first.
	rangeActions map[string][]*bulkmoverpb.BalancerAction
	// groups has rebalance.Condition.Restriction, by group ID.
	groups map[uint64]string
	// movedBytes is what counts against max_bytes_per_day.
	movedBytes uint64
}

func isOwn(move *bulkmoverpb.Move) bool { return move.BalancerReason != "" }

func isCompleted(move *bulkmoverpb.Move) bool {
	return move.Progress.GetState() == bulkmoverpb.MoveState_MOVE_STATE_COMPLETED
}

func newRestrictions(state *State, now time.Time) *restrictions {
	r := &restrictions{
		now: now, settings: state.Settings, isMerging: state.IsMerging, endedMoves: map[string][]*bulkmoverpb.Move{},
		rangeActions: map[string][]*bulkmoverpb.BalancerAction{}, groups: map[uint64]string{}, keptCopies: state.KeptCopyRestrictions,
	}
	abortsByGroup := map[uint64][]*bulkmoverpb.Move{}
	for _, move := range state.EndedMoves {
		if !now.Before(r.getDeadline(move, memoryFactor)) {
			continue
		}
		r.endedMoves[move.Partition] = append(r.endedMoves[move.Partition], move)
		for _, id := range []uint64{move.SourceGroup, move.DestinationGroup} {
			if isCompleted(move) {
				delete(abortsByGroup, id)
			} else if isOwn(move) && !IsCancelled(move) {
				abortsByGroup[id] = append(abortsByGroup[id], move)
			}
		}
	}
	for id, aborts := range abortsByGroup {
		r.addGroupBackoff(id, aborts)
	}
	for _, move := range slices.Concat(state.EndedMoves, state.OpenMoves) {
		if isOwn(move) && now.Sub(time.UnixMilli(move.CreatedUnixMs)) < 24*time.Hour {
			r.movedBytes += move.Progress.GetTotalBytes()
		}
	}
	for _, move := range state.OpenMoves {
		if !isOwn(move) {
			restriction := fmt.Sprintf("takes part in move %d of an operator", move.Id)
			r.groups[move.SourceGroup], r.groups[move.DestinationGroup] = restriction, restriction
		}
	}
	for _, action := range state.History {
		if action.Partition != "" && now.Before(r.addWindows(action.UnixMs, memoryFactor)) {
			partition := messagepb.GetPartitionName(action.Partition)
			r.rangeActions[partition] = append(r.rangeActions[partition], action)
		}
	}
	return r
}

// IsCancelled reports whether an operator or the balancer has ended move.
func IsCancelled(move *bulkmoverpb.Move) bool {
	reason := move.Progress.GetAbortReason()
	return reason == OperatorCancelReason || reason == CancelReason
}

// getDeadline returns the time that is factor windows, or factor times its duration, after the end of move.
func (r *restrictions) getDeadline(move *bulkmoverpb.Move, factor int) time.Time {
	var durationMs int64
	// The duration of an operator's move can include a pause, or a held cutover.
	if isOwn(move) && move.StartedUnixMs != 0 {
		durationMs = move.EndedUnixMs - move.StartedUnixMs
	}
	return time.UnixMilli(move.EndedUnixMs + int64(min(factor, memoryFactor))*max(durationMs, int64(r.settings.WindowMs)))
}

func (r *restrictions) addWindows(unixMs int64, factor int) time.Time {
	return time.UnixMilli(unixMs + int64(min(factor, memoryFactor))*int64(r.settings.WindowMs))
}

// raiseToPower stops at memoryFactor.
func raiseToPower(base, exponent int) int {
	power := 1
	for range exponent {
		power = min(power*base, memoryFactor)
	}
	return power
}

func (r *restrictions) formatWait(deadline time.Time) string {
	return deadline.Sub(r.now).Truncate(time.Second).String()
}

func (r *restrictions) addGroupBackoff(id uint64, aborts []*bulkmoverpb.Move) {
	names := map[string]bool{}
	for _, move := range aborts {
		names[move.Partition] = true
	}
	latest := aborts[len(aborts)-1]
	deadline := r.getDeadline(latest, raiseToPower(backoffFactor, 1+(len(aborts)-maxAbortedRangeCount)/2))
	if len(names) >= maxAbortedRangeCount && r.now.Before(deadline) {
		r.groups[id] = fmt.Sprintf("waits for %s, since its last %d moves were aborted (%s)",
			r.formatWait(deadline), len(aborts), latest.Progress.GetAbortReason())
	}
}

func (r *restrictions) isPinned(name string) bool {
	return containsSorted(r.settings.PinnedPartitions, messagepb.GetPartitionName(name))
}

// restrictRange sets the fields of restricted that limit a plan.
func (r *restrictions) restrictRange(restricted *rebalance.Range) {
	isHeldByOperator := r.applyMoves(restricted)
	for _, action := range r.rangeActions[messagepb.GetPartitionName(restricted.Name)] {
		if action.Kind == bulkmoverpb.BalancerAction_KIND_MOVE && action.Partition == restricted.Name && r.now.Before(r.addWindows(action.UnixMs, 1)) {
			restricted.Restriction = fmt.Sprintf("was refused a move (%s)", action.Failure)
		}
	}
	switch {
	case r.keptCopies[restricted.Name] != "":
		restricted.Restriction = r.keptCopies[restricted.Name]
	case r.isPinned(restricted.Name):
		restricted.Restriction = "is pinned"
	case r.isMerging[restricted.Name]:
		restricted.Restriction = "is being merged"
	case restricted.AtomicPrefix == nil:
		restricted.SplitRestriction = "it cannot be split without an atomic prefix; see 'bulkmover partition set'"
	case isHeldByOperator:
		restricted.SplitRestriction = "it " + restricted.Cooldown + ", and is not split until then"
	default:
		restricted.SplitRestriction = r.findSplitRestriction(restricted.Partition)
		restricted.IsSplittable = restricted.SplitRestriction == ""
	}
}

// applyMoves restricts a range after its earlier moves.
func (r *restrictions) applyMoves(restricted *rebalance.Range) (isHeldByOperator bool) {
	var latest *bulkmoverpb.Move
	completedCount, abortCount := 0, 0
	for _, move := range r.endedMoves[restricted.Name] {
		// A lower part has the name of the range that it was split from, but not its past.
		if move.Id < restricted.CreationId || !bytes.Equal(move.Bounds.GetEndKey(), restricted.Bounds.GetEndKey()) {
			continue
		}
		if latest, abortCount = move, abortCount+1; isCompleted(move) {
			completedCount, abortCount = completedCount+1, 0
			restricted.FormerGroupIDs = append(restricted.FormerGroupIDs, move.SourceGroup)
		}
	}
	if latest == nil {
		return false
	}
	restricted.HasAborted = abortCount > 0
	describeWait := func(factor int, format string, arguments ...any) string {
		if deadline := r.getDeadline(latest, factor); r.now.Before(deadline) {
			return fmt.Sprintf("stays for %s after ", r.formatWait(deadline)) + fmt.Sprintf(format, arguments...)
		}
		return ""
	}
	switch reason := latest.Progress.GetAbortReason(); {
	case reason == CancelReason:
	case reason == OperatorCancelReason:
		restricted.Restriction = describeWait(operatorFactor, "the cancellation of move %d", latest.Id)
	case abortCount > 0:
		restricted.Restriction = describeWait(raiseToPower(backoffFactor, abortCount), "the abort of move %d (%s)", latest.Id, reason)
	case isOwn(latest) && completedCount == 1:
	case isOwn(latest):
		restricted.Cooldown = describeWait(raiseToPower(cooldownFactor, completedCount), "move %d", latest.Id)
	default:
		restricted.Cooldown = describeWait(operatorFactor, "move %d of an operator", latest.Id)
		return restricted.Cooldown != ""
	}
	return false
}

// containsBounds reports whether outer has every key of inner. Either can be nil.
func containsBounds(outer, inner *bulkmoverpb.RangeBounds) bool {
	outerEnd, innerEnd := outer.GetEndKey(), inner.GetEndKey()
	return bytes.Compare(outer.GetStartKey(), inner.GetStartKey()) <= 0 &&
		(len(outerEnd) == 0 || len(innerEnd) > 0 && bytes.Compare(innerEnd, outerEnd) <= 0)
}

// findSplitRestriction returns rebalance.Range.SplitRestriction from the earlier splits of listed and of its ancestors.
func (r *restrictions) findSplitRestriction(listed *bulkmoverpb.Partition) string {
	var latest *bulkmoverpb.BalancerAction
	splitCount, failureCount := 0, 0
	for _, action := range r.rangeActions[messagepb.GetPartitionName(listed.Name)] {
		switch {
		case action.Kind != bulkmoverpb.BalancerAction_KIND_SPLIT || !containsBounds(action.Bounds, listed.Bounds):
		case action.Failure == "":
			latest, failureCount = action, 0
			splitCount++
		case containsBounds(listed.Bounds, action.Bounds):
			latest = action
			failureCount++
		}
	}
	if failureCount > 0 {
		if deadline := r.addWindows(latest.UnixMs, raiseToPower(backoffFactor, min(failureCount, 3))); r.now.Before(deadline) {
			return latest.Failure
		}
	} else if splitCount >= freeSplitCount {
		if deadline := r.addWindows(latest.UnixMs, raiseToPower(backoffFactor, splitCount-freeSplitCount)); r.now.Before(deadline) {
			return fmt.Sprintf("it is not split again for %s, because %d splits have not relieved it; its hot keys may be changing",
				r.formatWait(deadline), splitCount)
		}
	}
	return ""
}

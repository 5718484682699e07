package replacement

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/porchester-graph/bulkmover/api/messagepb"
)

// Forecast is what a Planner would decide for a node that is down, if it counted as dead already.
type Forecast struct {
	NodeID, SpareID uint64
	// WaitReason is set instead of SpareID if the node would not be replaced.
	WaitReason string
}

// findWaitingNode returns the member with the longest outage if that is below ReplaceAfter, and no replacement runs.
func (p *Planner) findWaitingNode(group *messagepb.GroupStatus) (selected *messagepb.NodeStatus) {
	for _, node := range group.Nodes {
		if node.ReplacesNodeId != 0 {
			return nil
		}
		if node.ReplicaId != 0 && node.DownMs > selected.GetDownMs() {
			selected = node
		}
	}
	// A node that another voter reaches gets a new leader, not a spare.
	if selected == nil || group.LeaderNodeId == 0 || p.isDead(selected) || selected.Live || selected.ReachedByNodeId != 0 ||
		group.Draining && group.Inventory.GetStoreCount() == 0 {
		return nil
	}
	return selected
}

// listForecasts assigns spares in the order in which the outages reach ReplaceAfter. It changes spares and their elements.
func (p *Planner) listForecasts(groups []*messagepb.GroupStatus, spares []*messagepb.SpareStatus, holdReason string) map[uint64]Forecast {
	waiting := slices.DeleteFunc(slices.Clone(groups), func(group *messagepb.GroupStatus) bool { return p.findWaitingNode(group) == nil })
	slices.SortStableFunc(waiting, func(a, b *messagepb.GroupStatus) int {
		return cmp.Compare(p.findWaitingNode(b).DownMs, p.findWaitingNode(a).DownMs)
	})
	forecasts := map[uint64]Forecast{}
	for _, group := range waiting {
		node := p.findWaitingNode(group)
		forecast := Forecast{NodeID: node.Id, WaitReason: holdReason}
		if holdReason == "" {
			var selected *messagepb.SpareStatus
			if selected, forecast.WaitReason = selectSpare(group, node, spares); selected != nil {
				forecast.SpareID = selected.Id
				spares = slices.DeleteFunc(spares, func(spare *messagepb.SpareStatus) bool { return spare == selected })
				deductFreeBytes(spares, describeSpare(selected), getCopyBytes(group))
			}
		}
		forecasts[group.Id] = forecast
	}
	return forecasts
}

// describeForecast returns GroupStatus.replacement_forecast. group can be more recent than forecast.
func (p *Planner) describeForecast(group *messagepb.GroupStatus, forecast Forecast) string {
	node := p.findWaitingNode(group)
	if node == nil || node.Id != forecast.NodeID {
		return ""
	}
	timeLeft := max(time.Second, (p.ReplaceAfter - time.Duration(node.DownMs)*time.Millisecond).Round(time.Second))
	if forecast.WaitReason != "" {
		return fmt.Sprintf("node %d is due for replacement in %v, but %s", node.Id, timeLeft, forecast.WaitReason)
	}
	return fmt.Sprintf("spare %d will replace node %d in %v, unless that node returns", forecast.SpareID, node.Id, timeLeft)
}

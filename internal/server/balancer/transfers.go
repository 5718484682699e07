package balancer

import (
	"fmt"
	"net"
	"slices"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/server/rebalance"
)

const (
	// A transfer must lower the higher load of the two hosts by this fraction of the group's load.
	minTransferGain = 0.25
	// transferCooldownFactor is the number of windows after an attempt in which a group keeps its leader.
	transferCooldownFactor = 12
)

// hostLoad is the sum over the data groups that a host leads.
type hostLoad struct {
	requestRate float64
	leaderCount int
}

func getHost(node *bulkmoverpb.NodeStatus) string {
	host, _, _ := net.SplitHostPort(node.Address)
	return host
}

func findLeader(group *bulkmoverpb.GroupStatus) *bulkmoverpb.NodeStatus {
	if index := slices.IndexFunc(group.Nodes, func(node *bulkmoverpb.NodeStatus) bool { return node.Id == group.LeaderNodeId }); index >= 0 {
		return group.Nodes[index]
	}
	return nil
}

// proposeTransfers moves the leadership of each hot group that plan unloads, if its leader shares a host with other busy
// leaders. The successor's host has fewer leaders, so the control group's spreading of leaders does not undo that.
func (d *decider) proposeTransfers(plan *rebalance.Plan) {
	isCandidate, usages, hosts := map[uint64]bool{}, map[uint64]*bulkmoverpb.BalancerGroup{}, map[string]hostLoad{}
	for _, move := range plan.Moves {
		isCandidate[move.SourceGroup] = true
	}
	for _, move := range d.state.OpenMoves {
		delete(isCandidate, move.SourceGroup)
		delete(isCandidate, move.DestinationGroup)
	}
	for _, action := range d.state.History {
		if action.Kind == bulkmoverpb.BalancerAction_KIND_LEADER_TRANSFER && d.now.Before(d.restrictions.addWindows(action.UnixMs, transferCooldownFactor)) {
			delete(isCandidate, action.Group)
		}
	}
	for _, usage := range d.status.Groups {
		usages[usage.Id] = usage
	}
	addLeader := func(node *bulkmoverpb.NodeStatus, groupID uint64, count int) {
		load := hosts[getHost(node)]
		hosts[getHost(node)] = hostLoad{load.requestRate + float64(count)*usages[groupID].RequestsPerSecond, load.leaderCount + count}
	}
	for _, group := range d.state.Groups {
		if leader := findLeader(group); leader != nil && group.Id != 0 {
			addLeader(leader, group.Id, 1)
		}
	}
	for _, group := range d.state.Groups {
		leader := findLeader(group)
		if !isCandidate[group.Id] || leader == nil || usages[group.Id].LoadRatio <= 1+rebalance.Tolerance {
			continue
		}
		if successor := selectSuccessor(group, hosts, usages[group.Id].RequestsPerSecond); successor != nil {
			transfer := &bulkmoverpb.BalancerAction{
				Kind: bulkmoverpb.BalancerAction_KIND_LEADER_TRANSFER, Group: group.Id, NodeId: successor.Id,
				Reason: fmt.Sprintf("group %d is hot, and the leaders on host %s serve %.0f requests/s, against %.0f on host %s", group.Id,
					getHost(leader), hosts[getHost(leader)].requestRate, hosts[getHost(successor)].requestRate, getHost(successor)),
			}
			d.transfers, d.status.ProposedActions = append(d.transfers, transfer), append(d.status.ProposedActions, transfer)
			addLeader(leader, group.Id, -1)
			addLeader(successor, group.Id, 1)
		}
	}
}

// selectSuccessor returns nil if no transfer of group, which has requestRate, would help.
func selectSuccessor(group *bulkmoverpb.GroupStatus, hosts map[string]hostLoad, requestRate float64) (successor *bulkmoverpb.NodeStatus) {
	present := hosts[getHost(findLeader(group))]
	maxRate := present.requestRate - requestRate*(1+minTransferGain)
	for _, node := range group.Nodes {
		if other := hosts[getHost(node)]; node.Voter && node.Current && node.SlowReason == "" &&
			other.leaderCount < present.leaderCount && other.requestRate <= maxRate {
			successor, maxRate = node, other.requestRate
		}
	}
	return successor
}

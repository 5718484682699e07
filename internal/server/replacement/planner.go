// Package replacement gives the group of a dead node a spare. It runs on the control group's leader.
//
// It stores nothing. Spares announce themselves, a group's leader measures how long a member has been down, and a
// replacement in progress is a member of that group's catalog, which completes it without the control group. A new leader
// therefore resumes from its first polls. The spare's own disk binds it to one group; see spare.go in package node.
//
// Planner decides, and has no clock, goroutine or I/O. Worker performs the decisions. See journal/spares.md.
package replacement

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/internal/base/failuredomain"
)

// Defaults of Limits.
const (
	DefaultReplaceAfter    = 10 * time.Minute
	DefaultMaxRunningCount = 4
)

const (
	// An outage is wide if over 1/wideOutageDivisor of the voters are unreachable, on more than one host. Its cause is then
	// probably the network or the power, and copies would use up the spares and load the nodes that are left.
	wideOutageDivisor = 4
)

// Limits are the operator's settings.
type Limits struct {
	// ReplaceAfter is the outage after which a member counts as dead.
	ReplaceAfter time.Duration
	// MaxRunningCount limits the groups that copy to a replacement at once.
	MaxRunningCount int
}

// Snapshot is the control leader's view of the cluster.
type Snapshot struct {
	Now            time.Time
	ClusterVersion uint32
	// Groups is in order of ID. A group without LeaderNodeId has not answered, and lists its last known nodes.
	Groups []*messagepb.GroupStatus
	Spares []*messagepb.SpareStatus
	// IsFresh is set if every poll began after the actions of the previous Plan had ended.
	IsFresh bool
}

// Action changes the members of one group.
type Action struct {
	Group, NodeID uint64
	// Spare replaces node NodeID. SuccessorID instead becomes the leader, because it reaches that node. Without
	// either, that node is a replacement that cannot complete, which is to be removed.
	Spare       *messagepb.SpareStatus
	SuccessorID uint64
}

// Plan is the result of Planner.Decide.
type Plan struct {
	// Actions may be performed only if the Snapshot was fresh.
	Actions []Action
	// WaitReasons has GroupStatus.replacement_wait_reason by group ID.
	WaitReasons map[uint64]string
	// Forecasts is by group ID.
	Forecasts map[uint64]Forecast
}

// Planner decides for one control leader. Its zero value with Limits is ready for use.
type Planner struct {
	Limits
	// wideOutageStart is zero outside a wide outage. After one, nothing is replaced until holdEnd.
	wideOutageStart, holdEnd time.Time
	// reservations maps a spare to the group of its latest action, until that group has shown the action's outcome.
	reservations map[uint64]uint64
}

// Decide returns at most one action for each group and each spare.
func (p *Planner) Decide(snapshot Snapshot) Plan {
	plan := Plan{WaitReasons: map[uint64]string{}}
	holdReason := p.findHoldReason(snapshot)
	reservations, runningCount := map[uint64]uint64{}, 0
	maps.Copy(reservations, p.reservations)
	for _, group := range snapshot.Groups {
		isReserving := false
		for spareID, groupID := range reservations {
			if groupID == group.Id && group.LeaderNodeId != 0 {
				delete(reservations, spareID)
			} else if groupID == group.Id {
				isReserving = true
			}
		}
		if isReserving || slices.ContainsFunc(group.Nodes, p.isReplacing) {
			runningCount++
		}
	}
	spares := listUnusedSpares(snapshot, reservations)
	p.deductRunningCopies(spares, snapshot, reservations)
	plan.Actions = listSurplusRemovals(snapshot.Groups)
	for _, group := range p.listDegradedGroups(snapshot.Groups) {
		if slices.ContainsFunc(plan.Actions, func(action Action) bool { return action.Group == group.Id }) {
			continue
		}
		action, waitReason := p.decideGroup(group, spares)
		if action.Spare != nil && runningCount >= p.MaxRunningCount {
			waitReason = fmt.Sprintf("%d other replacements are running", runningCount)
		}
		if waitReason = cmp.Or(holdReason, waitReason); waitReason != "" {
			plan.WaitReasons[group.Id] = fmt.Sprintf("node %d is not replaced, because %s", action.NodeID, waitReason)
			continue
		}
		plan.Actions = append(plan.Actions, action)
		if action.Spare != nil {
			runningCount++
			reservations[action.Spare.Id] = group.Id
			spares = slices.DeleteFunc(spares, func(spare *messagepb.SpareStatus) bool { return spare == action.Spare })
			deductFreeBytes(spares, describeSpare(action.Spare), getCopyBytes(group))
		}
	}
	if snapshot.IsFresh {
		p.reservations = reservations
	}
	if len(snapshot.Spares) > 0 {
		plan.Forecasts = p.listForecasts(snapshot.Groups, spares, holdReason)
	}
	return plan
}

// listSurplusRemovals removes a replacement that has not joined from a group, if it runs as a member of another. The
// delayed call of an earlier control leader can add it to a second group. No fence can prevent that, because a group
// that the new leader cannot reach would have to stop all replacements.
func listSurplusRemovals(groups []*messagepb.GroupStatus) (actions []Action) {
	joinedAddresses := map[uint64]string{}
	for _, group := range groups {
		for _, node := range group.Nodes {
			if group.LeaderNodeId != 0 && node.ReplicaId != 0 && node.DownMs == 0 {
				joinedAddresses[node.Id] = node.Address
			}
		}
	}
	for _, group := range groups {
		index := slices.IndexFunc(group.Nodes, func(node *messagepb.NodeStatus) bool {
			address, hasJoined := joinedAddresses[node.Id]
			return node.ReplacesNodeId != 0 && node.ReplicaId == 0 && hasJoined && address == node.Address
		})
		if index >= 0 && group.LeaderNodeId != 0 {
			actions = append(actions, Action{Group: group.Id, NodeID: group.Nodes[index].Id})
		}
	}
	return actions
}

// findHoldReason returns why nothing may be replaced, or "". The nodes of a wide outage return one by one, so the hold
// outlasts it by its duration, and by ReplaceAfter at most.
func (p *Planner) findHoldReason(snapshot Snapshot) string {
	voterCount, unreachableCount, unreachableHosts := 0, 0, map[string]bool{}
	for _, group := range snapshot.Groups {
		for _, node := range group.Nodes {
			if node.Voter {
				voterCount++
				if group.LeaderNodeId == 0 || node.DownMs > 0 {
					unreachableCount++
					unreachableHosts[cmp.Or(failuredomain.Host.GetDomain(node), node.Address)] = true
				}
			}
		}
	}
	if unreachableCount > voterCount/wideOutageDivisor && len(unreachableHosts) > 1 {
		p.wideOutageStart = cmp.Or(p.wideOutageStart, snapshot.Now)
		if end := snapshot.Now.Add(min(snapshot.Now.Sub(p.wideOutageStart), p.ReplaceAfter)); end.After(p.holdEnd) {
			p.holdEnd = end
		}
		return fmt.Sprintf("%d of the cluster's %d voters are down or without a leader", unreachableCount, voterCount)
	}
	p.wideOutageStart = time.Time{}
	switch {
	case snapshot.ClusterVersion < clusterpb.ClusterVersion6:
		return "the upgrade is not finalized"
	case snapshot.Now.Before(p.holdEnd):
		return "much of the cluster was unreachable until recently"
	}
	return ""
}

func (p *Planner) isDead(node *messagepb.NodeStatus) bool {
	return time.Duration(node.GetDownMs())*time.Millisecond >= p.ReplaceAfter
}

// isReplacing reports whether node is the new one of a replacement that its group can still complete.
func (p *Planner) isReplacing(node *messagepb.NodeStatus) bool {
	return node.ReplacesNodeId != 0 && (node.Voter || !p.isDead(node))
}

// findDeadNode returns the member to replace or to remove next, or nil. A dead replacement comes first.
func (p *Planner) findDeadNode(group *messagepb.GroupStatus) (selected *messagepb.NodeStatus) {
	if group.LeaderNodeId == 0 || slices.ContainsFunc(group.Nodes, p.isReplacing) ||
		group.Draining && group.Inventory.GetStoreCount() == 0 {
		return nil
	}
	for _, node := range group.Nodes {
		// A node that has not joined can be one that an operator has announced and has yet to install.
		if !p.isDead(node) || node.ReplicaId == 0 && !p.isDead(findNode(group, node.ReplacesNodeId)) {
			continue
		}
		if node.ReplacesNodeId != 0 {
			return node
		}
		if node.DownMs > selected.GetDownMs() {
			selected = node
		}
	}
	return selected
}

// listDegradedGroups returns the groups with a dead node: the control group first, then by the length of the outage.
func (p *Planner) listDegradedGroups(groups []*messagepb.GroupStatus) []*messagepb.GroupStatus {
	degraded := slices.DeleteFunc(slices.Clone(groups), func(group *messagepb.GroupStatus) bool { return p.findDeadNode(group) == nil })
	slices.SortStableFunc(degraded, func(a, b *messagepb.GroupStatus) int {
		return cmp.Or(cmp.Compare(min(a.Id, 1), min(b.Id, 1)), cmp.Compare(p.findDeadNode(b).DownMs, p.findDeadNode(a).DownMs))
	})
	return degraded
}

// decideGroup requires a dead node. If waitReason is set, action names only the node that waits.
func (p *Planner) decideGroup(group *messagepb.GroupStatus, spares []*messagepb.SpareStatus) (action Action, waitReason string) {
	dead := p.findDeadNode(group)
	action = Action{Group: group.Id, NodeID: dead.Id}
	switch {
	case dead.ReachedByNodeId != 0:
		action.SuccessorID = dead.ReachedByNodeId
	case dead.ReplacesNodeId == 0:
		action.Spare, waitReason = selectSpare(group, dead, spares)
	case dead.ReplicaId == 0:
		// Unlike a learner, it delays no start of its peers, so it stays until a spare can take over.
		if _, waitReason = selectSpare(group, findNode(group, dead.ReplacesNodeId), spares); waitReason != "" {
			action.NodeID = dead.ReplacesNodeId
		}
	}
	return action, waitReason
}

func findNode(group *messagepb.GroupStatus, id uint64) *messagepb.NodeStatus {
	if index := slices.IndexFunc(group.Nodes, func(node *messagepb.NodeStatus) bool { return node.Id == id }); index >= 0 {
		return group.Nodes[index]
	}
	return nil
}

// listUnusedSpares returns copies. It omits the spares that are unavailable, reserved, or have the ID or the address of a member.
func listUnusedSpares(snapshot Snapshot, reservations map[uint64]uint64) (spares []*messagepb.SpareStatus) {
	usedIDs, usedAddresses := map[uint64]bool{}, map[string]bool{}
	for _, group := range snapshot.Groups {
		for _, node := range group.Nodes {
			usedIDs[node.Id], usedAddresses[node.Address] = true, true
		}
	}
	for _, spare := range snapshot.Spares {
		if _, isReserved := reservations[spare.Id]; spare.UnavailableReason == "" && !isReserved && !usedIDs[spare.Id] && !usedAddresses[spare.Address] {
			spares = append(spares, proto.CloneOf(spare))
		}
	}
	return spares
}

// selectSpare returns the best of spares to replace dead, or why none is suitable. It prefers a spare with a zone,
// then the zone with the fewest other voters, and then the dead node's, which keeps the zones' sizes.
func selectSpare(
	group *messagepb.GroupStatus, dead *messagepb.NodeStatus, spares []*messagepb.SpareStatus,
) (selected *messagepb.SpareStatus, waitReason string) {
	others := slices.DeleteFunc(slices.Clone(group.Nodes), func(node *messagepb.NodeStatus) bool { return node == dead })
	getRank := func(spare *messagepb.SpareStatus) []int {
		return []int{
			convertFlag(spare.Zone == "" && dead.Zone != ""), failuredomain.Zone.CountVoters(others, spare.Zone),
			convertFlag(spare.Zone != dead.Zone),
		}
	}
	waitReason = "no spare is available"
	for _, spare := range spares {
		if err := checkSpare(group, dead, spare); err != nil {
			waitReason = fmt.Sprintf("no spare is suitable: %v", err)
		} else if selected == nil || slices.Compare(getRank(spare), getRank(selected)) < 0 {
			selected = spare
		}
	}
	if selected != nil {
		return selected, ""
	}
	return nil, waitReason
}

func convertFlag(isSet bool) int {
	if isSet {
		return 1
	}
	return 0
}

func describeSpare(spare *messagepb.SpareStatus) *messagepb.NodeStatus {
	return &messagepb.NodeStatus{Id: spare.Id, Address: spare.Address, Zone: spare.Zone, FileSystemId: spare.FileSystemId}
}

func checkSpare(group *messagepb.GroupStatus, dead *messagepb.NodeStatus, spare *messagepb.SpareStatus) error {
	for _, kind := range failuredomain.Kinds {
		if err := kind.CheckReplacement(group.Nodes, dead.Id, describeSpare(spare)); err != nil {
			return err
		}
	}
	if requiredBytes := getCopyBytes(group) + minFreeBytes; spare.FreeDiskBytes < requiredBytes {
		return fmt.Errorf("node %d has %s of free disk space after the other copies to its file system, and the group needs %s",
			spare.Id, humanize.Bytes(spare.FreeDiskBytes), humanize.Bytes(requiredBytes))
	}
	return nil
}

// Package statustext words a cluster's status, in the same way on the terminal and on the web page. The results can
// hold users' text, which the caller must escape.
package statustext

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/base/failuredomain"
)

// DescribeRole returns "leader", "follower", "learner" or, in a group without a leader, "voter" or "unknown".
func DescribeRole(group *bulkmoverpb.GroupStatus, node *bulkmoverpb.NodeStatus) string {
	switch {
	case node.Id == group.LeaderNodeId:
		return "leader"
	case node.ReplicaId == 0 && group.LeaderNodeId == 0:
		return "unknown" // The control leader has had no answer about this node's membership.
	case !node.Voter:
		return "learner"
	case group.LeaderNodeId == 0:
		return "voter"
	}
	return "follower"
}

// Health is the state of a node.
type Health struct {
	// Name is "fenced", "down", "up" (in a group without a leader), "lagging", "slow" or "current".
	Name, Detail string
}

func (h Health) String() string {
	if h.Detail == "" {
		return h.Name
	}
	return fmt.Sprintf("%s (%s)", h.Name, h.Detail)
}

// DescribeHealth returns the most urgent state of node.
func DescribeHealth(group *bulkmoverpb.GroupStatus, node *bulkmoverpb.NodeStatus) Health {
	name := node.FormatHealth()
	switch {
	case node.FenceReason != "":
		return Health{Name: "fenced"}
	case !node.Live:
		return Health{Name: name}
	case group.LeaderNodeId == 0:
		return Health{Name: "up"}
	case name == "lagging" && node.LaggingPartitionCount > 0:
		return Health{Name: name, Detail: fmt.Sprintf("%d partitions", node.LaggingPartitionCount)}
	case node.SlowReason != "":
		return Health{Name: "slow", Detail: node.SlowReason}
	}
	return Health{Name: name}
}

// ListProblems returns a sentence for each outage and risk, those of unavailable groups first.
func ListProblems(groups []*bulkmoverpb.GroupStatus) []string {
	var outages, risks []string
	for _, group := range groups {
		if group.LeaderNodeId == 0 {
			outages = append(outages, describeOutage(group))
		}
		if isOutOfSpace(group) {
			outages = append(outages, fmt.Sprintf("Group %d refuses writes for lack of disk space.", group.Id))
		}
		risks = append(risks, group.Conflicts...)
		for _, node := range group.Nodes {
			if node.FenceReason != "" {
				risks = append(risks, fmt.Sprintf("Node %d is fenced: %s.", node.Id, node.FenceReason))
			} else if !node.Live && group.LeaderNodeId != 0 && !isWaitingToJoin(node) {
				risks = append(risks,
					fmt.Sprintf("Node %d of group %d does not answer at %s.", node.Id, group.Id, node.Address))
			}
			if hasFullDisk(node) {
				risks = append(risks, fmt.Sprintf("Node %d has %s of free disk space, and writes need %s.",
					node.Id, humanize.IBytes(node.FreeDiskBytes), humanize.IBytes(bulkmoverpb.MinFreeBytesForWrites)))
			}
		}
		risks = append(risks, listMembershipRisks(group)...)
	}
	return append(outages, risks...)
}

// ListClusterProblems is ListProblems, followed by a sentence for each spare that is unavailable.
func ListClusterProblems(cluster *bulkmoverpb.ClusterStatus) []string {
	problems := ListProblems(cluster.Groups)
	for _, spare := range cluster.Spares {
		if spare.UnavailableReason != "" {
			problems = append(problems, fmt.Sprintf("Spare %d is unavailable: %s.", spare.Id, spare.UnavailableReason))
		}
	}
	return problems
}

func listMembershipRisks(group *bulkmoverpb.GroupStatus) (risks []string) {
	if reason := cmp.Or(group.ReplacementWaitReason, group.ReplacementForecast); reason != "" {
		risks = append(risks, fmt.Sprintf("In group %d, %s.", group.Id, reason))
	}
	for _, node := range group.Nodes {
		if node.ReplacesNodeId == 0 {
			continue
		}
		if err := failuredomain.Zone.CheckReplacement(group.Nodes, node.ReplacesNodeId, node); err != nil && node.ReplicaId == 0 {
			risks = append(risks, fmt.Sprintf("Group %d refuses node %d: %v.", group.Id, node.Id, err))
		} else {
			risks = append(risks, fmt.Sprintf("Node %d is replacing node %d of group %d.", node.Id, node.ReplacesNodeId, group.Id))
		}
	}
	for _, kind := range failuredomain.Kinds {
		if domain := kind.FindCritical(group.Nodes); domain != "" {
			risks = append(risks, fmt.Sprintf("Group %d loses its majority if %s %s fails.", group.Id, kind.Name, domain))
		}
	}
	return risks
}

// isWaitingToJoin reports whether node is a replacement that answers its group's leader, and has no replica yet.
func isWaitingToJoin(node *bulkmoverpb.NodeStatus) bool {
	return node.ReplacesNodeId != 0 && node.ReplicaId == 0 && node.DownMs == 0
}

// hasFullDisk is false for a node without a version, which has not reported its figures.
func hasFullDisk(node *bulkmoverpb.NodeStatus) bool {
	return node.Live && node.Version != "" && node.FreeDiskBytes < bulkmoverpb.MinFreeBytesForWrites
}

// isOutOfSpace reports whether the group's leader has a full disk, or a voter that its majority needs.
func isOutOfSpace(group *bulkmoverpb.GroupStatus) bool {
	voterCount, writableCount := 0, 0
	for _, node := range group.Nodes {
		if hasFullDisk(node) && node.Id == group.LeaderNodeId {
			return true
		}
		if node.Voter {
			voterCount++
			if node.Live && !hasFullDisk(node) {
				writableCount++
			}
		}
	}
	return 2*writableCount <= voterCount && slices.ContainsFunc(group.Nodes, hasFullDisk)
}

func describeOutage(group *bulkmoverpb.GroupStatus) string {
	liveCount := 0
	for _, node := range group.Nodes {
		if node.Live {
			liveCount++
		}
	}
	switch {
	case slices.ContainsFunc(group.Nodes, func(node *bulkmoverpb.NodeStatus) bool { return node.FenceReason != "" }):
		return fmt.Sprintf(
			"Group %d serves nothing. Start its other nodes, or see 'bulkmover group accept-restore --help'.", group.Id)
	case 2*liveCount > len(group.Nodes):
		return fmt.Sprintf("Group %d has no leader, although %d of its %d nodes are up. "+
			"If that lasts, check their logs and the network between them.", group.Id, liveCount, len(group.Nodes))
	}
	return fmt.Sprintf("Group %d is unavailable: the control group reaches %d of its %d nodes, and a leader needs %d. "+
		"If only the links from the control leader have failed, the group still serves its clients.",
		group.Id, liveCount, len(group.Nodes), len(group.Nodes)/2+1)
}

// DescribeLimit returns what keeps a move that has not ended from going faster.
func DescribeLimit(move *bulkmoverpb.Move) string {
	progress := move.GetProgress()
	switch state := cmp.Or(progress.GetState(), bulkmoverpb.MoveState_MOVE_STATE_QUEUED); {
	case progress.GetLimitedBy() != "":
		return progress.LimitedBy
	case move.GetOptions().GetPaused():
		return fmt.Sprintf("the pause; run 'bulkmover move resume %d'", move.Id)
	case state == bulkmoverpb.MoveState_MOVE_STATE_QUEUED:
		return "the limit on running moves"
	}
	return "no pacing signal"
}

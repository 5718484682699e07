package messagepb

import (
	"fmt"
	"strings"
)

// absentClusterVersion is the meaning of a version field that a group or a live node leaves at 0.
const absentClusterVersion = 4

// GetActiveVersion is GetClusterVersion for a group of any release.
func (g *GroupStatus) GetActiveVersion() uint32 {
	return max(g.GetClusterVersion(), absentClusterVersion)
}

// GetSupportedVersion is GetMaxClusterVersion for a node of any release. It returns 0 unless the node is live.
func (n *NodeStatus) GetSupportedVersion() uint32 {
	if !n.GetLive() {
		return 0
	}
	return max(n.MaxClusterVersion, absentClusterVersion)
}

// FillVersions computes ClusterVersion, MaxClusterVersion and UpgradeBlockers from Groups, whose first element is the
// control group.
func (s *ClusterStatus) FillVersions() {
	if len(s.Groups) == 0 {
		return
	}
	s.ClusterVersion = s.Groups[0].GetActiveVersion()
	s.MaxClusterVersion = s.ClusterVersion
	for _, group := range s.Groups {
		if group.LeaderNodeId != 0 {
			s.ClusterVersion = min(s.ClusterVersion, group.GetActiveVersion())
		}
		for _, node := range group.Nodes {
			s.MaxClusterVersion = max(s.MaxClusterVersion, node.GetSupportedVersion())
		}
	}
	s.UpgradeBlockers = s.ListUpgradeBlockers(s.MaxClusterVersion)
}

// ListUpgradeBlockers returns the members that prevent the activation of version. Until the control group has it, every
// member must be known to support it. From then on the decision is made, and only a running earlier release delays its group.
func (s *ClusterStatus) ListUpgradeBlockers(version uint32) (blockers []*UpgradeBlocker) {
	for _, group := range s.Groups {
		isDecided := max(s.Groups[0].GetActiveVersion(), group.GetActiveVersion()) >= version
		for _, node := range group.Nodes {
			// An announced node that has not joined is refused at its join instead. Only a leader knows who has joined.
			hasJoined := node.ReplicaId != 0 || node.Voter || group.LeaderNodeId == 0
			if supported := node.GetSupportedVersion(); supported < version && hasJoined && (node.Live || !isDecided) {
				blockers = append(blockers, &UpgradeBlocker{Group: group.Id, NodeId: node.Id, MaxClusterVersion: supported})
			}
		}
	}
	return blockers
}

// ListRunningEarlierReleases returns the live members of groups that do not support version.
func ListRunningEarlierReleases(version uint32, groups ...*GroupStatus) []*UpgradeBlocker {
	decided := &ClusterStatus{Groups: append([]*GroupStatus{{ClusterVersion: version}}, groups...)}
	return decided.ListUpgradeBlockers(version)
}

// DescribeUpgradeBlockers returns a clause such as "nodes 4, 7 support version 4 at most; node 9 does not answer".
func DescribeUpgradeBlockers(blockers []*UpgradeBlocker) string {
	var versions []uint32
	nodeIDs := map[uint32][]string{}
	for _, blocker := range blockers {
		version := blocker.MaxClusterVersion
		if nodeIDs[version] == nil {
			versions = append(versions, version)
		}
		nodeIDs[version] = append(nodeIDs[version], fmt.Sprint(blocker.NodeId))
	}
	var clauses []string
	for _, version := range versions {
		subject, supportVerb, answerVerb := "node ", "supports", "does"
		if len(nodeIDs[version]) > 1 {
			subject, supportVerb, answerVerb = "nodes ", "support", "do"
		}
		predicate := fmt.Sprintf("%s version %d at most", supportVerb, version)
		if version == 0 {
			predicate = answerVerb + " not answer"
		}
		clauses = append(clauses, subject+strings.Join(nodeIDs[version], ", ")+" "+predicate)
	}
	return strings.Join(clauses, "; ")
}

// NewUpgradeBlockedRefusal returns the final refusal to activate version, which names blockers.
func NewUpgradeBlockedRefusal(version uint32, blockers []*UpgradeBlocker) error {
	return NewInvalid("cannot activate cluster version %d: %s", version, DescribeUpgradeBlockers(blockers))
}

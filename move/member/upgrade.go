package member

import (
	"context"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
)

// FinalizeUpgrade raises the group to this binary's cluster version, which activates its commands and stored formats.
// It fails unless this member leads and every member reports that version. It is idempotent.
//
// The group then refuses the calls of every earlier release, so call it only once all groups are upgraded.
func (m *Member) FinalizeUpgrade(ctx context.Context) error {
	const version = clusterpb.MaxClusterVersion
	if err := m.config.Group.ConfirmLeader(ctx); err != nil || m.GetClusterVersion() >= version {
		return err
	}
	group := &messagepb.GroupStatus{}
	for _, member := range m.GetMembers() {
		status := m.getMemberStatus(member)
		group.Nodes = append(group.Nodes, &messagepb.NodeStatus{
			Id: member.NodeId, Live: status != nil, MaxClusterVersion: status.GetNode().GetMaxClusterVersion(),
		})
	}
	cluster := &messagepb.ClusterStatus{Groups: []*messagepb.GroupStatus{group}}
	if blockers := cluster.ListUpgradeBlockers(version); len(blockers) > 0 {
		return messagepb.NewUpgradeBlockedRefusal(version, blockers)
	}
	_, err := m.Propose(ctx, clusterpb.NewSetClusterVersion(version))
	return err
}

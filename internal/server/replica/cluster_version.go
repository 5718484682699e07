package replica

import (
	"context"
	"fmt"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// GetClusterVersion returns the cluster version of the local catalog. It can be lower than the group's, as while the
// log is replayed.
func (r *Replica) GetClusterVersion() uint32 { return r.moves.GetClusterVersion() }

// CheckClusterVersion returns the refusal of clusterpb.CheckClusterVersion unless the group has requiredVersion.
func (r *Replica) CheckClusterVersion(ctx context.Context, requiredVersion uint32, feature string) error {
	return r.checkCurrentCatalog(ctx, func(current *catalog.Catalog) error {
		return clusterpb.CheckClusterVersion(current.GetClusterVersion(), requiredVersion, feature)
	})
}

// adaptWriteToVersion clears allows_any_prefixes at cluster version 4, which lacks the field and has no atomic prefix.
func (r *Replica) adaptWriteToVersion(ctx context.Context, write *clusterpb.Write) error {
	if !write.AllowsAnyPrefixes || r.GetClusterVersion() >= clusterpb.ClusterVersion5 {
		return nil
	}
	err := r.WaitForReadIndex(ctx) // A stale catalog can lack the version and a prefix.
	write.AllowsAnyPrefixes = r.GetClusterVersion() >= clusterpb.ClusterVersion5
	return err
}

// checkProposalVersion keeps a command out of the log while a member may not know it.
func (r *Replica) checkProposalVersion(ctx context.Context, command *clusterpb.Command) error {
	if err := catalog.CheckKnownCommand(command); err != nil || catalog.GetIntroducingVersion(command) == clusterpb.MinClusterVersion {
		return err
	}
	if version := command.GetSetClusterVersion().GetVersion(); version > r.GetClusterVersion() {
		return r.checkLiveMembersSupport(version)
	}
	return r.checkCurrentCatalog(ctx, func(current *catalog.Catalog) error { return current.CheckCommandVersion(command) })
}

// checkLiveMembersSupport protects a member that has gone back to an earlier release since the control group's check, and
// that would stop at the command. A member that is down must not delay a group that has to catch up with the cluster.
func (r *Replica) checkLiveMembersSupport(version uint32) error {
	group := &bulkmoverpb.GroupStatus{Id: r.config.Group, Nodes: r.ListNodeStatuses()}
	if blockers := messagepb.ListRunningEarlierReleases(version, group); len(blockers) > 0 {
		return messagepb.NewUpgradeBlockedRefusal(version, blockers)
	}
	return nil
}

// checkCurrentCatalog repeats a failed check after a read index, so that a stale catalog causes no final refusal.
func (r *Replica) checkCurrentCatalog(ctx context.Context, check func(*catalog.Catalog) error) (err error) {
	inspect := func(current *catalog.Catalog, _ uint64) { err = check(current) }
	if r.InspectCatalog(inspect); err == nil {
		return nil
	}
	if err := r.WaitForReadIndex(ctx); err != nil {
		return err
	}
	r.InspectCatalog(inspect)
	return err
}

// setInitialVersion gives the members of a new group clusterVersion, or returns why one cannot have it. A
// clusterVersion of 0 selects the highest that all of them support.
func (r *Replica) setInitialVersion(members []*clusterpb.Member, clusterVersion uint32) (waitReason string) {
	commonVersion := clusterpb.MaxClusterVersion
	for _, member := range members {
		version := clusterpb.MaxClusterVersion
		if member.NodeId != r.config.NodeID {
			version = getMaxClusterVersion(r.peers.getPeer(member.NodeId).status.GetNode())
		}
		if version < clusterVersion {
			return fmt.Sprintf("no new group forms: the cluster has version %d, and node %d supports %d at most",
				clusterVersion, member.NodeId, version)
		}
		commonVersion = min(commonVersion, version)
	}
	if clusterVersion == 0 {
		clusterVersion = commonVersion
	}
	if clusterVersion > clusterpb.MinClusterVersion {
		for _, member := range members {
			member.InitialClusterVersion = clusterVersion
		}
	}
	return ""
}

func getMaxClusterVersion(node *bulkmoverpb.NodeStatus) uint32 {
	return max(node.GetMaxClusterVersion(), clusterpb.MinClusterVersion)
}

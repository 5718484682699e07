package control

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
)

// The decision of a finalization is one SetClusterVersion command in the control group's log. Every poll then raises
// a group that reports a lower version, so no record tracks the progress. See journal/cluster-version.md.

// FinalizeUpgrade returns once every group that has a leader has the version. Any other gets it when it returns.
func (s *Service) FinalizeUpgrade(
	ctx context.Context, request *bulkmoverpb.FinalizeUpgradeRequest,
) (*bulkmoverpb.FinalizeUpgradeResponse, error) {
	current, err := s.beginAction(ctx, "FinalizeUpgrade", request)
	if err != nil {
		return nil, err
	}
	version := cmp.Or(request.ClusterVersion, clusterpb.MaxClusterVersion)
	for deadline := time.Now().Add(callTimeout); ; {
		status := current.fetchGroupStatuses(ctx)
		if current.ctx.Err() != nil || ctx.Err() != nil {
			return nil, current.newEndedRefusal()
		}
		switch blockers := status.ListUpgradeBlockers(version); {
		case len(blockers) > 0:
			return nil, messagepb.NewUpgradeBlockedRefusal(version, blockers)
		case status.ClusterVersion >= version:
			return &bulkmoverpb.FinalizeUpgradeResponse{ClusterVersion: status.ClusterVersion}, nil
		case time.Now().After(deadline):
			return nil, newOutcomeUnknown("a group has not confirmed cluster version %d after %v; see 'bulkmover status'",
				version, callTimeout)
		}
		if err := current.decideVersion(ctx, version, status.Groups); err != nil {
			return nil, err
		}
		_ = notify.Sleep(ctx, retryInterval)
	}
}

// fetchGroupStatuses returns the groups and the versions, from polls that start during the call.
func (s *session) fetchGroupStatuses(ctx context.Context) *bulkmoverpb.ClusterStatus {
	ctx, cancel := s.newCallContext(ctx, 2*pollTimeout)
	defer cancel()
	status, _, _ := s.collectGroupStatuses(ctx, func(int) time.Duration { return 0 })
	return status
}

// decideVersion raises the control group's version, unless the groups differ from checkedGroups. It holds writeMutex, so
// a group that registers is either among them, or is checked against the new version.
func (s *session) decideVersion(ctx context.Context, version uint32, checkedGroups []*bulkmoverpb.GroupStatus) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.getClusterVersion() >= version {
		return nil
	}
	s.mutex.RLock()
	control, groupCount := s.groups[controlGroupID], len(s.groups)
	wasRemoved := slices.ContainsFunc(checkedGroups, func(status *bulkmoverpb.GroupStatus) bool { return s.groups[status.Id] == nil })
	s.mutex.RUnlock()
	if wasRemoved || groupCount != len(checkedGroups) {
		return nil
	}
	for _, status := range checkedGroups {
		if status.LeaderNodeId == 0 {
			return bulkmoverpb.NewUnavailable("cannot activate cluster version %d: group %d has no leader to confirm its members",
				version, status.Id)
		}
	}
	return s.proposeVersion(ctx, control, version)
}

// alignVersions raises the lower of the control group's version and that in status, which it updates. The control group
// is behind after its own forced recovery or rebuild. The next poll repeats a command that fails.
func (s *session) alignVersions(target *group, status *bulkmoverpb.GroupStatus) {
	switch version, reportedVersion := s.getClusterVersion(), status.GetActiveVersion(); {
	case reportedVersion < version && s.proposeVersion(s.ctx, target, version) == nil:
		status.ClusterVersion = version
	case reportedVersion > version:
		if groups := s.listSortedGroups(); !canRunEarlierRelease(groups, reportedVersion) {
			_ = s.proposeVersion(s.ctx, groups[0], reportedVersion) // The status names the members that refuse it.
		}
	}
}

// canRunEarlierRelease reports whether one of groups has a live member that lacks version, or has yet to be polled. A
// group can get a version without a finalization, from control nodes that were started without their volumes.
func canRunEarlierRelease(groups []*group, version uint32) bool {
	return slices.ContainsFunc(groups, func(target *group) bool {
		poll := target.getLatestPoll()
		return poll.startTime.IsZero() || poll.hasLeader && len(messagepb.ListRunningEarlierReleases(version, poll.status)) > 0
	})
}

// proposeVersion records no log index, because the group can be in a forced recovery.
func (s *session) proposeVersion(ctx context.Context, target *group, version uint32) error {
	ctx, cancel := s.newCallContext(ctx, pollTimeout)
	defer cancel()
	_, err := target.leader.Propose(ctx, clusterpb.NewSetClusterVersion(version))
	switch {
	case err == nil:
		s.Logger.Info("raised the cluster version", "raised_group", target.id, "cluster_version", version)
		return nil
	case getReason(err) == bulkmoverpb.Refusal_REASON_INVALID:
		return err
	default:
		return newOutcomeUnknown("group %d did not confirm cluster version %d: %s", target.id, version, getMessage(err))
	}
}

// checkRegisteringVersion refuses a new group that has a member with an earlier release than the cluster's version.
func (s *session) checkRegisteringVersion(status *bulkmoverpb.GroupStatus) error {
	version := s.getClusterVersion()
	if blockers := messagepb.ListRunningEarlierReleases(version, status); len(blockers) > 0 {
		return bulkmoverpb.NewInvalid("group %d cannot join a cluster of version %d: %s",
			status.Id, version, messagepb.DescribeUpgradeBlockers(blockers))
	}
	return nil
}

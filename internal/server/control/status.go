package control

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

const (
	// refreshTimeout bounds GetStatus's wait for the groups that it refreshes.
	refreshTimeout = 600 * time.Millisecond
	// maxStatusPollsPerSecond bounds the polls that all GetStatus calls together cause (journal/scale.md).
	maxStatusPollsPerSecond = 200
)

// getMaxStatusAge returns the age past which GetStatus refreshes a group. In a large cluster it exceeds
// groupPollInterval, so the periodic polls suffice.
func getMaxStatusAge(groupCount int) time.Duration {
	return max(maxPollAge, time.Duration(groupCount)*time.Second/maxStatusPollsPerSecond)
}

// buildGroupStatus returns the answer to poll, or else what the group's nodes say about themselves.
func (s *session) buildGroupStatus(target *group, poll groupPoll) *bulkmoverpb.GroupStatus {
	s.mutex.RLock()
	record, groupCount := target.record, len(s.groups)
	s.mutex.RUnlock()
	if poll.isAnswered && !record.Draining && record.UnknownOperationId == 0 {
		return poll.status
	}
	status := proto.CloneOf(poll.status)
	if !poll.isAnswered {
		status = &bulkmoverpb.GroupStatus{
			Id: target.id, PartitionCount: s.countPartitions(target.id), LogicalBytes: poll.status.GetLogicalBytes(),
		}
		answers, relayed := s.probeNodes(target, time.Now().Add(-getMaxStatusAge(groupCount)))
		for _, address := range record.Nodes {
			status.Nodes = append(status.Nodes, describeLeaderlessNode(address, answers[address.Id], poll.status))
		}
		status = cmp.Or(proto.CloneOf(relayed), status)
	}
	status.Draining = record.Draining
	if record.UnknownOperationId != 0 && !s.isRebuilding() {
		status.Conflicts = append(status.Conflicts,
			"No partition can be created, dropped or moved, because "+describeOldRecords(record)+".")
	}
	return status
}

// describeLeaderlessNode uses the node's own answer. If that is nil, the node is down and keeps the role that it had
// in lastKnown. No node is current without a leader to compare it with.
func describeLeaderlessNode(
	address *bulkmoverpb.NodeAddress, answer *bulkmoverpb.NodeStatus, lastKnown *bulkmoverpb.GroupStatus,
) *bulkmoverpb.NodeStatus {
	node := &bulkmoverpb.NodeStatus{}
	if answer != nil {
		node = proto.CloneOf(answer)
	}
	for _, known := range lastKnown.GetNodes() {
		if known.Id == address.Id && answer == nil {
			node.Voter, node.ReplicaId, node.Zone, node.ReplacesNodeId = known.Voter, known.ReplicaId, known.Zone, known.ReplacesNodeId
		}
	}
	node.Id, node.Address, node.Live, node.Current, node.Ready =
		address.Id, address.Address, answer != nil, false, false
	return node
}

// countPartitions returns the number of partitions that the directory assigns to a group.
func (s *session) countPartitions(groupID uint64) uint64 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return uint64(s.entryIndex.CountEntries(groupID))
}

// addMissingPartitions adds a conflict to the status of each group that has fewer partitions than the directory
// assigns to it, as after a rebuild. The three slices correspond by index.
func (s *session) addMissingPartitions(statuses []*bulkmoverpb.GroupStatus, groups []*group, polls []groupPoll) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.oldRecordsProof != "" {
		return // The groups can have merged, moved or dropped any range since.
	}
	// The group of a range that is moving, or being merged into its neighbor, can have given it up already.
	leavingCounts := map[uint64]int{}
	for entries := range maps.Values(s.ranges) {
		for _, entry := range entries {
			if entry.MergeId != 0 && entry.State == clusterpb.DirectoryEntry_STATE_ACTIVE {
				leavingCounts[entry.Group]++
			}
		}
	}
	for name := range s.openMoveIDByPartition {
		if entry := s.entries[name]; entry != nil && entry.State == clusterpb.DirectoryEntry_STATE_ACTIVE {
			leavingCounts[entry.Group]++
		}
	}
	for index, target := range groups {
		poll, expectedCount := polls[index], uint64(s.entryIndex.CountActiveEntries(target.id)-leavingCounts[target.id])
		if poll.isAnswered && poll.startTime.After(target.assignedAt) && poll.status.PartitionCount < expectedCount {
			statuses[index] = proto.CloneOf(statuses[index])
			statuses[index].Conflicts = append(statuses[index].Conflicts, fmt.Sprintf(
				"Group %d lacks %d of its partitions; see 'bulkmover partition list' and docs/lost-quorum.md.",
				target.id, expectedCount-poll.status.PartitionCount))
		}
	}
}

// addForcedRecoveryConflicts adds what each group has yet to report, and the partitions that it may not serve.
func (s *session) addForcedRecoveryConflicts(statuses []*bulkmoverpb.GroupStatus) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	unreportedIDs, keptCopies := s.listUnreportedGroups(), map[uint64]string{}
	for id := range s.trackers {
		if description := s.describeNewerKeptCopy(id); description != "" {
			keptCopies[id] = description
		}
	}
	for index, status := range statuses {
		var conflicts []string
		if status.Id == controlGroupID && len(unreportedIDs) > 0 {
			conflicts = append(conflicts, fmt.Sprintf("No partition can be created, dropped or moved, and no restore "+
				"completes, until %s.", s.describeAwaitedReports(unreportedIDs)))
		}
		for _, name := range status.Inventory.GetSuspendedPartitions() {
			if move := s.moves[s.openMoveIDByPartition[name]].GetMove(); move != nil {
				conflicts = append(conflicts, fmt.Sprintf("Partition %q waits for group %d, which may serve it through move %d.",
					name, move.DestinationGroup, move.Id))
			}
		}
		if count := status.Inventory.GetQuarantinedCount(); count > 0 {
			conflicts = append(conflicts, fmt.Sprintf("Group %d has stopped serving %d of its partitions, which another group "+
				"owns or which were dropped: %q. 'bulkmover node export' saves a copy, and 'bulkmover partition discard-copy' deletes it.",
				status.Id, count, status.Inventory.QuarantinedPartitions))
		}
		for _, id := range slices.Sorted(maps.Keys(keptCopies)) {
			if s.trackers[id].destination.id == status.Id {
				conflicts = append(conflicts, "The "+keptCopies[id]+".")
			}
		}
		if target := s.groups[status.Id]; target != nil {
			if conflict := s.describeFormationConflict(target, status); conflict != "" {
				conflicts = append(conflicts, conflict)
			}
			if conflict := target.describeDuplicate(); conflict != "" {
				conflicts = append(conflicts, conflict)
			}
		}
		if len(conflicts) > 0 {
			statuses[index] = proto.CloneOf(status)
			statuses[index].Conflicts = append(statuses[index].Conflicts, conflicts...)
		}
	}
}

// listSortedGroups returns the groups in order of ID, from the control group.
func (s *session) listSortedGroups() []*group {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return slices.SortedFunc(maps.Values(s.groups), func(a, b *group) int { return cmp.Compare(a.id, b.id) })
}

// collectGroupStatuses reports every group from a poll at most getMaxAge old, or without a leader once ctx ends. The
// results correspond by index.
func (s *session) collectGroupStatuses(
	ctx context.Context, getMaxAge func(groupCount int) time.Duration,
) (*bulkmoverpb.ClusterStatus, []*group, []groupPoll) {
	groups := s.listSortedGroups()
	minStartTime := time.Now().Add(-getMaxAge(len(groups)))
	status := &bulkmoverpb.ClusterStatus{ClusterId: s.ClusterID, Groups: make([]*bulkmoverpb.GroupStatus, len(groups))}
	polls := make([]groupPoll, len(groups))
	var refreshes sync.WaitGroup
	for index, target := range groups {
		refreshes.Go(func() {
			polls[index] = target.waitForPoll(ctx, minStartTime)
			status.Groups[index] = s.recorder.AddAdmissionWaitReasons(s.buildGroupStatus(target, polls[index]))
		})
	}
	refreshes.Wait()
	status.Groups[0] = proto.CloneOf(status.Groups[0])
	status.Groups[0].ClusterVersion = s.getClusterVersion()
	status.FillVersions()
	return status, groups, polls
}

// GetStatus reports every group from a poll at most getMaxStatusAge old. A group that does not answer
// within refreshTimeout is reported without a leader.
func (s *Service) GetStatus(
	ctx context.Context, request *bulkmoverpb.GetStatusRequest,
) (*bulkmoverpb.ClusterStatus, error) {
	current, err := s.getConfirmedSession(ctx)
	if err != nil {
		return nil, err
	}
	current.mutex.RLock()
	incompleteError := current.checkGroupsComplete() // It precedes the list of groups, which only grows while it fails.
	current.mutex.RUnlock()
	refreshContext, cancel := current.newCallContext(ctx, refreshTimeout)
	defer cancel()
	status, groups, polls := current.collectGroupStatuses(refreshContext, getMaxStatusAge)
	if incompleteError != nil {
		status.IncompleteReason = getMessage(incompleteError)
	}
	current.addMissingPartitions(status.Groups, groups, polls)
	current.addForcedRecoveryConflicts(status.Groups)
	s.replacer.AddToStatus(status)
	status.Moves, status.LoadHistory = current.listMoves(ctx, 0), current.getHistory(request.GetHistoryGroup())
	if current.ctx.Err() != nil {
		return nil, current.newEndedRefusal()
	}
	return status, nil
}

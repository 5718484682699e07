package control

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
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

// buildGroupStatus returns the answer to poll, or else the last known status with no leader and no
// live node.
func (s *session) buildGroupStatus(target *group, poll groupPoll) *bulkmoverpb.GroupStatus {
	if poll.isAnswered {
		return poll.status
	}
	status := &bulkmoverpb.GroupStatus{Id: target.id}
	if poll.status == nil {
		for _, node := range s.getNodes(target) {
			status.Nodes = append(status.Nodes, &bulkmoverpb.NodeStatus{Id: node.Id, Address: node.Address})
		}
		return status
	}
	status.PartitionCount, status.LogicalBytes = poll.status.PartitionCount, poll.status.LogicalBytes
	for _, node := range poll.status.Nodes {
		node = proto.CloneOf(node)
		node.Live, node.Current = false, false
		status.Nodes = append(status.Nodes, node)
	}
	return status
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
	groups := slices.SortedFunc(maps.Values(current.groups), func(a, b *group) int { return cmp.Compare(a.id, b.id) })
	current.mutex.RUnlock()

	refreshContext, cancel := current.newCallContext(ctx, refreshTimeout)
	defer cancel()
	minStartTime := time.Now().Add(-getMaxStatusAge(len(groups)))
	status := &bulkmoverpb.ClusterStatus{
		ClusterId: s.config.ClusterID, Groups: make([]*bulkmoverpb.GroupStatus, len(groups)),
	}
	var refreshes sync.WaitGroup
	for index, target := range groups {
		refreshes.Go(func() {
			poll := target.waitForPoll(refreshContext, minStartTime)
			status.Groups[index] = current.witness.addFenceReasons(current.buildGroupStatus(target, poll))
		})
	}
	refreshes.Wait()
	status.Moves, status.LoadHistory = current.listMoves(ctx, 0), current.getHistory(request.GetHistoryGroup())
	if current.ctx.Err() != nil {
		return nil, current.newEndedRefusal()
	}
	return status, nil
}

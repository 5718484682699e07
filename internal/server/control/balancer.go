package control

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/internal/rpc/audit"
	"github.com/porchester-graph/bulkmover/internal/server/balancer"
	"github.com/porchester-graph/bulkmover/internal/server/control/controlrecord"
	"github.com/porchester-graph/bulkmover/internal/server/ownership"
	"github.com/porchester-graph/bulkmover/internal/server/rebalance"
)

// mergeWaitTimeout is how long a round of the balancer waits for the result of a merge, which then continues by itself.
const mergeWaitTimeout = 2 * time.Second

// GetBalancerStatus returns the balancer's settings, and what it has done and would do.
func (s *Service) GetBalancerStatus(ctx context.Context, _ *bulkmoverpb.Empty) (*bulkmoverpb.BalancerStatus, error) {
	current, err := s.getConfirmedSession(ctx)
	if err != nil {
		return nil, err
	}
	status := current.balancer.GetStatus(ctx)
	if current.ctx.Err() != nil {
		return nil, current.newEndedRefusal()
	}
	return status, nil
}

// GetCachedBalancerStatus is for metrics. It returns nil unless this node leads.
func (s *Service) GetCachedBalancerStatus(ctx context.Context) *bulkmoverpb.BalancerStatus {
	current, err := s.getSession(ctx)
	if err != nil {
		return nil
	}
	return current.balancer.GetCachedStatus()
}

// UpdateBalancer changes the balancer's settings. It cancels no move.
func (s *Service) UpdateBalancer(ctx context.Context, request *bulkmoverpb.UpdateBalancerRequest) (*bulkmoverpb.BalancerSettings, error) {
	for _, name := range slices.Concat(request.Pin, request.Unpin) {
		if err := validateWholePartition(name); err != nil {
			return nil, err
		}
	}
	return runOrderedAction(ctx, s, "UpdateBalancer", controlrecord.BalancerSettingsKey, request, (*orderedAction).updateBalancer)
}

func (a *orderedAction) updateBalancer(_ context.Context, request *bulkmoverpb.UpdateBalancerRequest) (*bulkmoverpb.BalancerSettings, error) {
	if err := a.checkClusterVersion(clusterpb.ClusterVersion6, "the balancer"); err != nil {
		return nil, err
	}
	var updated *bulkmoverpb.BalancerSettings
	err := a.commitChanges(func(changes *changeSet) (err error) {
		for _, name := range request.Pin {
			if _, err := a.findEntry(name); err != nil {
				return err
			}
		}
		if updated, err = balancer.UpdateSettings(a.balancerSettings, request); err == nil && !proto.Equal(updated, a.balancerSettings) {
			changes.BalancerSettings = updated
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return updated, nil
}

// listCachedStatuses returns the latest poll of each group, in order of ID. It requires mutex.
func (s *session) listCachedStatuses() []*bulkmoverpb.GroupStatus {
	statuses := make([]*bulkmoverpb.GroupStatus, 0, len(s.groups))
	for _, id := range slices.Sorted(maps.Keys(s.groups)) {
		target := s.groups[id]
		poll, status := target.getLatestPoll(), &bulkmoverpb.GroupStatus{Id: id, Draining: target.record.Draining}
		if poll.isAnswered && status.Draining {
			status = proto.CloneOf(poll.status)
			status.Draining = true
		} else if poll.isAnswered {
			status = poll.status
		}
		statuses = append(statuses, status)
	}
	return statuses
}

// balancedCluster implements balancer.Cluster.
type balancedCluster struct{ session *session }

func (c balancedCluster) GetSettings() *bulkmoverpb.BalancerSettings {
	c.session.mutex.RLock()
	defer c.session.mutex.RUnlock()
	return c.session.balancerSettings
}

func (c balancedCluster) CountOpenMoves() int {
	c.session.mutex.RLock()
	defer c.session.mutex.RUnlock()
	return len(c.session.openMoveIDs)
}

func (c balancedCluster) ListGroups() []*bulkmoverpb.GroupStatus {
	c.session.mutex.RLock()
	defer c.session.mutex.RUnlock()
	return c.session.listCachedStatuses()
}

// ReadState takes the owners and the moves from one version of the records. Only the sizes and loads are older.
func (c balancedCluster) ReadState(ctx context.Context) *balancer.State {
	s := c.session
	s.mutex.RLock()
	pauseReason := c.findPauseReason()
	s.mutex.RUnlock()
	var descriptions map[string]*bulkmoverpb.Partition
	if pauseReason == "" {
		descriptions = c.describeRanges(ctx)
	}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	state := &balancer.State{
		Settings: s.balancerSettings, History: s.balancerHistory, PauseReason: cmp.Or(pauseReason, c.findPauseReason()),
		Groups:           s.listCachedStatuses(),
		MaxOutgoingMoves: s.MaxOutgoingMoves, MaxIncomingMoves: s.MaxIncomingMoves, MaxRunningMoves: s.MaxRunningMoves,
	}
	for _, id := range s.openMoveIDs {
		state.OpenMoves = append(state.OpenMoves, s.buildMove(s.moves[id]))
	}
	for _, id := range s.endedMoveIDs {
		state.EndedMoves = append(state.EndedMoves, s.moves[id].Move)
	}
	if state.PauseReason != "" {
		return state
	}
	state.Ranges, state.IsMerging = make([]*bulkmoverpb.Partition, 0, len(s.entries)), map[string]bool{}
	state.KeptCopyRestrictions = s.listKeptCopyRestrictions()
	records := s.getRecordsView()
	for partition := range s.entryIndex.ListPartitions("") {
		for _, entry := range records.ListEntries(partition) {
			if entry.State == clusterpb.DirectoryEntry_STATE_ACTIVE {
				state.Ranges = append(state.Ranges, c.combineDescription(entry, descriptions[entry.Name]))
			}
			if entry.MergeId != 0 {
				state.IsMerging[entry.Name], state.IsMerging[records.FindLowerNeighbor(entry).GetName()] = true, true
			}
		}
	}
	return state
}

// combineDescription completes described, which can be nil, from entry. It requires mutex.
func (c balancedCluster) combineDescription(entry *clusterpb.DirectoryEntry, described *bulkmoverpb.Partition) *bulkmoverpb.Partition {
	if described == nil || !proto.Equal(described.Bounds, entry.Bounds) {
		described = &bulkmoverpb.Partition{Name: entry.Name, UnavailableReason: "its group has not described it"}
		// During a cutover neither group does.
		if moving := c.session.moves[c.session.openMoveIDByPartition[entry.Name]]; moving != nil {
			described.LogicalBytes, described.UnavailableReason = moving.Move.Progress.TotalBytes, ""
		}
	}
	described.ClearProvisionalDigest()
	described.Group, described.Epoch, described.CreationId = entry.Group, entry.Epoch, ownership.GetCreationID(entry)
	described.Bounds, described.AtomicPrefix = entry.Bounds, entry.AtomicPrefix
	return described
}

// findPauseReason returns balancer.State.PauseReason. It requires mutex.
func (c balancedCluster) findPauseReason() string {
	s := c.session
	if err := cmp.Or(s.checkClusterVersion(clusterpb.ClusterVersion6, "the balancer"), s.checkHasDirectory(), s.checkRecordsConfirmed()); err != nil {
		return getMessage(err)
	}
	if len(s.outages) > 0 {
		return s.outages.describeGroup(slices.Min(slices.Collect(maps.Keys(s.outages))))
	}
	if version := s.getClusterVersion(); version < clusterpb.MaxClusterVersion {
		return fmt.Sprintf("the upgrade from cluster version %d is not finalized", version)
	}
	return ""
}

// describeRanges returns, by name, the ranges of each group that answers within pollTimeout.
func (c balancedCluster) describeRanges(ctx context.Context) map[string]*bulkmoverpb.Partition {
	ctx, cancel := c.session.newCallContext(ctx, pollTimeout)
	defer cancel()
	descriptions := map[string]*bulkmoverpb.Partition{}
	var mutex sync.Mutex
	var calls errgroup.Group
	calls.SetLimit(listConcurrency)
	for _, owner := range c.session.listSortedGroups() {
		if owner.id == controlGroupID || !owner.getLatestPoll().isAnswered {
			continue
		}
		calls.Go(func() error {
			response, _ := owner.leader.DescribePartitions(ctx, &clusterpb.DescribePartitionsRequest{}) // Its ranges are then unavailable.
			mutex.Lock()
			defer mutex.Unlock()
			for _, described := range response.GetPartitions() {
				descriptions[described.Name] = described
			}
			return nil
		})
	}
	_ = calls.Wait()
	return descriptions
}

func (c balancedCluster) SampleKeys(ctx context.Context, name string) (*bulkmoverpb.KeySample, error) {
	return c.session.sampleKeys(ctx, name)
}

func (c balancedCluster) FindMiddleKey(ctx context.Context, name string) (*bulkmoverpb.SplitPlan, error) {
	return c.session.findMiddleKey(ctx, name)
}

// beginAction logs request like an operator's. The action commits only while settings are the present ones.
func (c balancedCluster) beginAction(
	ctx context.Context, settings *bulkmoverpb.BalancerSettings, name, object string, request proto.Message,
) *orderedAction {
	s := c.session
	audit.LogAction(ctx, s.Logger, "Balancer/"+name, request)
	return &orderedAction{session: s, object: object, checkPrecondition: func() error {
		if move, isMove := request.(*bulkmoverpb.StartMoveRequest); isMove {
			if destination := s.groups[move.DestinationGroup]; destination != nil && destination.record.Draining {
				return bulkmoverpb.NewUnavailable("group %d is draining", destination.id)
			}
		}
		if s.balancerSettings != settings {
			return bulkmoverpb.NewUnavailable("the balancer's settings have changed")
		}
		return nil
	}}
}

func (c balancedCluster) StartMove(ctx context.Context, settings *bulkmoverpb.BalancerSettings, move rebalance.Move) error {
	request := move.NewRequest(&bulkmoverpb.MoveOptions{MaxRate: settings.MaxRate})
	action := c.beginAction(ctx, settings, "StartMove", controlrecord.FormatEntryKey(messagepb.GetPartitionName(move.Partition)), request)
	action.balancerReason = move.Reason
	_, err := action.startMove(ctx, request)
	return err
}

func (c balancedCluster) CancelMove(ctx context.Context, id uint64) error {
	audit.LogAction(ctx, c.session.Logger, "Balancer/CancelMove", &bulkmoverpb.MoveRequest{Id: id})
	return c.session.recordCancellation(id, balancer.CancelReason)
}

func (c balancedCluster) SplitPartition(ctx context.Context, settings *bulkmoverpb.BalancerSettings, partition string, key []byte) error {
	request := &bulkmoverpb.SplitPartitionRequest{Name: partition, Key: key}
	_, err := c.beginAction(ctx, settings, "SplitPartition", controlrecord.FormatEntryKey(partition), request).splitPartition(ctx, request)
	return err
}

func (c balancedCluster) MergePartition(ctx context.Context, settings *bulkmoverpb.BalancerSettings, partition string, key []byte) error {
	ctx, cancel := context.WithTimeout(ctx, mergeWaitTimeout)
	defer cancel()
	request := &bulkmoverpb.MergePartitionRequest{Name: partition, Key: key}
	action := c.beginAction(ctx, settings, "MergePartition", controlrecord.FormatEntryKey(partition), request)
	if _, err := action.mergePartition(ctx, request); !action.isCommitted || isRejected(err) {
		return err
	}
	return nil
}

func (c balancedCluster) OfferLeadership(ctx context.Context, settings *bulkmoverpb.BalancerSettings, groupID, nodeID uint64) error {
	request := &bulkmoverpb.TransferLeaderRequest{Group: groupID, NodeId: nodeID}
	target, err := c.session.getGroup(groupID)
	if err != nil {
		return err
	}
	if err := c.beginAction(ctx, settings, "OfferLeadership", formatLeaderKey(groupID), request).commitSequenceNumber(); err != nil {
		return err
	}
	ctx, cancel := c.session.newCallContext(ctx, leaderOfferTimeout)
	defer cancel()
	_, err = target.leader.OfferLeadership(ctx, request)
	return err
}

func (c balancedCluster) SaveHistory(actions []*bulkmoverpb.BalancerAction) error {
	return c.session.runTransaction(func(changes *changeSet) error {
		changes.BalancerHistory = actions
		return nil
	})
}

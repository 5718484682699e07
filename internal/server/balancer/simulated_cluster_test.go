package balancer

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/internal/server/keysample"
	"github.com/porchester-graph/bulkmover/internal/server/rebalance"
)

// These methods make a simulation a Cluster.

func (s *simulation) GetSettings() *bulkmoverpb.BalancerSettings { return s.settings }

func (s *simulation) CountOpenMoves() int { return len(s.openMoves) }

func (s *simulation) ListGroups() []*bulkmoverpb.GroupStatus {
	statuses, usedBytes, owned := make([]*bulkmoverpb.GroupStatus, len(s.groups)), s.listUsedBytes(), make([][]*simulatedRange, len(s.groups))
	for _, each := range s.ranges {
		if each.rate > 0 {
			owned[each.group.id-1] = append(owned[each.group.id-1], each)
		}
	}
	for index, group := range s.groups {
		status := &bulkmoverpb.GroupStatus{
			Id: group.id, LeaderNodeId: group.nodes[0].Id, Nodes: group.nodes, Draining: group.isDraining, LeaderCoreCount: group.coreCount,
			Load: &bulkmoverpb.Load{ReadP99Ms: group.latencyMs},
		}
		for _, node := range group.nodes {
			node.TotalDiskBytes, node.AvailableDiskBytes = uint64(group.diskBytes), uint64(max(0, 0.99*group.diskBytes-usedBytes[index]))
		}
		slices.SortFunc(owned[index], func(a, b *simulatedRange) int { return cmp.Compare(b.rate, a.rate) })
		for _, hot := range owned[index][:min(len(owned[index]), hotRangeCount)] {
			status.HotPartitions = append(status.HotPartitions, hot.describe())
		}
		if statuses[index] = status; group.isSilent {
			statuses[index] = &bulkmoverpb.GroupStatus{Id: group.id}
		}
	}
	return statuses
}

func (s *simulation) ReadState(context.Context) *State {
	state := &State{
		Settings: s.settings, History: s.history, PauseReason: s.pauseReason, Groups: s.ListGroups(), EndedMoves: s.endedMoves,
		MaxOutgoingMoves: s.maxGroupMoveCount, MaxIncomingMoves: s.maxGroupMoveCount, MaxRunningMoves: 128,
		KeptCopyRestrictions: s.keptCopyRestrictions,
	}
	for _, each := range s.ranges {
		state.Ranges = append(state.Ranges, each.describe())
	}
	for _, move := range s.openMoves {
		state.OpenMoves = append(state.OpenMoves, move.Move)
	}
	return state
}

func (s *simulation) SampleKeys(_ context.Context, name string) (*bulkmoverpb.KeySample, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// The order of concurrent calls must not change the result.
	sampled := s.findRange(name)
	random, sample := rand.New(rand.NewPCG(uint64(s.elapsed), uint64(sampled.start))), &bulkmoverpb.KeySample{}
	rate, sampledRate := sampled.getRate(s.elapsed), sampled.getTrueRate(s.elapsed)
	requestsPerKey := max(1, sampledRate/2048)
	for _, span := range sampled.listOwnSpans(s.elapsed) {
		for range int(span.share * rate / requestsPerKey) {
			key := fmt.Appendf(nil, "%07d", span.start+random.IntN(span.end-span.start))
			sample.Keys, sample.SampledRequestCount = append(sample.Keys, &bulkmoverpb.KeySample_Key{Key: key, RequestsPerSecond: requestsPerKey}), sample.SampledRequestCount+1
		}
	}
	sample = keysample.MergeSamples(nil, sample)
	sample.AtomicPrefix = &bulkmoverpb.AtomicPrefix{}
	return sample, nil
}

func (s *simulation) FindMiddleKey(_ context.Context, name string) (*bulkmoverpb.SplitPlan, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	divided := s.findRange(name)
	return &bulkmoverpb.SplitPlan{Key: formatKey((divided.start + divided.end) / 2)}, nil
}

func (s *simulation) isMoving(moved *simulatedRange) bool {
	return slices.ContainsFunc(s.openMoves, func(move *simulatedMove) bool { return move.moved == moved })
}

func (s *simulation) StartMove(_ context.Context, _ *bulkmoverpb.BalancerSettings, move rebalance.Move) error {
	moved, destination := s.findRange(move.Partition), s.groups[move.DestinationGroup-1]
	if s.isMoving(moved) || moved.group.id != move.SourceGroup || moved.group == destination || destination.isDraining || move.Reason == "" {
		s.t.Errorf("at %v, the balancer has started the invalid move %+v", s.elapsed, move)
	}
	if move.Partition == s.refusedName {
		return bulkmoverpb.NewInvalid("it does not fit")
	}
	s.startMove(moved, destination, move.Reason)
	return nil
}

func (s *simulation) CancelMove(_ context.Context, id uint64) error {
	for _, move := range s.openMoves {
		if move.Id == id {
			move.endsAt, move.Progress.AbortReason = s.elapsed, CancelReason
		}
	}
	return nil
}

func (s *simulation) SplitPartition(_ context.Context, _ *bulkmoverpb.BalancerSettings, partition string, key []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	number, _ := strconv.Atoi(string(key))
	index := slices.IndexFunc(s.ranges, func(each *simulatedRange) bool {
		return each.name == partition && each.start < number && number < each.end
	})
	if index < 0 || s.ranges[index].listSpans == nil || s.isMoving(s.ranges[index]) {
		s.t.Errorf("at %v, the balancer has started the invalid split of %s at %s", s.elapsed, partition, key)
		return nil
	}
	lower := s.ranges[index]
	upper := *lower
	upper.rangeName, upper.start, upper.changedAt, upper.rate = messagepb.FormatRangeName(partition, key), number, s.elapsed, 0
	lower.end, lower.visitedGroupIDs, upper.visitedGroupIDs = number, []uint64{lower.group.id}, []uint64{lower.group.id}
	s.ranges, s.splitCount = slices.Insert(s.ranges, index+1, &upper), s.splitCount+1
	return nil
}

func (s *simulation) MergePartition(_ context.Context, _ *bulkmoverpb.BalancerSettings, partition string, key []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := slices.Index(s.ranges, s.findRange(messagepb.FormatRangeName(partition, key)))
	lower, upper := s.ranges[index-1], s.ranges[index]
	if lower.group != upper.group || s.isMoving(lower) || s.isMoving(upper) {
		s.t.Errorf("at %v, the balancer has started the invalid merge of %s at %s", s.elapsed, partition, key)
	}
	lower.end, s.ranges, s.mergeCount = upper.end, slices.Delete(s.ranges, index, index+1), s.mergeCount+1
	return nil
}

func (s *simulation) OfferLeadership(_ context.Context, _ *bulkmoverpb.BalancerSettings, groupID, nodeID uint64) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	nodes := s.groups[groupID-1].nodes
	index := slices.IndexFunc(nodes, func(node *bulkmoverpb.NodeStatus) bool { return node.Id == nodeID })
	nodes[0], nodes[index] = nodes[index], nodes[0]
	return nil
}

func (s *simulation) SaveHistory(actions []*bulkmoverpb.BalancerAction) error {
	s.history = actions
	return nil
}

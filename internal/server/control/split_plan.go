package control

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/internal/rpc/transport"
	"github.com/porchester-graph/bulkmover/internal/server/keysample"
)

// SampleKeys adds up the samples of the range's replicas, since followers serve reads too.
func (s *Service) SampleKeys(ctx context.Context, request *bulkmoverpb.SampleKeysRequest) (*bulkmoverpb.KeySample, error) {
	current, err := s.getSessionWithPartition(ctx, request.Name)
	if err != nil {
		return nil, err
	}
	return current.sampleKeys(ctx, request.Name)
}

func (s *session) sampleKeys(ctx context.Context, name string) (*bulkmoverpb.KeySample, error) {
	if err := s.checkClusterVersion(clusterpb.ClusterVersion5, "key sampling"); err != nil {
		return nil, err
	}
	described, err := s.describePartition(ctx, name)
	if err != nil {
		return nil, err
	}
	owner, err := s.getGroup(described.Group)
	if err != nil {
		return nil, err
	}
	ctx, cancel := s.newCallContext(ctx, keysample.Duration+time.Second)
	defer cancel()
	nodes := s.getNodes(owner)
	samples, failures := make([]*bulkmoverpb.KeySample, len(nodes)), make([]error, len(nodes))
	var calls sync.WaitGroup
	for index, node := range nodes {
		calls.Go(func() {
			connection, err := s.Pool.Get(clusterpb.NewPeerAddress(owner.id, node.Id, node.Address), transport.ClassControl)
			if err == nil {
				samples[index], err = clustergrpc.NewPeerClient(connection).SampleKeys(ctx, &bulkmoverpb.SampleKeysRequest{Name: name})
			}
			// A follower that does not answer serves few requests.
			if node.Id == owner.getLatestPoll().status.GetLeaderNodeId() {
				failures[index] = err
			}
		})
	}
	calls.Wait()
	if err := cmp.Or(failures...); err != nil {
		return nil, convertReadError(owner.id, err)
	}
	merged := keysample.MergeSamples(described.Bounds, samples...)
	merged.AtomicPrefix = described.AtomicPrefix
	return merged, nil
}

// PlanSplit chooses a key in the partition's busiest or largest range.
func (s *Service) PlanSplit(ctx context.Context, request *bulkmoverpb.PlanSplitRequest) (*bulkmoverpb.SplitPlan, error) {
	if err := validateWholePartition(request.Name); err != nil {
		return nil, err
	}
	getValue := func(part *bulkmoverpb.Partition) float64 { return float64(part.LogicalBytes) }
	if request.Metric == bulkmoverpb.PlanSplitRequest_METRIC_LOAD {
		getValue = func(part *bulkmoverpb.Partition) float64 {
			return part.Load.GetReadsPerSecond() + part.Load.GetWritesPerSecond()
		}
	} else if request.Metric != bulkmoverpb.PlanSplitRequest_METRIC_SIZE {
		return nil, bulkmoverpb.NewInvalid("metric %d is unknown", request.Metric)
	}
	current, err := s.getSessionWithPartition(ctx, request.Name)
	if err != nil {
		return nil, err
	}
	entries, err := current.getRanges(request.Name)
	if err != nil {
		return nil, err
	}
	if err := current.checkClusterVersion(clusterpb.ClusterVersion5, "partition split"); err != nil {
		return nil, err
	}
	partition, err := current.describeRanges(ctx, request.Name)
	if err != nil {
		return nil, err
	}
	selected := slices.MaxFunc(partition.Ranges, func(a, b *bulkmoverpb.Partition) int { return cmp.Compare(getValue(a), getValue(b)) })
	// Restored records can lack the prefix that the group enforces.
	if selected.AtomicPrefix == nil {
		if err := checkHasAtomicPrefix(entries[0]); err != nil {
			return nil, err
		}
	}
	if request.Metric == bulkmoverpb.PlanSplitRequest_METRIC_SIZE {
		return current.findMiddleKey(ctx, selected.Name)
	}
	sample, err := current.sampleKeys(ctx, selected.Name)
	if err != nil {
		return nil, err
	}
	sample.AtomicPrefix = cmp.Or(selected.AtomicPrefix, entries[0].AtomicPrefix)
	plan, err := keysample.PlanSplit(messagepb.GetPartitionName(selected.Name), sample)
	return plan, bulkmoverpb.ConvertToStatus(err)
}

func (s *session) findMiddleKey(ctx context.Context, name string) (plan *bulkmoverpb.SplitPlan, err error) {
	err = s.callOwner(ctx, name, func(ctx context.Context, owner *group) (err error) {
		plan, err = owner.leader.FindMiddleKey(ctx, &bulkmoverpb.SampleKeysRequest{Name: name})
		return err
	})
	return plan, err
}

package node

import (
	"context"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// A range's store is empty outside its bounds, so every read must be checked against them.

// checkKeyInBounds returns a refusal unless the range with name and bounds, which may be nil, has key.
func checkKeyInBounds(name string, bounds *bulkmoverpb.RangeBounds, key []byte) error {
	if bounds == nil || bounds.ContainsKey(key) {
		return nil
	}
	return bulkmoverpb.ConvertToStatus(messagepb.NewOutOfRangeRefusal(name, bounds.StartKey, bounds.EndKey))
}

// checkWholePartition refuses a call of method that would cover only the range with name and bounds, if its caller
// expects a whole partition.
func checkWholePartition(method, name string, bounds *bulkmoverpb.RangeBounds, isForRange bool) error {
	if isForRange || bounds.IsFull() {
		return nil
	}
	return bulkmoverpb.NewInvalid("partition %q is split, so %s needs is_for_range and one call for each range; "+
		"use a client that supports ranges", messagepb.GetPartitionName(name), method)
}

// needsResultLookup reports whether an earlier attempt of write can have applied before the cause of refusal arose.
// If the first key is in another range, that range has the result.
func needsResultLookup(write *clusterpb.Write, refusal *bulkmoverpb.Refusal) bool {
	switch {
	case write.Id == nil || refusal == nil:
		return false
	case refusal.RangeBounds != nil:
		return !write.Id.IsFirstAttempt && refusal.RangeBounds.ContainsKey(write.Mutations[0].Key)
	}
	return len(refusal.CurrentFence) > 0 || refusal.CrossesPrefixes && !write.Id.IsFirstAttempt
}

func (s kvServer) AdvanceFence(
	ctx context.Context, request *bulkmoverpb.AdvanceFenceRequest,
) (*bulkmoverpb.AdvanceFenceResponse, error) {
	fence, err := s.replica.AdvanceFence(ctx, request)
	if err != nil {
		return nil, err
	}
	// The bounds can be from after a later split, which has changed the fences of both parts.
	var owned catalog.Ownership
	s.replica.InspectCatalog(func(current *catalog.Catalog, _ uint64) { owned, err = current.ResolveRead(request.Partition) })
	if err != nil {
		return nil, bulkmoverpb.ConvertToStatus(err)
	}
	return &bulkmoverpb.AdvanceFenceResponse{Fence: fence, Bounds: owned.Bounds},
		checkWholePartition("AdvanceFence", request.Partition, owned.Bounds, request.IsForRange)
}

func (s peerServer) SampleKeys(ctx context.Context, request *bulkmoverpb.SampleKeysRequest) (*bulkmoverpb.KeySample, error) {
	sample, err := s.keySampler.SampleKeys(ctx, request.Name)
	return sample, bulkmoverpb.ConvertToStatus(err)
}

func (s peerServer) FindMiddleKey(ctx context.Context, request *bulkmoverpb.SampleKeysRequest) (*bulkmoverpb.SplitPlan, error) {
	key, err := s.replica.FindMiddleKey(ctx, request.Name)
	return &bulkmoverpb.SplitPlan{Key: key}, err
}

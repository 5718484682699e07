package node

import (
	"bytes"
	"cmp"
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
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

// A writer that took the fence from a refusal would share it with its owner, whose batches would then not fence those that
// the writer gives up. Such a fence has refusalFenceBit, which is the highest bit of its log index.
const refusalFenceByteIndex, refusalFenceBit = bulkmoverpb.FenceBytes / 2, 0x80

func isRefusalFence(fence []byte) bool {
	return len(fence) == bulkmoverpb.FenceBytes && fence[refusalFenceByteIndex]&refusalFenceBit != 0
}

// markRefusalFence returns err, with refusalFenceBit if it is the refusal of a batch for the fence of the range with name.
func markRefusalFence(name string, err error) error {
	fence := bytes.Clone(bulkmoverpb.GetRefusal(err).GetCurrentFence())
	if len(fence) != bulkmoverpb.FenceBytes {
		return err
	}
	fence[refusalFenceByteIndex] |= refusalFenceBit
	return bulkmoverpb.ConvertToStatus(messagepb.NewStaleFenceRefusal(name, fence))
}

func (s kvServer) AdvanceFence(
	ctx context.Context, request *bulkmoverpb.AdvanceFenceRequest,
) (*bulkmoverpb.AdvanceFenceResponse, error) {
	checkBounds := func(owned catalog.Ownership) error {
		return checkWholePartition("AdvanceFence", request.Partition, owned.Bounds, request.IsForRange)
	}
	if owned, _ := s.resolveLocally(request.Partition); checkBounds(owned) != nil {
		// The refusal is final, and the local catalog can lack a merge.
		owned, err := s.replica.ReadOwned(ctx, request.Partition, 0, false, func(*partition.Store) error { return nil })
		if err = cmp.Or(err, checkBounds(owned)); err != nil {
			return nil, err
		}
	}
	fence, err := s.replica.AdvanceFence(ctx, request)
	if err != nil {
		return nil, err
	}
	// The bounds can be from after a later split, which has changed the fences of both parts.
	owned, err := s.resolveLocally(request.Partition)
	if err != nil {
		return nil, err
	}
	if checkBounds(owned) != nil {
		// The fence has changed, so the status has no Refusal.
		return nil, status.Errorf(codes.Unavailable, "partition %q was split during AdvanceFence", request.Partition)
	}
	return &bulkmoverpb.AdvanceFenceResponse{Fence: fence, Bounds: owned.Bounds}, nil
}

// resolveLocally returns the ownership of the range with name in the local catalog, which can be out of date.
func (n *node) resolveLocally(name string) (owned catalog.Ownership, err error) {
	n.replica.InspectCatalog(func(current *catalog.Catalog, _ uint64) { owned, err = current.ResolveRead(name) })
	return owned, bulkmoverpb.ConvertToStatus(err)
}

func (s peerServer) SampleKeys(ctx context.Context, request *bulkmoverpb.SampleKeysRequest) (*bulkmoverpb.KeySample, error) {
	sample, err := s.keySampler.SampleKeys(ctx, request.Name)
	return sample, bulkmoverpb.ConvertToStatus(err)
}

func (s peerServer) FindMiddleKey(ctx context.Context, request *bulkmoverpb.SampleKeysRequest) (*bulkmoverpb.SplitPlan, error) {
	key, err := s.replica.FindMiddleKey(ctx, request.Name)
	return &bulkmoverpb.SplitPlan{Key: key}, err
}

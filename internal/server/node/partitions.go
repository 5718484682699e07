package node

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

func (n *node) listOwnedPartitions() map[string]catalog.Ownership {
	partitions := map[string]catalog.Ownership{}
	n.replica.InspectCatalog(func(current *catalog.Catalog, _ uint64) {
		for _, name := range current.ListPartitions(catalog.Serving, catalog.Frozen) {
			partitions[name], _ = current.ResolveRead(name)
		}
	})
	return partitions
}

func (n *node) describePartition(name string, owned catalog.Ownership, store *partition.Store) *bulkmoverpb.Partition {
	_, loads := n.load.getLoads()
	state := store.GetState()
	summary := state.Summary
	return &bulkmoverpb.Partition{
		Name: name, Group: n.config.Group, Epoch: owned.Epoch, Version: summary.GetVersion(),
		KeyCount:     summary.GetKeyCount(),
		LogicalBytes: summary.GetLogicalBytes(), Digest: summary.FormatDigest(),
		StoredBytes: store.GetStoredBytes(), Load: loads[name],
		Bounds: state.Bounds, AtomicPrefix: owned.AtomicPrefix, IsDigestProvisional: summary.GetProvisionalIndex() != 0,
	}
}

func (s peerServer) DescribePartitions(
	ctx context.Context, request *clusterpb.DescribePartitionsRequest,
) (*bulkmoverpb.ListPartitionsResponse, error) {
	response := &bulkmoverpb.ListPartitionsResponse{}
	describe := func(name string) error {
		var described *bulkmoverpb.Partition
		owned, err := s.replica.ReadLocally(ctx, name, func(store *partition.Store) error {
			described = s.describePartition(name, catalog.Ownership{}, store)
			return nil
		})
		if err == nil {
			described.Epoch, described.AtomicPrefix = owned.Epoch, owned.AtomicPrefix
			if described.IsDigestProvisional && !s.hasDigestCounterpart(owned.StoreID) {
				described.ClearProvisionalDigest()
			}
			response.Partitions = append(response.Partitions, described)
		}
		return err
	}
	if err := s.replica.ConfirmLeader(ctx); err != nil {
		return nil, err
	}
	if err := s.replica.CheckNoForcedRecovery(); err != nil {
		return nil, err
	}
	if request.Partition != "" {
		return response, describe(request.Partition)
	}
	for name := range s.listOwnedPartitions() {
		if err := describe(name); err != nil &&
			bulkmoverpb.GetRefusal(err).GetReason() != bulkmoverpb.Refusal_REASON_MOVED {
			return nil, err
		}
	}
	return response, nil
}

// hasDigestCounterpart returns false if the store's summary is provisional, and the group has removed a store whose error
// cancelled that of this one, as a forced recovery can.
func (n *node) hasDigestCounterpart(storeID uint64) (hasCounterpart bool) {
	n.replica.InspectCatalog(func(current *catalog.Catalog, _ uint64) {
		splits := current.GetStore(storeID).GetSplits()
		hasCounterpart = splits.GetProvisionalIndex() == 0 || splits.DigestGroupId != 0
	})
	return hasCounterpart
}

// sumLogicalBytes omits the partitions whose local copy is under repair.
func (n *node) sumLogicalBytes(partitions map[string]catalog.Ownership) (logicalBytes uint64) {
	for _, owned := range partitions {
		if store := partition.GetUsable(n.replica.GetMoves().GetCopy(owned.StoreID)); store != nil {
			logicalBytes += store.GetState().Summary.GetLogicalBytes()
		}
	}
	return logicalBytes
}

// sortByRequestRate returns the names in loads, the most requested first.
func sortByRequestRate(loads map[string]*bulkmoverpb.Load) []string {
	return slices.SortedFunc(maps.Keys(loads),
		func(a, b string) int { return cmp.Compare(getRequestRate(loads[b]), getRequestRate(loads[a])) })
}

func getRequestRate(load *bulkmoverpb.Load) float64 {
	return load.ReadsPerSecond + load.WritesPerSecond
}

package replica

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/move/catalog"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

// completeSplit sets the fields of split that only the leader knows.
func (r *Replica) completeSplit(split *clusterpb.SplitPartition) {
	var storeID uint64
	r.InspectCatalog(func(current *catalog.Catalog, _ uint64) {
		// The replay of a split that the directory lacks too keeps the store's prefix.
		if storeID = current.GetPartition(split.Partition).GetStoreId(); split.IsReplay && split.AtomicPrefix == nil {
			split.AtomicPrefix = proto.CloneOf(current.GetStore(storeID).GetRange().GetAtomicPrefix())
		}
	})
	split.MaxStoreCount, split.UpperMillionths = uint64(r.config.Resources.StoreCount), storemachine.Millionths/2
	// The share is only an estimate until the scan, so a store that cannot give it does not prevent the split.
	if store := partition.GetUsable(r.moves.GetCopy(storeID)); store != nil {
		if millionths, err := store.EstimateUpperMillionths(split.Key); err == nil {
			split.UpperMillionths = millionths
		}
	}
}

// FindMiddleKey returns a key at which partition name can be split, near the middle of its size.
func (r *Replica) FindMiddleKey(ctx context.Context, name string) (key []byte, _ error) {
	owned, err := r.admitRequest(r.GetLeadership(), name, (*catalog.Catalog).ResolveRead)
	if err != nil {
		return nil, err
	}
	if owned.AtomicPrefix == nil {
		return nil, bulkmoverpb.NewInvalid("partition %q has no atomic prefix", name)
	}
	err = r.Read(ctx, name, 0, func(store *partition.Store) (err error) {
		key, err = store.FindMiddleKey(owned.AtomicPrefix)
		return err
	})
	if err == nil && key == nil {
		err = bulkmoverpb.NewInvalid("the range cannot be split: it has no two keys with different atomic prefixes (%s)",
			owned.AtomicPrefix.Format())
	}
	return key, err
}

// checkMerge refuses a merge of ranges that a forced recovery has yet to compare with the directory. It accepts a repetition,
// for whose record that recovery waits.
func (r *Replica) checkMerge(merge *clusterpb.MergePartitions) error {
	var isRepeated bool
	r.InspectCatalog(func(current *catalog.Catalog, _ uint64) { isRepeated = current.HasMerged(merge) })
	if isRepeated {
		return nil
	}
	return r.CheckNoForcedRecovery()
}

package replica

import (
	"context"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// checkWriteInputs returns a refusal unless this replica can read the stored data that write needs. A committed write
// that no replica can apply would stop its partition.
func (r *Replica) checkWriteInputs(ctx context.Context, write *clusterpb.Write) error {
	var local *move.StoreReplica
	var err error
	r.InspectCatalog(func(current *catalog.Catalog, _ uint64) {
		var owned catalog.Ownership
		owned, err = current.ResolveWrite(write.Partition)
		local = r.moves.GetCopy(owned.StoreID)
	})
	if err != nil {
		return err
	}
	var readError error
	err = local.Read(ctx, 0, func(store move.Store) error {
		readError = store.(*partition.Store).CheckWriteInputs(ctx, write)
		return nil
	})
	if err == nil {
		err = readError
	}
	if err != nil {
		return bulkmoverpb.NewUnavailable("node %d cannot read the data of partition %q that the write needs: %v",
			r.config.NodeID, write.Partition, err)
	}
	return nil
}

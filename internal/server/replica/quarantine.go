package replica

import (
	"context"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// checkQuarantineIsKept refuses a command that would delete a copy which the previous release has quarantined.
func (r *Replica) checkQuarantineIsKept(ctx context.Context, command *clusterpb.Command) (refusal error) {
	if command.GetCreatePartition() == nil && command.GetBeginIncoming() == nil || r.GetClusterVersion() >= clusterpb.ClusterVersion5 {
		return nil
	}
	// A new leader may not have applied the quarantine yet.
	if err := r.WaitForReadIndex(ctx); err != nil {
		return err
	}
	r.InspectCatalog(func(current *catalog.Catalog, _ uint64) { refusal = current.CheckQuarantineIsKept(command) })
	return refusal
}

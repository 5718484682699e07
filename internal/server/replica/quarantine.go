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

// protectUnassignedCopies applies the quarantines of catalog.ProtectUnassignedCopies in term. It can modify command.
func (r *Replica) protectUnassignedCopies(ctx context.Context, command *clusterpb.ApplyDirectoryOwnership, term uint64) error {
	if r.GetClusterVersion() >= clusterpb.ClusterVersion5 {
		return nil
	}
	if err := r.WaitForReadIndex(ctx); err != nil {
		return err
	}
	var quarantines []*clusterpb.Command
	r.InspectCatalog(func(current *catalog.Catalog, _ uint64) { quarantines = current.ProtectUnassignedCopies(command) })
	for _, quarantine := range quarantines {
		if _, err := r.propose(ctx, quarantine, term, nil); err != nil {
			return err
		}
	}
	return nil
}

package move

import (
	"context"
	"fmt"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// GetClusterVersion returns the cluster version of the catalog, which can be stale and is then lower than the group's.
func (r *Replica) GetClusterVersion() (version uint32) {
	r.InspectCatalog(func(current *catalog.Catalog, _ uint64) { version = current.GetClusterVersion() })
	return version
}

// applyToCatalog requires catalogMutex.
func (r *Replica) applyToCatalog(entry Entry) (catalog.Effect, error) {
	if err := catalog.CheckKnownCommand(entry.Command); err != nil {
		panic(fmt.Errorf("apply log index %d: %w", entry.Index, err))
	}
	effect, err := r.catalog.Apply(entry.Index, entry.Command)
	if err != nil && r.catalog.CheckCommandVersion(entry.Command) != nil {
		// This is no refusal, which would mean that no member has applied the command.
		r.config.Logger.Error("a command has reached the log without Replica.CheckProposal", "index", entry.Index, "error", err)
		return catalog.Effect{}, fmt.Errorf("a member with an earlier release can have applied log index %d: %s", entry.Index, err.Error())
	}
	r.config.ActiveVersion.Raise(r.catalog.GetClusterVersion())
	return effect, err
}

// Propose passes command, which is no write, to Group.Propose unless CheckProposal refuses it.
func (r *Replica) Propose(ctx context.Context, command *clusterpb.Command) (Result, error) {
	if err := r.CheckProposal(ctx, command); err != nil {
		return Result{}, err
	}
	return r.config.Group.Propose(ctx, command)
}

// CheckProposal returns a final refusal if the group's cluster version does not permit command. Such a command must stay out
// of the log, because a member with an earlier release would apply it without the fields that it does not know.
func (r *Replica) CheckProposal(ctx context.Context, command *clusterpb.Command) (err error) {
	check := func(current *catalog.Catalog, _ uint64) { err = current.CheckCommandVersion(command) }
	if r.InspectCatalog(check); err == nil {
		return nil
	}
	// The catalog can be stale, which only makes it stricter.
	if err := r.config.Group.ConfirmLeader(ctx); err != nil {
		return err
	}
	r.InspectCatalog(check)
	return err
}

package move

import (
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
	r.config.ActiveVersion.Raise(r.catalog.GetClusterVersion())
	return effect, err
}

// checkCommandVersion is Catalog.CheckCommandVersion at the leader. Another member leaves the refusal to Group.Propose.
func (r *Replica) checkCommandVersion(command *clusterpb.Command) (err error) {
	if r.config.Group.GetLeadership().IsLeader {
		r.InspectCatalog(func(current *catalog.Catalog, _ uint64) { err = current.CheckCommandVersion(command) })
	}
	return err
}

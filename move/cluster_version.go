package move

import (
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// GetClusterVersion returns the cluster version of the catalog, which can be stale and is then lower than the group's.
func (r *Replica) GetClusterVersion() (version uint32) {
	r.InspectCatalog(func(current *catalog.Catalog, _ uint64) { version = current.GetClusterVersion() })
	return version
}

// checkCommandVersion is Catalog.CheckCommandVersion at the leader. Another member leaves the refusal to Group.Propose.
func (r *Replica) checkCommandVersion(command *clusterpb.Command) (err error) {
	if r.config.Group.GetLeadership().IsLeader {
		r.InspectCatalog(func(current *catalog.Catalog, _ uint64) { err = current.CheckCommandVersion(command) })
	}
	return err
}

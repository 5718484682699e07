package catalog

import (
	"maps"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/messagepb"
)

// GetRegistry returns the group's copy of the cluster's list of groups, or nil.
func (c *Catalog) GetRegistry() *messagepb.GroupRegistry { return proto.CloneOf(c.state.Registry) }

func (c *Catalog) getRegistryWithoutDataNodes() *messagepb.GroupRegistry {
	registry := c.GetRegistry()
	for _, group := range registry.GetDataGroups() {
		group.Nodes = nil
	}
	return registry
}

// updateRegistry removes no data group, because command can be a delayed one.
func (c *Catalog) updateRegistry(command *messagepb.GroupRegistry) {
	updated := &messagepb.GroupRegistry{DataGroups: maps.Clone(c.state.Registry.GetDataGroups())}
	proto.Merge(updated, command)
	c.state.Registry = updated
}

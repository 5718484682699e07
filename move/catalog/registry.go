package catalog

import (
	"encoding/binary"
	"iter"
	"maps"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/messagepb"
)

// GetRegistry returns the group's copy of the cluster's list of groups, or nil. Nobody may modify it.
func (c *Catalog) GetRegistry() *messagepb.GroupRegistry { return c.state.Registry }

// HashGroupIDs returns GroupInventory.registry_digest for a registry with the distinct ids, in any order.
func HashGroupIDs(ids iter.Seq[uint64]) (digest uint64) {
	var encoded [8]byte
	for id := range ids {
		binary.LittleEndian.PutUint64(encoded[:], id)
		digest += xxh3.Hash(encoded[:])
	}
	return digest
}

// getRegistryWithoutGroups returns nil if the catalog has no registry.
func (c *Catalog) getRegistryWithoutGroups() *messagepb.GroupRegistry {
	registry := c.state.Registry
	if registry == nil {
		return nil
	}
	return proto.CloneOf(&messagepb.GroupRegistry{ControlIncarnation: registry.ControlIncarnation, ControlNodes: registry.ControlNodes})
}

// updateRegistry removes no data group, because command can be a delayed or a partial one. It replaces the registry,
// which GetRegistry shares.
func (c *Catalog) updateRegistry(command *messagepb.GroupRegistry) {
	updated := &messagepb.GroupRegistry{DataGroups: maps.Clone(c.state.Registry.GetDataGroups())}
	proto.Merge(updated, command)
	c.state.Registry, c.registryDigest = updated, HashGroupIDs(maps.Keys(updated.DataGroups))
}

// Package registrycache lets the control leader follow the registries of G data groups at a cost that is linear in G.
//
// A poll carries only a digest of the group IDs in a registry. Nearly all groups have the same one, so the cache holds
// each distinct list once, and an update carries only the groups that its receiver lacks.
package registrycache

import (
	"maps"
	"slices"
	"sync"

	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/internal/server/control/nodelist"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// Key identifies the group IDs of a registry, and the control group that has written them. The zero value is no registry.
type Key struct{ ControlIncarnation, Digest uint64 }

// State is what a poll shows of a registry.
type State struct {
	Key
	ControlNodes []*messagepb.NodeAddress
}

// GetState takes an inventory that may be nil.
func GetState(inventory *messagepb.GroupInventory) State {
	registry := inventory.GetRegistry()
	return State{Key{registry.GetControlIncarnation(), inventory.GetRegistryDigest()}, registry.GetControlNodes()}
}

// Cache is safe for concurrent use. The zero value is empty.
type Cache struct {
	mutex sync.Mutex
	// groupIDs has an immutable, sorted list for each key that is in use.
	groupIDs map[Key][]uint64
	// unusedKeys has the keys that nothing has read or written since the latest Prune.
	unusedKeys map[Key]bool
}

func (c *Cache) getGroupIDs(key Key) (ids []uint64, isKnown bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	ids, isKnown = c.groupIDs[key]
	delete(c.unusedKeys, key)
	return ids, isKnown || key.Digest == 0
}

func (c *Cache) setGroupIDs(key Key, ids []uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.groupIDs == nil {
		c.groupIDs = map[Key][]uint64{}
	}
	c.groupIDs[key] = ids
	delete(c.unusedKeys, key)
}

// Contains reports whether the group IDs of key are known.
func (c *Cache) Contains(key Key) bool {
	_, isKnown := c.getGroupIDs(key)
	return isKnown
}

// Absorb moves the data groups of the registry in inventory, if it lists any, to the cache, and sets their digest.
func (c *Cache) Absorb(inventory *messagepb.GroupInventory) {
	groups := inventory.GetRegistry().GetDataGroups()
	if len(groups) == 0 {
		return
	}
	inventory.RegistryDigest, inventory.Registry.DataGroups = catalog.HashGroupIDs(maps.Keys(groups)), nil
	if key := GetState(inventory).Key; !c.Contains(key) {
		c.setGroupIDs(key, slices.Sorted(maps.Keys(groups)))
	}
}

// Prune deletes each list that has not been used since the previous call. Every poll uses that of its group.
func (c *Cache) Prune() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maps.DeleteFunc(c.groupIDs, func(key Key, _ []uint64) bool { return c.unusedKeys[key] })
	c.unusedKeys = map[Key]bool{}
	for key := range c.groupIDs {
		c.unusedKeys[key] = true
	}
}

// Update is an UpdateRegistry command, and the state that it leads to. Command is immutable.
type Update struct {
	Command *messagepb.GroupRegistry
	Result  State
}

// Planner computes the updates that add one registry to others. It is not safe for concurrent use.
type Planner struct {
	cache    *Cache
	expected *messagepb.GroupRegistry
	updates  map[Key]Update
}

// NewPlanner returns a Planner for expected, which nobody may modify afterwards.
func (c *Cache) NewPlanner(expected *messagepb.GroupRegistry) *Planner {
	return &Planner{cache: c, expected: expected, updates: map[Key]Update{}}
}

// PlanUpdate returns false if a registry in state already includes the expected one. If the cache lacks its group IDs,
// the update has every group.
func (p *Planner) PlanUpdate(state State) (update Update, isNeeded bool) {
	update, isPlanned := p.updates[state.Key]
	if !isPlanned {
		update = p.buildUpdate(state.Key)
		p.updates[state.Key] = update
	}
	return update, update.Result.Key != state.Key || !nodelist.HasSameNodes(state.ControlNodes, p.expected.ControlNodes)
}

func (p *Planner) buildUpdate(key Key) Update {
	storedIDs, _ := p.cache.getGroupIDs(key)
	command := &messagepb.GroupRegistry{
		ControlIncarnation: p.expected.ControlIncarnation, ControlNodes: p.expected.ControlNodes, DataGroups: maps.Clone(p.expected.DataGroups),
	}
	for _, id := range storedIDs {
		delete(command.DataGroups, id)
	}
	mergedIDs := slices.AppendSeq(slices.Clone(storedIDs), maps.Keys(command.DataGroups))
	slices.Sort(mergedIDs)
	result := Key{p.expected.ControlIncarnation, catalog.HashGroupIDs(slices.Values(mergedIDs))}
	if key.ControlIncarnation == result.ControlIncarnation || key.Digest == 0 {
		// The groups that another control group has written are fetched again, as those of this one.
		p.cache.setGroupIDs(result, mergedIDs)
	}
	return Update{command, State{result, p.expected.ControlNodes}}
}

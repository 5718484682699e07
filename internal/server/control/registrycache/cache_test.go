package registrycache

import (
	"maps"
	"slices"
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

func newRegistry(groupIDs ...uint64) *messagepb.GroupRegistry {
	registry := &messagepb.GroupRegistry{ControlIncarnation: 1, DataGroups: map[uint64]*messagepb.GroupRegistry_NodeList{}}
	for _, id := range groupIDs {
		registry.DataGroups[id] = &messagepb.GroupRegistry_NodeList{}
	}
	return registry
}

func TestUpdateHasOnlyTheMissingGroupsAndPredictsTheDigest(t *testing.T) {
	cache, group := &Cache{}, catalog.New(nil)
	for _, step := range []struct{ registeredIDs, expectedIDs []uint64 }{
		{[]uint64{1, 2}, []uint64{1, 2}}, {[]uint64{1, 2}, nil}, {[]uint64{2, 3}, []uint64{3}}, {[]uint64{3}, nil},
	} {
		update, isNeeded := cache.NewPlanner(newRegistry(step.registeredIDs...)).PlanUpdate(GetState(group.GetInventory()))
		if ids := slices.Sorted(maps.Keys(update.Command.DataGroups)); !slices.Equal(ids, step.expectedIDs) || isNeeded != (len(ids) > 0) {
			t.Fatalf("the update for %v has the groups %v, and isNeeded is %t; expected %v", step.registeredIDs, ids, isNeeded, step.expectedIDs)
		}
		if _, err := group.Apply(1, &clusterpb.Command{Kind: &clusterpb.Command_UpdateRegistry{UpdateRegistry: update.Command}}); err != nil {
			t.Fatal(err)
		}
		if key := GetState(group.GetInventory()).Key; key != update.Result.Key || !cache.Contains(key) {
			t.Fatalf("the group reports %+v; expected the cached key %+v", key, update.Result.Key)
		}
	}
}

func TestListOfThePreviousReleaseIsCachedUntilItIsUnused(t *testing.T) {
	cache, inventory := &Cache{}, &messagepb.GroupInventory{Registry: newRegistry(1, 2)}
	cache.Absorb(inventory)
	state := GetState(inventory)
	if _, isNeeded := cache.NewPlanner(newRegistry(1, 2)).PlanUpdate(state); isNeeded || inventory.Registry.DataGroups != nil {
		t.Errorf("isNeeded is %t for the absorbed inventory {%v}; expected false and no groups", isNeeded, inventory)
	}
	for range 2 {
		if cache.Prune(); !cache.Contains(state.Key) {
			t.Fatal("Prune has deleted a list that is in use")
		}
	}
	cache.Prune()
	if cache.Prune(); cache.Contains(state.Key) {
		t.Error("Prune has kept an unused list")
	}
}

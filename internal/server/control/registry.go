package control

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/server/control/nodelist"
	"github.com/porchester-graph/bulkmover/internal/server/control/registrycache"
)

// Records from old disks can lack a data group. Each data group therefore stores a registry of the groups, before a new
// one gets its first partition. The records take every unknown group from any registry that they see, and then wait for
// its report like that of any other. See journal/bugs/ownership.md#old-control-records.

// announcementPeriod is how long unconfirmed records give an unknown group to announce itself. Its leader tries twice
// per second. That matters only if no known group has it in its registry.
const announcementPeriod = 2 * time.Second

// registryPruneInterval is longer than the time between two polls of a group, or two reports of a waiting node.
const registryPruneInterval = 5 * time.Second

// appliedRegistry is the state to which an update has led at appliedAt.
type appliedRegistry struct {
	state     registrycache.State
	appliedAt time.Time
}

// getRegistryState returns false unless the group has answered its latest poll with an inventory.
func (g *group) getRegistryState() (state registrycache.State, isKnown bool) {
	poll := g.getLatestPoll()
	state = registrycache.GetState(poll.status.GetInventory())
	if applied := g.appliedRegistry.Load(); applied != nil && applied.appliedAt.After(poll.startTime) {
		state = applied.state
	}
	return state, poll.isAnswered && poll.status.Inventory != nil
}

// absorbRegistry moves the data groups that the registry of inventory lists, if any, to the records and the cache.
func (s *session) absorbRegistry(inventory *bulkmoverpb.GroupInventory) error {
	err := s.addUnknownGroups(inventory.GetRegistry())
	if err == nil {
		s.registries.Absorb(inventory)
	}
	return err
}

// resolveRegistry returns nil once the records have every group of the registry of inventory, which is from a poll of
// target, and the cache has their IDs.
func (s *session) resolveRegistry(ctx context.Context, target *group, inventory *bulkmoverpb.GroupInventory) error {
	fetchRegistry := func() (any, error) {
		status, err := target.fetchStatus(ctx, &clusterpb.GetGroupStatusRequest{ListsOwnedPartitions: true})
		if err != nil {
			return nil, err
		}
		return nil, s.absorbRegistry(status.Inventory)
	}
	if len(inventory.GetRegistry().GetDataGroups()) > 0 {
		return s.absorbRegistry(inventory) // The previous release lists them in each poll.
	}
	key := registrycache.GetState(inventory).Key
	if s.registries.Contains(key) {
		return nil
	}
	// The first polls of a session share one request, unless its group is slow.
	select {
	case <-s.registryFetches.DoChan(fmt.Sprint(key), fetchRegistry):
	case <-time.After(groupPollInterval):
	}
	if s.registries.Contains(key) {
		return nil
	}
	_, err := fetchRegistry() // A registry only grows, so a later one has every group too.
	return err
}

func (s *session) runRegistryUpdates() {
	for prunedAt := time.Now(); notify.Sleep(s.ctx, groupPollInterval) == nil; {
		if s.updateRegistries(); time.Since(prunedAt) > registryPruneInterval {
			s.registries.Prune()
			prunedAt = time.Now()
		}
	}
}

// updateRegistries sends each group that answers what its registry lacks. The next call repeats an update that fails.
func (s *session) updateRegistries() {
	registry := s.buildRegistry()
	if registry == nil {
		return
	}
	planner, updates := s.registries.NewPlanner(registry), map[*group]registrycache.Update{}
	s.callDataGroups(func(target *group) (isNeeded bool) {
		if state, isKnown := target.getRegistryState(); isKnown {
			updates[target], isNeeded = planner.PlanUpdate(state)
		}
		return isNeeded
	}, func(ctx context.Context, target *group) {
		update := updates[target]
		if s.proposeInStart(ctx, target, &clusterpb.Command{Kind: &clusterpb.Command_UpdateRegistry{UpdateRegistry: update.Command}}) == nil {
			target.appliedRegistry.Store(&appliedRegistry{update.Result, time.Now()})
		}
	})
}

// buildRegistry returns nil if the records can be old, or have given no group an operation.
func (s *session) buildRegistry() *bulkmoverpb.GroupRegistry {
	registry := &bulkmoverpb.GroupRegistry{
		ControlIncarnation: s.Store.GetIncarnation(), ControlNodes: nodelist.SortNodes(s.Store.GetJoinedMembers().GetNodes()),
		DataGroups: map[uint64]*bulkmoverpb.GroupRegistry_NodeList{},
	}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for id, target := range s.groups {
		if target.record.GetLastId() > 0 {
			registry.DataGroups[id] = &bulkmoverpb.GroupRegistry_NodeList{Nodes: nodelist.ListVoters(target.record)}
		}
	}
	if !s.areRecordsConfirmed() || len(registry.DataGroups) == 0 {
		return nil
	}
	return registry
}

// isOwnRegistry is false for the registry of a group from an earlier cluster with the same cluster ID.
func (s *session) isOwnRegistry(registry *bulkmoverpb.GroupRegistry) bool {
	return registry != nil && registry.ControlIncarnation == s.Store.GetIncarnation()
}

// isAdoptedRegistry is isOwnRegistry, and also holds for the control groups that a rebuild has replaced or is replacing.
func (s *session) isAdoptedRegistry(registry *bulkmoverpb.GroupRegistry) bool {
	return s.isOwnRegistry(registry) ||
		registry != nil && (s.isRebuilding() || slices.Contains(s.rebuild.GetPreviousIncarnations(), registry.ControlIncarnation))
}

// addUnknownGroups stores a record for each group of registry that has none. Its last_id is 0, so any operation in its
// report proves that the records are old.
func (s *session) addUnknownGroups(registry *bulkmoverpb.GroupRegistry) error {
	listUnknownGroups := func() (records []*clusterpb.GroupRecord) {
		for id, list := range registry.GetDataGroups() {
			if s.groups[id] == nil && !s.removedGroupIDs[id] && nodelist.ValidateNodes(list.GetNodes()) == nil {
				records = append(records, &clusterpb.GroupRecord{Id: id, Nodes: list.Nodes, RegisteredNodes: list.Nodes, LastId: new(uint64)})
			}
		}
		return records
	}
	s.mutex.RLock()
	unknownCount := len(listUnknownGroups())
	s.mutex.RUnlock()
	if unknownCount == 0 || !s.isAdoptedRegistry(registry) {
		return nil
	}
	return s.runTransaction(func(changes *changeSet) error {
		for _, record := range listUnknownGroups() {
			s.Logger.Warn("the control group's records lack a data group", "unknown_group", record.Id)
			changes.Groups[record.Id] = record
		}
		return nil
	})
}

// AnnounceGroup lets the polls find the group of status. Only a poll changes its recorded membership.
func (w RecorderServer) AnnounceGroup(ctx context.Context, status *bulkmoverpb.GroupStatus) (*bulkmoverpb.Empty, error) {
	current, err := w.Service.getSession(ctx)
	if err != nil {
		return nil, err
	}
	registry := status.Inventory.GetRegistry()
	current.discoverGroups(registry, status)
	if err := current.addUnknownGroups(registry); err != nil {
		return nil, err
	}
	if current.isAdoptedRegistry(registry) && !current.isOwnRegistry(registry) {
		// A registry lacks the groups that have had no operation, and those registered themselves with the earlier control group.
		own := map[uint64]*bulkmoverpb.GroupRegistry_NodeList{status.Id: {Nodes: nodelist.ListMembers(status)}}
		if err := current.addUnknownGroups(&bulkmoverpb.GroupRegistry{ControlIncarnation: registry.ControlIncarnation, DataGroups: own}); err != nil {
			return nil, err
		}
	}
	if status.Inventory.GetHighestOperationId() != 0 {
		current.recordForeignAnnouncement(status.Id, registry)
	}
	current.recorder.RecordIndirectStatus(status)
	// Commands follow the polls, so they must not be led to an abandoned history.
	recorded := current.recorder.GetLogHistory(status.Id)
	isOwnGroup := recorded.Incarnation == 0 && current.isAdoptedRegistry(registry) ||
		status.Incarnation == recorded.Incarnation && status.RestoreCount >= recorded.RestoreCount
	current.mutex.RLock()
	defer current.mutex.RUnlock()
	target := current.groups[status.Id]
	if target == nil || status.Id == controlGroupID {
		// Unlike that of checkDataGroup, this refusal is final: the caller's next announcement has a newer status.
		return nil, newNotFound("group %d does not exist", status.Id)
	}
	if nodes := nodelist.ListMembers(status); current.isOwnRegistry(registry) && recorded.Incarnation != 0 &&
		status.Incarnation != recorded.Incarnation && status.PartitionCount > 0 && !nodelist.HasSameNodes(nodes, target.record.Nodes) {
		target.duplicate.Store(&duplicateGroup{nodes: nodes, partitionCount: status.PartitionCount, announcedAt: time.Now()})
	}
	if isOwnGroup && !target.getLatestPoll().isAnswered {
		unknownNodes := slices.DeleteFunc(nodelist.ListMembers(status),
			func(node *bulkmoverpb.NodeAddress) bool { return nodelist.ContainsNode(target.record.Nodes, node.Id) })
		target.caller.SetAddresses(slices.Concat(nodelist.ListCallAddresses(target.record), nodelist.ListPeerAddresses(target.id, unknownNodes)))
	}
	return &bulkmoverpb.Empty{}, nil
}

// duplicateGroup is the latest announcement of a group that restored records forgot, and whose ID they have assigned again.
type duplicateGroup struct {
	nodes          []*bulkmoverpb.NodeAddress
	partitionCount uint64
	announcedAt    time.Time
}

// describeDuplicate returns a conflict for the status, or "" unless a second group with the ID of g is running.
func (g *group) describeDuplicate() string {
	duplicate := g.duplicate.Load()
	if duplicate == nil || time.Since(duplicate.announcedAt) > minOutageDuration {
		return ""
	}
	return fmt.Sprintf("Nodes %s form a second group %d, which serves %d partitions that the directory does not assign to it. "+
		"Stop them; 'bulkmover node export' lists and saves those partitions.", nodelist.FormatNodes(duplicate.nodes), g.id, duplicate.partitionCount)
}

// findOtherControlGroup returns the control nodes of registry that are no members of this control group, and follow a
// leader. This group then runs on copies from before their membership change, and must not issue operations beside them.
func (s *session) findOtherControlGroup(registry *bulkmoverpb.GroupRegistry) []*bulkmoverpb.NodeAddress {
	if s.rebuild != nil && !s.isOwnRegistry(registry) {
		return nil // The rebuild excludes that control group.
	}
	members := s.Store.GetMembers().GetNodes()
	return slices.DeleteFunc(slices.Clone(registry.GetControlNodes()), func(node *bulkmoverpb.NodeAddress) bool {
		ctx, cancel := context.WithTimeout(s.ctx, pollTimeout)
		defer cancel()
		return nodelist.ContainsNode(members, node.Id) || s.fetchReplicaStatus(ctx, controlGroupID, node).GetLeaderNodeId() == 0
	})
}

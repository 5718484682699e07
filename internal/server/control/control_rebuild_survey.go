package control

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/server/control/nodelist"
	"github.com/porchester-graph/bulkmover/internal/server/ownership"
)

// This file finds and reads the data groups before a rebuild of the control group. It changes nothing in them.

// maxSurveyCount bounds the surveys that wait for two equal ones.
const maxSurveyCount = 5

// groupDiscovery has the data groups that have made themselves known to empty records.
type groupDiscovery struct {
	mutex sync.Mutex
	nodes map[uint64][]*bulkmoverpb.NodeAddress
	// rebuildID is the latest rebuild in the log of a node without a leader.
	rebuildID uint64
}

// raiseRebuildID returns the new value of d.rebuildID.
func (d *groupDiscovery) raiseRebuildID(id uint64) uint64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.rebuildID = max(d.rebuildID, id)
	return d.rebuildID
}

// listDiscoveredGroups returns a new record for each discovered group that has none, by ID.
func (s *session) listDiscoveredGroups() map[uint64]*clusterpb.GroupRecord {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	s.discovery.mutex.Lock()
	defer s.discovery.mutex.Unlock()
	records := map[uint64]*clusterpb.GroupRecord{}
	for id, nodes := range s.discovery.nodes {
		if s.groups[id] == nil && !s.removedGroupIDs[id] && nodelist.ValidateNodes(nodes) == nil {
			records[id] = &clusterpb.GroupRecord{Id: id, Nodes: nodes, RegisteredNodes: nodes}
		}
	}
	return records
}

// discoverGroups notes the groups of registry, and that of announced, whose nodes are more recent. Either can be nil.
func (s *session) discoverGroups(registry *bulkmoverpb.GroupRegistry, announced *bulkmoverpb.GroupStatus) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.lastID > 0 || s.rebuild != nil {
		return
	}
	s.discovery.mutex.Lock()
	defer s.discovery.mutex.Unlock()
	for id, list := range registry.GetDataGroups() {
		if s.discovery.nodes[id] == nil {
			s.discovery.nodes[id] = list.GetNodes()
		}
	}
	if announced != nil {
		s.discovery.nodes[announced.Id] = nodelist.ListMembers(announced)
	}
}

// rebuildSurvey has the registered and the discovered data groups, and their answers. It implements ownership.GroupTable.
type rebuildSurvey struct {
	records  map[uint64]*clusterpb.GroupRecord
	statuses map[uint64]*bulkmoverpb.GroupStatus
	lostIDs  []uint64
	lastID   uint64
}

func (*rebuildSurvey) GetUnprovenStartID() uint64 { return 0 }
func (r *rebuildSurvey) ListGroupIDs() []uint64   { return slices.Sorted(maps.Keys(r.records)) }

func (r *rebuildSurvey) GetGroup(id uint64) ownership.Group {
	record := ownership.ResetGroupRecord(r.records[id])
	record.IsDeclaredLost = record.IsDeclaredLost || slices.Contains(r.lostIDs, id)
	return ownership.Group{Record: record}
}

// preview returns nil if r is.
func (r *rebuildSurvey) preview() *bulkmoverpb.ControlRebuildReport {
	if r == nil {
		return nil
	}
	survey := newSurvey(r.statuses)
	maps.DeleteFunc(survey, func(_ uint64, inventory *ownership.Inventory) bool { return inventory.Catalog == nil })
	return ownership.PreviewRebuild(&ownership.Records{LastID: r.lastID, Groups: r}, survey)
}

// surveyKnownGroups refuses an element of lostIDs that is unknown, or that answers.
func (s *session) surveyKnownGroups(ctx context.Context, lostIDs []uint64) (*rebuildSurvey, error) {
	survey := &rebuildSurvey{records: s.listDiscoveredGroups(), lostIDs: lostIDs}
	s.mutex.RLock()
	survey.lastID = s.lastID
	for _, id := range (groupTable{s}).ListGroupIDs() {
		survey.records[id] = s.groups[id].record
	}
	s.mutex.RUnlock()
	survey.statuses = s.fetchCatalogs(ctx, survey.records)
	// A move between two reads shows two owners, or none.
	for count := 1; count < maxSurveyCount; count++ {
		previous, answeringRecords := survey.statuses, maps.Clone(survey.records)
		maps.DeleteFunc(answeringRecords, func(id uint64, _ *clusterpb.GroupRecord) bool { return previous[id] == nil })
		if survey.statuses = s.fetchCatalogs(ctx, answeringRecords); newSurvey(previous).HasSameOwnership(newSurvey(survey.statuses)) {
			break
		}
	}
	if s.ctx.Err() != nil {
		return nil, s.newEndedRefusal()
	}
	for _, id := range lostIDs {
		if survey.records[id] == nil {
			return nil, bulkmoverpb.NewInvalid("group %d is not one of the known data groups %s", id, formatIDs(survey.ListGroupIDs()))
		}
		if survey.statuses[id] != nil {
			return nil, bulkmoverpb.NewInvalid("group %d has a leader, so it is not lost", id)
		}
	}
	return survey, checkNotInterrupted(ctx)
}

// fetchCatalogs returns, by ID, the status and the catalog of each of records that answers.
func (s *session) fetchCatalogs(ctx context.Context, records map[uint64]*clusterpb.GroupRecord) map[uint64]*bulkmoverpb.GroupStatus {
	ctx, cancel := s.newCallContext(ctx, pollTimeout)
	defer cancel()
	return collectStatuses(slices.Collect(maps.Keys(records)), func(id uint64) (*bulkmoverpb.GroupStatus, error) {
		leader := clustergrpc.NewPeerClient(s.Pool.NewGroupCaller(nodelist.ListCallAddresses(records[id])))
		return leader.GetGroupStatus(ctx, &clusterpb.GetGroupStatusRequest{ListsOwnedPartitions: true, OmitsRegistryGroups: true, IncludesCatalog: true})
	})
}

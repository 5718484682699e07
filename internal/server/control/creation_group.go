package control

import (
	"slices"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/server/rebalance"
)

// findCreationGroup returns the data group in which request creates its partition. It requires mutex.
func (a *orderedAction) findCreationGroup(request *bulkmoverpb.CreatePartitionRequest) (uint64, error) {
	switch entry := a.entries[request.Name]; {
	case !request.ChoosesGroup:
		return request.Group, a.checkDataGroup(request.Group)
	case request.Group != 0:
		return 0, newChosenGroupRefusal(request.Group)
	case entry != nil && !isUncommittedRestore(entry):
		return entry.Group, nil // An earlier attempt has chosen it, or the name is taken.
	case a.isRepeated():
		return 0, bulkmoverpb.NewInvalid("the chosen group has rejected the creation of partition %q", request.Name)
	}
	return a.selectGroup(request.Name)
}

// findRestoreGroup returns the group in which request creates its partition.
func (s *session) findRestoreGroup(request *bulkmoverpb.BeginRestoreRequest) (uint64, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	switch entry := s.entries[request.Name]; {
	case !request.ChoosesGroup:
		return request.Group, nil
	case request.Group != 0:
		return 0, newChosenGroupRefusal(request.Group)
	case entry != nil && (!isUncommittedRestore(entry) || isSameContent(entry.RestoreContent, request.Content)):
		return entry.Group, nil // The name is taken, or the restore resumes.
	}
	return s.selectGroup(request.Name)
}

func newChosenGroupRefusal(groupID uint64) error {
	return bulkmoverpb.NewInvalid("chooses_group is set, so group must be 0, not %d", groupID)
}

// selectGroup returns the data group for a new partition with name. It requires mutex.
func (s *session) selectGroup(name string) (uint64, error) {
	// An earlier release discards chooses_group, so the result would depend on the node that leads or forwards.
	if err := s.checkClusterVersion(clusterpb.ClusterVersion6, "a creation without a group"); err != nil {
		return 0, err
	}
	// The directory counts the creations since the latest polls too.
	partitionCounts := map[uint64]int{}
	for id := range s.groups {
		partitionCounts[id] = s.entryIndex.CountEntries(id)
	}
	statuses := s.listCachedStatuses()
	// A group refuses the name of a copy that it has quarantined.
	candidates := slices.DeleteFunc(slices.Clone(statuses), func(status *bulkmoverpb.GroupStatus) bool {
		return slices.Contains(status.GetInventory().GetQuarantinedPartitions(), name)
	})
	id, err := rebalance.SelectGroup(candidates, partitionCounts)
	if err != nil && len(candidates) < len(statuses) {
		// If the selected group has the copy, its rejection says how to discard that.
		id, err = rebalance.SelectGroup(statuses, partitionCounts)
	}
	if err != nil {
		return 0, bulkmoverpb.NewUnavailable("%v; see 'bulkmover status', or name a group", err)
	}
	return id, nil
}

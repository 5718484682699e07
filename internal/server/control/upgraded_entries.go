package control

import (
	"cmp"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// A restore deletes a store that is older than its entry's operation_id, as that of a dropped partition. An earlier
// release could leave such a store in service, so that rule applies to a group only once its entries have been checked.
// See journal/bug-restore-deletes-upgraded-partition.md.

// checkUpgradedEntries sets has_checked_entries. status lists the owned partitions, and is from a poll that began at startTime.
func (s *session) checkUpgradedEntries(target *group, status *bulkmoverpb.GroupStatus, startTime time.Time) error {
	if s.getGroupRecord(target).HasCheckedEntries || !hasCheckedLeader(status) ||
		status.RestoreCount < s.recorder.getProgress(target.id).RestoreCount {
		return nil
	}
	return s.runTransaction(func(changes *changeSet) error {
		for name, owned := range status.Inventory.GetOwnedPartitions() {
			entry := s.entries[name]
			if entry.GetGroup() != target.id || entry.State != clusterpb.DirectoryEntry_STATE_ACTIVE ||
				owned.OperationId >= entry.OperationId {
				continue
			}
			if target.assignedAt.After(startTime) {
				return nil // The entry can be newer than status.
			}
			changes.editEntry(entry).ServedOperationId = owned.OperationId
		}
		if !s.removedGroupIDs[target.id] {
			changes.editGroup(target.record).HasCheckedEntries = true
		}
		return nil
	})
}

// getMinStoreOperationID returns the lowest ID of a creation or move whose store can belong to entry. It requires mutex.
func (s *session) getMinStoreOperationID(entry *clusterpb.DirectoryEntry) uint64 {
	switch {
	case entry.State != clusterpb.DirectoryEntry_STATE_ACTIVE:
		return entry.OperationId
	case !s.groups[entry.Group].record.HasCheckedEntries:
		return 0
	}
	return cmp.Or(entry.ServedOperationId, entry.OperationId)
}

package control

import (
	"fmt"
	"slices"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/server/control/logprogress"
)

// A restore stops serving each store that the directory does not assign to its group. The directory of an earlier release can
// be wrong about a served store, so the first poll after an upgrade corrects it.
// See journal/bugs/upgrades.md#restore-deletes-upgraded-partition.

// checkUpgradedEntries must precede a fence. status lists the owned partitions, and is from a poll that began at startTime.
func (s *session) checkUpgradedEntries(target *group, status *bulkmoverpb.GroupStatus, startTime time.Time) error {
	if s.getGroupRecord(target).HasCheckedEntries || !logprogress.HasCheckedLeader(status) || s.findOldRecords() != "" {
		return nil
	}
	// The disks of a group that is being restored can have partitions that were dropped since.
	isInForcedRecovery := status.RestoreCount < s.recorder.GetProgress(target.id).RestoreCount
	var quarantines []*clusterpb.QuarantinePartition
	err := s.runTransaction(func(changes *changeSet) error {
		if s.removedGroupIDs[target.id] {
			return nil
		}
		for name, owned := range status.Inventory.GetOwnedPartitions() {
			switch entry, id := s.entries[name], owned.OperationId; {
			case slices.Contains(status.Inventory.SuspendedPartitions, name):
			case entry == nil:
				// The records can have forgotten its creation, or have sent its drop to a former owner.
				quarantines = append(quarantines, &clusterpb.QuarantinePartition{Partition: name, OperationId: id})
			case entry.State != clusterpb.DirectoryEntry_STATE_ACTIVE:
			case entry.Group == target.id && id < entry.OperationId && !isInForcedRecovery:
				changes.EditEntry(entry).ServedOperationId = id
			case entry.Group != target.id && id > entry.OperationId && owned.Epoch > entry.Epoch &&
				s.openMoveIDByPartition[name] != id:
				edited := changes.EditEntry(entry)
				edited.Group, edited.Epoch = target.id, owned.Epoch
			}
		}
		if len(changes.Entries) > 0 && s.entryChangedAt.After(startTime) {
			return fmt.Errorf("the directory has changed during the poll of group %d", target.id)
		}
		if !isInForcedRecovery && len(quarantines) == 0 {
			changes.EditGroup(target.record).HasCheckedEntries = true
		}
		return nil
	})
	for _, quarantine := range quarantines {
		if err == nil {
			err = s.proposeInStart(s.ctx, target, &clusterpb.Command{Kind: &clusterpb.Command_QuarantinePartition{QuarantinePartition: quarantine}})
		}
	}
	return err
}

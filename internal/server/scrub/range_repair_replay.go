package scrub

import (
	"fmt"

	"github.com/porchester-graph/bulkmover/internal/storage/partition"
)

// replayEntries ends the repair that repair has begun, from this replica's own log.
func (c storeCopy) replayEntries(store *partition.Store, rangeRepair *partition.RangeRepair) error {
	entries, err := c.ListCommands(store.GetState().AppliedIndex, rangeRepair.GetMaxIndex())
	if err != nil {
		return err
	}
	for _, entry := range entries {
		command := entry.Command
		if command == nil {
			if command, err = c.config.Group.ReadCommand(entry.Index); err != nil {
				return err
			}
		}
		if verify := command.GetVerifyPartition(); verify != nil && !verify.EvictsResults {
			continue
		}
		if command.GetWrite() == nil {
			return fmt.Errorf("the command at index %d is no write", entry.Index)
		}
		if err := rangeRepair.ReplayWrite(
			partition.IndexedWrite{Index: entry.Index, Write: command.GetWrite()},
		); err != nil {
			return err
		}
	}
	return rangeRepair.FinishReplay()
}

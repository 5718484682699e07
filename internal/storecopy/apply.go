package storecopy

import (
	"errors"
	"fmt"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/partition"
)

// applyEntries applies the leading writes of entries in one batch, or else the first entry.
func (c *Copy) applyEntries(store *partition.Store, entries []Entry) error {
	var writes []partition.IndexedWrite
	for _, entry := range entries {
		command := entry.Command
		if command == nil {
			var err error
			if command, err = c.set.group.ReadCommand(entry.Index); err != nil {
				c.logger.Info("the log cannot supply a command; a repair replaces it", "index", entry.Index, "error", err)
				c.dropCommands(entry.Index)
				return nil
			}
		}
		if command.GetWrite() == nil && len(writes) > 0 {
			break
		}
		store.SetRetainChanges(entry.RetainChanges)
		if command.GetWrite() == nil {
			return c.applyCommand(store, entry.Index, command)
		}
		writes = append(writes, partition.IndexedWrite{Index: entry.Index, Write: command.GetWrite()})
	}
	results, err := store.ApplyWrites(writes)
	if err != nil {
		return err
	}
	resultsByIndex := make(map[uint64]partition.WriteResult, len(writes))
	for position, write := range writes {
		resultsByIndex[write.Index] = results[position]
	}
	c.mutex.Lock()
	c.removeEntriesLocked(writes[len(writes)-1].Index, resultsByIndex)
	c.mutex.Unlock()
	c.changed.Broadcast()
	return nil
}

func (c *Copy) applyCommand(store *partition.Store, index uint64, command *clusterpb.Command) error {
	defer c.changed.Broadcast()
	switch kind := command.Kind.(type) {
	case *clusterpb.Command_CreatePartition:
		return store.Create(index)
	case *clusterpb.Command_BeginIncoming:
		return store.BeginMove(index, kind.BeginIncoming.StartIndex)
	case *clusterpb.Command_Ingest:
		return c.applyTransfer(store, index, kind.Ingest.Transfer)
	case *clusterpb.Command_VerifyPartition:
		return c.takeSnapshot(store, index)
	default:
		return fmt.Errorf("the command at index %d is a %T, which no store applies", index, kind)
	}
}

// applyTransfer applies the transfer at index. If a file cannot be had, it leaves the command in
// the queue for another try, or gives the command up for a repair.
func (c *Copy) applyTransfer(store *partition.Store, index uint64, transfer *clusterpb.Transfer) error {
	for _, file := range store.ListNeededFiles(transfer) {
		if !c.set.config.Staging.Has(c.id, file) {
			return c.fetchMissingFile(index, file)
		}
	}
	if err := store.ApplyTransfer(index, transfer, c.getStagedPath); err != nil {
		return c.discardDamagedFile(err)
	}
	c.isWaitingForFile.Store(false)
	c.changed.Broadcast()
	return c.releaseStagedFiles(store, transfer)
}

func (c *Copy) getStagedPath(file *clusterpb.File) string {
	return c.set.config.Staging.GetPath(c.id, file)
}

// discardDamagedFile removes the file that err blames, if any, so that it is fetched again.
func (c *Copy) discardDamagedFile(err error) error {
	var fileError *partition.FileError
	if !errors.As(err, &fileError) {
		return err
	}
	c.set.config.Staging.Discard(c.id, fileError.File)
	// The cause is flattened, because it concerns the file and must not mark the store as damaged.
	return errors.New(err.Error())
}

// releaseStagedFiles gives up the files of an applied transfer once the store is durable without
// them. An ingest is durable by itself; a change batch is in the memtable.
func (c *Copy) releaseStagedFiles(store *partition.Store, transfer *clusterpb.Transfer) error {
	if transfer.GetChanges().GetFile().NeedsStaging() {
		if err := store.Flush(); err != nil {
			return err
		}
	}
	for _, file := range transfer.ListStagedFiles() {
		c.set.config.Staging.MarkApplied(c.id, file)
	}
	return nil
}

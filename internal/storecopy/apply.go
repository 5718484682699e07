package storecopy

import (
	"errors"
	"time"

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
	if c.isDisputed.Load() {
		// A result is a read: it tells whether a condition was met.
		resultsByIndex = nil
	}
	c.removeEntriesLocked(writes[len(writes)-1].Index, resultsByIndex)
	c.mutex.Unlock()
	c.changed.Broadcast()
	return nil
}

func (c *Copy) applyCommand(store *partition.Store, index uint64, command *clusterpb.Command) error {
	defer c.changed.Broadcast()
	switch kind := command.Kind.(type) {
	case *clusterpb.Command_Ingest:
		return c.applyIngest(store, index, kind.Ingest)
	case *clusterpb.Command_Activate:
		return c.applyActivate(store, index, kind.Activate.Summary)
	case *clusterpb.Command_VerifyPartition:
		return c.takeSnapshot(store, index)
	default:
		return store.ApplyCommand(index, command, c.getStagedPath)
	}
}

// applyIngest applies the transfer at index. If a file cannot be had, it leaves the command in
// the queue for another try, or gives the command up for a repair.
func (c *Copy) applyIngest(store *partition.Store, index uint64, ingest *clusterpb.Ingest) error {
	transfer := ingest.Transfer
	for _, file := range store.ListNeededFiles(transfer) {
		if !c.set.config.Staging.Has(c.id, file) {
			return c.fetchMissingFile(index, file, ingest.MinBytesPerSecond)
		}
	}
	if err := store.ApplyTransfer(index, transfer, c.getStagedPath); err != nil {
		return c.discardDamagedFile(err)
	}
	c.isWaitingForFile.Store(false)
	c.changed.Broadcast()
	c.mutex.Lock()
	for _, file := range transfer.ListStagedFiles() {
		c.unflushedFiles = append(c.unflushedFiles, appliedFile{index, file, time.Now()})
	}
	c.mutex.Unlock()
	if ingest.PrepareAttempt != 0 {
		// The loss of a staged file only aborts a move, but the source may commit from now on. The
		// partition's first writes follow in this queue, and do not wait for the flush.
		c.set.running.Go(func() { c.flushAppliedFiles(store, 0) })
	}
	c.releaseDurableFiles(store)
	return nil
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

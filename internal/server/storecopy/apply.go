package storecopy

import (
	"errors"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

// executeStep performs a step of a usable store.
func (c *StoreReplica) executeStep(store *partition.Store, step storemachine.Step) error {
	defer c.changed.Broadcast()
	first := step.Entries[0]
	switch step.Action {
	case storemachine.LoadCommands:
		c.loadCommands(step.Entries)
		return nil
	case storemachine.RejectActivation:
		c.logger.Error("the copy differs from the partition that the source committed, and will be repaired",
			"digest", store.GetState().Summary.FormatDigest(),
			"expected_digest", first.Command.GetActivate().Summary.FormatDigest())
		return nil
	case storemachine.ApplyWrites:
		return c.applyWrites(store, step.Entries)
	default:
		return c.applyCommand(store, first)
	}
}

func (c *StoreReplica) loadCommands(entries []storemachine.Entry) {
	for _, entry := range entries {
		command, err := c.set.group.ReadCommand(entry.Index)
		if err != nil {
			c.logger.Info("the log cannot supply a command; a repair replaces it", "index", entry.Index, "error", err)
			c.dropCommands(entry.Index)
			return
		}
		c.withMachine(func(machine *storemachine.Machine) { machine.SetCommand(entry.Index, command) })
	}
}

func (c *StoreReplica) applyWrites(store *partition.Store, entries []storemachine.Entry) error {
	writes := make([]partition.IndexedWrite, len(entries))
	for position, entry := range entries {
		writes[position] = partition.IndexedWrite{Index: entry.Index, Write: entry.Command.GetWrite()}
	}
	store.SetRetainChanges(entries[len(entries)-1].RetainChanges)
	results, err := store.ApplyWrites(writes)
	if err == nil {
		c.withMachine(func(machine *storemachine.Machine) { machine.CompleteWrites(entries, results) })
	}
	return err
}

func (c *StoreReplica) applyCommand(store *partition.Store, entry storemachine.Entry) error {
	store.SetRetainChanges(entry.RetainChanges)
	switch kind := entry.Command.Kind.(type) {
	case *clusterpb.Command_Ingest:
		return c.applyIngest(store, entry.Index, kind.Ingest)
	case *clusterpb.Command_VerifyPartition:
		return c.takeSnapshot(store, entry.Index)
	default:
		return store.ApplyCommand(entry.Index, entry.Command, c.getStagedPath)
	}
}

// applyIngest applies the transfer at index. If a file is not staged, it fetches that file instead. The command
// then stays queued for another attempt, or is dropped so that a repair replaces it.
func (c *StoreReplica) applyIngest(store *partition.Store, index uint64, ingest *clusterpb.Ingest) error {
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
	var needsFlush bool
	c.withMachine(func(machine *storemachine.Machine) { needsFlush = machine.RecordIngest(index, ingest, time.Now()) })
	if needsFlush {
		// The partition's first writes follow in this queue, and do not wait for the flush.
		c.set.running.Go(func() { c.flushAppliedFiles(store, 0) })
	}
	c.releaseDurableFiles(store)
	return nil
}

func (c *StoreReplica) getStagedPath(file *clusterpb.File) string {
	return c.set.config.Staging.GetPath(c.id, file)
}

// discardDamagedFile removes the file that err blames, if any, so that it is fetched again.
func (c *StoreReplica) discardDamagedFile(err error) error {
	var fileError *move.FileError
	if !errors.As(err, &fileError) {
		return err
	}
	c.set.config.Staging.Discard(c.id, fileError.File)
	// The result does not wrap err, which can match ErrDamaged although the store itself is intact.
	return errors.New(err.Error())
}

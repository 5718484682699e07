package move

import (
	"errors"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/repair"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

// executeStep performs a step of a usable store.
func (c *StoreReplica) executeStep(store Store, step storemachine.Step) error {
	defer c.changed.Broadcast()
	if err := c.recordTerm(store); err != nil {
		return err
	}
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
		command, err := c.replica.config.Group.ReadCommand(entry.Index)
		if err != nil {
			c.logger.Info("the log cannot supply a command; a repair replaces it", "index", entry.Index, "error", err)
			c.dropCommands(entry.Index)
			return
		}
		c.withMachine(func(machine *storemachine.Machine) { machine.SetCommand(entry.Index, command) })
	}
}

// isExportingRepair reports whether a peer's repair may be using the change index, and would start over if it were
// trimmed. A repair that is running exports before it stalls.
func (c *StoreReplica) isExportingRepair() bool {
	exportedAt := c.repairExportedAt.Load()
	return exportedAt != nil && time.Since(*exportedAt) < repair.StallTimeout
}

func (c *StoreReplica) applyWrites(store Store, entries []storemachine.Entry) error {
	writes := make([]IndexedWrite, len(entries))
	for position, entry := range entries {
		writes[position] = IndexedWrite{Index: entry.Index, Write: entry.Command.GetWrite()}
	}
	store.SetRetainChanges(c.needsRetainedChanges(store, entries[len(entries)-1]))
	results, err := store.ApplyWrites(writes)
	if c.isAwaitingVerification() {
		c.withMachine((*storemachine.Machine).ReleaseWriters) // A result is a read: it tells whether a condition was met.
	}
	if err == nil {
		c.withMachine(func(machine *storemachine.Machine) { machine.CompleteWrites(entries, results) })
	}
	return err
}

func (c *StoreReplica) applyCommand(store Store, entry storemachine.Entry) error {
	store.SetRetainChanges(c.needsRetainedChanges(store, entry))
	switch kind := entry.Command.Kind.(type) {
	case *clusterpb.Command_Ingest:
		return c.applyIngest(store, entry.Index, kind.Ingest)
	case *clusterpb.Command_SplitPartition:
		return c.applySplit(store, entry.Index, kind.SplitPartition)
	case *clusterpb.Command_MergePartitions:
		return c.applyMerge(store, entry.Index)
	case *clusterpb.Command_AdjustDigest:
		return c.applyAdjustDigest(store, entry.Index, kind.AdjustDigest)
	case *clusterpb.Command_VerifyPartition:
		if err := c.takeSnapshot(store, entry.Index); err != nil {
			return err
		}
	}
	return store.UpdateState(func(state *clusterpb.StoreState) error {
		return storemachine.ApplyStateCommand(state, entry.Index, entry.Command)
	})
}

// applyIngest applies the transfer at index. If a file is not staged, it fetches that file instead. The command
// then stays queued for another attempt, or is dropped so that a repair replaces it.
func (c *StoreReplica) applyIngest(store Store, index uint64, ingest *clusterpb.Ingest) error {
	transfer := ingest.Transfer
	for _, file := range storemachine.ListNeededFiles(store.GetState(), transfer) {
		if !c.replica.config.Staging.Has(c.id, file) {
			return c.fetchMissingFile(index, ingest, file)
		}
	}
	if err := c.applyTransfer(store, index, transfer); err != nil {
		return err
	}
	c.isWaitingForFile.Store(false)
	c.changed.Broadcast()
	var needsFlush bool
	c.withMachine(func(machine *storemachine.Machine) { needsFlush = machine.RecordIngest(index, ingest, time.Now()) })
	if needsFlush {
		// The partition's first writes follow in this queue, and do not wait for the flush.
		c.replica.running.Go(func() { c.flushAppliedFiles(store, 0) })
	}
	c.releaseDurableFiles(store)
	return nil
}

func (c *StoreReplica) applyTransfer(store Store, index uint64, transfer *clusterpb.Transfer) error {
	return c.UseStagedFiles(func(getPath PathFunc) error { return store.ApplyTransfer(index, transfer, getPath) })
}

// UseStagedFiles calls use with the paths of the copy's staged files. If use returns a *FileError, it removes that
// file, so that it is fetched again.
func (c *StoreReplica) UseStagedFiles(use func(getPath PathFunc) error) error {
	err := use(func(file *clusterpb.File) string { return c.replica.config.Staging.GetPath(c.id, file) })
	var fileError *FileError
	if !errors.As(err, &fileError) {
		return err
	}
	c.replica.config.Staging.Discard(c.id, fileError.File)
	// The result does not wrap err, which can match ErrDamaged although the store itself is intact.
	return errors.New(err.Error())
}

// releaseDurableFiles lets staging delete the files of the commands that store has made durable.
func (c *StoreReplica) releaseDurableFiles(store Store) {
	c.withMachine(func(machine *storemachine.Machine) {
		for _, file := range machine.ReleaseDurableFiles(store.GetDurableIndex()) {
			c.markFileApplied(file)
		}
	})
}

// flushAppliedFiles flushes the store if a file that it applied more than timeout ago is not durable yet.
func (c *StoreReplica) flushAppliedFiles(store Store, timeout time.Duration) {
	c.releaseDurableFiles(store)
	var isDue bool
	c.withMachine(func(machine *storemachine.Machine) { isDue = machine.IsFlushDue(time.Now(), timeout) })
	if !isDue {
		return
	}
	if err := store.Flush(); err != nil && c.GetStore() == store {
		c.logger.Error("flushing the applied change batches failed", "error", err)
	}
	c.releaseDurableFiles(store)
}

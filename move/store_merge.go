package move

import (
	"errors"
	"fmt"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/catalog"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

// Each replica merges its own copies of the two stores. The target waits while the source is behind or under repair. Once the
// source is released, a majority has the result, and a target that lacks it is repaired instead. See journal/merge.md.

var errCannotMerge = errors.New("the host's storage cannot merge stores")

// MergingStorage is a Storage whose stores implement MergeableStore. A host that proposes no MergePartitions does not need it.
type MergingStorage interface {
	// CanMerge reports whether they do.
	CanMerge() bool
}

// MergeableStore is a Store that can take the records of its upper neighbor.
type MergeableStore interface {
	PreparingStore
	// Merge is a durable mutation. It adds the records that source, a PREPARATION_MERGE of another store, has as of its latest
	// Advance, atomically with the state that update has edited. update gets that store's state as of then.
	Merge(source Preparation, update func(state, sourceState *clusterpb.StoreState) error) error
}

func (c *StoreReplica) applyMerge(store Store, index uint64) error {
	mergeable, canMerge := store.(MergeableStore)
	if !canMerge {
		return errCannotMerge
	}
	var source *StoreReplica
	var lastIndex uint64
	c.replica.InspectCatalog(func(current *catalog.Catalog, _ uint64) {
		id := current.FindMergeSource(index)
		source, lastIndex = c.replica.GetCopy(id), current.GetStore(id).GetLastIndex()
	})
	if source == nil {
		c.logger.Info("the source of a merge has been released; a repair replaces the command", "index", index)
		c.dropCommands(index)
		return nil
	}
	startedAt := time.Now()
	prepared, err := source.finishMergePreparation(c, lastIndex)
	if err != nil {
		// The cause is flattened, because damage to the source must not replace this store.
		return fmt.Errorf("read store %d for the merge at index %d: %s", source.id, index, err.Error())
	}
	// Closing releases a view of the source, for which no request should wait.
	defer c.replica.running.Go(prepared.Close)
	err = mergeable.Merge(prepared, func(state, sourceState *clusterpb.StoreState) error {
		if sourceState.AppliedIndex != lastIndex {
			return fmt.Errorf("store %d is at index %d, expected %d", source.id, sourceState.AppliedIndex, lastIndex)
		}
		return storemachine.ApplyMerge(state, index, sourceState)
	})
	if err == nil {
		c.logger.Info("merge applied", "index", index, "duration", time.Since(startedAt))
	}
	return err
}

// finishMergePreparation returns a preparation that has the copy's records at lastIndex. It runs on the goroutine of target.
func (c *StoreReplica) finishMergePreparation(target *StoreReplica, lastIndex uint64) (Preparation, error) {
	period, err := c.waitForIndex(target.ctx, lastIndex)
	if err != nil {
		return nil, err
	}
	if c.isDisputed.Load() {
		return nil, c.newUnavailableError()
	}
	prepared := c.takePreparation(clusterpb.Preparation_PREPARATION_MERGE, period)
	if prepared == nil {
		target.logger.Warn("this replica has not prepared a merge, and copies the upper range now", "source_store", c.id)
		if prepared = newPreparation(period.store, clusterpb.Preparation_PREPARATION_MERGE); prepared == nil {
			return nil, errCannotMerge
		}
	}
	err = c.advancePreparation(target.ctx, prepared, outageMinBytesPerSecond, func() bool { return c.usable.Load() == period })
	if c.recordPreparationError(period, err); err == nil && c.usable.Load() != period {
		err = c.newUnavailableError()
	}
	if err != nil {
		prepared.Close()
		return nil, err
	}
	return prepared, nil
}

// recordPreparationError starts the check or the replacement of the store of period, if err shows that it needs one.
func (c *StoreReplica) recordPreparationError(period *usablePeriod, err error) {
	if c.recordDamage(period, err); errors.Is(err, storemachine.ErrDigestMismatch) {
		c.isRescanRequested.Store(true)
	}
}
